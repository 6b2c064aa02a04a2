//! A leader that cannot hear one follower, and gets no hashes from two others.

use std::time::Duration;

use crank_kernel::Command;
use crank_node::{Limits, NodeId, Operation, Remark, Reply};

use crate::group::Group;

const FIVE: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

fn command() -> Operation {
    Operation::Command(Command::AdoptRules { rules: 1 })
}

/// Node 1 leads and has a batch to release. It is cut off from node 2, and nodes 4 and 5 have restarted and still load.
fn hemmed_in() -> Group {
    let mut group = Group::of(&FIVE, Limits::default());
    group.cut = Some([FIVE[0], FIVE[1]]);
    group.loading = FIVE[3..].to_vec();
    FIVE[3..].iter().for_each(|&node| group.boot(node));
    group.remarks.clear();
    group.ask(FIVE[0], command());
    group
}

fn handovers(group: &Group) -> usize {
    group.remarks.iter().filter(|(_, it)| matches!(it, Remark::HandingOver(_))).count()
}

#[test]
fn a_leader_stays_while_its_followers_load() {
    let mut group = hemmed_in();
    group.pass(Duration::from_secs(15));
    group.loading.clear();
    group.pass(Duration::from_secs(1));
    assert!(matches!(group.perform(FIVE[0], command()), Reply::Done(_)));
    assert_eq!(handovers(&group), 0);
}

#[test]
fn a_leader_whose_followers_never_load_gives_way_and_is_not_given_the_lead_back_at_once() {
    let mut group = hemmed_in();
    group.wait_until("node 3 leads", |group| group.status(FIVE[2]).leader == Some(FIVE[2]));
    group.pass(Duration::from_secs(15));
    assert_eq!(handovers(&group), 1);
    assert!(matches!(group.perform(FIVE[2], command()), Reply::Done(_)));
}
