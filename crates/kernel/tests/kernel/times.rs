//! The time that a transaction reads fits the serial order, so no actor sees it go back.

use deals_actors::Op::{self, *};

use crate::cluster::Cluster;
use crate::deals::{call, firms, name};

/// The times that a firm has noted, which must not go back.
#[track_caller]
fn times_at(cluster: &mut Cluster, id: &str) -> Vec<u64> {
    let times = Vec::from_iter(cluster.notes_of(id).iter().map(|it| it.parse().unwrap()));
    assert!(times.is_sorted(), "{times:?}");
    times
}

/// Runs a transaction to its end, while another firm notes the time at every chance. Says how many batches that has taken.
fn beside_a_busy_firm(cluster: &mut Cluster, root: &str, script: &[Op], busy: &str) -> u64 {
    let (request, began) = (cluster.begin_deal(root, script), cluster.time.0);
    while cluster.fate(request).is_open() {
        assert!(cluster.time.0 < began + 300, "it starves");
        cluster.begin_deal(busy, &[NoteTime]);
        cluster.run_for(3);
    }
    cluster.fate(request).bytes();
    cluster.time.0 - began
}

#[test]
fn a_root_reads_the_time_of_its_commit_at_no_further_round_trip() {
    let (mut cluster, [auction, bidder]) = firms(3, [0, 1]);
    let plain = beside_a_busy_firm(&mut cluster, &auction, &[call(&bidder, &[])], &auction);
    let script = [NoteTime, call(&bidder, &[]), NoteTime];
    assert_eq!(beside_a_busy_firm(&mut cluster, &auction, &script, &auction), plain);
    times_at(&mut cluster, &auction);
}

#[test]
fn it_does_not_go_back_at_a_busy_actor_wherever_it_is_read() {
    for busy in 0..3 {
        let (mut cluster, ids) = firms(3, [0, 1, 2]);
        let [root, part, other] = &ids;
        for script in [
            vec![call(part, &[NoteTime])],
            vec![PassTime(part.clone()), NoteTime],
            vec![call(part, &[NoteTime, call(other, &[NoteTime, PassTime(root.clone())])])],
            vec![call(part, &[NoteTime]), call(other, &[NoteTime]), call(part, &[NoteTime])],
            vec![call(part, &[BookTime, NoteTime]), call(other, &[BookTime]), BookTime, NoteTime],
        ] {
            beside_a_busy_firm(&mut cluster, root, &script, &ids[busy]);
            ids.iter().for_each(|id| _ = times_at(&mut cluster, id));
        }
        cluster.assert_replays(1);
    }
}

#[test]
fn all_handlers_read_one_time_which_has_come_and_each_change_is_made_once() {
    let (mut cluster, [root, part, other]) = firms(3, [0, 1, 2]);
    let steps = [BookTime, Apply(-100)];
    let request = cluster.begin_deal(&root, &[call(&part, &steps), call(&other, &steps), BookTime]);
    cluster.wait(request).bytes();
    let (ended, booked) = (cluster.time.0, cluster.bookings_of(&root));
    assert!(matches!(booked[..], [time] if time <= ended), "{booked:?}, {ended}");
    for id in [&part, &other] {
        assert_eq!((cluster.bookings_of(id), cluster.cash_of(id)), (booked.clone(), 0));
    }
}

#[test]
fn a_transaction_that_has_waited_for_a_kernel_does_not_keep_its_old_time() {
    let (mut cluster, [offer, buyer]) = firms(2, [0, 1]);
    cluster.network.stalled = Some((crank_kernel::KernelId(0), crank_kernel::KernelId(1)));
    let request = cluster.begin_deal(&offer, &[PassTime(buyer.clone())]);
    cluster.run_for(500);
    let freed = cluster.time.0;
    cluster.free_links();
    cluster.wait(request).bytes();
    assert!(times_at(&mut cluster, &buyer)[0] >= freed);
}

#[test]
fn an_undo_names_the_time_that_its_change_has() {
    let (mut cluster, [trip, desk, agent]) = firms(3, [2, 0, 1]);
    let script = [call(&desk, &[call(&agent, &[call(&desk, &[BookTimeUndoably])])]), Fail];
    cluster.call(&name(&trip), "work", &script).failure();
    assert_eq!(cluster.bookings_of(&desk), [0; 0]);
}

#[test]
fn it_does_not_go_back_where_one_kernels_clock_is_ahead() {
    for ahead in 0..2 {
        let (mut cluster, [root, part]) = firms(2, [0, 1]);
        cluster.members[ahead].skew_ms = 500;
        for script in [vec![call(&part, &[NoteTime]), NoteTime], vec![PassTime(part.clone())]] {
            for id in [&root, &part] {
                cluster.deal(&root, &script);
                cluster.deal(id, &[NoteTime]);
                cluster.call(&name(id), "work", &[NoteTime]).bytes();
            }
        }
        [root, part].iter().for_each(|id| _ = times_at(&mut cluster, id));
    }
}

#[test]
fn a_sleep_counts_from_the_time_that_its_actor_was_shown() {
    let (mut cluster, [root, part]) = firms(2, [0, 1]);
    cluster.members[0].skew_ms = 100;
    cluster.deal(&root, &[call(&part, &[NoteTime])]);
    cluster.call(&name(&part), "work", &[NoteTime, Sleep(200), NoteTime]).bytes();
    let times = times_at(&mut cluster, &part);
    assert!(times[2] - times[1] >= 200, "{times:?}");
}
