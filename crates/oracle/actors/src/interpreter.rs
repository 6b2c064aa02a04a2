//! Runs a program with the SDK, as an app's author would write each of its steps.

use std::time::Duration;

use crankworks::{
    Actor, Answer, Call, Context, Error, FailureKind, PartyRefusal, Refusal, Result,
    TransferRefusal, join_all,
};

use crate::actors::{Cell, Purse};
use crate::{EMITTED, Job, Leg, Method, Notes, Op, Program, Step, is_purse};

pub(crate) const ASSET: &str = "cash";

/// The steps that depend on the type of the running actor.
pub(crate) trait Host: Actor + Sized {
    fn step(ctx: Context<Self>, notes: &mut Notes, path: &str, step: &Step) -> Result<(), Stop>;

    async fn add(
        ctx: Context<Self>,
        change: (i64, Option<u64>),
        by_hold: bool,
    ) -> Result<(), Refusal>;
}

/// Why a program ends before its last step.
pub(crate) enum Stop {
    Fail,
    RollBack,
    Forward(Call<String>),
}

/// One run of one program.
pub(crate) struct Interpreter<A> {
    ctx: Context<A>,
    notes: Notes,
}

impl<A: Host> Interpreter<A> {
    pub fn new(ctx: Context<A>, job: &Job) -> Self {
        Self { ctx, notes: Notes::new(job) }
    }

    pub async fn run(mut self, job: &Job) -> Result<Answer<String>> {
        let program: Program = job.program.parse().map_err(Error::new)?;
        for (path, step) in program.steps(&job.path) {
            if (!step.is_conditional || self.notes.is_odd())
                && let Err(stop) = self.step(&path, step).await
            {
                return self.end(Some(stop));
            }
        }
        self.end(None)
    }

    /// The same for a program in which no step [waits].
    pub fn run_at_once(mut self, job: &Job) -> Result<Answer<String>> {
        let program: Program = job.program.parse().map_err(Error::new)?;
        for (path, step) in program.steps(&job.path) {
            if (!step.is_conditional || self.notes.is_odd())
                && let Err(stop) = self.step_at_once(&path, step)
            {
                return self.end(Some(stop));
            }
        }
        self.end(None)
    }

    fn end(self, stop: Option<Stop>) -> Result<Answer<String>> {
        let notes = self.notes.text().to_owned();
        match stop {
            None => Ok(Answer::Value(notes)),
            Some(Stop::Fail) => Err(Error::new(self.notes.as_failure())),
            Some(Stop::RollBack) => Ok(Answer::Value(self.ctx.roll_back(notes))),
            Some(Stop::Forward(call)) => Ok(call.forward()),
        }
    }

    async fn step(&mut self, path: &str, step: &Step) -> Result<(), Stop> {
        let ctx = self.ctx;
        let is_good = match &step.op {
            Op::Open(id) => {
                let opened = ctx.actor::<Cell>(id).open(self.notes.value(path)).await;
                self.note_reply(path, opened.map(|_| String::new()))
            }
            Op::Call(..) => {
                let reply = self.call(path, step).await;
                self.note_reply(path, reply)
            }
            Op::Join | Op::Arms => {
                let calls = step.body.steps(path).map(|(path, step)| self.call(&path, step));
                let calls = Vec::from_iter(calls);
                let replies = match step.op {
                    Op::Join => join_all(calls).await,
                    _ => join_all(calls.into_iter().map(Call::into_future)).await,
                };
                let mut is_good = true;
                for ((path, step), reply) in step.body.steps(path).zip(replies) {
                    is_good &= self.note_reply(&path, reply) || step.is_caught;
                }
                is_good
            }
            Op::Add(amount, wait_ms) | Op::Hold(amount, wait_ms) => {
                let refusal =
                    A::add(ctx, (*amount, *wait_ms), matches!(step.op, Op::Hold(..))).await.err();
                self.notes.note(path, refusal.as_ref().map_or("done", name_of));
                refusal.is_none()
            }
            Op::Transfer(legs, wait_ms) => {
                let leg =
                    |it: &Leg| crankworks::Leg::new::<Purse>(&it.from, &it.to, ASSET, it.amount);
                let transfer = ctx.transfer(legs.iter().map(leg));
                let result = match wait_ms {
                    Some(ms) => transfer.until(ctx.now_ms() + ms).await,
                    None => transfer.await,
                };
                match &result {
                    Ok(()) => self.notes.note(path, "done"),
                    // It names whoever was waited for, which need not be a party.
                    Err(TransferRefusal { refusal: Some(PartyRefusal::Late), .. }) => {
                        self.notes.note(path, "late");
                    }
                    Err(TransferRefusal { id, refusal, .. }) => {
                        let why = match refusal {
                            Some(PartyRefusal::Short(_)) => "short",
                            Some(PartyRefusal::Overflow(_)) => "overflow",
                            _ => "absent",
                        };
                        self.notes.note(path, format!("{why}:{id}"));
                    }
                }
                result.is_ok()
            }
            Op::Sleep(ms) => {
                ctx.sleep(Duration::from_millis(*ms)).await;
                true
            }
            _ => return self.step_at_once(path, step),
        };
        if is_good || step.is_caught { Ok(()) } else { Err(Stop::Fail) }
    }

    fn step_at_once(&mut self, path: &str, step: &Step) -> Result<(), Stop> {
        match &step.op {
            Op::Exists => self.notes.note(path, self.ctx.exists()),
            Op::Emit => self.ctx.emit(EMITTED, &self.notes.value(path)),
            Op::Carry => self.notes.carry(),
            Op::Fail => return Err(Stop::Fail),
            Op::Panic => panic!("{}", self.notes.as_failure()),
            Op::RollBack => return Err(Stop::RollBack),
            Op::Draw => self.notes.note(path, self.ctx.random()),
            Op::Forward(id) | Op::Relay(id) | Op::Pass(id) => {
                let notes = self.notes.text().to_owned();
                let job = Job { notes, ..self.notes.job(path, &step.body) };
                let cell = self.ctx.actor::<Cell>(id);
                return Err(Stop::Forward(match step.op {
                    Op::Relay(_) => cell.relay(job),
                    Op::Pass(_) => cell.plain(job),
                    _ => cell.run(job),
                }));
            }
            _ => return A::step(self.ctx, &mut self.notes, path, step),
        }
        Ok(())
    }

    fn call(&self, path: &str, step: &Step) -> Call<String> {
        let (ctx, job) = (self.ctx, self.notes.job(path, &step.body));
        match &step.op {
            Op::Call(Method::Nearest, id) => ctx.nearest::<Purse>(id).run(job),
            Op::Call(Method::Workflow, id) => ctx.nearest::<Purse>(id).work(job),
            Op::Call(_, id) if is_purse(id) => ctx.actor::<Purse>(id).run(job),
            Op::Call(Method::Transaction, id) => ctx.actor::<Cell>(id).run(job),
            Op::Call(Method::Plain, id) => ctx.actor::<Cell>(id).plain(job),
            Op::Call(Method::View, id) => ctx.actor::<Cell>(id).look(job),
            other => unreachable!("`{other}` is no call"),
        }
    }

    /// Says whether the callee has returned.
    fn note_reply(&mut self, path: &str, reply: Result<String>) -> bool {
        match &reply {
            Ok(notes) => self.notes.append(notes),
            Err(error) => {
                self.notes.append(&notes_of(error));
                self.notes.note(path, "failed");
            }
        }
        reply.is_ok()
    }
}

/// Whether a step needs an `async` method.
pub(crate) fn waits(step: &Step) -> bool {
    use Op::{Add, Arms, Call, Join, Open, Transfer};
    matches!(step.op, Open(_) | Call(..) | Join | Arms | Add(..) | Transfer(..))
}

/// The notes of a callee that has failed. A kind of failure that no program causes is noted, so the judge will see it.
pub(crate) fn notes_of(error: &Error) -> String {
    match error.kind() {
        FailureKind::Error | FailureKind::Panic => {
            Notes::in_failure(error.message()).unwrap_or_default().to_owned()
        }
        kind => format!("unexpected={kind:?}({})", error.message()),
    }
}

fn name_of(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Short(_) => "short",
        Refusal::Overflow(_) => "overflow",
    }
}

/// The cell does not exist.
impl From<Error> for Stop {
    fn from(_: Error) -> Self {
        Self::Fail
    }
}
