//! Counting: one actor sends another a great many messages, and asks how many it got.
//!
//! ```text
//! curl -d '{"tally": "t", "messages": 1000000}' localhost:7401/v1/actors/producer/p/run
//! ```

use crankworks::{Context, Result};

/// A crank's fuel is limited, and other actors would like a turn.
const MESSAGES_PER_CRANK: u64 = 1_000;

#[crankworks::state]
#[derive(Default)]
pub struct Producer {}

#[crankworks::data]
pub struct Order {
    tally: String,
    messages: u64,
}

#[crankworks::actor]
impl Producer {
    /// Sends the messages, and answers with the tally's count.
    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, order: Order) -> Result<u64> {
        let tally = ctx.actor::<Tally>(&order.tally);
        for sent in 1..=order.messages {
            tally.increment().send();
            if sent.is_multiple_of(MESSAGES_PER_CRANK) {
                ctx.yield_now().await;
            }
        }
        // Messages arrive in the order sent, so this one cannot overtake the others.
        tally.count().await
    }
}

#[crankworks::state]
#[derive(Default)]
pub struct Tally {
    count: u64,
}

#[crankworks::actor]
impl Tally {
    #[internal(Producer)]
    fn increment(&mut self) {
        self.count += 1;
    }

    /// How many messages have come.
    #[view]
    fn count(&self) -> u64 {
        self.count
    }
}
