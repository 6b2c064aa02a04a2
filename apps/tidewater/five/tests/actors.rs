//! The workflow keeps the same rules as the transaction, so it runs the same tests.

#[path = "../../actors/tests/actors/events.rs"]
mod events;
#[path = "../../actors/tests/actors/exchange.rs"]
mod exchange;
#[path = "../../actors/tests/actors/parties.rs"]
mod parties;
#[path = "../../actors/tests/actors/settlement.rs"]
mod settlement;

const APP: &str = "tidewater-five";
/// How many deliveries a trade takes, and how many if its buyer is its seller.
const DELIVERIES: [u64; 2] = [5, 3];
/// How many holds a busy firm is given.
const HOLDS: u64 = 10_000;
