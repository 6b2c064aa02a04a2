//! What both versions share.

use std::time::Duration;

use crankworks::{Answer, Context, Leg, Map, Result, bail, join};

use crate::Entry;

/// From which pool, to which, and how much.
type Legs = Vec<(String, String, u64)>;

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

/// How a step reaches its account, which registers the entry's undo.
#[crankworks::data]
pub enum Form {
    Call,
    /// By way of another saga, which awaits the account.
    Nested,
    /// By way of another saga, which leaves the answer to the account.
    Forwarded,
    /// Side by side with a second entry in the same account.
    Joined,
    /// Nobody gets its undo, so a failure must stall.
    OneWay,
}

/// A transfer of one unit, an entry in an account, and a payment outside, all under one name.
#[crankworks::data]
#[derive(Clone)]
pub struct Order {
    name: String,
    clerk: String,
    payer: String,
    from: String,
    to: String,
    account: String,
    pause_ms: u64,
    fails: bool,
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
            let (id, relay) = (account.clone(), ctx.actor::<Saga>("relay"));
            let account = ctx.actor::<Account>(&account);
            let entry = Entry::new(script.name.clone(), amount);
            sum += entry.total();
            let order = (entry, delay_ms, is_refused);
            match form {
                Form::Call => account.enter(order).await?,
                Form::Nested => relay.ask((id, order)).await?,
                Form::Forwarded => relay.pass_on((id, order)).await?,
                Form::Joined => {
                    let second = Entry::new(script.name.clone(), amount / 2);
                    sum += second.total();
                    let both = join(account.enter(order), account.enter((second, 0, false))).await;
                    both.0.and(both.1)?;
                }
                Form::OneWay => account.enter(order).send(),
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

    #[internal(Saga)]
    #[overlapping]
    async fn ask(ctx: Context<Self>, (id, order): (String, (Entry, u64, bool))) -> Result<()> {
        ctx.actor::<Account>(&id).enter(order).await
    }

    #[internal(Saga)]
    fn pass_on(ctx: Context<Self>, (id, order): (String, (Entry, u64, bool))) -> Answer<()> {
        ctx.actor::<Account>(&id).enter(order).forward()
    }

    /// Has the hall wait for a guest, who comes after so many milliseconds, and perhaps cannot be sent away.
    #[public]
    #[overlapping]
    async fn meet(ctx: Context<Self>, visit: (u64, u64, bool)) -> Result<()> {
        let hall = ctx.actor::<Hall>("hall");
        let (waited, came) = join(hall.expect(visit.0), hall.come(visit)).await;
        came.and(waited).map(drop)
    }

    /// Moves cash among pools, and says whether it has.
    #[public]
    #[overlapping]
    async fn transfer(
        ctx: Context<Self>,
        (legs, wait_ms, fails): (Legs, Option<u64>, bool),
    ) -> Result<bool> {
        let mut transfer =
            ctx.transfer(legs.iter().map(|it| Leg::new::<Pool>(&it.0, &it.1, "cash", it.2)));
        if let Some(wait_ms) = wait_ms {
            transfer = transfer.until(ctx.now_ms() + wait_ms);
        }
        let is_made = transfer.await.is_ok();
        if fails {
            ctx.sleep(Duration::from_millis(wait_ms.unwrap_or(0))).await;
            bail!("no, after all");
        }
        Ok(is_made)
    }

    #[public]
    #[overlapping]
    async fn settle(ctx: Context<Self>, order: Order) -> Result<()> {
        ctx.actor::<Saga>(&order.clerk).clear(order.clone()).await?;
        ctx.sleep(Duration::from_millis(order.pause_ms)).await;
        if order.fails {
            bail!("no, after all");
        }
        ctx.actor::<Saga>(&order.payer).pay(order.name).await
    }

    #[internal(Saga)]
    #[overlapping]
    async fn clear(ctx: Context<Self>, order: Order) -> Result<()> {
        ctx.transfer([Leg::new::<Pool>(&order.from, &order.to, &order.name, 1)]).await?;
        ctx.actor::<Account>(&order.account).enter((Entry::new(order.name, 1), 0, false)).await
    }

    #[public]
    #[overlapping]
    async fn pay(ctx: Context<Self>, name: String) -> Result<()> {
        ctx.fetch("POST", &format!("http://outside/once/{name}")).await?.success().map(drop)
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
            ctx.undo_by(ctx.me().reverse(entry));
        })
    }

    /// For an operator who finishes a request by hand.
    #[public]
    fn book(&mut self, name: String) {
        self.entered.insert(&name, &(self.sum(name.clone()) + 1));
    }

    /// Fails if it has overtaken its entry.
    #[internal(Account)]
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
#[derive(Default)]
pub struct Hall {
    guests: Map<u64, u64>,
}

#[crankworks::actor]
impl Hall {
    #[internal(Saga)]
    #[isolated]
    async fn expect(ctx: Context<Self>, guest: u64) -> Result<bool> {
        ctx.wait_until(Duration::MAX, |hall| hall.visits(guest) > 0).await
    }

    #[internal(Saga)]
    #[overlapping]
    async fn come(ctx: Context<Self>, (guest, delay_ms, stays): (u64, u64, bool)) -> Result<()> {
        ctx.sleep(Duration::from_millis(delay_ms)).await;
        ctx.with(|hall| {
            hall.guests.insert(&guest, &(hall.visits(guest) + 1));
            if !stays {
                ctx.undo_by(ctx.me().leave(guest));
            }
        })
    }

    #[internal(Hall)]
    fn leave(&mut self, guest: u64) {
        self.guests.insert(&guest, &(self.visits(guest) - 1));
    }

    #[view]
    fn count(&self) -> u64 {
        self.guests.iter().map(|(_, visits)| visits).sum()
    }

    fn visits(&self, guest: u64) -> u64 {
        self.guests.get(&guest).unwrap_or(0)
    }
}

#[crankworks::state]
pub struct Pool {}

#[crankworks::actor(split, moved_by(Saga))]
impl Pool {
    #[public]
    fn open(ctx: Context<Self>, amount: u64) -> Result<Self> {
        ctx.escrow().deposit([("cash".to_owned(), amount)])?;
        Ok(Self {})
    }

    #[internal(Saga)]
    #[overlapping]
    async fn spend(ctx: Context<Self>, (amount, fails): (i64, bool)) -> Result<()> {
        ctx.escrow().apply_undoable([("cash".to_owned(), -amount)]).await?;
        if fails {
            bail!("no, after all");
        }
        Ok(())
    }

    /// Waits until it can hold so much, and says whether it could.
    #[public]
    #[overlapping]
    async fn prove_funds(ctx: Context<Self>, (amount, wait_ms): (i64, u64)) -> bool {
        let escrow = ctx.escrow().until(ctx.now_ms() + wait_ms);
        let Ok(hold) = escrow.hold([("cash", -amount)]).await else { return false };
        hold.release().await;
        true
    }

    #[public]
    fn stock(ctx: Context<Self>, assets: Vec<(String, u64)>) -> Result<Self> {
        ctx.escrow().deposit(assets)?;
        Ok(Self {})
    }

    /// For an operator who finishes a transfer by hand.
    #[public]
    #[overlapping]
    async fn adjust(ctx: Context<Self>, change: (String, i64)) -> Result<()> {
        ctx.escrow().apply([change]).await?;
        Ok(())
    }

    #[view]
    fn amount(&self, ctx: Context<Self>, asset: String) -> u64 {
        ctx.escrow().total(&asset)
    }

    /// Its cash, and how many holds are open.
    #[view]
    fn books(&self, ctx: Context<Self>) -> (u64, u64) {
        let totals = ctx.escrow().totals();
        (totals.of("cash"), totals.holds)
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
