//! An archive that has been told of a halt loads nothing until the repair.

use crank_node::archive::{Halt, Order};
use crank_storage::HALT;

use crate::group::Group;
use crate::is_loaded;

fn halt(group: &mut Group) {
    let reason = "a drill".to_owned();
    let halt = Halt { reason, diverged_at: None, released: Default::default() };
    group.order(0, Order::Halt(halt));
}

fn loads_after_a_restart(group: &mut Group) -> bool {
    group.restart(0, 0);
    is_loaded(0)(group)
}

#[test]
fn a_halt_outlasts_a_full_disk_and_damage_but_not_a_repair_or_an_erasure() {
    for ending in [Order::Repair, Order::Erase] {
        let mut group = Group::new(1);
        group.keep_until(0, 8);
        let disk = group.members[0].disk.clone();
        disk.faults.lock().unwrap().fills_after = Some(0);
        halt(&mut group);
        disk.faults.lock().unwrap().fills_after = None;
        group.order(0, Order::Tick);
        assert!(!loads_after_a_restart(&mut group));
        disk.flip(HALT);
        assert!(!loads_after_a_restart(&mut group));
        disk.faults.lock().unwrap().fills_after = Some(0);
        group.order(0, ending);
        assert!(loads_after_a_restart(&mut group));
    }
}

#[test]
fn the_history_shows_a_repair_when_the_manifest_is_damaged() {
    let mut group = Group::new(1);
    group.keep_until(0, 16);
    group.members[0].disk.flip(crank_storage::checkpoint::MANIFEST);
    group.boot(0);
    group.order(0, Order::LookBeyond(crank_kernel::BatchIndex(16)));
    assert!(!group.members[0].remarks.contains("beyond"));
    group.order(0, Order::LookBeyond(crank_kernel::BatchIndex(9)));
    assert!(group.members[0].remarks.contains("beyond"));
}
