//! The two types of actor, and the steps that only one of them can take.

use std::time::Duration;

use crankworks::{Answer, Context, Error, FailureKind, Map, Refusal, Result, Timer, join_all};

use crate::interpreter::{ASSET, Host, Interpreter, Stop};
use crate::{GIVEN_UP, HANDLED, Job, Notes, Op, Program, SCAN_ROWS, Step, UNCERTAIN};

#[crankworks::state]
pub struct Cell {
    field: String,
    timer: Option<Timer>,
    rows: Map<u8, String>,
}

#[crankworks::state]
pub struct Purse {}

#[crankworks::actor]
impl Cell {
    #[public]
    fn open(field: String) -> Self {
        Self { field, timer: None, rows: Map::new() }
    }

    #[public]
    async fn run(ctx: Context<Self>, job: Job) -> Result<Answer<String>> {
        Interpreter::new(ctx, &job).run(&job).await
    }

    #[public]
    fn plain(ctx: Context<Self>, job: Job) -> Result<Answer<String>> {
        Interpreter::new(ctx, &job).run_at_once(&job)
    }

    #[view]
    fn look(ctx: Context<Self>, job: Job) -> Result<String> {
        Interpreter::new(ctx, &job).run_at_once(&job).map(value_of)
    }

    /// Runs a message or a timer, whose notes no client is given. So it publishes them.
    #[internal]
    async fn handle(ctx: Context<Self>, job: Job) -> Result<String> {
        let notes = Interpreter::new(ctx, &job).run(&job).await.map(value_of)?;
        ctx.emit(HANDLED, &(&job.path, &notes));
        Ok(notes)
    }

    /// The same as a method that never waits.
    #[internal]
    fn handle_at_once(ctx: Context<Self>, job: Job) -> Result<String> {
        let notes = Interpreter::new(ctx, &job).run_at_once(&job).map(value_of)?;
        ctx.emit(HANDLED, &(&job.path, &notes));
        Ok(notes)
    }

    /// A workflow, in which each step commits by itself. It gives each step's notes, or the message of its failure.
    #[public]
    #[overlapping]
    async fn flow(ctx: Context<Self>, job: Job) -> Vec<String> {
        let program: Program = job.program.parse().expect("that is a program");
        let mut endings = Vec::new();
        for (path, step) in program.steps(&job.path) {
            let result = if let Op::Stage(id, timeout_ms) = &step.op {
                let call = ctx.actor::<Self>(id).handle(Notes::new(&job).job(&path, &step.body));
                match timeout_ms {
                    Some(ms) => call.timeout(Duration::from_millis(*ms)).await,
                    None => call.await,
                }
            } else {
                let job = Notes::new(&job).job(&path, &Program(vec![step.clone()]));
                let notes = Interpreter::new(ctx, &job).run_at_once(&job).map(value_of);
                notes.inspect(|notes| ctx.emit(HANDLED, &(&job.path, notes)))
            };
            endings.push(result.unwrap_or_else(|error| match error.kind() {
                FailureKind::Timeout | FailureKind::Cancelled if error.left_no_effect() => {
                    GIVEN_UP.into()
                }
                FailureKind::Timeout => UNCERTAIN.into(),
                _ => format!("<<{}>>", crate::interpreter::notes_of(&error)),
            }));
        }
        endings
    }

    /// A workflow that may sleep, and may end in a forward.
    #[public]
    #[overlapping]
    async fn relay(ctx: Context<Self>, job: Job) -> Result<Answer<String>> {
        Interpreter::new(ctx, &job).run(&job).await
    }

    /// A workflow that moves amounts, and whose failure takes all of that back. It publishes each step's notes as it hears them.
    #[public]
    #[overlapping]
    async fn saga(ctx: Context<Self>, job: Job) -> Result<String> {
        let program: Program = job.program.parse().expect("that is a program");
        let take = async |step: Job| {
            let notes = Interpreter::new(ctx, &step).run(&step).await.map(value_of)?;
            ctx.keep_on_failure(|| ctx.emit(HANDLED, &(&step.path, &notes)));
            Ok::<_, Error>(notes)
        };
        let mut all = Notes::new(&job);
        for group in program.groups(&job.path) {
            for notes in join_all(group.into_iter().map(&take)).await {
                all.append(&notes?);
            }
        }
        if program.fails() { Err(Error::new(all.as_failure())) } else { Ok(all.text().into()) }
    }
}

#[crankworks::actor(split, moved_by(Cell, Purse))]
impl Purse {
    #[public]
    fn open(ctx: Context<Self>, amount: u64) -> Result<Self> {
        ctx.escrow().deposit([(ASSET, amount)])?;
        Ok(Self {})
    }

    #[public]
    async fn run(ctx: Context<Self>, job: Job) -> Result<Answer<String>> {
        Interpreter::new(ctx, &job).run(&job).await
    }

    #[internal]
    #[overlapping]
    async fn work(ctx: Context<Self>, job: Job) -> Result<Answer<String>> {
        Interpreter::new(ctx, &job).run(&job).await
    }

    #[public]
    fn split(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    #[public]
    #[overlapping]
    async fn merge(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().merge().await
    }

    /// Its amount, and how many holds are open.
    #[view]
    fn books(&self, ctx: Context<Self>) -> (u64, u64) {
        let totals = ctx.escrow().totals();
        (totals.of(ASSET), totals.holds)
    }
}

impl Host for Cell {
    fn step(ctx: Context<Self>, notes: &mut Notes, path: &str, step: &Step) -> Result<(), Stop> {
        let value = notes.value(path);
        match step.op {
            Op::Get => notes.note(path, ctx.read(|cell| cell.field.clone())?),
            Op::Set => {
                notes.note(path, ctx.with(|cell| std::mem::replace(&mut cell.field, value))?)
            }
            Op::Now => {
                notes.note(path, ctx.with(|cell| std::mem::replace(&mut cell.field, value))?);
                notes.note(&format!("{path}t"), ctx.now_ms());
            }
            Op::Row(key) => notes.note_option(path, ctx.read(|cell| cell.rows.get(&key))?),
            Op::Swap(key) => {
                notes.note_option(path, ctx.read(|cell| cell.rows.get(&key))?);
                ctx.with(|cell| cell.rows.insert(&key, &value))?;
            }
            Op::Insert(key) => ctx.with(|cell| cell.rows.insert(&key, &value))?,
            Op::Remove(key) => ctx.with(|cell| cell.rows.remove(&key))?,
            Op::Scan(key) => {
                ctx.read(|cell| notes.note_rows(path, cell.rows.range(key..).take(SCAN_ROWS)))?;
            }
            Op::Destroy => {
                ctx.read(|_| ())?;
                ctx.destroy();
            }
            Op::Timer(delay_ms) => {
                ctx.read(|_| ())?;
                let job = notes.job(path, &step.body);
                let timer = ctx.after(Duration::from_millis(delay_ms), |me| me.handle(job));
                ctx.with(|cell| cell.timer = Some(timer))?;
            }
            Op::Cancel => {
                let timer = ctx.with(|cell| cell.timer.take())?;
                notes.note_option(path, timer.map(|timer| ctx.cancel(timer)));
            }
            Op::Send(ref id) => {
                let (cell, job) = (ctx.actor::<Self>(id), notes.job(path, &step.body));
                let waits = step.body.0.iter().any(crate::interpreter::waits);
                if waits { cell.handle(job) } else { cell.handle_at_once(job) }.send();
            }
            ref other => unreachable!("a cell cannot `{other}` here"),
        }
        Ok(())
    }

    async fn add(_: Context<Self>, _: (i64, Option<u64>), _: bool) -> Result<(), Refusal> {
        unreachable!("a cell has no escrow")
    }
}

impl Host for Purse {
    fn step(_: Context<Self>, _: &mut Notes, _: &str, step: &Step) -> Result<(), Stop> {
        unreachable!("a purse cannot `{}`", step.op)
    }

    async fn add(
        ctx: Context<Self>,
        (amount, wait_ms): (i64, Option<u64>),
        by_hold: bool,
    ) -> Result<(), Refusal> {
        let (escrow, changes) = (ctx.escrow(), [(ASSET, amount)]);
        let hold = match (wait_ms.map(|ms| escrow.until(ctx.now_ms() + ms)), by_hold) {
            (Some(escrow), false) => return escrow.apply_undoable(changes).await,
            (None, false) => return escrow.apply_undoable(changes).await,
            (Some(escrow), true) => escrow.hold(changes).await?,
            (None, true) => escrow.hold(changes).await?,
        };
        hold.commit_undoable().await;
        Ok(())
    }
}

fn value_of(answer: Answer<String>) -> String {
    let Answer::Value(notes) = answer else { unreachable!("this method cannot forward") };
    notes
}
