//! Thread ring: a token goes round a ring of actors, for so many hops.
//!
//! ```text
//! curl -d '{"links": 100, "hops": 100000}' localhost:7401/v1/actors/link/0/pass
//! ```
//!
//! Nothing happens side by side, so this measures how long one message takes.

use crankworks::{Answer, Context, Result, ensure};

/// One actor of the ring. Its id is its place, from 0.
#[crankworks::state]
#[derive(Default)]
pub struct Link {
    visits: u64,
}

#[crankworks::data]
pub struct Token {
    links: u64,
    /// How many are left.
    hops: u64,
}

#[crankworks::actor]
impl Link {
    /// Answers with the place at which the token stops.
    ///
    /// No link waits for the next. The duty to answer is forwarded with the token, and the last one answers
    /// the client. As a workflow each hop commits by itself, so the ring may be longer than a transaction.
    #[public]
    #[overlapping]
    fn pass(&mut self, ctx: Context<Self>, Token { links, hops }: Token) -> Result<Answer<u64>> {
        let place: u64 = ctx.id().parse()?;
        ensure!(place < links, "a ring of {links} has no link {place}");
        self.visits += 1;
        if hops == 0 {
            return Ok(Answer::Value(place));
        }
        let next = ((place + 1) % links).to_string();
        Ok(ctx.actor::<Link>(&next).pass(Token { links, hops: hops - 1 }).forward())
    }

    /// How often it has had the token.
    #[view]
    fn visits(&self) -> u64 {
        self.visits
    }
}
