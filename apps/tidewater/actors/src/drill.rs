//! Traffic of known shapes: chains of calls, floods of one-way messages, and sleeps.

use std::time::Duration;

use crankworks::{Answer, Context, Map, Result};

use crate::Firm;
use crate::firm::Notice;
use crate::party::require_exchange;

/// How many notices one crank sends: far less than its fuel allows, so that others wait little.
const NOTICES_PER_CRANK: u64 = 250;

/// A drill needs no opening, and keeps nothing until it floods.
#[crankworks::state]
#[derive(Default)]
pub struct Drill {
    /// How many notices each firm has been sent.
    sent: Map<String, u64>,
}

/// A chain of calls.
#[crankworks::data]
#[serde(deny_unknown_fields)]
pub struct Relay {
    /// The drills to go through, in order.
    pub path: Vec<String>,
    /// Whether the last drill answers the client directly, instead of back along the path.
    #[serde(default)]
    pub forward: bool,
}

/// The length of a chain.
#[crankworks::data]
pub struct Hops {
    /// How many calls were made.
    pub hops: u64,
}

/// Calls in a row, which make one long task.
#[crankworks::data]
#[serde(deny_unknown_fields)]
pub struct Rally {
    /// The drill that answers them.
    pub partner: String,
    /// How many.
    pub calls: u64,
}

/// A flood of notices.
#[crankworks::data]
#[serde(deny_unknown_fields)]
pub struct Flood {
    /// The firm that gets them.
    pub firm: String,
    /// How many.
    pub count: u64,
    /// How many turns of a loop each costs the firm.
    #[serde(default)]
    pub spin: u64,
}

/// A flood that has been sent, though perhaps not yet delivered.
#[crankworks::data]
pub struct Flooded {
    /// How many notices were sent.
    pub sent: u64,
}

/// A sleep.
#[crankworks::data]
#[serde(deny_unknown_fields)]
pub struct Nap {
    /// For how long, in batch time.
    pub ms: u64,
}

/// When a sleep began and ended, in batch time.
#[crankworks::data]
pub struct Napped {
    /// The time of the crank that began it.
    pub from_ms: u64,
    /// The time of the crank that woke from it.
    pub until_ms: u64,
}

/// A relay under way.
#[crankworks::data]
struct Baton {
    relay: Relay,
    hops: u64,
}

/// Exercises the kernels.
#[crankworks::actor]
impl Drill {
    /// Has each drill on the path call the next, and answers with the number of calls.
    #[public]
    #[overlapping]
    async fn relay(ctx: Context<Self>, relay: Relay) -> Result<Answer<Hops>> {
        require_exchange(ctx.caller());
        Self::pass(ctx, Baton { relay, hops: 0 }).await
    }

    /// One stage of a relay.
    #[internal(Drill)]
    #[overlapping]
    async fn pass(ctx: Context<Self>, Baton { mut relay, hops }: Baton) -> Result<Answer<Hops>> {
        if relay.path.is_empty() {
            return Ok(Answer::Value(Hops { hops }));
        }
        let (next, forward) = (relay.path.remove(0), relay.forward);
        let call = ctx.actor::<Drill>(&next).pass(Baton { relay, hops: hops + 1 });
        Ok(if forward { call.forward() } else { Answer::Value(call.await?) })
    }

    /// Calls another drill again and again, each time after its answer, and counts the calls.
    #[public]
    #[overlapping]
    async fn rally(ctx: Context<Self>, Rally { partner, calls }: Rally) -> Result<Hops> {
        require_exchange(ctx.caller());
        let mut hops = 0;
        while hops < calls {
            hops = ctx.actor::<Drill>(&partner).stroke(hops).await?;
        }
        Ok(Hops { hops })
    }

    /// One call of a rally.
    #[internal(Drill)]
    fn stroke(hops: u64) -> u64 {
        hops + 1
    }

    /// Sends a firm numbered notices, and answers when all are sent.
    #[public]
    #[overlapping]
    async fn flood(ctx: Context<Self>, Flood { firm, count, spin }: Flood) -> Result<Flooded> {
        require_exchange(ctx.caller());
        let mut left = count;
        while left > 0 {
            // Numbers are taken in the crank that sends them. Were they all taken at the start, two
            // floods at once would interleave their notices out of order.
            let burst = left.min(NOTICES_PER_CRANK);
            let first = ctx.with(|drill| drill.take_numbers(&firm, burst))?;
            for number in first..first + burst {
                ctx.actor::<Firm>(&firm).notice(Notice { number, spin }).send();
            }
            left -= burst;
            if left > 0 {
                ctx.yield_now().await;
            }
        }
        Ok(Flooded { sent: count })
    }

    /// Sleeps, and answers with the times before and after.
    #[public]
    #[overlapping]
    async fn nap(ctx: Context<Self>, nap: Nap) -> Napped {
        require_exchange(ctx.caller());
        let from_ms = ctx.now_ms();
        ctx.sleep(Duration::from_millis(nap.ms)).await;
        Napped { from_ms, until_ms: ctx.now_ms() }
    }

    /// Returns the first of `count` numbers for notices to a firm.
    fn take_numbers(&mut self, firm: &str, count: u64) -> u64 {
        let first = self.sent.get(firm).unwrap_or(0);
        self.sent.insert(firm, &(first + count));
        first
    }
}
