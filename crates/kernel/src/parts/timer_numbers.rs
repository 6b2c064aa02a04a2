//! The numbers of [timers](crate::crank::parts::branch_timers), which name the part that has set them.

use crank_abi::{SLOTS, TimerId};
use serde::{Deserialize, Serialize};

/// A branch's timer has an odd number, whose next bits name the branch. Every other actor's are even, since its type may come to split.
const BRANCH_BITS: u32 = SLOTS.ilog2() + 1;

/// Numbers the timers of a kernel's branches.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BranchTimers {
    count: u64,
    /// The last number that format 5 gave out, and how many kernels there were. Actors may still hold such numbers,
    /// which name their branch by a remainder.
    converted: Option<(u64, u32)>,
}

impl BranchTimers {
    pub fn next(&mut self, branch: u32) -> TimerId {
        self.count += 1;
        TimerId(self.count << BRANCH_BITS | u64::from(branch % SLOTS) << 1 | 1)
    }

    /// How many it has numbered.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Leaves out the numbers up to so many.
    pub fn pass(&mut self, count: u64) {
        self.count = self.count.max(count);
    }

    /// The branch that a timer's number names. The home's name none.
    pub fn branch_of(&self, TimerId(number): TimerId) -> Option<u32> {
        let branches = self.converted.filter(|it| number <= it.0).map_or(SLOTS, |it| it.1);
        (number % 2 == 1).then(|| (number / 2 % u64::from(branches)) as u32)
    }
}

#[test]
fn a_number_names_its_part_whether_it_was_given_before_or_after_a_conversion() {
    // On three kernels, format 5 gave branch 1 the numbers 3, 9, 15 and so on.
    let mut timers = BranchTimers { count: 600_003 >> BRANCH_BITS, converted: Some((600_003, 3)) };
    for timer in [TimerId(9), TimerId(600_003), timers.next(1), timers.next(1)] {
        assert_eq!(timers.branch_of(timer), Some(1));
    }
    let of_new_kernel = timers.next(4);
    assert_eq!(timers.branch_of(of_new_kernel), Some(4));
    assert_eq!(timers.branch_of(TimerId(8)), None);
}
