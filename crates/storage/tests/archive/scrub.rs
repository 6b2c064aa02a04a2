//! How the scrub shares its pace.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crank_kernel::BatchIndex;
use crank_node::NodeId;
use crank_node::archive::Order;
use crank_storage::Store;

use crate::group::Group;

#[test]
fn large_checkpoints_do_not_keep_the_scrub_from_the_history() {
    const TICKS: usize = 20;
    let mut group = Group::sharing(1, std::sync::Arc::new(crank_storage::MemoryStore::default()));
    group.members[0].config.tuning.piece_bytes = 1 << 20;
    group.restart(0, 0);
    group.keep_until(0, 400);
    let (segments, disk) = (group.files(0, "history"), group.members[0].disk.clone());
    let bytes: usize = segments.iter().map(|name| disk.get(name).unwrap().unwrap().len()).sum();
    group.members[0].config.tuning.scrub_bytes_per_tick = 2 * bytes / TICKS;
    group.restart(0, 400);
    disk.flip(segments.last().unwrap());
    let ticks = group.until(|group| group.remarked(0, "file_damaged"));
    assert!(ticks <= TICKS + 1, "it took {ticks} ticks");
}

/// The others erase their copies as soon as it says that its history is whole.
#[test]
fn a_replica_that_is_left_alone_reads_its_history_before_it_calls_it_whole() {
    for (restarts, grows) in [(false, false), (true, false), (false, true)] {
        let mut group = Group::new(2);
        let tuning = &mut group.members[0].config.tuning;
        (tuning.scrub_bytes_per_tick, tuning.supply_bytes_per_tick) = (0, 1);
        group.restart(0, 0);
        (0..2).for_each(|who| group.keep_until(who, 40));
        // The scrub reads what was written, and then nothing.
        group.order(0, Order::Tick);
        let name = group.files(0, "history").remove(7);
        group.members[0].disk.flip(&name);
        let alone = |former| Order::Peers { members: Vec::new(), former, is_member: true };
        group.order(0, alone(vec![NodeId(1)]));
        if restarts {
            group.boot(0);
            group.order(0, alone(Vec::new()));
            group.order(0, Order::Load { at_least: BatchIndex(40) });
            group.order(0, alone(vec![NodeId(1)]));
        }
        if grows {
            group.order(
                0,
                Order::Peers { members: vec![NodeId(2)], former: vec![NodeId(1)], is_member: true },
            );
            assert!(group.members[0].is_checking, "the newcomer has no copy yet");
            group.order(0, alone(vec![NodeId(1)]));
        }
        group.until(|group| group.members[0].history == 40 && !group.members[0].is_checking);
        let copies = [0, 1].map(|who| group.members[who].disk.get(&name).unwrap());
        assert!(copies[0] == copies[1], "the last intact copy would be erased");
    }
}

/// Its replica counts the check as begun, gives that order only once, and says `catching_up` until the check ends.
#[test]
fn a_check_outlasts_a_panic_in_the_order_that_begins_it() {
    let mut group = Group::new(2);
    group.members[0].config.tuning.scrub_bytes_per_tick = 0;
    group.restart(0, 0);
    (0..2).for_each(|who| group.keep_until(who, 40));
    group.order(0, Order::Tick);
    let (segments, disk) = (group.files(0, "history"), group.members[0].disk.clone());
    disk.flip(&segments[7]);
    disk.faults.lock().unwrap().panics_at = Some(segments[2].clone());

    group.members[0].is_checking = true;
    let archive = group.members[0].archive.as_mut().unwrap();
    let alone = Order::Peers { members: Vec::new(), former: vec![NodeId(1)], is_member: true };
    assert!(catch_unwind(AssertUnwindSafe(|| archive.handle(alone))).is_err());
    archive.restart();
    group.order(0, Order::Load { at_least: BatchIndex(40) });
    group.until(|group| group.members[0].history == 40 && !group.members[0].is_checking);
    let copies = [0, 1].map(|who| group.members[who].disk.get(&segments[7]).unwrap());
    assert!(copies[0] == copies[1], "the last intact copy would be erased");
}

#[test]
fn a_history_that_grows_faster_than_the_scrubs_pace_does_not_outrun_it() {
    let mut group = Group::new(1);
    group.keep_until(0, 20);
    let (segments, disk) = (group.files(0, "history"), group.members[0].disk.clone());
    // The first holds the app, and would take the scrub as long as all the others.
    disk.delete(&segments[0]).unwrap();
    let bytes = disk.get(&segments[1]).unwrap().unwrap().len();
    group.members[0].config.tuning.scrub_bytes_per_tick = 2 * bytes;
    group.restart(0, 20);
    group.order(0, Order::Tick);
    disk.flip(&segments[1]);
    for batch in (32..400).step_by(12) {
        group.keep_until(0, batch);
        group.order(0, Order::Tick);
    }
    assert!(group.remarked(0, "file_damaged"));
}

#[test]
fn two_replicas_with_damaged_files_of_keys_mend_each_other() {
    let mut group = crate::two_ahead(40);
    group.stop(2);
    let files = crate::manifest(&group, 0).files();
    (0..2).for_each(|who| group.members[who].disk.flip(&files[who].name()));
    (0..2).for_each(|who| group.restart(who, 40));
    group.until(|group| group.same_files(0, 1));
    let disk = group.members[0].disk.memory.files();
    assert!(files.iter().all(|id| id.names(&disk[&id.name()])));
}
