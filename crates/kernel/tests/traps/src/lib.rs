//! Tidewater with a trap in each delivery, and a small split actor, for the kernel's tests.

use crankworks::{Answer, Context, Error, Result};

include!(concat!(env!("OUT_DIR"), "/lib.rs"));

/// Each low bit of a trade's price sets off one trap.
fn trap(price: i64, bit: u32) {
    assert!(price.abs() >> bit & 1 == 0, "trap {bit}");
}

/// Items that can be taken.
#[crankworks::state]
pub struct Stock {}

/// Splits above 80 changes a second, and so merges at 10.
#[crankworks::actor(split_above = 80)]
impl Stock {
    /// Begins with so many items.
    #[public]
    fn open(ctx: Context<Self>, items: u64) -> Result<Self> {
        ctx.escrow().deposit([("items", items)])?;
        Ok(Self {})
    }

    /// Splits by hand.
    #[public]
    fn split(&self, ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    /// Takes items, and passes a refusal on as an error.
    #[public]
    #[overlapping]
    async fn take(ctx: Context<Self>, items: i64) -> Result<()> {
        Ok(ctx.escrow().apply([("items", -items)]).await?)
    }

    /// Takes one item, after so many turns of a loop.
    #[public]
    #[overlapping]
    async fn toil(ctx: Context<Self>, turns: u64) -> Result<()> {
        (0..turns).for_each(|turn| _ = std::hint::black_box(turn));
        Ok(ctx.escrow().apply([("items", -1)]).await?)
    }

    /// Takes items from the nearest part of another stock.
    #[public]
    #[overlapping]
    async fn order(ctx: Context<Self>, (stock, items): (String, i64)) -> Result<()> {
        ctx.nearest::<Self>(&stock).take(items).await
    }

    /// Takes items from a booth, at its nearest part or at its home.
    #[public]
    #[overlapping]
    async fn visit(ctx: Context<Self>, plan: (String, i64, bool)) -> Result<bool> {
        match plan {
            (booth, items, true) => ctx.nearest::<Booth>(&booth).take(items).await,
            (booth, items, false) => ctx.actor::<Booth>(&booth).take(items).await,
        }
    }

    /// Holds items, waits, releases them and fails, saying that all is undone if it is to.
    #[public]
    #[overlapping]
    async fn waver(ctx: Context<Self>, says_undone: bool) -> Result<Answer<()>> {
        let hold = ctx.escrow().hold([("items", -1)]).await?;
        ctx.yield_now().await;
        hold.release().await;
        let error = Error::new("no, after all");
        if says_undone { Ok(Answer::Undone(error)) } else { Err(error) }
    }

    /// Two assets, each read by itself.
    #[view]
    fn items_and_others(&self, ctx: Context<Self>) -> (u64, u64) {
        (ctx.escrow().total("items"), ctx.escrow().total("others"))
    }

    /// The items, and the open holds.
    #[view]
    fn totals(&self, ctx: Context<Self>) -> (u64, u64) {
        let totals = ctx.escrow().totals();
        (totals.amounts.values().sum(), totals.holds)
    }
}

/// A stock that shares its vat with all others of its type.
#[crankworks::state]
pub struct Booth {
    price: i64,
}

#[crankworks::actor(split, vats = 1)]
impl Booth {
    /// Begins with so many items.
    #[public]
    fn open(ctx: Context<Self>, items: u64) -> Result<Self> {
        ctx.escrow().deposit([("items", items)])?;
        Ok(Self { price: 1 })
    }

    /// Splits by hand.
    #[public]
    fn split(&self, ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    /// Raises the price.
    #[public]
    fn raise(&mut self) {
        self.price += 1;
    }

    /// Reads the price, waits, and changes the items by so many. For `commit`, it holds them before it waits.
    #[public]
    #[isolated]
    async fn sell(ctx: Context<Self>, way: String) -> Result<()> {
        let changes = [("items", -ctx.read(|booth| booth.price)?)];
        let pause = ctx.sleep(std::time::Duration::from_secs(1000));
        if way == "commit" {
            let hold = ctx.escrow().hold(changes).await?;
            pause.await;
            hold.commit_undoable().await;
            return Ok(());
        }
        pause.await;
        match &*way {
            "apply" => ctx.escrow().apply(changes).await?,
            "hold" => ctx.escrow().hold(changes).await?.commit().await,
            _ => ctx.escrow().deposit([("items", 1)])?,
        }
        Ok(())
    }

    /// Takes items, and says whether there were enough.
    #[public]
    #[overlapping]
    async fn take(ctx: Context<Self>, items: i64) -> bool {
        ctx.escrow().apply([("items", -items)]).await.is_ok()
    }
}
