//! An actor that runs generated handlers. It keeps money in a field, in a row and in its escrow.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use crankworks::{Answer, Call, Context, Leg, Map, Result, bail, join_all};

/// Two of its three balances.
#[crankworks::state]
#[derive(Default)]
pub struct Ledger {
    field: i64,
    rows: Map<u8, i64>,
}

/// A ledger to call.
#[crankworks::data]
#[derive(Debug, Clone)]
pub struct Target {
    /// Its id.
    pub id: String,
    /// Whether to call its branch, if it has one.
    pub is_nearest: bool,
}

/// How a hold ends.
#[crankworks::data]
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "each is the method of that name")]
pub enum End {
    Commit,
    CommitUndoable,
    Release,
}

/// One statement of a handler. A `bool` says whether the change has an undo.
#[crankworks::data]
#[derive(Debug, Clone)]
pub enum Op {
    /// Add to the field.
    Field(i64, bool),
    /// Add to the row, by taking it out and putting it back.
    Row(i64, bool),
    /// Add to the escrow.
    Apply(i64, bool),
    /// Hold such a change, run some statements, and end the hold.
    Hold(i64, Vec<Op>, End),
    /// Add to the escrow, by a hold or not, waiting for funds for so many milliseconds. It has an undo.
    Await(i64, bool, u64),
    /// Move an amount from the first ledger to the second, perhaps waiting likewise.
    Transfer(String, String, u64, Option<u64>),
    /// Call with a timeout in milliseconds, and fail if the call does.
    Call(Target, u64, Vec<Op>),
    /// The same, but go on whatever comes of it.
    Try(Target, u64, Vec<Op>),
    /// Call a method that adds to the row with an undo, and forwards to the second target.
    Forward(Target, i64, Target, Vec<Op>),
    /// Send one way.
    Send(Target, Vec<Op>),
    /// Have a timer run some statements after so many milliseconds.
    Later(u64, Vec<Op>),
    /// Run several lists side by side in this task.
    Join(Vec<Vec<Op>>),
    /// Start some statements, and drop them at their first wait.
    Abandon(Vec<Op>),
    /// Pass the point of no return.
    NoReturn,
    /// Name the undo of an addition to the field, and add nothing.
    Decline(i64),
    /// The same, but remove a row that is not there.
    Idle(i64),
    /// Sleep for so many milliseconds.
    Sleep(u64),
    /// Wait until the field is this, for so many milliseconds.
    Until(i64, u64),
    /// Emit an event that may stay after a failure.
    Note,
    /// Remove the ledger, with its amounts.
    Destroy,
    /// Return an error with these words.
    Complain(String),
    /// Return an error.
    Refuse,
    /// Panic, which also ends the other parts of a join.
    Panic,
    /// Have a ledger add 1 to the fields of others, in one transaction.
    Atomically(Target, Vec<Target>),
    /// Like `Forward` with an amount of 1, and with a timeout in milliseconds.
    ForwardWithin(u64, Target, Target, Vec<Op>),
}

#[crankworks::actor(split, moved_by(Ledger))]
impl Ledger {
    #[public]
    fn fund(&mut self, ctx: Context<Self>, amount: u64) -> Result<()> {
        ctx.escrow().deposit([("cash", amount)])
    }

    #[public]
    fn split(&self, ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    #[public]
    #[overlapping]
    async fn merge(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().merge().await
    }

    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, ops: Vec<Op>) -> Result<()> {
        run_all(ctx, ops).await
    }

    /// A transaction that takes an amount out of its escrow, and notes that in another ledger's field.
    #[public]
    async fn pay_for(ctx: Context<Self>, (id, amount): (String, i64)) -> Result<()> {
        ctx.escrow().apply([("cash", -amount)]).await?;
        ctx.actor::<Ledger>(&id).add_to_field((amount, false)).await
    }

    /// A transaction that has each of these ledgers in turn put an amount into its escrow.
    #[public]
    async fn credit(ctx: Context<Self>, (mut others, amount): (Vec<String>, i64)) -> Result<()> {
        ctx.escrow().apply([("cash", amount)]).await?;
        let Some(next) = others.pop() else { return Ok(()) };
        ctx.actor::<Ledger>(&next).credit((others, amount)).await
    }

    #[internal]
    fn relay(ctx: Context<Self>, (amount, to, ops): (i64, Target, Vec<Op>)) -> Result<Answer<()>> {
        ctx.with(|ledger| ledger.add_to_row(ctx, (amount, true)))?;
        Ok(to.call(ctx, ops).forward())
    }

    #[internal]
    async fn add_to_all(ctx: Context<Self>, all: Vec<Target>) -> Result<()> {
        for Target { id, .. } in all {
            ctx.actor::<Ledger>(&id).add_to_field((1, true)).await?;
        }
        Ok(())
    }

    #[internal]
    fn add_to_field(&mut self, ctx: Context<Self>, (amount, has_undo): (i64, bool)) {
        self.field += amount;
        if has_undo {
            ctx.undo_by(ctx.me().add_to_field((-amount, false)));
        }
    }

    /// Its undo has an undo too, which must never be sent.
    #[internal]
    fn add_to_row(&mut self, ctx: Context<Self>, (amount, has_undo): (i64, bool)) {
        if has_undo {
            ctx.undo_by(ctx.me().add_to_row((-amount, true)));
        }
        let before = self.rows.take(&0).unwrap_or(0);
        self.rows.insert(&0, &(before + amount));
    }

    /// The field, the row and the escrow, and how many holds are open.
    #[view]
    fn books(&self, ctx: Context<Self>) -> ([i64; 3], u64) {
        let totals = ctx.escrow().totals();
        ([self.field, self.rows.get(&0).unwrap_or(0), totals.of("cash") as i64], totals.holds)
    }
}

impl Target {
    fn call(&self, ctx: Context<Ledger>, ops: Vec<Op>) -> Call<()> {
        match self.is_nearest {
            true => ctx.nearest::<Ledger>(&self.id).run(ops),
            false => ctx.actor::<Ledger>(&self.id).run(ops),
        }
    }
}

async fn run_all(ctx: Context<Ledger>, ops: Vec<Op>) -> Result<()> {
    for op in ops {
        Box::pin(run_one(ctx, op)).await?;
    }
    Ok(())
}

async fn run_one(ctx: Context<Ledger>, op: Op) -> Result<()> {
    let (escrow, ms) = (ctx.escrow(), Duration::from_millis);
    match op {
        Op::Field(amount, has_undo) => ctx.with(|it| it.add_to_field(ctx, (amount, has_undo)))?,
        Op::Row(amount, has_undo) => ctx.with(|it| it.add_to_row(ctx, (amount, has_undo)))?,
        Op::Apply(amount, true) => escrow.apply_undoable([("cash", amount)]).await?,
        Op::Apply(amount, false) => escrow.apply([("cash", amount)]).await?,
        Op::Hold(amount, ops, end) => {
            let hold = escrow.hold([("cash", amount)]).await?;
            run_all(ctx, ops).await?;
            match end {
                End::Commit => hold.commit().await,
                End::CommitUndoable => hold.commit_undoable().await,
                End::Release => hold.release().await,
            }
        }
        Op::Await(amount, by_hold, wait_ms) => {
            let (escrow, changes) = (escrow.until(ctx.now_ms() + wait_ms), [("cash", amount)]);
            match by_hold {
                true => escrow.hold(changes).await?.commit_undoable().await,
                false => escrow.apply_undoable(changes).await?,
            }
        }
        Op::Transfer(from, to, amount, wait_ms) => {
            let transfer = ctx.transfer([Leg::new::<Ledger>(&from, &to, "cash", amount)]);
            match wait_ms {
                Some(wait_ms) => transfer.until(ctx.now_ms() + wait_ms).await?,
                None => transfer.await?,
            }
        }
        Op::Call(to, timeout_ms, ops) => to.call(ctx, ops).timeout(ms(timeout_ms)).await?,
        Op::Try(to, timeout_ms, ops) => _ = to.call(ctx, ops).timeout(ms(timeout_ms)).await,
        Op::Forward(by, amount, to, ops) => {
            ctx.actor::<Ledger>(&by.id).relay((amount, to, ops)).await?;
        }
        Op::Send(to, ops) => to.call(ctx, ops).send(),
        Op::Later(delay_ms, ops) => _ = ctx.after(ms(delay_ms), |me| me.run(ops)),
        Op::Join(parts) => {
            let ends = join_all(parts.into_iter().map(|ops| run_all(ctx, ops))).await;
            ends.into_iter().collect::<Result<()>>()?;
        }
        Op::Abandon(ops) => {
            let mut work = Box::pin(run_all(ctx, ops));
            poll_fn(|waker| Poll::Ready(_ = work.as_mut().poll(waker))).await;
        }
        Op::NoReturn => ctx.point_of_no_return(),
        Op::Decline(amount) => {
            ctx.with(|_| ctx.undo_by(ctx.me().add_to_field((-amount, false))))?
        }
        Op::Idle(amount) => ctx.with(|it| {
            ctx.undo_by(ctx.me().add_to_field((-amount, false)));
            it.rows.remove(&1);
        })?,
        Op::Sleep(duration_ms) => ctx.sleep(ms(duration_ms)).await,
        Op::Until(field, timeout_ms) => {
            _ = ctx.wait_until(ms(timeout_ms), |it| it.field == field).await?
        }
        Op::Note => ctx.keep_on_failure(|| ctx.emit("note", &())),
        Op::Destroy => ctx.destroy(),
        Op::Complain(words) => bail!("{words}"),
        Op::Refuse => bail!("refused"),
        Op::Panic => panic!("panicked"),
        Op::ForwardWithin(timeout_ms, by, to, ops) => {
            ctx.actor::<Ledger>(&by.id).relay((1, to, ops)).timeout(ms(timeout_ms)).await?
        }
        Op::Atomically(by, all) => ctx.actor::<Ledger>(&by.id).add_to_all(all).await?,
    }
    Ok(())
}
