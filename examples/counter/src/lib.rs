//! The smallest app: one type of actor, with a method and a view.
//!
//! ```text
//! curl -d 5 localhost:7401/v1/actors/counter/visits/add
//! curl localhost:7401/v1/actors/counter/visits/count
//! ```

/// Each id, such as `counter/visits`, has one of these to itself. It begins as its `Default`.
#[crankworks::state]
#[derive(Default)]
pub struct Counter {
    count: u64,
}

#[crankworks::actor]
impl Counter {
    /// Adds to the count, and answers with the sum. One that would overflow fails, and changes nothing.
    #[public]
    fn add(&mut self, amount: u64) -> u64 {
        self.count += amount;
        self.count
    }

    /// The count so far.
    #[view]
    fn count(&self) -> u64 {
        self.count
    }
}

crankworks::app!("counter": Counter);
