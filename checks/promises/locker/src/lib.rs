//! Tidewater destroys nothing and leaves no incident to mend, so the check brings actors that do.
//!
//! Every request bears a word of its own, which a locker counts, and its undo takes off again. So a
//! locker's contents say what has reached it, and how often. `locker-next` is a later version.

mod common;

use std::time::Duration;

use crankworks::{Context, Map, Result, ensure};

use crate::common::{Contents, Parcel, Porter};

const VERSION: u32 = 1;

#[crankworks::state]
struct Locker {
    life: String,
    is_jammed: bool,
    total: i64,
    counts: Map<String, i64>,
}

impl Locker {
    fn new(life: String) -> Self {
        Self { life, is_jammed: false, total: 0, counts: Map::new() }
    }
}

locker! {
    (),

    /// The next version retires this.
    #[public]
    fn knock(&mut self, word: String) {
        self.add(&word, 1);
    }

    /// Waits, and then has a timer knock.
    #[public]
    #[overlapping]
    async fn knock_later(ctx: Context<Self>, parcel: Parcel) -> Result<()> {
        ctx.me().put(parcel.clone()).await?;
        ctx.actor::<Porter>(&parcel.porter).wait().await?;
        ctx.after(Duration::from_millis(parcel.delay_ms), |me| me.knock(parcel.word));
        Ok(())
    }
}

crankworks::app!("lockers": Locker, Porter);
