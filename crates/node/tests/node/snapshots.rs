//! A machine that resumes from a snapshot of its memory and its disk.

use std::time::Duration;

use crate::builds::{Released, ask};
use crate::group::{Group, NODES};

/// See `journal/bugs/k128-disk-changes-under-a-node.md`.
#[test]
#[should_panic(expected = "has changed")]
fn a_process_that_is_rolled_back_and_one_that_missed_a_batch_do_not_go_on_without_it() {
    let (mut group, mut released) = (Group::start(), Released::default());
    group.cut = Some([NODES[0], NODES[2]]);
    ask(&mut group, NODES[0]);
    released.check(&group);
    group.kill(NODES[0]);
    group.roll_back(NODES[1], Group::start());
    group.pass(Duration::from_secs(10));
    released.check(&group);
}
