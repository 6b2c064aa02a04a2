//! Where a delivery is a [step](crate::api::handler_log): it is logged as one, and in a redo it waits for its turn.
//!
//! A message that comes early leaves its lane, and is put back in front when its turn is given. A transaction that was open at the
//! cut gives up its attempt instead, and is woken. So nothing runs early, and the redo's order is the only one.

use bytes::Bytes;
use crank_abi::{Address, CallId, Failure, FailureKind, home_id};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::admission::keys::{Claim, Owners};
use crate::api::handler_log::Draft;
use crate::api::id::{InVat, TaskId};
use crate::crank::Crank;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Body, Manner, Message, Premise, Sender, Verdict, Waiter};
use crate::messages::txn::{LogicalTime, Placing, Setback, TxnId};
use crate::outside::turns;
use crate::state::State;
use crate::tasks::task::{Phase, Purpose, Task, open_start};
use crate::txn::record::{Record, Wait};
use crate::txn::scope::Interrupt;
use crate::{
    Decision, Digest, Effect, Fault, HandlerRun, Held, LoggedStep, Moment, Notice, Outcome,
    Recalled, Redo, Source, StepEnd, StepHead, StepKind, Time, Turn, Uses,
};

/// The step that the crank under way is a run of.
pub(crate) struct Running {
    pub name: u64,
    /// It has one in a redo.
    pub turn: Option<Turn>,
    /// What it has given, if it has failed or dropped its changes.
    nothing_left: Option<Outcome>,
    /// The time that its handler was told, outside a transaction.
    pub told: Option<Time>,
    /// Whether a cancel has failed its task instead.
    pub is_cancelled: bool,
    /// Whether it was kept from its task while a cancel is undecided. It may never be given back.
    pub is_kept_back: bool,
    /// Whether the change that its handler is asking for first had to wait.
    pub waits_again: bool,
}

/// A message that is a step.
struct Heading {
    head: StepHead,
    /// A hash of its actor's name.
    actor: u64,
    /// A hash of the reply that it brings from another actor or from outside.
    reply: Option<u64>,
    /// That of a callee, if it brings one.
    failure: Option<Box<Failure>>,
}

impl Redo {
    /// The name of its first step.
    pub fn step(&self) -> u64 {
        let (claim, (place, seed)) = (Claim::of(&self.request, &mut Owners::default()), self.first);
        name_of_start(Lineage::of_request(claim, seed, place), self.request.address())
    }
}

impl State {
    /// Whether deliveries must be told apart as steps.
    #[inline(always)]
    pub fn minds_steps(&self) -> bool {
        self.restores.is_redoing || self.handler_log.is_some()
    }

    /// Whether deadlines go by this kernel's clock. A redo's funds come at other times, so it recalls the refusals instead.
    #[inline(always)]
    pub fn heeds_deadlines(&self) -> bool {
        !self.restores.is_redoing || self.turns.recalled(Recalled::DEADLINES).is_some()
    }

    /// Later than all that has been logged here. There must be a log.
    pub fn moment(&mut self) -> Moment {
        let tick = self.txns.next_tick(self.head.time);
        self.handler_log.as_mut().expect("a log is kept").next_moment(tick.0)
    }

    /// Has the transactions that wait for funds or for a callee wait for their turns too, since nothing else may wake them by then.
    pub fn hold_open_roots(&mut self) -> Result<(), Fault> {
        let mut open = Vec::from_iter(self.txns.unordered().map(Record::id));
        open.sort_by_key(|txn| txn.number);
        open.into_iter().try_for_each(|txn| self.hold_sleeping_root(txn))
    }

    /// The same for one, unless it has its turn or waits for that already. It may fall asleep by news that was under way at the cut.
    #[cold]
    pub fn hold_sleeping_root(&mut self, txn: TxnId) -> Result<(), Fault> {
        let asleep = self.txns.get(txn).filter(|it| matches!(it.wait, Wait::Wake));
        let Some(root) = asleep.and_then(|it| it.root.as_ref()) else { return Ok(()) };
        if let Some(Heading { head, .. }) = self.heading(&root.message)?
            && self.turns.of(head.name).is_none()
            && self.turns.waiter(head.name).is_none()
        {
            self.hold(head, txn.number, turns::Waiter::Root(txn));
        }
        Ok(())
    }

    /// Lets steps go on that have waited, in their order.
    pub fn let_go(&mut self, waiters: Vec<turns::Waiter>) {
        let mut messages = Vec::new();
        for waiter in waiters {
            match waiter {
                turns::Waiter::Message(message) => messages.push(message),
                turns::Waiter::Root(txn) => {
                    if self.txns.get(txn).is_some_and(|it| matches!(it.wait, Wait::Wake)) {
                        self.wake(txn);
                    }
                }
            }
        }
        messages.into_iter().rev().for_each(|it| self.mail.put_in_front(it));
    }

    fn hold(&mut self, head: StepHead, number: u64, waiter: turns::Waiter) {
        let was_open = matches!(waiter, turns::Waiter::Root(_));
        self.handler_log.iter_mut().for_each(|log| log.entries.held.push(Held { head, was_open }));
        self.turns.add_waiter((head.name, number), waiter);
    }

    /// The name of the step that a message is, if it is one.
    pub fn name_of_step(&self, message: &Message) -> Result<Option<u64>, Fault> {
        Ok(self.heading(message)?.map(|it| it.head.name))
    }

    /// Nothing for the kernel's own business, such as a cancel, or the lending of rights.
    fn heading(&self, message: &Message) -> Result<Option<Heading>, Fault> {
        let start = match message.open()?.body {
            Body::Start(start) => start,
            Body::Reply(Waiter::Task(task, call), verdict) => {
                return Ok(self.resumption(message, (task, call.id), Some(&verdict)));
            }
            Body::Wake(task, call) => return Ok(self.resumption(message, (task, call), None)),
            _ => return Ok(None),
        };
        let kind = match start.manner {
            _ if start.lineage == Lineage::default() => return Ok(None),
            Manner::Request(..) => StepKind::Request,
            // Its step was where a cancel or a withdrawal failed it.
            Manner::Call(call) if self.mail.has_dropped(call) => return Ok(None),
            Manner::Call(_) => StepKind::Call,
            _ if start.is_escrows() => return Ok(None),
            _ => StepKind::Message,
        };
        let head = StepHead {
            name: name_of_start(start.alias.unwrap_or(start.lineage), start.envelope.to),
            request: start.origin.account.tag(),
            kind,
            is_escrows: start.is_escrows() && start.transfer_aim().is_none(),
            vat: message.lane.to,
            sender: sender_of(message),
        };
        Ok(Some(Heading { head, actor: hash_of(start.envelope.to), reply: None, failure: None }))
    }

    fn resumption(
        &self,
        message: &Message,
        (task, call): (TaskId, CallId),
        verdict: Option<&Verdict<'_>>,
    ) -> Option<Heading> {
        let task = self.tasks.get(&InVat(task, message.lane.to))?;
        // Whether a reply has met a lock and is delivered again may differ in a redo.
        let purpose = match task.calls[task.find_call(call)?].purpose {
            Purpose::HeldBack if task.claims.waiting_for(call).is_some() => Purpose::EscrowChange,
            Purpose::HeldBack if task.claims.transfers().any(|it| it.0 == call) => {
                Purpose::Transfer
            }
            Purpose::HeldBack | Purpose::UndoableFetch => Purpose::Plain,
            purpose => purpose,
        };
        let actor = match &task.phase {
            Phase::Deciding { .. } => return None,
            Phase::Waiting { actor, .. } => actor.address(),
            _ => None,
        };
        let branch = actor.filter(|it| home_id(it.id) != it.id);
        let home = branch.and_then(|it| self.apps.vat_of(Address { id: home_id(it.id), ..it }));
        let actor = actor.map(hash_of);
        let (is_escrows, is_reply) = (purpose.is_escrows(), verdict.is_some());
        let head = StepHead {
            name: name_of_resumption(task, call, (is_escrows, is_reply)),
            request: task.origin.account.tag(),
            kind: StepKind::Resumption,
            is_escrows,
            vat: message.lane.to,
            sender: sender_of(message),
        };
        let reply = verdict.filter(|_| purpose == Purpose::Plain && actor.is_some());
        // Whether a branch must have its home end a hold depends on where the rights are.
        let reply = reply.filter(|_| home.is_none() || home != sender_of(message));
        let reply = reply.map(|it| match (it, it.failure()) {
            (Verdict::Returned { result, .. }, _) => hash_of_reply(Ok(result)),
            (_, failure) => hash_of_reply(Err(failure.expect("it has not returned"))),
        });
        // A cancel and a withdrawal have steps of their own.
        let failure = verdict.filter(|it| !is_escrows && !matches!(it, Verdict::Withdrawn(..)));
        let failure = failure.and_then(Verdict::failure);
        let failure = failure.filter(|it| it.kind != FailureKind::Cancelled).cloned().map(Box::new);
        Some(Heading { head, actor: actor.unwrap_or_default(), reply, failure })
    }
}

impl Crank<'_> {
    /// Takes the place of [`Self::act_on`] while steps [matter](State::minds_steps).
    #[cold]
    #[inline(never)]
    pub(super) fn act_on_step(&mut self, message: &Message) -> Result<(), Fault> {
        let is_redoing = self.state.restores.is_redoing;
        let heading = self.state.heading(message)?;
        let Some(heading @ Heading { head, .. }) = heading else { return self.act_on(message) };
        // One that was queued at the cut is refused.
        if is_redoing && head.kind == StepKind::Request && !self.has_been_admitted(message)? {
            return self.act_on(message);
        }
        let turn = self.state.turns.of(head.name).cloned();
        if is_redoing && turn.is_none() {
            self.await_turn(head, message);
            return Ok(());
        }
        let moment = self.state.handler_log.is_some().then(|| self.state.moment());
        let notices = self.work.notices.len();
        let (name, (nothing_left, told, is_cancelled, is_kept_back, waits_again)) =
            (head.name, Default::default());
        self.work.step = Some(Box::new(Running {
            name,
            turn,
            nothing_left,
            told,
            is_cancelled,
            is_kept_back,
            waits_again,
        }));
        self.act_on(message)?;
        let values = self.values_of_step();
        let Running { nothing_left, is_cancelled, is_kept_back, .. } =
            *self.work.step.take().expect("steps do not nest");
        let is_over =
            !self.work.scope.is_interrupted() && self.held_back.is_none() && !is_kept_back;
        if is_over {
            self.state.turns.spend(head.name);
            self.note_task_for_cancel(head.name, message)?;
        }
        let Some((log, moment)) = self.state.handler_log.as_mut().zip(moment) else {
            return Ok(());
        };
        let draft = log.drafts.remove(&head.name);
        let is_refused =
            self.work.notices[notices..].iter().any(|it| matches!(it, Notice::Refused(..)));
        let is_repeat = head.kind == StepKind::Request && draft.is_none() && nothing_left.is_none();
        if is_over && !is_repeat && !(is_refused && head.kind == StepKind::Request) {
            let ending = nothing_left.map(leaves_nothing);
            let ended = (
                draft.unwrap_or_default(),
                ending.or(is_cancelled.then_some(StepEnd::IsCancelled)),
            );
            self.log_step((heading, message), (moment, values), ended)?;
        }
        Ok(())
    }

    /// Has the root in the scope wait for another turn, since time has passed. With its first time it would never see its deadline.
    pub(super) fn end_turn_of_root(&mut self) -> Result<(), Fault> {
        let root = self.work.scope.record.root.as_ref().filter(|_| self.state.restores.is_redoing);
        let heading = root.map(|it| self.state.heading(&it.message)).transpose()?.flatten();
        heading.into_iter().for_each(|it| self.state.turns.spend(it.head.name));
        Ok(())
    }

    fn has_been_admitted(&self, request: &Message) -> Result<bool, Fault> {
        let Body::Start(start) = request.open()?.body else { return Ok(false) };
        Ok(self.is_admitted()
            || matches!(start.manner, Manner::Request(_, claim, _) if self.state.is_redone(claim)))
    }

    fn await_turn(&mut self, head: StepHead, message: &Message) {
        let scope = &mut self.work.scope;
        let txn = scope.record.id();
        let Some(root) = &mut scope.record.root else {
            self.observe(|trace| trace.is_held_back = true);
            let number = self.state.head.next_number();
            return self.state.hold(head, number, turns::Waiter::Message(message.clone()));
        };
        // Those behind it may have passed it the first time, while it waited for funds.
        if std::mem::take(&mut root.blocks_lane) {
            self.state.mail.block(root.message.lane, None);
        }
        scope.interrupt(Interrupt::Setback(Setback::StandsStill(None)));
        self.state.hold(head, txn.number, turns::Waiter::Root(txn));
    }

    /// The time and the seed of the step under way.
    fn values_of_step(&self) -> (Time, u64) {
        let scope = &self.work.scope;
        match scope.run.is_atomic || scope.run.ends_at_workflow {
            true => (scope.record.terms.now, scope.record.terms.seed),
            false => {
                let (time, seed) = self.values_of_run();
                (self.work.step.as_ref().and_then(|it| it.told).unwrap_or(time), seed)
            }
        }
    }

    /// Gives the time of the step under way to the events that it has just published.
    #[cold]
    pub fn date_muted_events(&mut self) {
        let record = &self.work.scope.record;
        let is_part = record.id().number != 0 && record.root.is_none();
        let time = if is_part { record.terms.now } else { self.values_of_step().0 };
        if let Some(log) = &mut self.state.handler_log {
            log.muted_times.resize(log.muted.len() + self.work.events.len(), time);
        }
    }

    /// The time and the seed of a handler that is not part of a transaction.
    pub fn values_of_run(&self) -> (Time, u64) {
        let place =
            [self.id.kernel.0.into(), self.id.batch.0, self.id.position].map(u64::to_le_bytes);
        let seed = xxh3_64_with_seed(place.as_flattened(), self.work.seed);
        self.turn().map_or((self.state.head.time, seed), |it| (it.time, it.seed))
    }

    /// The time by which the step under way counts its sleeps and timeouts, and keeps its deadlines.
    #[inline]
    pub fn time_of_step(&self) -> Time {
        self.turn().map_or(self.state.head.time, |it| it.time)
    }

    /// Fixes the time and the seed of a transaction's attempt, unless that has begun in an earlier run.
    #[inline]
    pub fn fix_values_of_attempt(&mut self, premise: Option<Premise>) {
        let seed = if let Some(Premise::DrawsFrom(seed)) = premise { seed } else { self.work.seed };
        let anew = (self.state.head.time.max(self.work.scope.record.terms.now), seed);
        let values = self.turn().map_or(anew, |it| (it.time, it.seed));
        let record = &mut *self.work.scope.record;
        if record.tape.is_blank() {
            (record.terms.now, record.terms.seed) = values;
        }
    }

    /// Whether the change that is being asked for must wait, so that the rest of its handler runs in the same step as at first.
    #[inline(always)]
    pub fn waits_again(&self) -> bool {
        self.work.step.as_ref().is_some_and(|it| it.waits_again)
    }

    #[inline(always)]
    pub(super) fn turn(&self) -> Option<&Turn> {
        self.work.step.as_ref()?.turn.as_ref()
    }

    /// Ends a step of a redo as it first ended, if it then left nothing.
    #[inline(always)]
    pub fn repeat_ending(&mut self) -> Option<Result<(), Failure>> {
        let StepEnd::LeavesNothing(outcome) = &self.turn()?.ending else { return None };
        Some(match Outcome::clone(outcome) {
            Outcome::Returned(result) => {
                self.work.scope.run.has_rolled_back = true;
                self.answer_instead(&result);
                self.note_dropped(&result);
                Ok(())
            }
            Outcome::Failed(why) | Outcome::Compensated(why) | Outcome::Stalled(why) => Err(why),
        })
    }

    /// The step under way has failed, and left nothing.
    pub fn note_failure(&mut self, failure: &Failure) {
        if let Some(step) = &mut self.work.step {
            step.nothing_left = Some(Outcome::Failed(failure.clone()));
        }
    }

    /// It has given this result, and left nothing.
    #[inline]
    pub fn note_dropped(&mut self, result: &[u8]) {
        if let Some(step) = &mut self.work.step {
            step.nothing_left = Some(Outcome::Returned(Bytes::copy_from_slice(result)));
        }
    }

    /// Logs a call that a cancel or a timeout has failed before it ran.
    #[cold]
    pub fn log_unsent_call(&mut self, call: &Message, failure: &Failure) -> Result<(), Fault> {
        let Some(heading) = self.state.heading(call)? else { return Ok(()) };
        let place = (self.state.moment(), self.values_of_run());
        let ended = (Draft::default(), Some(leaves_nothing(Outcome::Failed(failure.clone()))));
        self.log_step((heading, call), place, ended)
    }

    /// Logs that a cancel fails a task, as a step of its own.
    #[cold]
    pub fn log_cancel(&mut self, task: &Task) -> Result<(), Fault> {
        let name =
            name_of_cancel(name_of_start(task.alias(), open_start(&task.start)?.envelope.to));
        let (request, vat, kind) = (task.origin.account.tag(), task.name().1, StepKind::Resumption);
        let (moment, (time, seed)) = (self.state.moment(), self.values_of_run());
        let log = &mut self.state.handler_log.as_mut().expect("a log is kept").entries;
        log.choices.push((name, Recalled::Number(task.id.0)));
        log.steps.push(LoggedStep {
            head: StepHead { name, request, kind, is_escrows: false, vat, sender: None },
            kernel: self.state.id,
            moment,
            turn: Turn { step: name, time, seed, ending: StepEnd::Cancels(vat) },
            transaction: None,
            cranks: (self.id, None),
            sent: None,
            heard_failure: None,
        });
        Ok(())
    }

    /// Logs that the transaction in the scope commits, on another kernel than its step's or after it has moved: now, or at the time
    /// of a `Commit` that has come.
    #[cold]
    pub fn log_decision(&mut self, heard: Option<LogicalTime>) -> Result<(), Fault> {
        let moment = heard.map_or_else(|| self.state.moment(), |it| Moment::of_message(it.0));
        let (record, State { apps, txns, mail, handler_log, .. }) =
            (&self.work.scope.record, &mut *self.state);
        let (terms, log) = (&record.terms, handler_log.as_mut().expect("a log is kept"));
        let first =
            if let Placing::MovedFrom(first) = terms.placing { first } else { terms.id }.txn;
        let (transaction, values) = (name_of_transaction(terms.id.txn), (terms.now, terms.seed));
        let (request, root) =
            (terms.origin.account.tag(), (mail.slots.owner(first.vat), first.vat));
        let mut draft = log.drafts.remove(&transaction).unwrap_or_default();
        let refusals = draft.dropped_refusals.drain(..);
        log.entries
            .dropped_refusals
            .extend(refusals.filter(|it| it.0.0 == name_of_attempt(terms.id)));
        let voted = draft.moment;
        let is_own = heard.is_none();
        let decision = Decision { request, transaction, root, voted, moment, values, is_own };
        log.entries.decisions.push(decision);

        let is_active = |module| apps.program(module).is_ok_and(|it| apps.is_active(it));
        let replaced = draft.modules.iter().filter(|it| !is_active(it.1));
        draft.choices.extend(replaced.map(|&(run, module)| (run, Recalled::Module(module))));
        // A request that has moved ends with the commit of the part at its own kernel.
        let own = record.answer.as_ref().zip(txns.get(first).and_then(|it| it.root.as_ref()));
        let Some((answer, message)) = own.map(|(answer, root)| (answer, root.message.clone()))
        else {
            log.commit(draft);
            return Ok(());
        };
        let result = Bytes::copy_from_slice(answer.result.read()?);
        let nothing_left =
            answer.has_rolled_back.then(|| leaves_nothing(Outcome::Returned(result)));
        let Some(heading) = self.state.heading(&message)? else { return Ok(()) };
        self.log_step((heading, &message), (moment, values), (draft, nothing_left))
    }

    fn log_step(
        &mut self,
        (Heading { head, actor, reply, failure }, message): (Heading, &Message),
        (moment, (time, seed)): (Moment, (Time, u64)),
        (draft, ending): (Draft, Option<StepEnd>),
    ) -> Result<(), Fault> {
        let (slots, txn) = (self.state.mail.slots, self.work.scope.record.id());
        let log = self.state.handler_log.as_mut().expect("a log is kept");
        let (request, owner) = (head.request, head.name);
        let ending = match (ending, draft.whole) {
            (Some(ending @ StepEnd::LeavesNothing(_)), _) => ending,
            (ending, whole) => {
                log.commit(draft);
                let heard = |dealings| Digest { dealings, places: 0 };
                let heard =
                    |it| Effect { request, owner, actor, digest: heard(it), ..Effect::default() };
                log.entries.effects.extend(reply.map(heard));
                let whole = whole.filter(|_| head.kind == StepKind::Request);
                ending.or(whole.map(StepEnd::Repeats)).unwrap_or(StepEnd::Open)
            }
        };
        // A timer that runs no handler has still found that it was cancelled.
        if head.is_escrows || head.kind == StepKind::Message {
            let uses = Uses { changes_amounts: head.is_escrows, ..Uses::default() };
            log.entries.runs.push(HandlerRun { request, owner, actor, uses });
        }
        let (kernel, sender) = (slots.owner(head.vat), message.lane.from.kernel(slots));
        let cause = if let Source::Delivery(it) = message.open()?.source { Some(it) } else { None };
        let sent = sender.filter(|it| *it != kernel && message.sent() != LogicalTime(0));
        log.entries.steps.push(LoggedStep {
            head,
            kernel,
            moment,
            turn: Turn { step: head.name, time, seed, ending },
            transaction: (txn.number != 0).then(|| name_of_transaction(txn)),
            cranks: (self.id, cause),
            sent: sent.map(|it| (it, Moment::of_message(message.sent().0))),
            heard_failure: failure,
        });
        Ok(())
    }

    /// Whom the runs of the crank under way [belong to](HandlerRun::owner).
    pub(super) fn owner_of_runs(&self) -> u64 {
        let of_part = || name_of_transaction(self.work.scope.record.id());
        self.work.step.as_ref().map_or_else(of_part, |it| it.name)
    }
}

fn sender_of(message: &Message) -> Option<crank_abi::VatId> {
    if let Sender::Vat(vat) = message.lane.from { Some(vat) } else { None }
}

fn name_of_start(lineage: Lineage, actor: Address<'_>) -> u64 {
    xxh3_64_with_seed(&lineage.to_bytes(), hash_of(actor))
}

pub(crate) fn name_of_resumption(
    task: &Task,
    call: CallId,
    (is_escrows, is_reply): (bool, bool),
) -> u64 {
    let which = u64::from(call.0) << 2 | u64::from(is_escrows) << 1 | u64::from(is_reply);
    xxh3_64([task.alias().to_bytes(), which.to_le_bytes()].as_flattened())
}

/// The name of the step in which a cancel fails the task that began with another.
pub(super) fn name_of_cancel(start: u64) -> u64 {
    xxh3_64_with_seed(b"cancel", start)
}

fn leaves_nothing(outcome: Outcome) -> StepEnd {
    StepEnd::LeavesNothing(Box::new(outcome))
}

fn name_of_transaction(TxnId { vat, number }: TxnId) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), vat.0)
}

pub(super) fn name_of_attempt(id: crate::messages::txn::AttemptId) -> u64 {
    name_of_transaction(id.txn).wrapping_add(id.attempt.into())
}

/// Branches count as their actor.
pub(super) fn hash_of(Address { actor_type, id }: Address<'_>) -> u64 {
    xxh3_64_with_seed(home_id(id).as_bytes(), xxh3_64(actor_type.as_bytes()))
}

/// The words of a failure may name times and places, so only its kind counts.
pub(super) fn hash_of_reply(reply: Result<&[u8], &Failure>) -> u64 {
    match reply {
        Ok(result) => xxh3_64_with_seed(result, 1),
        Err(failure) => xxh3_64_with_seed(&[failure.kind as u8], 2),
    }
}
