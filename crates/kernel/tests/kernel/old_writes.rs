//! What old code writes is stored as it was written, or refused.
//! The versions are in `purses/src/trials.rs`, `purses/src/cards.rs` and the TypeScript project `trials`.

use crank_kernel::Code;

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::in_flight::build;
use crate::network::Weather::Calm;
use crate::replaced_code::after;
use crate::typescript::build_project;

const PURSE: &str = "purse/p";
const QUEUE: &str = "queue/q";

/// Runs `prepare` on the new version and `act` after a rollback, and then rolls forward.
fn across_a_rollback<T>(
    [old, new]: &[Vec<u8>; 2],
    prepare: impl FnOnce(&mut Cluster) -> Fate,
    act: impl FnOnce(&mut Cluster) -> T,
) -> (Cluster, T) {
    let mut cluster = after(&[]);
    [old, new].into_iter().for_each(|module| cluster.deploy(module).unwrap());
    prepare(&mut cluster).bytes();
    cluster.deploy(old).unwrap();
    let outcome = act(&mut cluster);
    cluster.deploy(new).unwrap();
    cluster.assert_replays(5);
    (cluster, outcome)
}

fn is_refused(fate: Fate) -> bool {
    match fate {
        Fate::Refused(problem) => problem.code == Code::MigrationFailed,
        fate => {
            fate.bytes();
            false
        }
    }
}

#[test]
fn to_assign_the_value_that_was_shown_is_no_write() {
    for modules in [b"rs".map(|it| build(it, 0)), ["trials/old", "trials/new"].map(build_project)] {
        let (cluster, fate) = across_a_rollback(
            &modules,
            |it| it.call(PURSE, "allow", &"trial"),
            |it| it.call(PURSE, "disable", &()),
        );
        assert!(!is_refused(fate));
        assert_eq!(cluster.view::<String>(PURSE, "shown", &()), "trial");
    }
}

#[test]
fn an_old_task_that_only_reads_an_array_is_not_held_back() {
    let [old, new] = ["trials/old", "trials/new"].map(build_project);
    let mut cluster = after(&[]);
    cluster.deploy(&old).unwrap();
    let task = cluster.start(PURSE, "countLater", &());
    cluster.drain();
    cluster.deploy(&new).unwrap();
    cluster.call(PURSE, "allow", &"trial").bytes();
    cluster.pass_time(100_000);
    assert_eq!(cluster.fate(task).result::<u64>(), 0);
}

#[test]
fn a_row_that_is_updated_to_what_another_was_is_no_copy() {
    let (cluster, fate) = across_a_rollback(
        &["trials/old", "trials/new"].map(build_project),
        |it| it.call("deck/d", "issue", &()),
        |it| it.call("deck/d", "age", &()),
    );
    assert!(!is_refused(fate));
    assert_eq!(cluster.view::<Vec<String>>("deck/d", "shown", &()), ["2 false", "3 true"]);
}

#[test]
fn old_code_keeps_its_own_order_and_nulls_and_the_nulls_of_new_fields() {
    let modules = ["trials/old", "trials/new"].map(build_project);
    for (method, expected) in [
        ("fill", r#"{"bob":{"note":"aisle"},"ada":{"seats":null}}"#),
        ("lift", r#"{"ada":{"seats":null},"limit":null}"#),
    ] {
        let (cluster, _) = across_a_rollback(
            &modules,
            |it| it.call(QUEUE, method, &()),
            |it| it.call(QUEUE, "demote", &"ada"),
        );
        assert_eq!(cluster.view::<String>(QUEUE, "shown", &()), expected);
    }
    let resell =
        |it: &mut Cluster| ["ada", "bob"].map(|name| is_refused(it.call(QUEUE, "resell", &name)));
    let (_, refused) = across_a_rollback(&modules, |it| it.call(QUEUE, "lift", &()), resell);
    assert_eq!(refused, [true, false]);
}

#[test]
fn an_optional_field_that_is_set_nowhere_holds_back_no_old_task() {
    let mut cluster = after(b"r");
    let task = cluster.start(PURSE, "expire", &());
    cluster.drain();
    cluster.deploy(&build(b's', 0)).unwrap();
    cluster.call(PURSE, "allow", &"full").bytes();
    cluster.deploy(&build(b't', 0)).unwrap();
    cluster.pass_time(100_000);
    assert!(!cluster.fate(task).is_open());
}

/// An old task handles two cards in some way, once a version with a `merge` has frozen the first.
fn handle_cards(way: &str) -> (Cluster, Ticket) {
    let mut cluster = after(b"C");
    cluster.call(PURSE, "issue", &2).bytes();
    let task = cluster.start(PURSE, "handle", &way);
    cluster.drain();
    cluster.deploy(&build(b'F', 0)).unwrap();
    cluster.call(PURSE, "freeze", &(1, true)).bytes();
    for _ in 0..2 {
        cluster.pass_time(100_000);
        cluster.drain();
    }
    (cluster, task)
}

#[test]
fn new_fields_stay_with_their_key_when_old_code_swaps_rows() {
    for way in ["swap", "wait and swap", "swap for a fee"] {
        let (cluster, task) = handle_cards(way);
        cluster.fate(task).bytes();
        assert_eq!(cluster.view::<Vec<String>>(PURSE, "frozen", &()), ["holder 1"], "{way}");
        cluster.assert_replays(1);
    }
}

#[test]
fn a_copy_under_a_new_key_gets_the_new_fields_that_up_gives_it() {
    for way in ["wait and copy", "copy for a fee"] {
        let (cluster, task) = handle_cards(way);
        cluster.fate(task).bytes();
        assert_eq!(cluster.view::<Vec<String>>(PURSE, "frozen", &()), ["holder 0"], "{way}");
    }
}

/// W2 in `journal/weakened-promises.md`.
#[test]
#[should_panic(expected = "the copy has lost a field")]
fn old_codes_copy_of_a_row_keeps_its_new_fields_or_is_refused() {
    let (cluster, task) = handle_cards("wait and copy");
    let frozen = cluster.view::<Vec<String>>(PURSE, "frozen", &());
    assert!(cluster.fate(task).is_open() || frozen.len() == 2, "the copy has lost a field");
}

/// This is the known issue K70, so the test is expected to fail. The versions are in `purses/src/words.rs`.
#[test]
#[should_panic(expected = "the actor cannot be read")]
fn a_check_that_has_become_stricter_leaves_each_actor_readable() {
    let mut cluster = after(b"6");
    cluster.call(PURSE, "name", &"a long name").bytes();
    _ = cluster.deploy(&build(b'7', 0));
    let fate = cluster.call(PURSE, "name", &"ada");
    cluster.deploy(&build(b'6', 0)).unwrap();
    cluster.call(PURSE, "name", &"ada").bytes();
    assert!(!format!("{fate:?}").contains("too long"), "the actor cannot be read");
}

#[test]
fn a_migration_that_asks_for_the_date_fails() {
    let stage = &["trials/old", "trials/new"].map(build_project);
    let (_, fate) = across_a_rollback(
        stage,
        |it| it.call(PURSE, "allow", &"until 2000"),
        |it| it.call(PURSE, "check", &()),
    );
    assert!(fate.refusal().detail.contains("`new Date()`"));
}

#[test]
fn a_migration_may_take_defaults_from_a_new_object_if_it_keeps_none_that_needs_the_date() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("defaults/old")).unwrap();
    let ways = [
        ("spread", None),
        ("assign", None),
        ("keepsTime", Some("first value of `opened`")),
        ("keepsDerived", Some("first value of `isEarly`")),
        ("readsTime", Some("`new Date()`")),
    ];
    let dates = ways.map(|(way, _)| {
        cluster.call(&format!("wallet/{way}"), "choose", &way).bytes();
        cluster.call(&format!("wallet/{way}"), "describe", &()).result::<String>()
    });
    cluster.deploy(&build_project("defaults/new")).unwrap();
    for ((way, complaint), opened) in ways.into_iter().zip(dates) {
        let fate = cluster.call(&format!("wallet/{way}"), "describe", &());
        match complaint {
            None => assert_eq!(fate.result::<String>(), format!("{opened} 100 false")),
            Some(words) => assert!(fate.refusal().detail.contains(words), "{}", fate.refusal()),
        }
    }
    assert!(
        cluster.call("wallet/new", "describe", &()).result::<String>().ends_with("Z 100 false")
    );
}
