//! A machine that resumes from a snapshot of its memory and its disk.

use std::time::Duration;

use crate::builds::{Released, ask, wait_until_serving};
use crate::group::{Group, NODES};

/// One of the first two nodes dies, and the other resumes from before a batch that only they had.
#[test]
fn a_process_whose_clocks_show_a_suspension_rejoins_before_it_votes_or_leads() {
    for [dead, resumed] in [[NODES[0], NODES[1]], [NODES[1], NODES[0]]] {
        let (mut group, mut released) = (Group::start(), Released::default());
        let mut snapshot = Group::start();
        snapshot.pass(Duration::from_secs(1));
        group.pass(Duration::from_secs(10));
        group.cut = Some([NODES[0], NODES[2]]);
        ask(&mut group, NODES[0]);
        released.check(&group);
        group.kill(dead);
        group.roll_back(resumed, snapshot);
        group.cut = None;
        released.watch(&mut group, 10_000);
        group.boot(dead);
        wait_until_serving(&mut group, &NODES);
        released.check(&group);
    }
}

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
