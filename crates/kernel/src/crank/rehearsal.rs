//! Trying another module on real history.
//!
//! The candidate cannot simply take the deployed module's place. It would spend other fuel, so turns
//! and random draws would differ, and the logged replies of other kernels would answer calls that were
//! never made. So history runs as it did, and the candidate is its understudy: before each crank it
//! plays the same delivery on the same state, and all that it did is noted and taken back.
//!
//! Each difference therefore stands alone. It is what the candidate would have done there, had
//! everything before gone as it really did.
//!
//! A transaction is played in the crank that ends it, with the replies that other kernels gave. So only its root's kernel tries the candidate.

use bytes::Bytes;
use crank_abi::{Address, Ask, Cause, Envelope, Failure, FailureKind, Manifest, MethodKind};
use crank_sandbox::{Image, Paused};

use crate::actors::ActorName;
use crate::api::id::InVat;
use crate::apps::Program;
use crate::collections::encoding::decode;
use crate::crank::Crank;
use crate::crank::lens::Lens;
use crate::crank::writer::Writer;
use crate::messages::message::{Start, Waiter};
use crate::messages::txn::Setback;
use crate::tasks::format_6::bare_result;
use crate::tasks::isolation::Isolation;
use crate::tasks::task::{Phase, Task, open_start};
use crate::txn::record::Wait;
use crate::txn::scope::Interrupt;
use crate::{Alarm, Event, Fault, Invocation, Sent, Time, Write};

/// What a candidate made of one delivery.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Trial {
    /// It did the same, fuel and log lines aside.
    Same,
    /// It could not go on with this task, which it had not begun or had played differently.
    Skipped,
    /// It did something else.
    Differs {
        /// What the deployed module did.
        recorded: Box<Conduct>,
        /// What the candidate did.
        candidate: Box<Conduct>,
    },
}

/// All that one run of a handler asked for.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Conduct {
    /// What it changed in all: the root value first, then the rows in order.
    pub writes: Vec<Write>,
    /// Its calls and one-way messages.
    pub sends: Vec<Sent>,
    /// The alarms that it set.
    pub alarms: Vec<Alarm>,
    /// The timers that it cancelled: when each was due, and its [number](Alarm::number), in that order.
    pub cancelled: Vec<(Time, u64)>,
    /// Its events.
    pub events: Vec<Event>,
    /// Its requests to the world outside.
    pub fetches: Vec<Bytes>,
    /// The undo calls that it registered.
    pub undos: Vec<Invocation>,
    /// Whether it passed the point of no return.
    pub no_return: bool,
    /// Whether it made a change with no undo, so that a later failure stalls.
    pub lacks_undo: bool,
    /// Whether it promised to undo by hand.
    pub undoes_by_hand: bool,
    /// Whether it became isolated, and goes on. Another delivery's write would then be a conflict.
    pub isolates: bool,
    /// How it answered its caller, if it did.
    pub ending: Option<Ending>,
    /// Whether it waits to go on.
    pub waits: bool,
}

/// How a handler answered.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ending {
    /// With this result, as CBOR.
    Returned(Bytes),
    /// By handing its caller on.
    Forwarded(Invocation),
    /// By failing.
    Failed(Failure),
}

/// The candidate's run of the crank under way.
pub(crate) struct Rehearsal {
    conduct: Conduct,
    image: Option<Image>,
}

impl Crank<'_> {
    /// Lets the candidate, if there is one, run a task's next step. Leaves no mark on the kernel.
    #[cold]
    pub fn rehearse(
        &mut self,
        task: &Task,
        actor: Address<'_>,
        name: &ActorName,
        cause: &Cause<'_>,
    ) -> Result<Option<Box<Rehearsal>>, Fault> {
        let Some(candidate) = self.state.candidate.as_mut().filter(|it| it.plays(actor)) else {
            return Ok(None);
        };
        let (program, image) = (&*candidate.program().clone(), candidate.take_image(task.name()));
        let scope = &self.work.scope;
        let is_new = matches!(task.phase, Phase::New) && !candidate.is_retiring();
        // Locks and holds could not be taken back. And a method that becomes a transaction, or ceases to be one, has other cranks.
        let can_play = !scope.record.takes_locks
            && kind_of(program, open_start(&task.start)?.envelope).is_none_or(|it| {
                matches!(it, MethodKind::Transaction { .. }) == scope.run.is_atomic
            });
        if image.is_none() && !is_new || !can_play {
            self.observe(|trace| trace.trial = Some(Trial::Skipped));
            return Ok(None);
        }
        // With the same next number, its timers and timeouts get the names that the real ones will.
        let before = (self.trace.take(), self.fuel, self.state.head.clone());
        let refusal = match task.phase {
            Phase::New => self.refusal(program, &open_start(&task.start)?),
            _ => None,
        };
        let (clock, scope) = (self.state.txns.clock(), &mut self.work.scope);
        let (record, run) = (scope.record.clone(), scope.run.fresh_copy());
        scope.run.is_rehearsal = true;
        let writer = Writer { crank: self, task, program, actor, name };
        let end = match refusal {
            Some(failure) => Err(failure),
            None => writer.run_as_root(cause, image.map(Paused::from))?,
        };
        let (interrupt, mut end) = (self.work.scope.run.interrupt.take(), end);
        let calls_otherwise = matches!(
            interrupt,
            Some(Interrupt::Setback(Setback::Diverged) | Interrupt::Wait(Wait::Replies { .. }))
        );
        if calls_otherwise {
            let words = "it does not make the same calls to other kernels, so its end is not known";
            end = Err(Failure::new(FailureKind::Error, words));
        }
        let conduct = self.conduct(task, &end)?;
        self.roll_back();
        (self.trace, self.fuel, *self.state.head) = before;
        (self.work.scope.record, self.work.scope.run, self.vat) = (record, run, name.vat());
        self.state.txns.set_clock(clock);
        if interrupt.is_some() && !calls_otherwise {
            self.observe(|trace| trace.trial = Some(Trial::Skipped));
            return Ok(None);
        }
        Ok(Some(Box::new(Rehearsal { conduct, image: end.ok().flatten().map(Paused::into_image) })))
    }

    /// Sets the real run, whose effects are still provisional, beside the rehearsal.
    #[cold]
    pub fn compare(
        &mut self,
        task: &Task,
        Rehearsal { conduct, image }: Rehearsal,
        end: &Result<Option<Paused>, Failure>,
    ) -> Result<(), Fault> {
        let trial = Trial::of(self.conduct(task, end)?, conduct);
        if let (Trial::Same, Some(image), Some(it)) = (&trial, image, &mut self.state.candidate) {
            it.keep_image(task.name(), image);
        }
        self.observe(|trace| trace.trial = Some(trial));
        Ok(())
    }

    /// The same for a view that has just been run for another actor.
    #[cold]
    pub fn try_view(
        &mut self,
        start: &Start<'_>,
        name: &ActorName,
        recorded: &Result<Vec<u8>, Failure>,
    ) -> Result<(), Fault> {
        let actor = start.envelope.to;
        let candidate = self.state.candidate.as_ref();
        let Some(candidate) = candidate.filter(|it| it.plays(actor) && !it.is_retiring()) else {
            return Ok(());
        };
        let lens = Lens { state: self.state, program: candidate.program(), actor, name };
        let result = match self.refusal(candidate.program(), start) {
            Some(failure) => Err(failure),
            None => lens.view(&mut self.work.entry, start.cause(), None, None)?.1,
        };
        let [recorded, candidate] = [recorded.clone(), result].map(|result| {
            let ending = result.map_or_else(Ending::Failed, |it| Ending::Returned(it.into()));
            Conduct { ending: Some(ending), ..Conduct::default() }
        });
        self.observe(|trace| trace.trial = Some(Trial::of(recorded, candidate)));
        Ok(())
    }

    /// Why the kernel would not let a message start on the candidate, were that active.
    fn refusal(&self, candidate: &Program, start: &Start<'_>) -> Option<Failure> {
        let (Manifest { name: app, .. }, to) = (&*candidate.manifest, start.envelope.to);
        let method = candidate.manifest.actor_type(to.actor_type)?.method(start.envelope.method)?;
        let caller = self.state.caller_to_check(start)?;
        self.state.apps.check_access(caller, app, to, method).err()
    }

    fn conduct(
        &self,
        task: &Task,
        end: &Result<Option<Paused>, Failure>,
    ) -> Result<Conduct, Fault> {
        let (mut conduct, effects) = (Conduct::default(), &self.work.effects);
        match end {
            Ok(image) => conduct.waits = image.is_some(),
            Err(failure) => {
                return Ok(Conduct { ending: Some(Ending::Failed(failure.clone())), ..conduct });
            }
        }
        let writes = self.state.actors.written().filter_map(|it| Write::of(&it).transpose());
        conduct.writes = Write::net(writes.collect::<Result<Vec<_>, _>>()?);
        for message in &effects.messages {
            conduct.sends.push(Sent::of(message, self.state.mail.slots)?);
        }
        for (InVat(due, _), message) in &effects.alarms {
            match message {
                Some(message) => conduct.alarms.push(Alarm::of(*due, message)?),
                None => conduct.cancelled.push(*due),
            }
        }
        conduct.cancelled.sort_unstable();
        conduct.fetches.extend(effects.fetches.iter().map(|(fetch, _)| fetch.request.clone()));
        for undo in effects.undos.list() {
            conduct.undos.push(undo.envelope()?.into());
        }
        conduct.ending = match decode(&effects.answer) {
            Some(Ask::Return(result)) => {
                Some(Ending::Returned(Bytes::copy_from_slice(bare_result(result))))
            }
            Some(Ask::Undone(why)) => Some(Ending::Failed(Failure::new(FailureKind::Error, why))),
            Some(Ask::Forward(envelope)) => Some(Ending::Forwarded(envelope.into())),
            _ => None,
        };
        let goes_on = conduct.waits || matches!(conduct.ending, Some(Ending::Forwarded(_)));
        let may_fail_later =
            goes_on || task.handle.is_some_and(|it| matches!(it.waiter, Waiter::Task(..)));
        Ok(Conduct {
            events: effects.events.decode_all(),
            no_return: effects.undos.is_final(),
            lacks_undo: effects.undos.is_marked() && may_fail_later,
            undoes_by_hand: effects.undos.is_undone_by_hand() && conduct.waits,
            isolates: effects.access.begins_watch()
                && task.isolation == Isolation::Unwatched
                && goes_on,
            ..conduct
        })
    }
}

/// What kind of method a program has for a message.
pub(super) fn kind_of(
    program: &Program,
    Envelope { to, method, .. }: Envelope<'_>,
) -> Option<MethodKind> {
    Some(program.manifest.actor_type(to.actor_type)?.method(method)?.kind)
}

impl Trial {
    fn of(recorded: Conduct, candidate: Conduct) -> Self {
        // A panic's words name a line of the source, which any edit above it moves.
        let panicked = |conduct: &Conduct| matches!(&conduct.ending, Some(Ending::Failed(it)) if it.kind == FailureKind::Panic);
        let both_panicked = panicked(&recorded) && panicked(&candidate);
        match recorded == candidate || both_panicked {
            true => Self::Same,
            false => Self::Differs { recorded: recorded.into(), candidate: candidate.into() },
        }
    }
}
