//! What both versions have.

use std::time::Duration;

use crankworks::{Context, Result, ensure};

use crate::Locker;

#[crankworks::data]
#[derive(Clone)]
pub struct Parcel {
    pub word: String,
    pub locker: String,
    /// Only the locker that was opened with this name takes it.
    pub life: String,
    /// The porter whose release it waits for.
    pub porter: String,
    pub fails: bool,
    pub delay_ms: u64,
}

#[crankworks::data]
pub struct Contents {
    pub life: String,
    pub counts: Vec<(String, i64)>,
}

#[crankworks::state]
#[derive(Default)]
pub struct Porter {
    is_released: bool,
}

#[crankworks::actor]
impl Porter {
    /// Puts a word into a locker, waits, and may then fail. Says which version has ended it.
    #[public]
    #[overlapping]
    async fn deliver(ctx: Context<Self>, parcel: Parcel) -> Result<u32> {
        ctx.actor::<Locker>(&parcel.locker).put(parcel.clone()).await?;
        ctx.actor::<Self>(&parcel.porter).wait().await?;
        ensure!(!parcel.fails, "it failed, as it was asked to");
        Ok(crate::VERSION)
    }

    /// Sends a word one way.
    #[public]
    fn post(ctx: Context<Self>, parcel: Parcel) {
        ctx.actor::<Locker>(&parcel.locker).drop_in(parcel.word).send();
    }

    /// Tells a server a word.
    #[public]
    #[overlapping]
    async fn pay(ctx: Context<Self>, (word, url): (String, String)) -> Result<()> {
        let request = ctx.fetch("POST", &url).json(&word).timeout(Duration::from_secs(600));
        request.await?.success().map(drop)
    }

    #[public]
    fn release(&mut self) {
        self.is_released = true;
    }

    #[internal]
    #[overlapping]
    pub async fn wait(ctx: Context<Self>) -> Result<()> {
        ctx.wait_until(Duration::MAX, |porter| porter.is_released).await.map(drop)
    }
}

/// The methods of `Locker`, with a version's own options and further methods.
#[macro_export]
macro_rules! locker {
    (($($options:tt)*), $($more:tt)*) => {
        #[crankworks::actor($($options)*)]
        impl Locker {
            #[public]
            fn open(life: String) -> Self {
                Self::new(life)
            }

            /// Says which version did it.
            #[public]
            fn put(&mut self, ctx: Context<Self>, parcel: Parcel) -> Result<u32> {
                ensure!(self.life == parcel.life, "it is for another locker");
                self.add(&parcel.word, 1);
                ctx.keep_on_failure(|| ["put", "seen"].map(|topic| ctx.emit(topic, &parcel.word)));
                ctx.undo_by(ctx.me().take(parcel.word));
                Ok(VERSION)
            }

            #[internal]
            fn take(&mut self, word: String) -> Result<()> {
                ensure!(!self.is_jammed, "it is jammed");
                self.add(&word, -1);
                Ok(())
            }

            #[internal]
            fn drop_in(&mut self, word: String) -> Result<()> {
                ensure!(!self.is_jammed, "it is jammed");
                self.add(&word, 1);
                Ok(())
            }

            /// Has a timer count the word.
            #[public]
            fn later(ctx: Context<Self>, parcel: Parcel) {
                ctx.after(Duration::from_millis(parcel.delay_ms), |me| me.drop_in(parcel.word));
            }

            /// Counts the word, waits, and counts it again.
            #[public]
            #[overlapping]
            async fn linger(ctx: Context<Self>, parcel: Parcel) -> Result<u32> {
                ctx.me().put(parcel.clone()).await?;
                ctx.actor::<Porter>(&parcel.porter).wait().await?;
                ctx.with(|locker| locker.add(&parcel.word, 1))?;
                Ok(VERSION)
            }

            /// While it is jammed, its undos and one-way messages fail.
            #[public]
            fn jam(&mut self, is_jammed: bool) {
                self.is_jammed = is_jammed;
            }

            #[public]
            fn destroy(&mut self, ctx: Context<Self>) {
                ctx.destroy();
            }

            #[view]
            fn contents(&self) -> Contents {
                Contents { life: self.life.clone(), counts: self.counts.iter().collect() }
            }

            fn add(&mut self, word: &String, times: i64) {
                self.counts.insert(word, &(self.counts.get(word).unwrap_or(0) + times));
                self.total += times;
            }

            $($more)*
        }
    };
}
