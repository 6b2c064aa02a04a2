//! Pooled actors that announce every message as it leaves and as it arrives.
//!
//! A kernel's events are in the order of its cranks, so from them a test can list what each vat
//! sent to each other vat and what that one got, replies included.

use crankworks::{Context, Result, join_all};

/// A gossip keeps nothing.
#[crankworks::state]
#[derive(Default)]
pub struct Gossip {}

/// Something to pass on.
#[crankworks::data]
pub struct Rumour {
    /// Which message this is.
    pub nonce: u64,
    /// How many more times it is passed on.
    pub hops: u32,
}

/// The data of the events `sent` and `got`.
#[crankworks::data]
pub struct Word {
    /// The gossip at the other end.
    pub other: String,
    /// Which message. A reply has the complement of its call's.
    pub nonce: u64,
}

const GOSSIPS: u64 = 24;

/// Spreads rumours.
#[crankworks::actor(vats = 5)]
impl Gossip {
    /// Starts a rumour that is passed on so many times.
    #[public]
    #[overlapping]
    async fn start(ctx: Context<Self>, hops: u32) -> Result<()> {
        Self::spread(ctx, hops).await
    }

    /// Hears a rumour, and passes it on.
    #[internal(Gossip)]
    #[overlapping]
    async fn hear(ctx: Context<Self>, rumour: Rumour) -> Result<()> {
        let other = ctx.caller().id_of::<Gossip>()?;
        ctx.emit("got", &Word { other: other.clone(), nonce: rumour.nonce });
        Self::spread(ctx, rumour.hops).await?;
        if is_call(rumour.nonce) {
            ctx.emit("sent", &Word { other, nonce: !rumour.nonce });
        }
        Ok(())
    }

    async fn spread(ctx: Context<Self>, hops: u32) -> Result<()> {
        let Some(hops) = hops.checked_sub(1) else { return Ok(()) };
        let tellings = (0..3).map(|_| async move {
            let nonce = ctx.random();
            let other = format!("g{}", (nonce >> 8) % GOSSIPS);
            let call = ctx.actor::<Gossip>(&other).hear(Rumour { nonce, hops });
            ctx.emit("sent", &Word { other: other.clone(), nonce });
            if is_call(nonce) {
                call.await?;
                ctx.emit("got", &Word { other, nonce: !nonce });
            } else {
                call.send();
            }
            Ok(())
        });
        join_all(tellings).await.into_iter().collect()
    }
}

fn is_call(nonce: u64) -> bool {
    nonce & 1 == 0
}
