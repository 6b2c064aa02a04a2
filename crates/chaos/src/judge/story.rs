//! One round's attempts, sorted into calls and reads.

use std::collections::BTreeMap;

use super::{Check, Verdict};
use crate::market::{Action, Actor, Round, Sight};
use crate::record::{Attempt, Moment, Receipt, Reply, Request};

pub struct Story<'a> {
    pub round: Round,
    /// In the order in which they were sent.
    pub attempts: Vec<&'a Attempt>,
    pub calls: Vec<Call<'a>>,
    /// The reads that were answered, and make sense.
    pub reads: BTreeMap<Actor, Vec<Read<'a>>>,
}

/// All attempts with one key.
pub struct Call<'a> {
    /// What the key was first used for.
    pub request: Request,
    /// In the order in which they were sent.
    pub attempts: Vec<&'a Attempt>,
    /// Attempts that used the key for something else, after it had been answered.
    pub impostors: Vec<&'a Attempt>,
}

pub struct Read<'a> {
    pub attempt: &'a Attempt,
    pub batch: u64,
    pub sight: Sight,
}

impl<'a> Story<'a> {
    pub fn new(round: Round, mut attempts: Vec<&'a Attempt>, verdict: &mut Verdict) -> Self {
        attempts.sort_by_key(|attempt| attempt.sent);
        let (mut calls, mut reads) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for &attempt in &attempts {
            let request = attempt.request;
            if let Some(key) = request.key {
                let new = || Call { request, attempts: Vec::new(), impostors: Vec::new() };
                let call = calls.entry((request.actor, key)).or_insert_with(new);
                match call.request.action == request.action {
                    true => call.attempts.push(attempt),
                    false => call.impostors.push(attempt),
                }
            } else if let Reply::Seen { batch, view, .. } = &attempt.reply {
                let sight = round.sight(request.actor, view);
                verdict.demand(Check::Conservation, sight.is_some(), || {
                    format!("no set of whole trades gives this: {attempt:?}")
                });
                let read = sight.map(|sight| Read { attempt, batch: *batch, sight });
                reads.entry(request.actor).or_default().extend(read);
            }
        }
        Self { round, attempts, calls: calls.into_values().collect(), reads }
    }

    /// The offers that were not rejected.
    pub fn trades(&self) -> impl Iterator<Item = (&Call<'a>, usize, u64)> {
        self.offers().filter(|(call, ..)| call.rejection().is_none())
    }

    /// Each call that may settle, with its contract, and its trade as a set of one.
    pub fn offers(&self) -> impl Iterator<Item = (&Call<'a>, usize, u64)> {
        self.calls.iter().filter_map(|call| match (call.request.actor, call.request.action) {
            (Actor::Contract(contract), Action::Settle(trade)) => {
                Some((call, contract, 1 << trade))
            }
            _ => None,
        })
    }
}

impl<'a> Call<'a> {
    /// It cannot have taken effect before this. `None` if it was only ever refused.
    pub fn earliest(&self) -> Option<Moment> {
        self.attempts.iter().find(|it| !it.reply.is_refusal()).map(|it| it.sent)
    }

    /// Whether any attempt was told that it is saved.
    pub fn is_saved(&self) -> bool {
        self.attempts.iter().any(|it| it.reply.receipt().is_some())
    }

    /// The reason, if any attempt was told that the trade is rejected.
    pub fn rejection(&self) -> Option<&'a str> {
        self.attempts.iter().find_map(|it| it.reply.rejection())
    }

    /// Whether a client had its final answer before this moment.
    pub fn has_ended_before(&self, moment: Moment) -> bool {
        self.ending().is_some_and(|(ended, _)| ended < moment)
    }

    /// Whether it may have been running at some time from one moment to another.
    pub fn overlaps(&self, from: Moment, until: Moment) -> bool {
        self.earliest().is_some_and(|it| it <= until) && !self.has_ended_before(from)
    }

    /// When a client first had its final answer, and with which receipt.
    pub fn ending(&self) -> Option<(Moment, &'a Receipt)> {
        let endings = self.attempts.iter().filter_map(|attempt| match &attempt.reply {
            Reply::Ended(receipt, _) => Some((attempt.ended, receipt)),
            _ => None,
        });
        endings.min_by_key(|(ended, _)| *ended)
    }
}

impl Read<'_> {
    /// Whether it must reflect all that ended before it began.
    pub fn is_fresh(&self) -> bool {
        self.attempt.request.is_linearizable_read()
    }

    /// Whether it says that it added up branches. `splits::check_reads` makes sure that it had to.
    pub fn is_combined(&self) -> bool {
        !self.attempt.reply.batches().is_empty()
    }
}
