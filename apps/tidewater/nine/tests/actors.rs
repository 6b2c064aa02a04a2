//! The first protocol keeps the same rules as the second, so it runs the same tests.

#[path = "../../actors/tests/actors/drills.rs"]
mod drills;
#[path = "../../actors/tests/actors/exchange.rs"]
mod exchange;
#[path = "../../actors/tests/actors/parties.rs"]
mod parties;
#[path = "../../actors/tests/actors/settlement.rs"]
mod settlement;

const APP: &str = "tidewater-nine";
/// How many deliveries a trade takes, and how many if its buyer is its seller.
const DELIVERIES: [u64; 2] = [9, 9];
