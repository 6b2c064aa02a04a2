//! What both versions share.

use std::time::Duration;

use crankworks::{Context, Map, Result, bail};

use crate::Entry;

/// What a saga does.
#[crankworks::data]
pub struct Script {
    name: String,
    steps: Vec<Step>,
    fails: bool,
}

/// One entry in one account.
#[crankworks::data]
pub struct Step {
    form: Form,
    account: String,
    amount: u64,
    /// For how long the account sleeps before it makes the entry, and the saga after this step.
    delay_ms: u64,
    pause_ms: u64,
    is_refused: bool,
}

/// How a step is paired with its undo.
#[crankworks::data]
pub enum Form {
    Attached,
    UndoBefore,
    UndoAfter,
    OneWay,
    /// A call and a one-way message to one account, and then both undos, in either order.
    Crossed {
        call_first: bool,
    },
}

#[crankworks::state]
#[derive(Default)]
pub struct Saga {}

#[crankworks::actor]
impl Saga {
    /// Answers with the sum of its entries.
    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, script: Script) -> Result<u64> {
        let mut sum = 0;
        for Step { form, account, amount, delay_ms, pause_ms, is_refused } in script.steps {
            let account = ctx.actor::<Account>(&account);
            let entry = Entry::new(script.name.clone(), amount);
            let enter = account.enter((entry.clone(), delay_ms, is_refused));
            let reverse = account.reverse(entry.clone());
            sum += entry.total();
            match form {
                Form::Attached => enter.undo_with(reverse).await?,
                Form::UndoBefore => {
                    ctx.undo(reverse);
                    enter.await?;
                }
                Form::UndoAfter => {
                    enter.await?;
                    ctx.undo(reverse);
                }
                Form::OneWay => {
                    enter.send();
                    ctx.undo(reverse);
                }
                Form::Crossed { call_first } => {
                    enter.await?;
                    let second = Entry::new(script.name.clone(), amount / 2);
                    sum += second.total();
                    account.enter((second.clone(), 0, false)).send();
                    let mut undos = [account.reverse(second), reverse];
                    undos.rotate_left(call_first.into());
                    undos.into_iter().for_each(|undo| ctx.undo(undo));
                }
            }
            if pause_ms > 0 {
                ctx.sleep(Duration::from_millis(pause_ms)).await;
            }
        }
        if script.fails {
            bail!("no, after all");
        }
        Ok(sum)
    }

    /// Spends at the nearest part of the pool.
    #[public]
    #[overlapping]
    async fn spend(ctx: Context<Self>, order: (i64, bool)) -> Result<()> {
        ctx.nearest::<Pool>("pool").spend(order).await
    }
}

#[crankworks::state]
#[derive(Default)]
pub struct Account {
    entered: Map<String, u64>,
}

#[crankworks::actor]
impl Account {
    #[internal(Saga)]
    #[overlapping]
    async fn enter(ctx: Context<Self>, order: (Entry, u64, bool)) -> Result<()> {
        let (entry, delay_ms, is_refused) = order;
        if delay_ms > 0 {
            ctx.sleep(Duration::from_millis(delay_ms)).await;
        }
        if is_refused {
            bail!("the entry is refused");
        }
        ctx.with(|account| {
            let sum = account.sum(entry.saga.clone()) + entry.total();
            account.entered.insert(&entry.saga, &sum);
        })
    }

    /// Fails if it has overtaken its entry.
    #[internal(Saga)]
    fn reverse(&mut self, entry: Entry) -> Result<()> {
        let Some(sum) = self.sum(entry.saga.clone()).checked_sub(entry.total()) else {
            bail!("there is no such entry");
        };
        self.entered.insert(&entry.saga, &sum);
        Ok(())
    }

    #[view]
    fn sum(&self, saga: String) -> u64 {
        self.entered.get(&saga).unwrap_or(0)
    }
}

#[crankworks::state]
pub struct Pool {}

#[crankworks::actor(split)]
impl Pool {
    #[public]
    fn open(ctx: Context<Self>, amount: u64) -> Result<Self> {
        ctx.escrow().deposit([("cash".to_owned(), amount)])?;
        Ok(Self {})
    }

    #[internal(Saga)]
    #[overlapping]
    async fn spend(ctx: Context<Self>, (amount, fails): (i64, bool)) -> Result<()> {
        ctx.escrow().apply([("cash".to_owned(), -amount)]).await?;
        ctx.undo(ctx.me().refund(amount));
        if fails {
            bail!("no, after all");
        }
        Ok(())
    }

    #[internal(Pool)]
    #[overlapping]
    async fn refund(ctx: Context<Self>, amount: i64) -> Result<()> {
        Ok(ctx.escrow().apply([("cash".to_owned(), amount)]).await?)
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

    #[view]
    fn cash(&self, ctx: Context<Self>) -> u64 {
        ctx.escrow().total("cash")
    }
}
