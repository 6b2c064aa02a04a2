//! An actor that follows a script, for the kernel's tests of what a transaction means.

use std::pin::Pin;
use std::time::Duration;

use crankworks::{Answer, Context, Leg, Location, Map, Result, Timer, bail, join_all};

/// One step of a script. Each that reads something adds a line to the answer.
#[crankworks::data]
#[derive(Debug, Clone)]
pub enum Op {
    /// Adds a word to the firm's notes, which are a field.
    Note(String),
    /// The same with an undo, which adds the word and a minus.
    Undoable(String),
    /// Writes a row, with an undo that removes it.
    Book(u64),
    /// Removes a row.
    Free(u64),
    /// Reads whether a row is there.
    IsBooked(u64),
    /// Notes the time.
    NoteTime,
    /// Writes a row whose key is the time.
    BookTime,
    /// The same, with an undo that removes it.
    BookTimeUndoably,
    /// Has a firm note this one's time.
    PassTime(String),
    /// Publishes an event with this topic.
    Emit(String),
    /// Reads whether a firm on this kernel is absent.
    IsAbsent(String),
    /// Opens a firm.
    Open(String),
    /// Pays so much by the time in the firm's last note.
    PayWhenDue(i64),
    /// Has the firm in its last note follow a script.
    CallNoted(Vec<Op>),
    /// Changes the firm's cash.
    Apply(i64),
    /// The same, with an undo.
    ApplyUndoable(i64),
    /// The same, and waits for funds until that time. A refusal is only reported.
    ApplyUntil(i64, u64),
    /// Moves cash between two firms, perhaps with a deadline. A refusal is only reported.
    Transfer(String, String, u64, Option<u64>),
    /// Has a firm pay 1 to each of so many others, in one transfer. A refusal is only reported.
    PayMany(String, u32),
    /// Opens a firm whose id is the time, which asks to be paid 150 within so many milliseconds. With no payer, it is to pay that to this one.
    Order(Option<String>, u64),
    /// Calls a firm's transaction.
    Call(String, Vec<Op>),
    /// The same, and goes on if that fails.
    Try(String, Vec<Op>),
    /// Makes several such calls in one join.
    TryAll(Vec<(String, Vec<Op>)>),
    /// Calls a firm's nearest part.
    Near(String, Vec<Op>),
    /// Calls the workflow of a firm's nearest part.
    WorkNear(String, Vec<Op>),
    /// Sends a firm's transaction a script, one way.
    Send(String, Vec<Op>),
    /// The same to its nearest part.
    SendNear(String, Vec<Op>),
    /// The same to its workflow.
    SendWork(String, Vec<Op>),
    /// Sets a timer for that time.
    At(u64, Vec<Op>),
    /// Cancels a timer.
    Cancel(Timer),
    /// Sleeps for so many milliseconds.
    Sleep(u64),
    /// Splits the firm.
    Split,
    /// Merges it.
    Merge,
    /// Destroys it.
    Destroy,
    /// Runs out of fuel if the two numbers of notes differ: this firm's, and that one's.
    SpinUnlessAsManyNotes(String),
    /// Fails.
    Fail,
    /// Changes any assets, and waits for funds until that time. A refusal is only reported.
    ChangeUntil(Vec<(String, i64)>, u64),
    /// Has a firm follow a script, and take that back if it has any note.
    CallUnlessNoted(String, Vec<Op>),
}

/// What a script has read, and the timers that it has set.
#[crankworks::data]
#[derive(Debug, Default)]
pub struct Report {
    /// In the order of the steps.
    pub lines: Vec<String>,
    /// Likewise.
    pub timers: Vec<Timer>,
}

/// It has a constructor and an escrow.
#[crankworks::state]
pub struct Firm {
    notes: Vec<String>,
    bookings: Map<u64, ()>,
}

#[crankworks::actor(split, moved_by(Firm))]
impl Firm {
    #[public]
    fn open(ctx: Context<Self>, cash: u64) -> Result<Self> {
        ctx.escrow().deposit([("cash", cash)])?;
        Ok(Self { notes: Vec::new(), bookings: Map::new() })
    }

    #[public]
    async fn run(ctx: Context<Self>, script: Vec<Op>) -> Result<Report> {
        follow(ctx, script).await
    }

    #[public]
    #[overlapping]
    async fn work(ctx: Context<Self>, script: Vec<Op>) -> Result<Report> {
        follow(ctx, script).await
    }

    #[public]
    #[isolated]
    async fn work_alone(ctx: Context<Self>, script: Vec<Op>) -> Result<Report> {
        follow(ctx, script).await
    }

    /// Follows a script, and takes it back if the word is the one that this module has.
    #[public]
    async fn quote(ctx: Context<Self>, (script, word): (Vec<Op>, String)) -> Result<u8> {
        follow(ctx, script).await?;
        let is_quote = word == std::hint::black_box("only a quote");
        if is_quote {
            return Ok(ctx.roll_back(0));
        }
        Ok(0)
    }

    #[public]
    async fn run_unless_noted(ctx: Context<Self>, script: Vec<Op>) -> Result<u8> {
        follow(ctx, script).await?;
        if ctx.read(|firm| !firm.notes.is_empty())? {
            return Ok(ctx.roll_back(0));
        }
        Ok(0)
    }

    /// Follows the first script as a workflow, and leaves the second to a firm's transaction.
    #[public]
    #[overlapping]
    async fn hand_on(
        ctx: Context<Self>,
        (first, to, second): (Vec<Op>, String, Vec<Op>),
    ) -> Result<Answer<Report>> {
        follow(ctx, first).await?;
        Ok(ctx.actor::<Self>(&to).run(second).forward())
    }

    /// It has no mark. It notes a random side of a coin, and leaves the script to a firm's workflow for heads, and else to its transaction.
    #[public]
    fn toss(&mut self, ctx: Context<Self>, (to, script): (String, Vec<Op>)) -> Answer<Report> {
        let (to, is_heads) = (ctx.actor::<Self>(&to), ctx.random().is_multiple_of(2));
        self.notes.push(if is_heads { "heads" } else { "tails" }.into());
        if is_heads { to.work(script).forward() } else { to.run(script).forward() }
    }

    /// It has no mark. Each of a chain of firms adds the note of a random number to the script. The last one follows that: as a workflow if its own is even.
    #[public]
    fn relay(
        &mut self,
        ctx: Context<Self>,
        (mut chain, mut script): (Vec<String>, Vec<Op>),
    ) -> Answer<Report> {
        let drawn = ctx.random();
        script.push(Op::Note(drawn.to_string()));
        match chain.pop() {
            Some(next) => ctx.actor::<Self>(&next).relay((chain, script)).forward(),
            None if drawn.is_multiple_of(2) => ctx.me().work(script).forward(),
            None => ctx.me().run(script).forward(),
        }
    }

    #[internal]
    fn note(&mut self, word: String) {
        self.notes.push(word);
    }

    #[internal]
    fn free(&mut self, key: u64) {
        self.bookings.remove(&key);
    }

    #[internal]
    fn spin_unless(&mut self, notes: usize) {
        while std::hint::black_box(self.notes.len()) != notes {}
    }

    #[view]
    fn notes(&self) -> Vec<String> {
        self.notes.clone()
    }

    #[view]
    fn bookings(&self) -> Vec<u64> {
        self.bookings.iter().map(|(key, ())| key).collect()
    }

    #[view]
    fn cash(&self, ctx: Context<Self>) -> u64 {
        ctx.escrow().total("cash")
    }
}

async fn follow(ctx: Context<Firm>, script: Vec<Op>) -> Result<Report> {
    let mut report = Report::default();
    for op in script {
        let step: Pin<Box<dyn Future<Output = _>>> = Box::pin(take(ctx, op, &mut report));
        step.await?;
    }
    Ok(report)
}

async fn take(ctx: Context<Firm>, op: Op, report: &mut Report) -> Result<()> {
    let note = |word| ctx.with(|firm| firm.notes.push(word));
    match op {
        Op::Note(word) => note(word)?,
        Op::Undoable(word) => ctx.with(|firm| {
            ctx.undo_by(ctx.me().note(format!("-{word}")));
            firm.notes.push(word);
        })?,
        Op::Book(key) => ctx.with(|firm| {
            firm.bookings.insert(&key, &());
            ctx.undo_by(ctx.me().free(key));
        })?,
        Op::Free(key) => ctx.with(|firm| firm.free(key))?,
        Op::IsBooked(key) => {
            report.lines.push(ctx.read(|firm| firm.bookings.get(&key).is_some())?.to_string())
        }
        Op::NoteTime => note(ctx.now_ms().to_string())?,
        Op::BookTime => ctx.with(|firm| firm.bookings.insert(&ctx.now_ms(), &()))?,
        Op::BookTimeUndoably => ctx.with(|firm| {
            firm.bookings.insert(&ctx.now_ms(), &());
            ctx.undo_by(ctx.me().free(ctx.now_ms()));
        })?,
        Op::PassTime(id) => ctx.actor::<Firm>(&id).note(ctx.now_ms().to_string()).await?,
        Op::Emit(topic) => ctx.emit(&topic, &()),
        Op::IsAbsent(id) => {
            report.lines.push((ctx.nearest::<Firm>(&id).location == Location::Absent).to_string())
        }
        Op::Open(id) => ctx.actor::<Firm>(&id).open(0).await?,
        Op::PayWhenDue(cash) => {
            let due = ctx.read(|firm| firm.notes.last().and_then(|it| it.parse().ok()))?;
            ctx.escrow().until(due.unwrap_or(0)).apply([("cash", -cash)]).await?
        }
        Op::CallNoted(script) => {
            let id = ctx.read(|firm| firm.notes.last().cloned())?.unwrap_or_default();
            report.add(ctx.actor::<Firm>(&id).run(script).await?)
        }
        Op::Apply(change) => ctx.escrow().apply([("cash", change)]).await?,
        Op::ApplyUndoable(change) => ctx.escrow().apply_undoable([("cash", change)]).await?,
        Op::ApplyUntil(change, deadline_ms) => {
            let made = ctx.escrow().until(deadline_ms).apply([("cash", change)]).await;
            report.lines.push(made.map_or_else(|why| why.to_string(), |()| "made".into()));
        }
        Op::ChangeUntil(changes, deadline_ms) => {
            let changes = changes.iter().map(|it| (it.0.as_str(), it.1));
            let made = ctx.escrow().until(deadline_ms).apply(changes).await;
            report.lines.push(made.map_or_else(|why| why.to_string(), |()| "made".into()));
        }
        Op::Transfer(from, to, cash, deadline_ms) => {
            let transfer = ctx.transfer([Leg::new::<Firm>(&from, &to, "cash", cash)]);
            let made = match deadline_ms {
                Some(deadline_ms) => transfer.until(deadline_ms).await,
                None => transfer.await,
            };
            report.lines.push(made.map_or_else(|why| why.to_string(), |()| "made".into()));
        }
        Op::PayMany(from, count) => {
            let legs = (0..count).map(|to| Leg::new::<Firm>(&from, &to.to_string(), "cash", 1));
            let made = ctx.transfer(legs).await;
            report.lines.push(made.map_or_else(|why| why.to_string(), |()| "made".into()));
        }
        Op::Order(payer, ms) => {
            let id = ctx.now_ms().to_string();
            let (from, to) = payer.map_or((id.clone(), ctx.id()), |it| (it, id.clone()));
            let (order, due) = (ctx.actor::<Firm>(&id), ctx.now_ms() + ms);
            order.open(0).await?;
            report.add(order.run(vec![Op::Transfer(from, to, 150, Some(due))]).await?)
        }
        Op::Call(id, script) => report.add(ctx.actor::<Firm>(&id).run(script).await?),
        Op::Try(id, script) => match ctx.actor::<Firm>(&id).run(script).await {
            Ok(its) => report.add(its),
            Err(why) => report.lines.push(why.message().into()),
        },
        Op::TryAll(calls) => {
            let calls = calls.into_iter().map(|(id, script)| ctx.actor::<Firm>(&id).run(script));
            let failures = join_all(calls).await.into_iter().filter_map(Result::err);
            report.lines.extend(failures.map(|why| why.message().into()));
        }
        Op::Near(id, script) => report.add(ctx.nearest::<Firm>(&id).run(script).await?),
        Op::WorkNear(id, script) => report.add(ctx.nearest::<Firm>(&id).work(script).await?),
        Op::Send(id, script) => ctx.actor::<Firm>(&id).run(script).send(),
        Op::SendNear(id, script) => ctx.nearest::<Firm>(&id).run(script).send(),
        Op::SendWork(id, script) => ctx.actor::<Firm>(&id).work(script).send(),
        Op::At(at_ms, script) => report.timers.push(ctx.at(at_ms, |me| me.run(script))),
        Op::Cancel(timer) => report.lines.push(ctx.cancel(timer).to_string()),
        Op::Sleep(ms) => ctx.sleep(Duration::from_millis(ms)).await,
        Op::Split => ctx.escrow().split()?,
        Op::Merge => ctx.escrow().merge().await?,
        Op::Destroy => ctx.destroy(),
        Op::SpinUnlessAsManyNotes(id) => {
            ctx.actor::<Firm>(&id).spin_unless(ctx.read(|firm| firm.notes.len())?).await?
        }
        Op::CallUnlessNoted(id, script) => {
            _ = ctx.actor::<Firm>(&id).run_unless_noted(script).await?
        }
        Op::Fail => bail!("the script fails"),
    }
    Ok(())
}

impl Report {
    fn add(&mut self, callees: Self) {
        self.lines.extend(callees.lines);
        self.timers.extend(callees.timers);
    }
}

crankworks::app!("deals": Firm);
