//! What reads may show, and what the last ones must.

use std::collections::BTreeMap;

use super::story::{Call, Read, Story};
use super::{Check, Verdict};
use crate::market::{self, Action, Actor, Trades};

/// No read, of any kind, shows what had not been sent or was only ever refused.
pub fn check_reads(story: &Story, verdict: &mut Verdict) {
    for (&actor, reads) in &story.reads {
        for Read { attempt, sight, .. } in reads {
            let is_possible = |call: &Call| call.earliest().is_some_and(|it| it <= attempt.ended);
            let mut impossible: Trades = sight.trades;
            for (_, contract, trade) in story.trades().filter(|(call, ..)| is_possible(call)) {
                impossible[contract] &= !trade;
            }
            verdict.demand(Check::Refused, impossible == Trades::default(), || {
                format!("trades {impossible:?} cannot have happened: {attempt:?}")
            });
            let most = notices(story, actor, is_possible);
            verdict.demand(
                Check::Notices,
                sight.out_of_order == 0 && sight.notices <= most,
                || format!("at most {most} notices, all in order: {attempt:?}"),
            );
        }
    }
}

/// The last reads show every saved trade at all three parties, every notice, and no hold.
pub fn check_closing(story: &Story, verdict: &mut Verdict) {
    let round = story.round;
    let last_call = story.calls.iter().filter_map(Call::earliest).max();
    let last_sight = |actor| {
        let last = story.reads.get(&actor)?.iter().rfind(|read| read.is_fresh())?;
        (Some(last.attempt.sent) > last_call).then_some((actor, last.sight))
    };
    let Some(sights) = market::bookkeepers().map(last_sight).collect::<Option<BTreeMap<_, _>>>()
    else {
        return verdict.demand(Check::Progress, false, || format!("{round} has no final books"));
    };
    verdict.demand(Check::Conservation, market::is_at_rest(&sights), || {
        format!("{round} ends with a trade half made: {sights:?}")
    });
    for (call, contract, trade) in story.trades() {
        let is_at = |party| sights[&party].trades[contract] & trade != 0;
        let fate = match call.earliest() {
            None => "only refused",
            Some(_) if call.is_saved() => "confirmed",
            Some(_) if is_at(Actor::Contract(contract)) => "in doubt that happened",
            Some(_) => "in doubt that did not",
        };
        verdict.count("trades", fate, 1);
        if call.is_saved() {
            let is_kept = market::parties(contract).into_iter().all(is_at);
            verdict.demand(Check::Saved, is_kept, || format!("lost: {:?}", call.attempts));
        }
    }
    for (&actor, sight) in &sights {
        let least = notices(story, actor, Call::is_saved);
        verdict.demand(Check::Notices, sight.notices >= least, || {
            format!("{round}: {actor:?} ends with {} of {least} notices", sight.notices)
        });
    }
}

/// How many notices some of a round's floods send to an actor.
fn notices<'a>(story: &Story<'a>, actor: Actor, counts: impl Fn(&Call<'a>) -> bool) -> u64 {
    let sent = |call: &Call<'a>| match call.request.action {
        Action::Flood { firm, count } if actor == Actor::Firm(firm) && counts(call) => count,
        _ => 0,
    };
    story.calls.iter().map(sent).sum()
}
