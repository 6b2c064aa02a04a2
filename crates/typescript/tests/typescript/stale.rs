//! A handler cannot write over what another has changed since it read it.

use crank_sandbox::{Optimize, Sandbox};
use serde_json::Value;

use crate::actor::Actor;
use crate::rig::probe;

#[test]
fn a_write_fails_if_it_would_undo_a_change_that_its_handler_has_not_seen() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method, meanwhile| {
        let mut tally = Actor::new(&module, "tally");
        let has_row = method == "scanned" || meanwhile == "clear";
        tally.call(if has_row { "change" } else { "idle" }, &Value::Null).result().unwrap();
        (tally.interrupt(method, meanwhile).result(), tally.root()["count"].clone())
    };
    let stale = ["number", "copy", "leftBehind", "row", "paidOut", "ifAbsent", "reset"]
        .map(|method| (method, "change"));
    for (method, meanwhile) in stale.into_iter().chain([("scanned", "clear"), ("row", "clear")]) {
        let (result, count) = run(method, meanwhile);
        assert!(format!("{result:?}").contains("read it again"), "{method}: {result:?}");
        assert_eq!((count, run(method, "idle").0), (10.into(), Ok(Value::Null)), "{method}");
    }
    for (method, meanwhile, count) in [
        ("readAgain", "change", 12),
        ("readAgain", "end", 1),
        ("neverRead", "change", 2),
        ("ownChanges", "idle", 3),
        ("paidOut", "clear", 10),
    ] {
        assert_eq!(run(method, meanwhile), (Ok(Value::Null), count.into()), "{method}");
    }
}

fn is_stopped(method: &str) -> bool {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    Actor::new(&module, "tally").interrupt(method, "change").result().is_err()
}

#[test]
#[should_panic(expected = "ts-stale-copy-handed-on")]
fn a_copy_that_another_function_is_given_cannot_undo_a_change() {
    assert!(is_stopped("handedOn"), "ts-stale-copy-handed-on");
}

#[test]
#[should_panic(expected = "ts-early-rows-unwatched")]
fn a_row_is_watched_however_many_are_read_after_it() {
    assert!(is_stopped("manyRows"), "ts-early-rows-unwatched");
}
