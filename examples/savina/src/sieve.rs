//! The sieve of Eratosthenes, as a pipeline that grows.
//!
//! ```text
//! curl -d 100000 localhost:7401/v1/actors/sieve/s/run
//! ```
//!
//! Each filter keeps the first thousand numbers that get past those it has, and passes later ones on to the next.
//! That is right only if numbers arrive in order, at every stage and from whichever kernel.

use crankworks::{Answer, Context, Result};

const PRIMES_PER_FILTER: usize = 1_000;
const NUMBERS_PER_CRANK: u32 = 2_000;

/// The source of the numbers.
#[crankworks::state]
#[derive(Default)]
pub struct Sieve {}

#[crankworks::data]
#[derive(Default)]
pub struct Primes {
    count: usize,
    largest: u32,
}

#[crankworks::actor]
impl Sieve {
    /// Finds the primes up to a limit.
    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, limit: u32) -> Result<Primes> {
        let first = format!("{}-0", ctx.id());
        let first = ctx.actor::<Filter>(&first);
        for number in 2..=limit {
            if number == 2 || !number.is_multiple_of(2) {
                first.sift(number).send();
            } else if number.is_multiple_of(NUMBERS_PER_CRANK) {
                ctx.yield_now().await;
            }
        }
        first.finish(Primes::default()).await
    }
}

/// One stage of the pipeline.
#[crankworks::state]
#[derive(Default)]
pub struct Filter {
    primes: Vec<u32>,
}

#[crankworks::actor]
impl Filter {
    #[internal]
    fn sift(&mut self, ctx: Context<Self>, number: u32) {
        if self.primes.iter().any(|&prime| number.is_multiple_of(prime)) {
            return;
        }
        if self.primes.len() < PRIMES_PER_FILTER {
            self.primes.push(number);
        } else {
            ctx.actor::<Filter>(&after(&ctx.id())).sift(number).send();
        }
    }

    /// Follows the last number down the pipeline, counting the primes and taking the pipeline apart.
    #[internal]
    #[overlapping]
    fn finish(&mut self, ctx: Context<Self>, so_far: Primes) -> Answer<Primes> {
        let Some(&largest) = self.primes.last() else { return Answer::Value(so_far) };
        let so_far = Primes { count: so_far.count + self.primes.len(), largest };
        ctx.destroy();
        ctx.actor::<Filter>(&after(&ctx.id())).finish(so_far).forward()
    }
}

/// The id of the next filter: after `s-0` comes `s-1`.
fn after(id: &str) -> String {
    let (sieve, stage) = id.rsplit_once('-').expect("a filter is named after its sieve");
    format!("{sieve}-{}", stage.parse::<u32>().expect("and is numbered") + 1)
}
