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
    let stale = ["number", "copy", "leftBehind", "row", "paidOut"].map(|method| (method, "change"));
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
