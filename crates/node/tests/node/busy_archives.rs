//! A replica does not say what its archive has yet to make true.

use std::time::Duration;

use crank_kernel::{BatchIndex, Hash};
use crank_node::archive::Report;
use crank_node::{Event, Limits, ReplicaState, Wanted};

use crate::group::{Group, KERNEL, NODES, call};

#[test]
fn a_replica_says_halted_only_once_its_evidence_is_saved_or_says_that_it_is_not() {
    for hangs in [false, true] {
        let mut group = Group::with_limits(Limits { checkpoint_bytes: 1, ..Limits::default() });
        let node = NODES[1];
        group.histories.insert(node, Hash([1; 32]));
        group.preserving = Some(node);
        group.perform(NODES[0], call(|_| ()));
        group.wait_until("it stops", |group| group.status(node).diverged_at.is_some());
        group.pass(Duration::from_secs(1));
        let status = group.status(node);
        assert!(status.state != ReplicaState::Halted && !status.answers, "{status:?}");

        let is_unsaved = |group: &Group| group.status(node).reason.unwrap().contains("not saved");
        if hangs {
            group.wait_until("it halts", |group| group.status(node).state == ReplicaState::Halted);
            assert!(is_unsaved(&group));
        }
        group.preserving = None;
        group.pass(Duration::from_millis(10));
        assert!(group.status(node).state == ReplicaState::Halted && !is_unsaved(&group));
    }
}

/// The removal of the others' nodes ends once it says that it has the history.
#[test]
fn a_replica_that_is_left_alone_claims_no_more_history_than_its_archive_has_read() {
    let (mut group, node) = (Group::start(), NODES[0]);
    let history = group.status(node).batch;
    group.post(node, Event::Archive(KERNEL, Report::History(history)));
    group.pass(Duration::from_millis(10));
    assert!(group.status(node).history > BatchIndex(0));
    group.post(
        node,
        Event::Place(KERNEL, Wanted { epoch: 1, members: vec![node], ..Wanted::default() }),
    );
    group.wait_until("it is alone", |group| group.status(node).members.all().count() == 1);
    assert_eq!(group.status(node).history, BatchIndex(0));
    for (checked, claimed) in [(Some(BatchIndex(1)), BatchIndex(1)), (None, history)] {
        group.post(node, Event::Archive(KERNEL, Report::Checking(checked)));
        group.pass(Duration::from_millis(10));
        let status = group.status(node);
        assert_eq!((status.history, status.answers), (claimed, true));
        assert_eq!(status.state == ReplicaState::Serving, checked.is_none());
    }
}
