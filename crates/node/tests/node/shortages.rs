//! A replica whose machine has no memory for a guest goes on by itself once it has.

use std::time::Duration;

use crank_node::{Remark, ReplicaState};

use crate::group::{Group, NODES, call};

#[test]
fn a_lack_of_memory_is_no_halt() {
    let (mut group, node) = (Group::start(), NODES[1]);
    group.out_of_memory = Some(node);
    group.perform(NODES[0], call(|_| {}));
    group.pass(Duration::from_secs(9));
    assert_eq!(group.status(node).state, ReplicaState::CatchingUp);
    let tries = group.remarks.iter().filter(|it| matches!(it.1, Remark::OutOfMemory(_))).count();
    assert!((2..10).contains(&tries), "it tried {tries} times");

    group.out_of_memory = None;
    group.wait_until("all serve again", |group| group.is_served_by(NODES[0]));
}
