//! Plain actors to be used in large numbers, for the kernel's tests of its limits.

use std::hint::black_box;
use std::time::Duration;

use crankworks::{Answer, Context, Leg, Map, Result, Timer, bail, join_all};

/// An actor whose transactions lock its field.
#[crankworks::state]
#[derive(Default)]
struct Account {
    posts: u64,
}

#[crankworks::actor]
impl Account {
    #[public]
    fn post(&mut self) {
        self.posts += 1;
    }

    /// Posts to each account in turn.
    #[public]
    async fn post_each(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        for id in accounts {
            ctx.actor::<Account>(&id).post().await?;
        }
        Ok(())
    }

    /// Posts to each, and only then here.
    #[public]
    async fn post_after(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        Self::post_each(ctx, accounts).await?;
        ctx.with(|it| it.post())
    }

    /// Has all holders post, and pass a post on to one account.
    #[public]
    async fn pay_all(ctx: Context<Self>, (holders, tax): (Vec<String>, String)) -> Result<()> {
        let calls = holders.iter().map(|id| ctx.actor::<Account>(id).post_after(vec![tax.clone()]));
        join_all(calls).await.into_iter().collect()
    }

    /// Posts here, and has the first of the accounts do the same with the rest.
    #[public]
    async fn post_chain(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        ctx.with(|it| it.post())?;
        match accounts.split_first() {
            Some((next, rest)) => ctx.actor::<Account>(next).post_chain(rest.to_vec()).await,
            None => Ok(()),
        }
    }

    /// Has another account call `post_each`, with an argument that depends on this one's posts.
    #[public]
    async fn audit(ctx: Context<Self>, (by, accounts): (String, Vec<String>)) -> Result<()> {
        let posts = ctx.read(|it| it.posts)?;
        ctx.actor::<Account>(&by).visit((posts, accounts)).await
    }

    #[internal]
    async fn visit(ctx: Context<Self>, (_, accounts): (u64, Vec<String>)) -> Result<()> {
        ctx.me().post_each(accounts).await
    }

    /// Sends so many messages that have another account call `post_each`.
    #[public]
    fn order(ctx: Context<Self>, (by, accounts, count): (String, Vec<String>, u32)) {
        (0..count).for_each(|_| ctx.actor::<Account>(&by).post_each(accounts.clone()).send());
    }

    /// Sends so many messages, whose handlers call back for a receipt.
    #[public]
    fn invoice(ctx: Context<Self>, (to, count): (String, u32)) {
        (0..count).for_each(|_| ctx.actor::<Account>(&to).take_invoice(ctx.id()).send());
    }

    #[internal]
    async fn take_invoice(ctx: Context<Self>, from: String) -> Result<()> {
        ctx.actor::<Account>(&from).send_receipt().await
    }

    #[internal]
    fn send_receipt(ctx: Context<Self>) {
        ctx.actor::<Account>("receipts").post().send();
    }

    /// Emits so many events of a megabyte, in calls of fifty.
    #[public]
    #[atomic(fuel = 64)]
    async fn publish(ctx: Context<Self>, count: u32) -> Result<()> {
        for _ in 0..count / 50 {
            ctx.me().publish_fifty().await?;
        }
        Ok(())
    }

    #[internal]
    fn publish_fifty(ctx: Context<Self>) {
        let text = "x".repeat(1_000_000);
        (0..50).for_each(|_| ctx.emit("large", &text));
    }

    /// Makes so many calls that each use about half of a crank's fuel.
    #[public]
    #[atomic(fuel = 64)]
    async fn compute(ctx: Context<Self>, calls: u32) -> Result<()> {
        for _ in 0..calls {
            ctx.me().spin().await?;
        }
        Ok(())
    }

    /// The same, by a join of calls to these accounts.
    #[public]
    #[atomic(fuel = 64)]
    async fn spin_all(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        join_all(accounts.iter().map(|id| ctx.actor::<Account>(id).spin()))
            .await
            .into_iter()
            .collect()
    }

    /// It has no mark. It has the first account do the same with the rest, and the last one compute.
    #[public]
    fn pass_on(ctx: Context<Self>, (accounts, calls): (Vec<String>, u32)) -> Answer<()> {
        match accounts.split_first() {
            Some((next, rest)) => {
                ctx.actor::<Account>(next).pass_on((rest.to_vec(), calls)).forward()
            }
            None => ctx.me().compute(calls).forward(),
        }
    }

    #[internal]
    fn spin(&self) {
        (0..20_000_000).for_each(|turn| _ = black_box(turn));
    }

    /// Nests so many further calls, each of which keeps so many MiB meanwhile.
    #[public]
    #[atomic(fuel = 64)]
    async fn nest(ctx: Context<Self>, (depth, mib): (u32, usize)) -> Result<()> {
        let kept = black_box(Vec::<u8>::with_capacity(mib << 20));
        if depth > 0 {
            ctx.me().nest((depth - 1, mib)).await?;
        }
        drop(black_box(kept));
        Ok(())
    }

    #[view]
    fn posts(&self) -> u64 {
        self.posts
    }
}

/// An actor that writes a row for each of its calls.
#[crankworks::state]
#[derive(Default)]
struct Clerk {
    count: u32,
    rows: Map<u32, u32>,
    timer: Option<Timer>,
}

#[crankworks::actor]
impl Clerk {
    /// Adds a row that holds one more than the last.
    fn book(&mut self) {
        let last = self.count.checked_sub(1).and_then(|key| self.rows.get(&key));
        self.rows.insert(&self.count, &last.map_or(0, |it| it + 1));
        self.count += 1;
    }

    #[public]
    async fn book_each(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        for id in accounts {
            ctx.with(Self::book)?;
            ctx.actor::<Account>(&id).post().await?;
        }
        Ok(())
    }

    /// Books the first half itself, and forwards the rest.
    #[public]
    async fn book_and_pass_on(ctx: Context<Self>, mut accounts: Vec<String>) -> Result<Answer<()>> {
        let rest = accounts.split_off(accounts.len() / 2);
        Self::book_each(ctx, accounts).await?;
        Ok(ctx.me().book_each(rest).forward())
    }

    #[public]
    #[overlapping]
    async fn book_in_workflow(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        ctx.me().book_each(accounts).await
    }

    /// Also sends each account a message first, emits an event and replaces a timer.
    #[public]
    async fn book_with_notices(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        for id in accounts {
            ctx.actor::<Account>(&id).post().send();
            ctx.emit("booked", &id);
            let timer = ctx.after(Duration::from_secs(3600), |me| me.book_each(Vec::new()));
            ctx.with(|it| it.timer.replace(timer))?.map(|last| ctx.cancel(last));
            Self::book_each(ctx, vec![id]).await?;
        }
        Ok(())
    }

    #[public]
    async fn book_and_fail(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        Self::book_with_notices(ctx, accounts).await?;
        bail!("it has changed its mind")
    }

    #[public]
    async fn book_around_a_failure(ctx: Context<Self>, accounts: Vec<String>) -> Result<()> {
        Self::book_each(ctx, accounts.clone()).await?;
        assert!(ctx.me().book_and_fail(accounts.clone()).await.is_err());
        assert_eq!(ctx.read(|it| it.rows.iter().count())?, accounts.len());
        Self::book_each(ctx, accounts).await
    }

    #[public]
    async fn book_the_time(ctx: Context<Self>, accounts: Vec<String>) -> Result<u64> {
        Self::book_each(ctx, accounts).await.map(|()| ctx.now_ms())
    }

    #[view]
    fn books(&self) -> (u32, Vec<u32>) {
        (self.count, self.rows.iter().map(|it| it.1).collect())
    }
}

/// An actor with an escrow.
#[crankworks::state]
#[derive(Default)]
struct Firm {}

#[crankworks::actor(split, moved_by(Firm))]
impl Firm {
    #[public]
    fn fund(ctx: Context<Self>, (asset, amount): (String, u64)) -> Result<()> {
        ctx.escrow().deposit([(asset.as_str(), amount)])
    }

    /// Moves one unit of cash as soon as the payer has it. Answers with the refusal, if the deadline comes first.
    #[public]
    async fn settle(ctx: Context<Self>, deal: (String, String, u64)) -> Option<String> {
        let (from, to, deadline_ms) = deal;
        let transfer = ctx.transfer([Leg::new::<Firm>(&from, &to, "cash", 1)]);
        transfer.until(deadline_ms).await.err().map(|refusal| format!("{refusal:?}"))
    }
}

crankworks::app!("mill": Account, Clerk, Firm);
