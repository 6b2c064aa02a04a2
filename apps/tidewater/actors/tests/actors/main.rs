//! Tidewater's rules at their edges, on one real kernel. The apps in `five` and `nine` run the same tests.

mod drills;
mod events;
mod exchange;
mod parties;
mod settlement;
mod terms;

const APP: &str = "tidewater";
/// How many deliveries a trade takes, and how many if its buyer is its seller.
const DELIVERIES: [u64; 2] = [1, 1];
/// How many holds a busy firm is given. A transaction takes none on the kernel where it begins.
const HOLDS: u64 = 0;
