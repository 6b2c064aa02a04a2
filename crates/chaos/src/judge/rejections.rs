//! A trade is rejected only if a firm as a whole is short, counting what other trades hold.
//!
//! The judge cannot see the instant of the decision. So it computes the least that the firm can have had
//! free while the trade ran, and a rejection is wrong if even that would have paid for it.

use super::story::{Call, Story};
use super::{Check, Verdict};
use crate::market::{self, Action, Actor};
use crate::record::Moment;

pub fn check(story: &Story, verdict: &mut Verdict) {
    for (call, contract, trade) in story.offers() {
        let (Some(reason), Some(from), Some((until, _))) =
            (call.rejection(), call.earliest(), call.ending())
        else {
            continue;
        };
        let others = Others { story, call, from, until };
        let (asset, free, needed) = match reason.ends_with("cash") {
            true => ("cash", others.least_cash(market::buyer(contract)), story.round.cost(trade)),
            false => ("shares", others.least_shares(contract), trade),
        };
        verdict.count("rejections", &format!("for lack of {asset}"), 1);
        verdict.demand(Check::Rejections, free < needed, || {
            format!("at least {free} {asset} were free, of {needed} needed: {:?}", call.attempts)
        });
    }
}

/// What the round's other trades can have done to a firm while one call ran.
struct Others<'a> {
    story: &'a Story<'a>,
    call: &'a Call<'a>,
    from: Moment,
    until: Moment,
}

impl Others<'_> {
    fn least_cash(&self, firm: Actor) -> u64 {
        let round = self.story.round;
        let sales = self.story.trades().filter(|(call, contract, _)| {
            market::seller(*contract) == firm && call.has_ended_before(self.from)
        });
        let purchases = self
            .story
            .offers()
            .filter(|(call, contract, _)| market::buyer(*contract) == firm && self.may_take(call));
        let earned: u64 = sales.map(|(.., trade)| round.cost(trade)).sum();
        let taken = purchases.map(|(.., trade)| round.cost(trade)).sum();
        (round.cash(firm) + earned).saturating_sub(taken)
    }

    /// An overdraft cannot hold cash, but it may hold shares until the buyer has said no.
    fn least_shares(&self, contract: usize) -> u64 {
        let taken = |call: &Call| match call.request.action {
            Action::Settle(n) | Action::Overdraw(n) if self.may_take(call) => 1 << n,
            _ => 0,
        };
        let calls =
            self.story.calls.iter().filter(|it| it.request.actor == Actor::Contract(contract));
        self.story.round.shares().saturating_sub(calls.map(taken).sum())
    }

    /// Whether another trade may have spent its leg by the end, or held it at some time in between.
    fn may_take(&self, other: &Call) -> bool {
        let from = if other.rejection().is_some() { self.from } else { Moment(i64::MIN) };
        other.request != self.call.request && other.overlaps(from, self.until)
    }
}
