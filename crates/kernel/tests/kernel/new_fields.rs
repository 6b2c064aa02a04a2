//! A task from before an upgrade never parts a value from the fields that it cannot see, unless the migration allows it.
//! The versions are in `purses/src/cards.rs`.

use crank_kernel::{Command, Hash, QuotaChanges};
use probe_actors::Step;

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::in_flight::build;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

const OLD: u8 = b'C';
const STRICT: u8 = b'D';
const LENIENT: u8 = b'E';
const PURSE: &str = "purse/p";

const CARRIES: [&str; 9] = [
    "ask and put back",
    "archive",
    "hold",
    "send",
    "return",
    "undo",
    "wait and call",
    "call and remove",
    "send and destroy",
];
const SWAPS: [&str; 6] = [
    "swap",
    "swap for a fee",
    "slow swap",
    "slow swap backwards",
    "slow swap for a fee",
    "move and blank",
];

/// An old task that sleeps, and so many cards, in a cluster that has just been upgraded.
fn stage(way: &str, cards: u64) -> (Cluster, Ticket) {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build(OLD, 0)).unwrap();
    cluster.call(PURSE, "issue", &cards).bytes();
    let task = cluster.start(PURSE, "handle", &way);
    cluster.drain();
    cluster.deploy(&build(STRICT, 0)).unwrap();
    (cluster, task)
}

fn wake(cluster: &mut Cluster) {
    cluster.pass_time(100_000);
    cluster.drain();
}

fn frozen(cluster: &Cluster) -> Vec<String> {
    cluster.view(PURSE, "frozen", &())
}

#[track_caller]
fn assert_held_back(cluster: &Cluster, task: Ticket, way: &str) {
    assert!(cluster.fate(task).is_open(), "{way}: the new field is lost");
    let [(pause, _)] = cluster.standing(0).paused.try_into().unwrap();
    assert!(pause.note.contains("`may_drop`"), "{way}: {}", pause.note);
}

#[test]
fn an_old_task_that_would_leave_a_new_field_behind_is_held_back_until_the_migration_allows_it() {
    for way in CARRIES.into_iter().chain(SWAPS) {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(1, true)).bytes();
        wake(&mut cluster);
        assert_held_back(&cluster, task, way);
        if !["wait and call", "slow swap", "slow swap for a fee"].contains(&way) {
            assert_eq!(frozen(&cluster), ["holder 0"], "{way}");
        }
        cluster.deploy(&build(LENIENT, 0)).unwrap();
        cluster.wait(task).bytes();
        if way == "ask and put back" {
            assert_eq!(frozen(&cluster), ["holder 0"], "{way}");
        }
        cluster.assert_no_incidents();
        cluster.assert_replays(1);
    }
}

#[test]
fn a_rollback_frees_it_too_and_a_roll_forward_before_it_wakes_does_not() {
    for way in ["wait and call", "swap", "send and destroy"] {
        let (mut cluster, task) = stage(way, 2);
        let release = |cluster: &mut Cluster, version| {
            let module = Hash::of(&build(version, 0));
            assert_eq!(cluster.direct(0, Command::Activate { module }), Fate::Done);
        };
        cluster.call(PURSE, "freeze", &(1, true)).bytes();
        release(&mut cluster, OLD);
        release(&mut cluster, STRICT);
        wake(&mut cluster);
        assert_held_back(&cluster, task, way);
        release(&mut cluster, OLD);
        cluster.wait(task).bytes();
        cluster.assert_replays(1);
    }
}

#[test]
fn it_is_not_held_back_if_the_new_fields_have_nothing_to_lose() {
    for way in CARRIES.into_iter().chain(SWAPS) {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(2, false)).bytes();
        wake(&mut cluster);
        assert!(!cluster.fate(task).is_open(), "{way}");
        cluster.wait(task).bytes();
    }
}

#[test]
fn nor_if_it_changes_rows_where_they_are_or_removes_what_it_has_not_read() {
    let ways =
        [("transfer", 2), ("charge and refund", 2), ("take all", 2), ("remove", 1), ("destroy", 0)];
    for (way, left) in ways {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(2, true)).bytes();
        wake(&mut cluster);
        assert!(!cluster.fate(task).is_open(), "{way}");
        cluster.wait(task).bytes();
        assert_eq!(frozen(&cluster), ["holder 0", "holder 1"][2 - left..], "{way}");
        cluster.assert_replays(1);
    }
}

#[test]
fn an_old_task_that_never_ends_is_held_back_before_a_changed_copy_takes_a_rows_place() {
    for way in ["sweep", "slow sweep"] {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(1, true)).bytes();
        (0..3).for_each(|_| wake(&mut cluster));
        assert_eq!(frozen(&cluster), ["holder 0"], "{way}: the new field is lost");
        assert_held_back(&cluster, task, way);
    }
}

#[test]
fn an_old_task_with_a_row_out_waits_for_room_like_any_other() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..100_000).for_each(|_| cluster.step());
    cluster.deploy(&build(OLD, 0)).unwrap();
    cluster.call(PURSE, "issue", &2).bytes();
    let task = cluster.start(PURSE, "handle", &"put back and grow");
    (0..360).for_each(|_| _ = cluster.start(PURSE, "handle", &"grow"));
    cluster.drain();
    cluster.deploy(&build(STRICT, 0)).unwrap();
    cluster.call(PURSE, "freeze", &(1, true)).bytes();
    wake(&mut cluster);
    cluster.pass_time(20_000);
    assert!(frozen(&cluster).is_empty(), "there is room");
    assert!(cluster.standing(0).paused.is_empty(), "its vat is paused");
    (0..4).for_each(|_| wake(&mut cluster));
    cluster.fate(task).bytes();
    assert_eq!(frozen(&cluster), ["holder 0"]);
}

/// A reply cannot be put off, and the crank that would put the row back is not kept.
#[test]
fn an_old_task_does_not_drop_a_row_for_want_of_room_for_its_result() {
    let (mut cluster, task) = stage("put back and say much", 2);
    cluster.deploy(&crank_forge::app("probe")).unwrap();
    cluster.call(PURSE, "freeze", &(1, true)).bytes();
    wake(&mut cluster);
    let quota = |bytes| QuotaChanges { result_bytes: Some(bytes), ..Default::default() };
    cluster.direct(0, Command::SetQuotas(quota(100)));
    cluster.tell("hog", &[Step::Fill(0, 1, 1000), Step::Get(0)]);
    cluster.pass_time(10_000);
    assert_held_back(&cluster, task, "no room");
    cluster.direct(0, Command::SetQuotas(quota(1 << 20)));
    cluster.deploy(&build(LENIENT, 0)).unwrap();
    cluster.wait(task).bytes();
    assert_eq!(frozen(&cluster), ["holder 0"]);
}

#[test]
fn an_old_task_can_neither_end_nor_fail_while_a_row_is_out() {
    for way in ["call for a fee", "call for a fee and fail", "wait and fail"] {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(1, true)).bytes();
        wake(&mut cluster);
        assert_held_back(&cluster, task, way);
        cluster.deploy(&build(LENIENT, 0)).unwrap();
        cluster.drain();
        assert!(!cluster.fate(task).is_open(), "{way}");
        cluster.assert_replays(1);
    }
}

#[test]
fn an_old_task_does_not_destroy_a_root_value_that_it_sees_in_part() {
    let (mut cluster, task) = stage("destroy", 0);
    cluster.call(PURSE, "freeze_purse", &()).bytes();
    wake(&mut cluster);
    assert_held_back(&cluster, task, "destroy");
}

#[test]
fn an_old_task_does_not_take_out_more_rows_than_the_kernel_can_keep() {
    let (mut cluster, task) = stage("take all", 4_000);
    cluster.call(PURSE, "freeze", &(4_000, true)).bytes();
    wake(&mut cluster);
    assert_held_back(&cluster, task, "take all");
    assert_eq!(frozen(&cluster).len(), 4_000);
    cluster.deploy(&build(LENIENT, 0)).unwrap();
    cluster.wait(task).bytes();
}

#[test]
fn the_same_holds_in_typescript() {
    let [old, new] = ["cards/old", "cards/new"].map(build_project);
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&old).unwrap();
    let ways =
        [("archive", true, 1), ("swap", true, 1), ("transfer", false, 1), ("remove", false, 0)];
    let tasks = ways.map(|(way, ..)| {
        cluster.call(&format!("purse/{way}"), "issue", &2).bytes();
        cluster.start(&format!("purse/{way}"), "handle", &way)
    });
    cluster.drain();
    cluster.deploy(&new).unwrap();
    ways.iter()
        .for_each(|(way, ..)| _ = cluster.call(&format!("purse/{way}"), "freeze", &()).bytes());
    wake(&mut cluster);
    for ((way, is_held_back, left), task) in ways.into_iter().zip(tasks) {
        assert_eq!(cluster.fate(task).is_open(), is_held_back, "{way}");
        let frozen: Vec<String> = cluster.view(&format!("purse/{way}"), "frozen", &());
        assert_eq!(frozen, ["holder 0"][..left], "{way}");
    }
    cluster.deploy(&old).unwrap();
    tasks.into_iter().for_each(|task| _ = cluster.wait(task).bytes());
}
