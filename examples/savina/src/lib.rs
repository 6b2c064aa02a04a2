//! Five programs of the Savina benchmarks for actor systems (Imam and Sarkar, 2014), whose answers are known.
//!
//! They are written from the paper's descriptions. Here every message is durable and replicated, and most cross
//! between kernels. Each program is one call, and each file begins with it.

mod banking;
mod counting;
mod fibonacci;
mod ring;
mod sieve;

crankworks::app!("savina":
    banking::Teller, banking::Account,
    counting::Producer, counting::Tally,
    fibonacci::Fibonacci,
    ring::Link,
    sieve::Sieve, sieve::Filter,
);
