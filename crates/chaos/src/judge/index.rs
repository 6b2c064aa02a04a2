//! Look-ups and feeds say what the clients themselves saw.

use super::story::Story;
use super::{Check, Verdict, kind};
use crate::market::{Actor, Trades};
use crate::record::{Attempt, Entry, FORCED_RECOVERY, Heard, Moment, Reply};

/// The stories must be in the order of their rounds.
pub fn check(record: &[Entry], stories: &[Story], verdict: &mut Verdict) {
    let story = |round| Some(&stories[stories.binary_search_by_key(round, |it| it.round).ok()?]);
    let recovery = record.iter().find_map(|entry| match entry {
        Entry::Fault { at, kind, .. } if kind == FORCED_RECOVERY => Some(*at),
        _ => None,
    });
    for entry in record {
        match entry {
            Entry::LookUp(look_up) => {
                verdict.count("look-ups", kind(&look_up.reply), 1);
                let is_true = story(&look_up.request.round).is_some_and(|it| is_true(it, look_up));
                verdict.demand(Check::LookUps, is_true, || format!("{look_up:?}"));
            }
            Entry::Feed { round, firm, followed, reread } => {
                verdict.count("in feeds", "events", followed.len() as u64);
                verdict.demand(Check::Feeds, followed == reread, || {
                    format!("one feed, read twice: {followed:?} and {reread:?}")
                });
                let is_whole =
                    story(round).is_some_and(|it| is_whole(it, (*firm, followed), recovery));
                verdict.demand(Check::Feeds, is_whole, || {
                    format!("these are not the trades of firm {firm} in {round}: {followed:?}")
                });
            }
            _ => {}
        }
    }
}

fn is_true(story: &Story, Attempt { request, sent, ended, reply, .. }: &Attempt) -> bool {
    let mut calls = story.calls.iter();
    let Some(call) =
        calls.find(|it| (it.request.actor, it.request.key) == (request.actor, request.key))
    else {
        return false;
    };
    let mut saved = call.attempts.iter().filter(|it| it.reply.receipt().is_some());
    match reply {
        Reply::Unsent | Reply::Unanswered | Reply::Refused { status: 429 | 503, .. } => true,
        Reply::Refused { status: 404, .. } => saved.all(|it| it.ended >= *sent),
        Reply::Saved(_) if call.has_ended_before(*sent) => false,
        Reply::Saved(_) | Reply::Ended(..) => {
            call.earliest().is_some_and(|earliest| earliest <= *ended)
                && saved.all(|it| super::answers::agree(&it.reply, reply))
        }
        _ => false,
    }
}

/// Whether the events are the trades that the firm was last seen to have, each once and as its client was told.
fn is_whole(story: &Story, (firm, events): (usize, &[Heard]), recovery: Option<Moment>) -> bool {
    let mut heard = Trades::default();
    for event in events {
        let Some((call, contract, trade)) = story.trades().find(|&(call, contract, trade)| {
            event.id == story.round.address(call.request.actor).1
                && event.data == story.round.settlement(contract, trade.ilog2())
        }) else {
            return false;
        };
        // A recovery ends the calls that were open, and publishes their events after its last step.
        let is_redone =
            recovery.is_some_and(|at| call.attempts[0].sent <= at && !call.has_ended_before(at));
        let is_as_told = call.ending().is_none_or(|(_, told)| {
            (Some(&told.request), told.kernel) == (event.request.as_ref(), event.kernel)
                && (told.batch == event.batch || told.batch < event.batch && is_redone)
        });
        if !is_as_told || heard[contract] & trade != 0 {
            return false;
        }
        heard[contract] |= trade;
    }
    let mut reads = story.reads.get(&Actor::Firm(firm)).into_iter().flatten();
    reads.rfind(|read| read.is_fresh()).is_some_and(|last| last.sight.trades == heard)
}
