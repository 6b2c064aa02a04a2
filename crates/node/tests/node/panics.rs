//! A replica whose archive panics halts, and can be repaired.

use crank_node::archive::Report;
use crank_node::{Event, Intervention, ReplicaState};

use crate::group::{Group, KERNEL, NODES};

#[test]
fn a_panic_in_a_checkpoint_or_a_restore_halts_the_replica_until_it_is_repaired() {
    let (mut group, node) = (Group::start(), NODES[1]);
    let halts_saying = |group: &mut Group, words: &str| {
        group.wait_until(words, |group| {
            let status = group.status(node);
            status.state == ReplicaState::Halted && status.reason.unwrap().contains(words)
        })
    };
    group.post(node, Event::Archive(KERNEL, Report::Panicked("in a checkpoint".into())));
    halts_saying(&mut group, "its archive panicked: in a checkpoint");

    group.unloadable = Some(node);
    group.post(node, Event::Intervene(KERNEL, Intervention::Repair));
    halts_saying(&mut group, "its archive panicked: in a restore");

    group.unloadable = None;
    group.post(node, Event::Intervene(KERNEL, Intervention::Repair));
    group.wait_until("all serve again", |group| group.is_served_by(NODES[0]));
}
