//! The batch that an answer names is the truth about it.

use std::collections::BTreeMap;

use super::story::{Read, Story};
use super::{Check, Verdict};
use crate::market::{Action, Actor};
use crate::record::{Attempt, Moment, Reply};

/// An actor's reads, from whichever replicas, show one history when sorted by batch.
pub fn check_contents(story: &Story, verdict: &mut Verdict) {
    for (&actor, reads) in &story.reads {
        let mut reads: Vec<&Read> = reads.iter().collect();
        reads.sort_by_key(|read| (read.batch, batches_of(read)));
        let pairs =
            (0..reads.len()).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
        for (earlier, later) in pairs.map(|(earlier, later)| (reads[earlier], reads[later])) {
            let (before, after) = (earlier.sight, later.sight);
            let grew = before.trades.iter().zip(after.trades).all(|(was, is)| was & !is == 0)
                && before.notices <= after.notices;
            let has_other_branches = earlier.is_combined()
                && later.is_combined()
                && batches_of(earlier) != batches_of(later);
            let fits = match (earlier.batch == later.batch, has_other_branches) {
                (true, false) => before == after,
                (true, true) => grew && before.notices == after.notices,
                (false, _) => grew,
            };
            verdict.demand(Check::Batches, fits, || {
                format!("not one history: {:?} and {:?}", earlier.attempt, later.attempt)
            });
        }
        for Read { attempt, batch, sight } in reads {
            let is_late_enough = match attempt.request.action {
                Action::Read { min_batch: Some(least) } => *batch >= least,
                _ => true,
            };
            let has_its_trades = story.trades().all(|(call, contract, trade)| {
                let has_ended = call.ending().is_some_and(|(_, receipt)| receipt.batch <= *batch);
                actor != Actor::Contract(contract)
                    || !has_ended
                    || sight.trades[contract] & trade != 0
            });
            verdict.demand(Check::Batches, is_late_enough && has_its_trades, || {
                format!("too old for its batch, or for the one asked for: {attempt:?}")
            });
        }
    }
}

/// The batches that a combined read names, in the order of the kernels.
fn batches_of(read: &Read) -> Vec<u64> {
    read.attempt.reply.batches().iter().map(|it| it.batch).collect()
}

/// Once any client has heard of a batch, a linearizable read of *any* actor on that kernel is at
/// least that late, and a new call is later. This catches a stale leader even where nothing changed.
pub fn check_order(stories: &[Story], verdict: &mut Verdict) {
    let mut heard = BTreeMap::<u32, Vec<(Moment, u64)>>::new();
    for attempt in stories.iter().flat_map(|story| &story.attempts) {
        for (kernel, batch) in positions(attempt) {
            heard.entry(kernel).or_default().push((attempt.ended, batch));
        }
    }
    for news in heard.values_mut() {
        news.sort();
        for index in 1..news.len() {
            news[index].1 = news[index].1.max(news[index - 1].1);
        }
    }
    let mut demand_since = |began: Moment, attempt: &Attempt| {
        for (kernel, batch) in positions(attempt) {
            let news = &heard[&kernel];
            let known =
                news[..news.partition_point(|(at, _)| *at < began)].last().map_or(0, |it| it.1);
            let is_read = matches!(attempt.reply, Reply::Seen { .. });
            verdict.demand(Check::Batches, batch > known || (is_read && batch == known), || {
                format!("batch {known} was known before this began: {attempt:?}")
            });
        }
    };
    for story in stories {
        for read in story.reads.values().flatten().filter(|read| read.is_fresh()) {
            demand_since(read.attempt.sent, read.attempt);
        }
        for call in &story.calls {
            let Some(earliest) = call.earliest() else { continue };
            call.attempts.iter().for_each(|attempt| demand_since(earliest, attempt));
        }
    }
}

/// Every kernel and batch that a reply names.
fn positions(Attempt { reply, .. }: &Attempt) -> impl Iterator<Item = (u32, u64)> {
    reply.position().into_iter().chain(reply.batches().iter().map(|it| (it.kernel, it.batch)))
}
