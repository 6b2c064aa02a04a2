//! A replica gives some orders only once, so a panic must not make its archive forget them.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crank_kernel::BatchIndex;
use crank_node::NodeId;
use crank_node::archive::{Evidence, Order};
use crank_storage::{HALT, Store};

use crate::group::Group;

/// The first member panics as it reads a file for an order, and goes on as a node would have it.
fn panic_at(group: &mut Group, file: &str, order: Order) {
    let member = &mut group.members[0];
    member.disk.faults.lock().unwrap().panics_at = Some(file.into());
    let archive = member.archive.as_mut().unwrap();
    assert!(catch_unwind(AssertUnwindSafe(|| archive.handle(order))).is_err());
    archive.restart();
}

fn preserve() -> Order {
    Order::Preserve(Evidence { batch: BatchIndex(7), transcripts: Vec::new() })
}

#[test]
fn a_replica_that_is_left_alone_checks_its_history_though_its_archive_panics_as_it_opens() {
    let mut group = Group::new(2);
    group.members[0].config.tuning.scrub_bytes_per_tick = 0;
    (0..2).for_each(|who| group.keep_until(who, 40));
    let (segments, disk) = (group.files(0, "history"), group.members[0].disk.clone());
    disk.flip(&segments[7]);

    group.boot(0);
    group.members[0].is_checking = true;
    let alone = Order::Peers { members: Vec::new(), former: vec![NodeId(1)], is_member: true };
    panic_at(&mut group, "checkpoint", alone);
    group.order(0, Order::Load { at_least: BatchIndex(40) });
    group.until(|group| group.members[0].history == 40 && !group.members[0].is_checking);
    let copies = [0, 1].map(|who| group.members[who].disk.get(&segments[7]).unwrap());
    assert!(copies[0] == copies[1], "the last intact copy would be erased");
}

#[test]
fn evidence_outlasts_a_panic_as_the_archive_opens() {
    let mut group = Group::new(1);
    group.boot(0);
    panic_at(&mut group, "checkpoint", preserve());
    group.until(|group| group.members[0].preserved == Some(7));
}

#[test]
fn evidence_that_waits_for_room_outlasts_a_panic_and_an_erasure() {
    for is_erased in [false, true] {
        let mut group = Group::new(1);
        group.members[0].disk.faults.lock().unwrap().fills_after = Some(0);
        group.order(0, preserve());
        match is_erased {
            true => group.order(0, Order::Erase),
            false => panic_at(&mut group, HALT, Order::Repair),
        }
        group.members[0].disk.heal();
        group.until(|group| group.members[0].preserved == Some(7));
        assert!(group.members[0].disk.get("evidence").unwrap().is_some());
    }
}

/// Its replica hears nothing else until then, and so could never be taken on again.
#[test]
fn an_erasure_is_finished_after_a_panic() {
    let mut group = Group::new(1);
    group.keep_until(0, 20);
    panic_at(&mut group, HALT, Order::Erase);
    group.until(|group| group.members[0].kernel.is_none());
    assert!(group.files(0, "history").is_empty());
}
