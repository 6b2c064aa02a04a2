//! That nobody has a segment is believed only until a copy is seen.

use crank_kernel::BatchIndex;
use crank_node::archive::Order;
use crank_storage::Store;

use crate::group::Group;

/// Members 0 and 1 have both found that nobody has some segments, which member 1 only cannot read.
fn lose(segments: std::ops::Range<usize>) -> (Group, Vec<String>) {
    let mut group = Group::new(2);
    (0..2).for_each(|who| group.keep_until(who, 20));
    let names = group.files(0, "history")[segments].to_vec();
    for name in &names {
        group.members[0].disk.delete(name).unwrap();
        group.members[1].disk.jam(name);
    }
    group.until(|group| group.members.iter().all(|it| it.history == 4 && it.lacking.is_none()));
    (group, names)
}

#[test]
fn a_segment_that_has_turned_up_is_lacking_while_there_is_no_room_for_it() {
    let (mut group, _) = lose(1..2);
    group.members[0].disk.faults.lock().unwrap().fills_after = Some(0);
    group.members[1].disk.heal();
    group.until(|group| group.remarked(0, "archive_disk_full"));
    assert_eq!(group.members[0].lacking, Some(5), "it would serve, and its peer has the only copy");
}

#[test]
fn a_segment_that_was_cut_again_is_waited_for_if_it_is_lost_again() {
    let (mut group, names) = lose(1..2);
    // No checkpoint loads, but its log still reaches back to the first batch.
    group.files(0, "pieces").iter().for_each(|piece| group.members[0].disk.flip(piece));
    group.order(0, Order::Load { at_least: BatchIndex(0) });
    assert_eq!(group.members[0].kept, 0, "it must run the lost batches again");
    group.keep_until(0, 20);
    group.until(|group| group.members.iter().all(|it| it.history == 20));

    group.stop(1);
    group.members[0].disk.flip(&names[0]);
    group.until(|group| group.members[0].history == 4);
    assert_eq!(group.members[0].lacking, Some(5), "it would serve, and its peer has the only copy");
}

#[test]
fn the_end_of_a_gap_that_has_turned_up_is_waited_for_if_it_is_lost_again() {
    let (mut group, names) = lose(1..3);
    group.stop(0);
    group.members[1].disk.faults.lock().unwrap().unreadable.pop();
    group.until(|group| group.remarked(1, "gap_filled"));
    group.members[1].remarks.clear();
    group.members[1].disk.flip(&names[1]);
    group.until(|group| group.remarked(1, "file_damaged"));
    assert_eq!(group.members[1].lacking, Some(9), "nobody has been asked since");
}
