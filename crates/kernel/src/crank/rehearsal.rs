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
//! A transaction's root is played in the crank that ends it, with the replies that other kernels gave. It may never get that far, so
//! each time that it calls another kernel, the candidate must make the same call. Each other part is played in every crank in which it
//! replies, calls on or fails the whole. The candidate takes no lock, and what it reserves of an amount is free again at once.

use bytes::Bytes;
use crank_abi::{Address, Ask, Cause, Envelope, Failure, FailureKind, Manifest, MethodKind};
use crank_sandbox::{Image, Paused};

use crate::actors::{ActorName, Place, Written};
use crate::api::id::InVat;
use crate::apps::Program;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::decode;
use crate::crank::Crank;
use crate::crank::lens::Lens;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::message::{Body, Start, Waiter};
use crate::messages::txn::{Setback, TxnMessage};
use crate::parts::rows::STATUS;
use crate::tasks::format_6::bare_result;
use crate::tasks::isolation::Isolation;
use crate::tasks::task::{Phase, Task, open_start};
use crate::txn::record::Wait;
use crate::txn::scope::Interrupt;
use crate::txn::tape::Entry;
use crate::{ActorId, Alarm, Event, Fault, Invocation, Sent, Time, Write};

/// What a candidate made of one delivery.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Trial {
    /// It did the same, fuel and log lines aside.
    Same,
    /// It could not play this step: it had not begun the task, had played it differently, or has another kind of method or a new one.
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
    /// What it adds to the assets that it holds until its transaction commits.
    pub amounts: Vec<(ActorId, String, i64)>,
    /// The calls to other kernels whose changes it has taken back, numbered from 0 in the order of its transaction.
    pub calls_taken_back: Vec<u32>,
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
#[derive(Default)]
pub(crate) struct Rehearsal {
    /// Nothing if it could not play.
    conduct: Option<Conduct>,
    image: Option<Image>,
    /// How control has left the kernel, if it has.
    exit: Option<Exit>,
}

/// The calls or replies with which control leaves a kernel.
struct Exit {
    /// As the tape has them.
    bytes: Stored,
    /// The last of them.
    ending: Option<Ending>,
}

const OTHER_CALLS: &str =
    "it does not make the same calls to other kernels, so its end is not known";

impl Crank<'_> {
    /// Lets the candidate, if there is one, run a task's next step. Leaves no mark on the kernel.
    #[cold]
    pub fn rehearse(
        &mut self,
        task: &Task,
        (deployed, actor): (&Program, Address<'_>),
        name: &ActorName,
        cause: &Cause<'_>,
    ) -> Result<Option<Box<Rehearsal>>, Fault> {
        let is_atomic = self.work.scope.run.is_atomic;
        // Another app's transaction may call the candidate's actors.
        let candidate = self.state.candidate.as_ref().filter(|it| it.plays(actor) || is_atomic);
        let Some(candidate) = candidate else { return Ok(None) };
        let (own, plays_root) = (candidate.program().clone(), candidate.plays(actor));
        let (program, image) =
            (if plays_root { &*own } else { deployed }, candidate.image(task.name()));
        let is_new = matches!(task.phase, Phase::New) && !candidate.is_retiring();
        // A method that becomes a transaction, or ceases to be one, has other cranks.
        let can_play =
            kind_of(program, open_start(&task.start)?.envelope).is_none_or(|it| match it {
                MethodKind::Forwarder => true,
                kind => matches!(kind, MethodKind::Transaction { .. }) == is_atomic,
            });
        if image.is_none() && !is_new || !can_play {
            return Ok(plays_root.then(Box::default));
        }
        self.rehearse_root(task, |crank| {
            crank.work.scope.run.has_tried_candidate = plays_root;
            let refusal = match task.phase {
                Phase::New if plays_root => crank.refusal(program, &open_start(&task.start)?),
                _ => None,
            };
            let writer = Writer { crank, task, program, actor, name };
            match refusal {
                Some(failure) => Ok(Err(failure)),
                None => writer.run_as_root(cause, image.map(Paused::from)),
            }
        })
    }

    /// Whether there is a candidate that does more than see its own tasks to their end.
    pub(super) fn tries_new_work(&self) -> bool {
        self.state.candidate.as_ref().is_some_and(|it| !it.is_retiring())
    }

    /// Lets the candidate make any run of a root. One that is only to fail runs no code, and what has caused that was tried where it ran.
    #[cold]
    pub(super) fn rehearse_root(
        &mut self,
        task: &Task,
        run: impl FnOnce(&mut Self) -> Result<Result<Option<Paused>, Failure>, Fault>,
    ) -> Result<Option<Box<Rehearsal>>, Fault> {
        let is_doomed = self.work.scope.record.root.as_ref().is_some_and(|it| it.doom.is_some());
        if self.state.candidate.is_none() || is_doomed {
            return Ok(None);
        }
        self.taking_back(|crank| {
            let end = run(crank)?;
            let (end, exit) = match crank.work.scope.run.interrupt {
                None => (end, None),
                Some(Interrupt::Wait(Wait::Replies { .. })) => {
                    (Err(Failure::new(FailureKind::Error, OTHER_CALLS)), crank.exit()?)
                }
                // If it has diverged from the calls that were made, that was a difference in the crank that made them.
                Some(_) => return Ok(Rehearsal::default()),
            };
            let conduct = Some(crank.conduct(task, &end)?);
            Ok(Rehearsal { conduct, image: end.ok().flatten().map(Paused::into_image), exit })
        })
    }

    /// The same for the part of a transaction that is about to run.
    #[cold]
    pub(super) fn rehearse_part(&mut self) -> Result<Option<Box<Rehearsal>>, Fault> {
        if !self.tries_new_work() {
            return Ok(None);
        }
        self.taking_back(|crank| {
            let failure = crank.serve_all().into_failure()?;
            crank.conduct_of_part(&failure)
        })
    }

    /// Takes back all that a run does. Gives nothing if none of its handlers was the candidate's.
    fn taking_back(
        &mut self,
        run: impl FnOnce(&mut Self) -> Result<Rehearsal, Fault>,
    ) -> Result<Option<Box<Rehearsal>>, Fault> {
        self.without_trace(|crank| {
            let rehearsal = run(crank)?;
            Ok(crank.work.scope.run.has_tried_candidate.then(|| rehearsal.into()))
        })
    }

    /// Makes a run that leaves no mark on the kernel.
    pub(super) fn without_trace<T>(
        &mut self,
        run: impl FnOnce(&mut Self) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        // With the same next number, its timers and timeouts get the names that the real ones will.
        let before = (self.trace.take(), self.fuel, self.vat, self.state.head.clone());
        let (clock, scope) = (self.state.txns.clock(), &mut self.work.scope);
        let saved = (scope.record.clone(), scope.run.clone());
        scope.run.is_rehearsal = true;
        let result = run(self)?;
        self.roll_back();
        (self.trace, self.fuel, self.vat, *self.state.head) = before;
        (self.work.scope.record, self.work.scope.run) = saved;
        self.state.txns.set_clock(clock);
        Ok(result)
    }

    /// Sets the real run, whose effects are still provisional, beside the rehearsal.
    #[cold]
    pub fn compare(
        &mut self,
        task: &Task,
        Rehearsal { conduct, image, exit }: Rehearsal,
        end: &Result<Option<Paused>, Failure>,
    ) -> Result<(), Fault> {
        match self.work.scope.run.interrupt {
            None => {}
            Some(Interrupt::Wait(Wait::Replies { .. })) => {
                return self.compare_calls(conduct, exit);
            }
            Some(_) => return Ok(()),
        }
        let recorded = self.conduct(task, end)?;
        let trial = conduct.map_or(Trial::Skipped, |conduct| self.judge(recorded, conduct));
        if let Some(candidate) = &mut self.state.candidate {
            candidate.set_image(task.name(), image.filter(|_| trial == Trial::Same));
        }
        self.observe(|trace| trace.trial = Some(trial));
        Ok(())
    }

    /// The same for a root that has just called another kernel. If the candidate does so too, the root's last run is what counts.
    fn compare_calls(&mut self, conduct: Option<Conduct>, exit: Option<Exit>) -> Result<(), Fault> {
        let real = self.exit()?;
        if Exit::are_alike(&real, &exit)? {
            return Ok(());
        }
        let only = |exit: Exit| Conduct { ending: exit.ending, ..Conduct::default() };
        let (recorded, calls) = (real.map(only).unwrap_or_default(), exit.map(only));
        let candidate = calls.filter(|it| *it != recorded).or(conduct);
        let trial = candidate.map_or(Trial::Skipped, |it| Trial::of(recorded, it));
        self.observe(|trace| trace.trial = Some(trial));
        Ok(())
    }

    /// The same for the run of a part, which has just stopped with this failure. A run that must be repeated does not count.
    #[cold]
    pub(super) fn compare_part(
        &mut self,
        rehearsal: Rehearsal,
        failure: &Failure,
    ) -> Result<(), Fault> {
        let Rehearsal { conduct: Some(recorded), exit, .. } = self.conduct_of_part(failure)? else {
            return Ok(());
        };
        let leaves_alike = Exit::are_alike(&exit, &rehearsal.exit)?;
        let trial = rehearsal.conduct.map(|mut candidate| {
            // An ending shows only the last of several replies or calls.
            if recorded == candidate && !leaves_alike {
                candidate.ending =
                    Some(Ending::Failed(Failure::new(FailureKind::Error, OTHER_CALLS)));
            }
            self.judge(recorded, candidate)
        });
        self.observe(|trace| trace.trial = Some(trial.unwrap_or(Trial::Skipped)));
        Ok(())
    }

    /// A long transaction has numbered some of its alarms in earlier cranks, so those numbers do not count.
    fn judge(&self, mut recorded: Conduct, mut candidate: Conduct) -> Trial {
        if self.work.scope.record.is_long {
            for conduct in [&mut recorded, &mut candidate] {
                conduct.alarms.iter_mut().for_each(|it| it.number = 0);
                conduct.cancelled.iter_mut().for_each(|it| it.1 = 0);
            }
        }
        Trial::of(recorded, candidate)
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
            None => lens.view(&mut self.work.scratch, start.cause(), None, None)?.1,
        };
        let [recorded, candidate] = [recorded.clone(), result].map(|result| {
            let ending = result.map_or_else(Ending::Failed, |it| Ending::Returned(it.into()));
            Conduct { ending: Some(ending), ..Conduct::default() }
        });
        self.observe(|trace| trace.trial = Some(Trial::of(recorded, candidate)));
        Ok(())
    }

    /// Whether the candidate would let a message start that the deployed modules have no method for, or forbid.
    #[cold]
    pub fn would_candidate_take(&self, start: &Start<'_>) -> bool {
        let program = self.state.candidate.as_ref().map(|it| it.program());
        program.is_some_and(|it| {
            kind_of(it, start.envelope).is_some() && self.refusal(it, start).is_none()
        })
    }

    /// Follows a failure to find the code for a message. No rehearsal precedes that.
    #[cold]
    pub fn skip_unrouted(&mut self, start: &Start<'_>) {
        if self.would_candidate_take(start) {
            self.observe(|trace| trace.trial = Some(Trial::Skipped));
        }
    }

    /// Precedes a call in a rehearsal. Gives the candidate's refusal of it, if any. If only the deployed modules refuse it, the rehearsal ends.
    #[cold]
    pub(super) fn rehearse_access(&mut self, start: &Start<'_>) -> Result<Option<Failure>, Halt> {
        let candidate = self.state.candidate.as_ref().filter(|it| it.plays(start.envelope.to));
        let Some(candidate) = candidate else { return Ok(None) };
        let refusal = self.refusal(candidate.program(), start);
        self.work.scope.run.has_tried_candidate = true;
        if self.would_candidate_take(start) && self.state.route(start, &mut 0).is_err() {
            self.work.scope.interrupt(Interrupt::Again);
            return Err(Halt::violation("only the candidate takes this call"));
        }
        Ok(refusal)
    }

    /// Why the kernel would not let a message start on the candidate, were that active.
    fn refusal(&self, candidate: &Program, start: &Start<'_>) -> Option<Failure> {
        let (Manifest { name: app, .. }, to) = (&*candidate.manifest, start.envelope.to);
        let method = candidate.manifest.actor_type(to.actor_type)?.method(start.envelope.method)?;
        let caller = self.state.caller_to_check(start)?;
        self.state.apps.check_access(caller, app, to, method).err()
    }

    /// What the run of a part has done, if control leaves it or it fails the whole transaction.
    fn conduct_of_part(&self, failure: &Failure) -> Result<Rehearsal, Fault> {
        Ok(match &self.work.scope.run.interrupt {
            Some(Interrupt::Wait(Wait::Decision | Wait::Replies { .. })) => {
                let exit = self.exit()?;
                let ending = exit.as_ref().and_then(|it| it.ending.clone());
                Rehearsal {
                    conduct: Some(Conduct { ending, ..self.changes()? }),
                    image: None,
                    exit,
                }
            }
            None => Rehearsal::failing(failure.clone()),
            Some(Interrupt::Setback(Setback::Failed(it))) => Rehearsal::failing(it.clone()),
            Some(_) => Rehearsal::default(),
        })
    }

    /// With what control is leaving.
    fn exit(&self) -> Result<Option<Exit>, Fault> {
        let scope = &self.work.scope;
        let opened = scope.run.outgoing.last().map(|message| message.open()).transpose()?;
        let message = opened.and_then(|letter| match letter.body {
            Body::Txn(_, bytes) => TxnMessage::read(bytes),
            _ => None,
        });
        let ending = match message {
            Some(TxnMessage::Replies(mut it)) => it.replies.pop().map(|reply| {
                reply.map_or_else(Ending::Failed, |it| {
                    Ending::Returned(Bytes::copy_from_slice(it.result))
                })
            }),
            Some(TxnMessage::Calls(it)) => {
                it.calls.last().map(|it| Ending::Forwarded(it.envelope.into()))
            }
            _ => None,
        };
        Ok(match scope.record.tape.get(scope.run.cursor.saturating_sub(1)) {
            Some(Entry::Left(bytes)) => Some(Exit { bytes: bytes.clone(), ending }),
            _ => None,
        })
    }

    /// What the run has done that would outlast it.
    fn changes(&self) -> Result<Conduct, Fault> {
        let (mut conduct, effects) = (Conduct::default(), &self.work.effects);
        // Beside holds, a real run keeps an escrow's status apart from its writes.
        let is_apart = |it: &Written<'_>| {
            self.work.scope.holds_amounts()
                && matches!(&it.place, Place::Row(row) if row.map() == STATUS)
        };
        let written = self.state.actors.written().filter(|it| !is_apart(it));
        let writes = written.filter_map(|it| Write::of(&it).transpose());
        conduct.writes = Write::net(writes.collect::<Result<Vec<_>, _>>()?);
        let scope = &self.work.scope;
        for (actor, asset, hold) in scope.record.holds.iter() {
            let change = Some(scope.run.sums.of(hold)).filter(|&it| it != 0);
            let actor = actor.address().map(|it| ActorId::new(it.actor_type, it.id));
            conduct.amounts.extend(actor.zip(change).map(|(actor, it)| (actor, asset.into(), it)));
        }
        let thread = &scope.run.thread;
        if thread.has_changes {
            let calls = 0..thread.path.calls;
            conduct.calls_taken_back.extend(calls.filter(|&it| thread.path.dropped.contains(it)));
        }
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
        conduct.events = effects.events.decode_all();
        Ok(conduct)
    }

    fn conduct(
        &self,
        task: &Task,
        end: &Result<Option<Paused>, Failure>,
    ) -> Result<Conduct, Fault> {
        let (mut conduct, effects) = match end {
            Ok(image) => {
                (Conduct { waits: image.is_some(), ..self.changes()? }, &self.work.effects)
            }
            Err(failure) => {
                let ending = Some(Ending::Failed(failure.clone()));
                return Ok(Conduct { ending, ..Conduct::default() });
            }
        };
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

impl Rehearsal {
    fn failing(failure: Failure) -> Self {
        let conduct = Conduct { ending: Some(Ending::Failed(failure)), ..Conduct::default() };
        Self { conduct: Some(conduct), ..Self::default() }
    }
}

impl Exit {
    fn are_alike(one: &Option<Self>, other: &Option<Self>) -> Result<bool, Fault> {
        let [one, other] = [one, other].map(|it| it.as_ref().map(|it| it.bytes.read()).transpose());
        Ok(one? == other?)
    }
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
