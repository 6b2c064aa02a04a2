//! An app for the SDK of `c45a34cd`, which leaves one of everything in a kernel.

use std::time::Duration;

use crankworks::{Context, Map, Result, Timer, bail, ensure};

const HOUR: Duration = Duration::from_secs(3600);

#[cfg(not(feature = "second"))]
type Note = String;
#[cfg(feature = "second")]
type Note = (String, u32);

/// The second version counts each note's stars.
#[cfg(feature = "second")]
struct WithStars;

#[cfg(feature = "second")]
impl crankworks::Migration for WithStars {
    const MAP: Option<&'static str> = Some("notes");
    type Before = String;
    type After = Note;

    fn up(text: String, replaced: Option<Note>) -> Result<Note> {
        Ok((text, replaced.map_or(0, |(_, stars)| stars)))
    }

    fn down((text, _): Note) -> Result<String> {
        Ok(text)
    }
}

fn note(text: String, _stars: u32) -> Note {
    #[cfg(feature = "second")]
    let text = (text, _stars);
    text
}

#[crankworks::state]
#[derive(Default)]
pub struct Clerk {
    rings: u32,
    timer: Option<Timer>,
    notes: Map<u32, Note>,
}

#[cfg_attr(not(feature = "second"), crankworks::actor)]
#[cfg_attr(feature = "second", crankworks::actor(migrations(WithStars)))]
impl Clerk {
    #[public]
    fn write(&mut self, ctx: Context<Self>, (key, text, stars): (u32, String, u32)) {
        ctx.emit("written", &key);
        self.notes.insert(&key, &note(text, stars));
    }

    #[public]
    async fn write_later(ctx: Context<Self>, (key, text): (u32, String)) -> Result<()> {
        ctx.sleep(HOUR).await;
        ctx.with(|clerk| clerk.notes.insert(&key, &note(text, 0)))
    }

    #[public]
    async fn borrow_note(ctx: Context<Self>, key: u32) -> Result<()> {
        ctx.sleep(Duration::from_secs(60)).await;
        let taken = ctx.with(|clerk| clerk.notes.take(&key))?.unwrap();
        ctx.sleep(Duration::from_secs(60)).await;
        ctx.with(|clerk| clerk.notes.insert(&key, &taken))
    }

    #[view]
    fn read(&self, key: u32) -> String {
        format!("{:?}", self.notes.get(&key).unwrap())
    }

    #[public]
    fn set_timer(&mut self, ctx: Context<Self>) {
        self.timer = Some(ctx.after(HOUR, |me| me.ring()));
    }

    #[public]
    fn cancel_timer(&mut self, ctx: Context<Self>) -> bool {
        ctx.cancel(self.timer.take().unwrap())
    }

    #[internal(Clerk)]
    fn ring(&mut self) {
        self.rings += 1;
    }

    #[view]
    fn rings(&self) -> u32 {
        self.rings
    }

    /// Charges each wallet, all at once.
    #[public]
    async fn charge_both(ctx: Context<Self>, (one, other): (String, String)) -> Result<i64> {
        ctx.sleep(Duration::from_secs(1)).await;
        let charge = |id| ctx.actor::<Wallet>(id).charge(1);
        let (one, other) = crankworks::join(charge(&one), charge(&other)).await;
        Ok(one? + other?)
    }

    /// Charges a wallet between two pauses, and fails.
    #[public]
    async fn regret(ctx: Context<Self>, plan: (String, i64, [u64; 2])) -> Result<()> {
        let (wallet, amount, [before, after]) = plan;
        ctx.sleep(Duration::from_secs(before)).await;
        let wallet = || ctx.actor::<Wallet>(&wallet);
        wallet().charge(amount).undo_with(wallet().refund(amount)).await?;
        ctx.sleep(Duration::from_secs(after)).await;
        bail!("no, after all")
    }

    /// Sends a charge one way, with an undo, so that the kernel wants a receipt.
    #[public]
    async fn post(ctx: Context<Self>, wallet: String) {
        if wallet == "paused" {
            // A first crank that sends to a paused vat is refused.
            ctx.sleep(Duration::from_secs(1)).await;
        }
        ctx.actor::<Wallet>(&wallet).charge(1).send();
        ctx.undo(ctx.actor::<Wallet>(&wallet).refund(1));
        ctx.sleep(HOUR).await;
    }

    #[public]
    async fn ask_outside(ctx: Context<Self>) -> Result<String> {
        Ok(ctx.fetch("POST", "https://pay.example/").await?.text().into())
    }
}

#[crankworks::state]
#[derive(Default)]
pub struct Wallet {
    charged: i64,
    is_frozen: bool,
}

#[crankworks::actor(vats = 1024)]
impl Wallet {
    #[internal(Clerk)]
    fn charge(&mut self, amount: i64) -> Result<i64> {
        ensure!(!self.is_frozen, "it is frozen");
        self.charged += amount;
        Ok(self.charged)
    }

    #[internal(Clerk)]
    fn refund(&mut self, amount: i64) -> Result<i64> {
        self.charge(-amount)
    }

    #[public]
    fn freeze(&mut self, is_frozen: bool) {
        self.is_frozen = is_frozen;
    }

    #[view]
    fn charged(&self) -> i64 {
        self.charged
    }
}

crankworks::app!("relics": Clerk, Wallet);
