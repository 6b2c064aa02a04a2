//! What is promised of a firm that splits and merges.
//!
//! That a combined read has whole legs, nothing negative and nothing unsent is checked as for any read.

use std::collections::BTreeSet;

use super::story::{Call, Read, Story};
use super::{Check, Verdict};
use crate::market::{self, Action, Actor, Trades};
use crate::record::{Entry, Moment, Position, Reply, Request};

/// A split succeeds just if the firm is whole, and a merge just if it is split.
pub fn check_calls(story: &Story, verdict: &mut Verdict) {
    for call in story.calls.iter().filter(|call| is_split_or_merge(call)) {
        let (Some(from), Some((until, _))) = (call.earliest(), call.ending()) else { continue };
        let splits = call.request.action == Action::Split;
        let outcome = if has_succeeded(call) { "done" } else { "failed" };
        let name = if splits { "splits" } else { "merges" };
        verdict.count("splits and merges", &format!("{name} {outcome}"), 1);
        let others = changes(story, call.request.actor).filter(|it| it.request != call.request);
        if let Some(was_split) = is_split(others, from, until) {
            verdict.demand(Check::Splits, has_succeeded(call) == (was_split != splits), || {
                format!("the firm was split: {was_split}. {:?}", call.attempts)
            });
        }
    }
}

/// A read names all kernels if the firm is split. If it is whole, it names none, or its home and roots of its trades. It shows all that was known before it.
pub fn check_reads(story: &Story, kernels: usize, verdict: &mut Verdict) {
    for (&actor, reads) in &story.reads {
        let has_split = changes(story, actor).next().is_some();
        for read in reads.iter().filter(|read| has_split || read.is_combined()) {
            let (attempt, batches) = (read.attempt, read.attempt.reply.batches());
            let named: BTreeSet<_> = batches.iter().map(|it| it.kernel as usize).collect();
            let home = attempt.reply.position().map(|(kernel, batch)| Position { kernel, batch });
            let is_well_formed = !read.is_combined()
                || (home.is_some_and(|it| batches.contains(&it))
                    && named.iter().all(|it| *it < kernels));
            // A read with `min_batch` may be of any earlier time.
            let from = if read.is_fresh() { attempt.sent } else { Moment(i64::MIN) };
            let names_all = match is_split(changes(story, actor), from, attempt.ended) {
                Some(true) => named.len() == kernels,
                Some(false) => {
                    let others = named
                        .iter()
                        .filter(|it| home.is_none_or(|home| home.kernel as usize != **it));
                    let others = BTreeSet::from_iter(others.copied());
                    others.is_empty() == named.is_empty()
                        && others.is_subset(&roots(story, actor, read))
                }
                None => true,
            };
            verdict.demand(Check::Combined, is_well_formed && names_all, || {
                format!("the wrong kernels are named: {attempt:?}")
            });
            if read.is_fresh() {
                let missing = missing(story, actor, read);
                verdict.demand(Check::Combined, missing == Trades::default(), || {
                    format!("trades {missing:?} were known before this began: {attempt:?}")
                });
            }
            let kind = if read.is_combined() { "combined" } else { "whole" };
            verdict.count("reads of firms that split", kind, 1);
        }
    }
}

/// The kernels that may decide an actor's trades that had begun when a read ended. No client can tell when a part hears of its end.
///
/// A trade is decided at its contract's kernel, unless it moves to that of one of its firms. Its receipt names the contract's either way.
fn roots(story: &Story, actor: Actor, read: &Read) -> BTreeSet<usize> {
    let contracts = story.calls.iter().filter_map(|call| match call.request {
        // A trade that will be rejected is open at its other party until then.
        Request {
            actor: Actor::Contract(contract),
            action: Action::Settle(_) | Action::Overdraw(_),
            ..
        } if call.attempts[0].sent <= read.attempt.ended => Some(contract),
        _ => None,
    });
    let parties = contracts.map(market::parties).filter(|parties| parties.contains(&actor));
    let parties = BTreeSet::from_iter(parties.flatten());
    let attempts = story.attempts.iter().filter(|it| parties.contains(&it.request.actor));
    attempts.filter_map(|it| Some(it.reply.position()?.0 as usize)).collect()
}

/// Trades that need no kernel that is down end before it is back.
pub fn check_delays(record: &[Entry], stories: &[Story], verdict: &mut Verdict) {
    for entry in record {
        let Entry::KernelsDown { from, until, rounds } = entry else { continue };
        let stories = stories.iter().filter(|story| rounds.contains(&story.round));
        for (call, ..) in stories.flat_map(Story::offers) {
            if (from..=until).contains(&&call.attempts[0].sent) {
                verdict.demand(Check::Delays, call.has_ended_before(*until), || {
                    format!("it waited for a kernel that it did not need: {:?}", call.attempts[0])
                });
            }
        }
    }
}

/// The trades that a read lacks, though they were confirmed or shown before it was sent.
fn missing(story: &Story, actor: Actor, read: &Read) -> Trades {
    let (sent, mut known) = (read.attempt.sent, Trades::default());
    for (call, contract, trade) in story.trades() {
        if market::parties(contract).contains(&actor) && call.has_ended_before(sent) {
            known[contract] |= trade;
        }
    }
    for earlier in story.reads[&actor].iter().filter(|it| it.attempt.ended < sent) {
        known.iter_mut().zip(earlier.sight.trades).for_each(|(known, shown)| *known |= shown);
    }
    std::array::from_fn(|contract| known[contract] & !read.sight.trades[contract])
}

/// Whether a firm was split for all of a time, unless one of these calls may have changed that meanwhile.
///
/// No firm of a round is busy enough to split by itself, and one that was split by hand stays so.
fn is_split<'a>(
    changes: impl Iterator<Item = &'a Call<'a>>,
    from: Moment,
    until: Moment,
) -> Option<bool> {
    let mut splits = 0;
    for call in changes.filter(|call| call.ending().is_none() || has_succeeded(call)) {
        if call.overlaps(from, until) {
            return None;
        } else if call.has_ended_before(from) {
            splits += if call.request.action == Action::Split { 1 } else { -1 };
        }
    }
    Some(splits > 0)
}

fn changes<'a>(story: &'a Story<'a>, firm: Actor) -> impl Iterator<Item = &'a Call<'a>> {
    story.calls.iter().filter(move |call| call.request.actor == firm && is_split_or_merge(call))
}

fn is_split_or_merge(call: &Call) -> bool {
    matches!(call.request.action, Action::Split | Action::Merge)
}

fn has_succeeded(call: &Call) -> bool {
    call.attempts.iter().any(|it| matches!(it.reply, Reply::Ended(_, Ok(_))))
}
