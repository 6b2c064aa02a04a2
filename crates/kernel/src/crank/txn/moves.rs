//! Deciding at the hot kernel.
//!
//! A root takes no locks. So a client's request that needs a [crowded](crate::txn::crowds) vat on another kernel *moves* there: that
//! kernel becomes the root of a transaction whose only call is the request itself, and is then called back. Only the cooler actors are locked.
//!
//! The request's own kernel keeps its first record, which holds nothing. The commit of the part there answers the request. If the
//! transaction fails or must wait, the new root reports that to the first record, which goes on as if it had never moved.

use crank_abi::{Failure, MethodKind, VatId};
use crank_sandbox::Paused;

use crate::Fault;
use crate::actors::ActorName;
use crate::api::rules::CROWD_MIN;
use crate::checkpoint::stored::Stored;
use crate::crank::Crank;
use crate::guest::Halt;
use crate::messages::message::{Handover, Message, Start, Verdict, Waiter};
use crate::messages::txn::{
    AttemptId, Call, Obstacle, Placing, Setback, Terms, TxnId, TxnMessage, side_vat,
};
use crate::tasks::task::open_start;
use crate::txn::record::{Answer, Record, Root, Wait};

impl Crank<'_> {
    /// Precedes a root's calls to these vats. Has it move, if it meets a crowded one and the busiest that it has met is elsewhere.
    #[inline]
    pub(super) fn consider_move(&mut self, vats: &[VatId]) -> Result<(), Halt> {
        let (scope, now) = (&mut self.work.scope, self.state.head.time);
        let (terms, crowds) = (&scope.record.terms, &mut *self.state.txns.crowds);
        if crowds.is_empty()
            || terms.placing != Placing::Free
            || scope.run.is_rehearsal
            || scope.run.is_repeat
            || scope.run.cursor < scope.record.tape.len()
            || self.state.mail.slots.owner(terms.id.txn.vat) != self.state.id
        {
            return Ok(());
        }
        let first = scope.run.busiest.is_none().then_some(terms.id.txn.vat);
        let reported = first.and(scope.record.root.as_ref()).and_then(|root| root.crowded);
        let used = vats.iter().copied().chain(first);
        if terms.id.attempt == 0 {
            used.clone().for_each(|vat| crowds.count_use(vat, now));
        }
        let met = used.chain(reported).filter_map(|vat| crowds.get(vat));
        // To move would lock its own actor. That keeps a crowd there going, and a busier actor may need no lock at all.
        let is_own_crowded = crowds.get(terms.id.txn.vat).is_some_and(|it| it.is_crowded(now));
        let met = met.filter(|it| !is_own_crowded || it.has_gathered());
        scope.run.busiest = met.clone().chain(scope.run.busiest).max();
        // To wait at a cooler actor with the lock of a busier one would make a crowd there.
        let is_crowded = met.clone().any(|it| it.is_crowded(now));
        match scope.run.busiest.filter(|_| is_crowded).map(|it| it.vat) {
            Some(vat) if self.kernel_of(vat) != self.state.id => {
                // Its request is refused if too much waits there, or for the locks that it will need.
                self.work.effects.located.extend(vats.iter().chain([&vat]));
                Err(self.set_back(Setback::Moves(vat)))
            }
            _ => {
                // It would otherwise be told of that crowd in every attempt.
                if reported.is_some() {
                    self.work.scope.record.terms.placing = Placing::Fixed;
                }
                Ok(())
            }
        }
    }

    /// Says what to do instead of this wait, if the record in the scope would join a crowd and its root can move.
    pub(super) fn avoid_crowd(&mut self, wait: &Wait) -> Option<Setback> {
        let &Wait::Lock { lock, vat, .. } = wait else { return None };
        if !lock.is_of_data() || !self.state.txns.locks.has_claims_on(lock, CROWD_MIN) {
            return None;
        }
        self.state.txns.crowds.hear_of(vat, self.state.head.time);
        let record = &self.work.scope.record;
        (record.root.is_none() && record.terms.placing == Placing::Free)
            .then_some(Setback::Crowded(vat))
    }

    /// Hands a root over to a vat's kernel. It holds nothing.
    pub(super) fn move_to(&mut self, vat: VatId, record: &mut Record) -> Result<(), Fault> {
        let request = record.root.as_ref().expect("it is a root").message.clone();
        let terms = Terms {
            id: AttemptId { txn: TxnId { vat, number: 0 }, attempt: 0 },
            placing: Placing::MovedFrom(record.terms.id),
            ..record.terms.clone()
        };
        (record.terms.placing, record.wait) = (Placing::Fixed, Wait::Moved(vat));
        self.signal(vat, &TxnMessage::Adopt(Box::new((terms, request))))
    }

    /// Becomes the root of a request that has moved here, and runs it.
    pub(super) fn adopt(&mut self, terms: Terms, request: Message) -> Result<(), Fault> {
        let is_valid = matches!(terms.placing, Placing::MovedFrom(_))
            && terms.id.txn.number == 0
            && self.kernel_of(terms.id.txn.vat) == self.state.id
            && open_start(&request).is_ok();
        if !is_valid {
            return Ok(());
        }
        // Only the root's own clock shows which messages its calls must follow.
        let began = self.state.txns.tick(self.state.head.time);
        self.work.scope.record.terms = Terms { began, ..terms };
        self.work.scope.record.root = Some(Root::new(request));
        self.name_transaction();
        self.deliver_again()
    }

    /// One run of such a root.
    pub(super) fn run_adopted(&mut self, request: &Message) -> Result<(), Fault> {
        // A recovery decides requests in an order of its own, at their own kernels.
        if self.state.restores.is_redoing {
            self.set_back(Setback::Stuck(Obstacle { vat: self.vat, code: None }, None));
            return Ok(());
        }
        let start = &open_start(request)?;
        let fuel_factor = self.work.scope.record.terms.fuel_factor;
        let mut task = self.new_task(request, start, None);
        self.work.account = task.origin.account;
        self.begin_method(&mut task, start, MethodKind::Transaction { fuel_factor });
        self.begin_pass();
        let Start { caller, envelope, written_for, .. } = *start;
        let (caller_vat, lineage) = (side_vat(self.vat), task.lineage);
        let call = Call {
            caller,
            caller_vat,
            envelope,
            written_for,
            lineage,
            depth: 0,
            is_one_way: false,
        };
        let run = |crank: &mut Self| crank.call_moved(call);
        let rehearsal = if self.trace.is_some() && self.tries_new_work() {
            self.rehearse_root(&task, run)?
        } else {
            None
        };
        let end = run(self)?;
        rehearsal.map_or(Ok(()), |it| self.compare(&task, *it, &end))?;
        let end = end.and_then(|_| {
            let lacks_room = !self.work.scope.is_interrupted() && self.may_lack_room();
            lacks_room
                .then(|| self.shortage(&task, None))
                .flatten()
                .map_or(Ok(()), |it| Err(it.failure))
        });
        if let Err(failure) = end {
            self.set_back(Setback::Failed(failure));
        }
        if self.is_taken_back() {
            return Ok(());
        }
        if self.state.handler_log.is_some() {
            self.log_decision(None)?;
        }
        self.decide_to_commit(&mut task, None, true)?;
        self.count_footprint(&task)?;
        self.commit_effects()
    }

    /// Makes such a root's only call.
    fn call_moved(&mut self, call: Call<'_>) -> Result<Result<Option<Paused>, Failure>, Fault> {
        let vat = self.vat;
        let run = |crank: &mut Self| match crank.call_all(&[call]) {
            Ok(mut outcomes) => Ok(outcomes.remove(0).map(|_| None)),
            Err(halt) => halt.into_failure().map(Err),
        };
        let end = if self.will_run_long() { self.run_long_root(run)? } else { run(self)? };
        self.vat = vat;
        Ok(self.end_as_root(end))
    }

    /// Has the request in the scope fail if it comes back, and asks the root that it has moved to for that.
    pub(super) fn doom_moved(&mut self, vat: VatId, failure: Failure) -> Result<(), Fault> {
        let mut record = self.work.scope.take_record();
        record.root.iter_mut().for_each(|root| root.doom = Some(Box::new(failure.clone())));
        // This must not pass the request, so it leaves by the same lane.
        let turn = std::mem::replace(&mut self.vat, record.id().vat);
        self.signal(vat, &TxnMessage::FailMoved(record.terms.id, failure))?;
        self.vat = turn;
        self.keep_record(record);
        Ok(())
    }

    /// Has the root that a request has moved to fail, unless it has ended. Either way, its first record will hear.
    pub(super) fn fail_moved(&mut self, first: AttemptId, failure: Failure) -> Result<(), Fault> {
        let found = self.state.txns.adopter_of(first);
        match found.is_some_and(|txn| self.load(txn, |_| true)) {
            true => self.start_again(Setback::Failed(failure)),
            false => Ok(()),
        }
    }

    /// Keeps the result of a moved request's own method, which has just run as this kernel's part.
    pub(super) fn keep_answer(&mut self, result: &[u8]) {
        let (result, has_rolled_back) = (Stored::new(result), self.work.scope.run.has_rolled_back);
        self.work.scope.record.answer = Some(Answer { result, has_rolled_back });
    }

    /// Answers a moved request, if the part in the scope is its own and has just been committed.
    pub(super) fn answer_moved(&mut self) -> Result<(), Fault> {
        let record = &mut self.work.scope.record;
        let (Some(answer), Placing::MovedFrom(first)) =
            (record.answer.take(), record.terms.placing)
        else {
            return Ok(());
        };
        let account = record.terms.origin.account;
        let Some(first) = self.state.take_record(first.txn) else { return Ok(()) };
        self.observe(|trace| trace.resumed.extend(first.last_crank));
        let Some(Root { handle: Some(handle), message, .. }) = first.root else { return Ok(()) };
        if self.trace.is_some() {
            let envelope = open_start(&message)?.envelope;
            self.observe(|trace| trace.handler = Some(envelope.into()));
            self.note_root(&ActorName::new(handle.vat, envelope.to))?;
        }
        if let (true, Waiter::Client(key)) = (answer.has_rolled_back, handle.waiter) {
            self.work.rolled_back.push(key);
        }
        let (result, handover) = (&answer.result.read()?[..], Handover::default());
        self.vat = handle.vat;
        self.reply(Some(handle), Verdict::Returned { result, handover, account })
    }
}
