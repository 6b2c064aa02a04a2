//! Old code never overwrites or removes fields that it cannot see, unless the migration says what becomes of them.
//! The versions are in `purses/src/cards.rs`.

use crank_kernel::{Command, Hash};

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::in_flight::build;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

const OLD: u8 = b'C';
const STRICT: u8 = b'D';
const LENIENT: u8 = b'E';
const MERGING: u8 = b'F';
const PURSE: &str = "purse/p";

/// Ways in which some crank ends without the first card.
const REMOVALS: [&str; 15] = [
    "ask and put back",
    "archive",
    "hold",
    "send",
    "return",
    "undo",
    "wait and call",
    "wait and fail",
    "call for a fee",
    "call for a fee and fail",
    "call and remove",
    "send and destroy",
    "remove",
    "destroy",
    "destroy and issue",
];
/// Ways in which some crank ends with another value in its place.
const OVERWRITES: [&str; 10] = [
    "swap",
    "swap for a fee",
    "slow swap",
    "slow swap backwards",
    "slow swap for a fee",
    "move and blank",
    "archive and blank",
    "transfer",
    "charge and refund",
    "put back",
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

pub fn activate(cluster: &mut Cluster, version: u8) {
    let module = Hash::of(&build(version, 0));
    assert_eq!(cluster.direct(0, Command::Activate { module }), Fate::Done);
}

#[track_caller]
fn assert_held_back(cluster: &Cluster, task: Ticket, way: &str) {
    assert!(cluster.fate(task).is_open(), "{way}: the new field is lost");
    let [(pause, _)] = cluster.standing(0).paused.try_into().unwrap();
    let remedy = if OVERWRITES.contains(&way) { "`merge`" } else { "`ALLOW_REMOVAL`" };
    assert!(pause.note.contains(remedy), "{way}: {}", pause.note);
}

#[test]
fn an_old_task_is_held_back_until_the_migration_says_what_becomes_of_the_new_fields() {
    for way in REMOVALS.into_iter().chain(OVERWRITES) {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(1, true)).bytes();
        wake(&mut cluster);
        assert_held_back(&cluster, task, way);
        assert_eq!(frozen(&cluster), ["holder 0"], "{way}");

        cluster.deploy(&build(MERGING, 0)).unwrap();
        cluster.drain();
        if REMOVALS.contains(&way) {
            assert_held_back(&cluster, task, way);
            cluster.deploy(&build(LENIENT, 0)).unwrap();
        }
        let fate = cluster.wait(task);
        if !way.ends_with("fail") {
            fate.bytes();
            cluster.assert_no_incidents();
        }
        assert_eq!(frozen(&cluster).len(), usize::from(OVERWRITES.contains(&way)), "{way}");
        cluster.assert_replays(1);
    }
}

#[test]
fn it_is_not_held_back_if_the_new_fields_have_nothing_to_lose() {
    for way in REMOVALS.into_iter().chain(OVERWRITES).filter(|way| !way.ends_with("fail")) {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(2, false)).bytes();
        wake(&mut cluster);
        assert!(!cluster.fate(task).is_open(), "{way}");
        cluster.wait(task).bytes();
    }
}

#[test]
fn a_rollback_does_not_free_it() {
    for way in ["wait and call", "swap", "send and destroy"] {
        let (mut cluster, task) = stage(way, 2);
        cluster.call(PURSE, "freeze", &(1, true)).bytes();
        activate(&mut cluster, OLD);
        wake(&mut cluster);
        assert_held_back(&cluster, task, way);
        activate(&mut cluster, STRICT);
        assert_eq!(frozen(&cluster), ["holder 0"], "{way}");
        cluster.assert_replays(1);
    }
}

/// Two cards, of which a version that is now rolled back has frozen the first.
fn roll_back_from(version: u8) -> Cluster {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build(OLD, 0)).unwrap();
    cluster.call(PURSE, "issue", &2).bytes();
    cluster.deploy(&build(version, 0)).unwrap();
    cluster.call(PURSE, "freeze", &(1, true)).bytes();
    activate(&mut cluster, OLD);
    cluster
}

#[test]
fn code_that_was_rolled_back_to_does_not_drop_a_field_by_writing_a_row_back() {
    for version in [STRICT, MERGING] {
        let mut cluster = roll_back_from(version);
        cluster.call(PURSE, "touch", &()).bytes();
        let poke = cluster.start("purse/boss", "handle", &"poke");
        cluster.drain();
        wake(&mut cluster);
        assert!(!cluster.fate(poke).is_open());
        activate(&mut cluster, version);
        cluster.drain();
        assert_eq!(frozen(&cluster), ["holder 0"]);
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
fn the_rule_covers_the_root_value() {
    for (way, remedy) in [("destroy", LENIENT), ("hold", MERGING)] {
        let (mut cluster, task) = stage(way, 0);
        cluster.call(PURSE, "freeze_purse", &()).bytes();
        wake(&mut cluster);
        assert!(cluster.fate(task).is_open(), "{way}: the new field is lost");
        cluster.deploy(&build(remedy, 0)).unwrap();
        cluster.wait(task).bytes();
    }
}

/// The versions are in `purses/src/savings.rs`.
#[test]
fn old_code_that_changes_no_field_does_not_overwrite_the_root_value() {
    let [coins, cents] = *b"GK";
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build(coins, 0)).unwrap();
    cluster.deploy(&build(cents, 0)).unwrap();
    cluster.call(PURSE, "save", &537).bytes();
    activate(&mut cluster, coins);
    cluster.call(PURSE, "note", &()).bytes();
    activate(&mut cluster, cents);
    assert_eq!(cluster.view::<Option<u64>>(PURSE, "saved", &()), Some(537));
    cluster.assert_replays(1);
}

/// The versions are those of `purses/src/limits.rs`.
fn assert_a_limit_stays_as_it_was_set([old, new]: [Vec<u8>; 2]) {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&old).unwrap();
    cluster.call(PURSE, "add", &100).bytes();
    cluster.deploy(&new).unwrap();
    cluster.call(PURSE, "cap", &100).bytes();
    assert_eq!(cluster.direct(0, Command::Activate { module: Hash::of(&old) }), Fate::Done);
    cluster.call(PURSE, "add", &900).bytes();
    assert_eq!(cluster.direct(0, Command::Activate { module: Hash::of(&new) }), Fate::Done);
    assert_eq!(cluster.view::<u64>(PURSE, "allowance", &()), 100, "the limit has changed");
    cluster.assert_replays(1);
}

#[test]
fn a_field_that_is_set_to_the_value_that_up_derives_is_stored() {
    assert_a_limit_stays_as_it_was_set(b"OP".map(|version| build(version, 0)));
}

#[test]
fn a_field_that_is_set_to_the_value_that_up_derives_is_stored_in_typescript() {
    assert_a_limit_stays_as_it_was_set(["limits/old", "limits/new"].map(build_project));
}

/// Each of the two migrations adds three digits, and one of them allows removal.
#[test]
fn each_migration_of_a_chain_answers_for_its_own_fields() {
    let [old, first_allows, second_allows] = *b"HMN";
    for (version, guarded) in [(first_allows, 1), (second_allows, 1_000)] {
        let mut cluster = Cluster::new(1, &[], Calm, 0);
        cluster.deploy(&build(old, 0)).unwrap();
        cluster.deploy(&build(version, 0)).unwrap();
        let purses = [1, 1_000, 1_000_000].map(|saved| (format!("purse/{saved}"), saved));
        purses.iter().for_each(|(purse, saved)| _ = cluster.call(purse, "save", saved).bytes());
        activate(&mut cluster, old);
        for (purse, saved) in purses {
            let is_refused = |fate| matches!(fate, Fate::Refused(_));
            assert_eq!(is_refused(cluster.call(&purse, "save", &7)), saved < 1_000_000, "{saved}");
            assert_eq!(is_refused(cluster.call(&purse, "close", &0)), saved == guarded, "{saved}");
        }
        cluster.assert_replays(1);
    }
}

#[test]
fn it_covers_thousands_of_rows_in_one_crank() {
    let (mut cluster, task) = stage("take all", 4_000);
    cluster.call(PURSE, "freeze", &(4_000, true)).bytes();
    cluster.call(PURSE, "freeze", &(3_999, false)).bytes();
    wake(&mut cluster);
    assert_held_back(&cluster, task, "take all");
    assert_eq!(frozen(&cluster), ["holder 3999"]);
    cluster.deploy(&build(LENIENT, 0)).unwrap();
    cluster.wait(task).bytes();
}

#[test]
fn the_same_holds_in_typescript() {
    let [old, new] = ["cards/old", "cards/new"].map(build_project);
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&old).unwrap();
    let ways = [
        ("archive", true),
        ("swap", true),
        ("remove", true),
        ("transfer", false),
        ("remove another", false),
        ("purge", false),
    ];
    let tasks = ways.map(|(way, _)| {
        cluster.call(&format!("purse/{way}"), "issue", &2).bytes();
        cluster.start(&format!("purse/{way}"), "handle", &way)
    });
    cluster.drain();
    cluster.deploy(&new).unwrap();
    for (way, _) in ways {
        cluster.call(&format!("purse/{way}"), "freeze", &()).bytes();
    }
    wake(&mut cluster);
    for ((way, is_held_back), task) in ways.into_iter().zip(tasks) {
        assert_eq!(cluster.fate(task).is_open(), is_held_back, "{way}");
        if !is_held_back {
            cluster.fate(task).bytes();
        }
        let frozen: Vec<String> = cluster.view(&format!("purse/{way}"), "frozen", &());
        assert_eq!(frozen, ["holder 0"], "{way}");
    }
    assert!(cluster.standing(0).paused.iter().all(|it| it.0.note.starts_with("old code")));
}
