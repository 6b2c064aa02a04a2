//! Transactions whose callees call back, roll back or try what only a workflow can.

use std::time::Duration;

use crankworks::{Answer, Context, Map, Result, bail, join, join_all};

#[crankworks::state]
#[derive(Default)]
pub struct Till {
    cash: i64,
    notes: Map<u64, String>,
    noted: u64,
}

async fn doze(ctx: Context<Till>) {
    ctx.sleep(Duration::ZERO).await;
}

fn decline(ctx: Context<Till>, words: &str) -> Result<String> {
    ctx.roll_back(Ok(words.to_owned()))
}

#[crankworks::actor(vats = 4)]
impl Till {
    #[public]
    fn add(&mut self, ctx: Context<Self>, amount: i64) -> i64 {
        self.cash += amount;
        if self.cash < 0 { ctx.roll_back(self.cash) } else { self.cash }
    }

    #[public]
    fn note(&mut self, text: String) -> Result<u64> {
        self.notes.insert(&self.noted, &text);
        self.noted += 1;
        if text.is_empty() {
            bail!("the note is empty");
        }
        Ok(self.noted)
    }

    #[internal]
    async fn add_to_caller(ctx: Context<Self>, amount: i64) -> Result<i64> {
        ctx.actor::<Till>(&ctx.caller().id_of::<Till>()?).add(amount).await
    }

    /// Answers what the callback saw, and what this method sees afterwards.
    #[public]
    async fn be_called_back(ctx: Context<Self>, by: String) -> Result<(i64, i64)> {
        ctx.with(|till| till.cash += 1)?;
        let seen = ctx.actor::<Till>(&by).add_to_caller(10).await?;
        ctx.with(|till| till.cash += 100)?;
        Ok((seen, ctx.read(|till| till.cash)?))
    }

    /// Answers what it reads before a callback, after that, and after its actor's end.
    #[public]
    async fn read_around_changes(ctx: Context<Self>, by: String) -> Result<[i64; 3]> {
        let before = ctx.read(|till| till.cash)?;
        ctx.actor::<Till>(&by).add_to_caller(10).await?;
        let after = ctx.read(|till| till.cash)?;
        ctx.destroy();
        Ok([before, after, ctx.read(|till| till.cash)?])
    }

    #[public]
    async fn regret(ctx: Context<Self>, other: String) -> Result<i64> {
        ctx.with(|till| till.cash += 5)?;
        ctx.emit("regretted", &());
        let seen = ctx.actor::<Till>(&other).add(7).await?;
        Ok(ctx.roll_back(seen))
    }

    #[public]
    async fn outlive_a_regret(ctx: Context<Self>, other: String) -> Result<(i64, i64)> {
        ctx.with(|till| till.cash += 1)?;
        let seen = ctx.me().regret(other).await?;
        Ok((seen, ctx.read(|till| till.cash)?))
    }

    /// Answers the number of each note, or nothing for one that has failed.
    #[public]
    async fn note_all(ctx: Context<Self>, (at, lengths): (String, Vec<usize>)) -> Vec<Option<u64>> {
        let note = |length| ctx.actor::<Till>(&at).note("x".repeat(length));
        join_all(lengths.into_iter().map(note)).await.into_iter().map(Result::ok).collect()
    }

    #[public]
    async fn note_in_arms(ctx: Context<Self>, at: String) -> Result<[u64; 6]> {
        let note = || ctx.actor::<Till>(&at).note("x".into());
        let arm = || async { Result::<_>::Ok((note().await?, note().await?)) };
        let ((first, second), (fifth, sixth)) =
            (join(arm(), arm()).await, join(note(), note()).await);
        let (first, second) = (first?, second?);
        Ok([first.0, first.1, second.0, second.1, fifth?, sixth?])
    }

    #[public]
    #[atomic]
    fn add_and_forward(&mut self, ctx: Context<Self>, (to, text): (String, String)) -> Answer<u64> {
        self.cash += 1;
        ctx.actor::<Till>(&to).note(text).forward()
    }

    #[public]
    fn add_and_pass_on(&mut self, ctx: Context<Self>, (to, text): (String, String)) -> Answer<u64> {
        self.cash += 1;
        match &*text {
            "later" => ctx.actor::<Till>(&to).pass_on_alone(text).forward(),
            _ => ctx.actor::<Till>(&to).note(text).forward(),
        }
    }

    #[internal]
    #[overlapping]
    fn pass_on_alone(&mut self, ctx: Context<Self>, text: String) -> Answer<u64> {
        self.cash += 10;
        ctx.me().note(text).forward()
    }

    #[public]
    async fn payroll(ctx: Context<Self>, way: String) -> Result<String> {
        ctx.actor::<Till>("b").add(1).await?;
        match &*way {
            "method" => _ = ctx.with(|till| till.add(ctx, -1))?,
            "value" => _ = decline(ctx, "declined")?,
            "call" => _ = (decline(ctx, "paid")?, ctx.actor::<Till>("b").add(1).await?),
            _ => return decline(ctx, "declined"),
        }
        Ok("paid".into())
    }

    #[public]
    async fn close_and_call_back(ctx: Context<Self>) -> bool {
        ctx.destroy();
        ctx.me().emit_and_fail().await.is_ok()
    }

    #[internal]
    fn emit_and_fail(ctx: Context<Self>) -> Result<()> {
        ctx.emit("tried", &());
        bail!("no")
    }

    #[public]
    async fn misread(ctx: Context<Self>) -> bool {
        ctx.call::<String>("till", "b", "add", &1).await.is_ok()
    }

    #[public]
    async fn overreach(ctx: Context<Self>, way: String) -> Result<Answer<()>> {
        ctx.with(|till| till.cash += 1)?;
        match &*way {
            "sleep" => doze(ctx).await,
            "timeout" => _ = ctx.me().add(1).timeout(Duration::from_secs(1)).await?,
            _ => return Ok(Answer::Undone(crankworks::Error::new("no"))),
        }
        Ok(Answer::Value(()))
    }

    #[public]
    #[overlapping]
    async fn roll_back_a_workflow(ctx: Context<Self>) -> Result<()> {
        ctx.roll_back(ctx.with(|till| till.cash += 1))
    }

    #[public]
    #[overlapping]
    async fn inline_a_transaction(ctx: Context<Self>) -> Result<(i64, i64)> {
        Self::be_called_back(ctx, ctx.id()).await
    }

    #[view]
    fn books(&self) -> (i64, usize) {
        (self.cash, self.notes.iter().count())
    }
}
