//! Refusing the requests whose transactions reach a full queue only after their first run.
//!
//! That run ends at its first call to another kernel, so it shows nothing of later ones. When an admitted transaction meets a full queue,
//! all kernels put further requests of its method *on trial*, until that queue has drained. Such a request keeps its key unspent while
//! its calls travel. It is refused if it reaches a full queue, a paused actor or a silent kernel, and is otherwise admitted by the run that ends it.
//! So only those are refused that need what is overloaded, however alike the others look.
//!
//! A request that leaves its work to a message has been answered by then. Those like it are refused by [their trail](crate::admission::backpressure).

use crank_abi::VatId;

use crate::admission::backpressure::Queue;
use crate::api::origin::{Origin, Trail};
use crate::api::rules::TRIAL_MS;
use crate::crank::Crank;
use crate::messages::message::Manner;
use crate::messages::txn::{Barrier, Placing, Setback};
use crate::tasks::task::open_start;
use crate::txn::record::{Record, Wait};
use crate::{Code, Fault, KeyDigest, Notice, Problem};

impl Crank<'_> {
    /// How the transaction of a client's request begins.
    #[inline]
    pub(super) fn placing_of_request(&self, origin: Origin) -> Placing {
        match origin.trail {
            // A recovery redoes transactions in an order of its own.
            _ if self.state.restores.is_redoing => Placing::Fixed,
            Some(trail) if self.needs_trial(trail) => Placing::OnTrial,
            _ => Placing::Free,
        }
    }

    /// A queue that stands still stays full when nothing comes any more, so that alone is no reason.
    fn needs_trial(&self, trail: Trail) -> bool {
        let (mail, now) = (&self.state.mail, self.state.head.time);
        let is_fed = now.0 < self.state.txns.held_up_at.0.saturating_add(TRIAL_MS);
        mail.backpressure.causes_of_trial(trail).any(|queue| is_fed || !mail.stands_still(queue))
    }

    /// Why a request must not run beside a copy that is on trial, if there is one. It could be refused for what that holds.
    #[inline]
    pub fn refusal_beside_trial(&self, key: KeyDigest) -> Option<Problem> {
        let txns = &self.state.txns;
        (txns.bytes() > 0 && txns.of_request(key).any(Record::is_on_trial)).then(|| {
            Problem::new(
                Code::Overloaded,
                "this key is in use by another attempt; try again shortly",
            )
        })
    }

    /// Precedes a wait of the record in the scope. Gives the end of its attempt, if it is on trial and would join a full queue.
    #[inline]
    pub(super) fn join_queue(&mut self, wait: &Wait) -> Option<Setback> {
        let record = &self.work.scope.record;
        let mail = &self.state.mail;
        let (vat, queue) = match wait.vat() {
            _ if mail.backpressure.is_quiet() => None,
            Some(vat) if record.wait.vat() == Some(vat) => None,
            Some(vat) => Some(vat).zip(mail.full_vat(vat)),
            None => {
                let vats = self.work.scope.run.outgoing.iter().map(|it| it.lane.to);
                let mut callees = vats.filter(|it| wait.kernels().contains(&self.kernel_of(*it)));
                callees.find_map(|vat| Some(vat).zip(mail.stuck_before(vat)))
            }
        }?;
        if record.terms.placing == Placing::OnTrial {
            return Some(Setback::Overloaded(vat));
        }
        self.blame(queue);
        None
    }

    /// Precedes the end of an attempt. One that lets go leaves a `Probe` in a queue that may be full.
    pub(super) fn blame_for(&mut self, why: &Setback) {
        if let Some(queue) = vat_in_the_way(why).and_then(|vat| self.state.mail.stuck_before(vat)) {
            self.blame(queue);
        }
    }

    fn blame(&mut self, queue: Queue) {
        let Record { terms, root, .. } = &*self.work.scope.record;
        // The door judges those that it has yet to admit, and a crank that is no transaction goes no further.
        if terms.fuel_factor == 0 || root.as_ref().is_some_and(|root| !root.is_admitted) {
            return;
        }
        match terms.is_from_message {
            true => self.state.mail.feed_by_message(queue, terms.origin.trail),
            false => self.state.mail.feed_by_request(queue, terms.origin.trail),
        }
    }

    /// Refuses the request of the root in the scope, if it is on trial and has met this. Says whether it has.
    pub(super) fn end_trial(&mut self, why: &mut Setback) -> Result<bool, Fault> {
        let record = &mut self.work.scope.record;
        if record.terms.origin.trail.is_some() && vat_in_the_way(why).is_some() {
            *self.state.txns.held_up_at = self.state.head.time;
        }
        let Some(root) = record.root.as_ref().filter(|_| record.is_on_trial()) else {
            return Ok(false);
        };
        let Some(vat) = vat_in_the_way(why) else {
            // Only an admitted request may wait for funds. Its next attempt is an ordinary one.
            if matches!(why, Setback::Short(..)) {
                (record.terms.placing, *why) = (Placing::Free, Setback::Wounded);
            }
            return Ok(false);
        };
        if let Manner::Request(attempt, claim, _) = open_start(&root.message)?.manner
            && self.state.check_key(attempt, claim, &mut self.work.notices)?
        {
            self.work.notices.push(Notice::Refused(attempt, self.state.mail.turn_away(vat, "vat")));
        }
        Ok(true)
    }
}

impl Record {
    /// Whether it is a root whose request can still be refused.
    #[inline]
    pub fn is_on_trial(&self) -> bool {
        self.terms.placing == Placing::OnTrial
            && self.root.as_ref().is_some_and(|it| !it.is_admitted)
    }
}

fn vat_in_the_way(why: &Setback) -> Option<VatId> {
    match why {
        Setback::Stuck(obstacle, _) => Some(obstacle.vat),
        Setback::Behind(_, Barrier::Messages(lane, _), _) => Some(lane.to),
        Setback::Behind(_, Barrier::Silence(vat) | Barrier::Rights(vat, _), _)
        | Setback::Overloaded(vat) => Some(*vat),
        _ => None,
    }
}
