//! A handler cannot write over what another has changed since it read it.

use crank_abi::{Ask, Conversion, Direction, Entry};
use crank_sandbox::{Optimize, Sandbox};
use serde_json::Value;

use crate::actor::Actor;
use crate::rig::{Delivery, probe};

#[test]
fn a_write_fails_if_it_would_undo_a_change_that_its_handler_has_not_seen() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method, meanwhile| {
        let mut tally = Actor::new(&module, "tally");
        let has_row = method == "scanned" || meanwhile == "clear";
        tally.call(if has_row { "change" } else { "idle" }, &Value::Null).result().unwrap();
        (tally.interrupt(method, meanwhile).result(), tally.root()["count"].clone())
    };
    let stale = ["number", "copy", "leftBehind", "row", "paidOut", "ifAbsent", "reset", "manyRows"]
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

#[test]
fn a_write_into_an_old_object_fails_though_its_author_froze_the_top_of_it() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let result = Actor::new(&module, "roll").interrupt("frozenInPart", "idle").result();
    assert!(format!("{result:?}").contains("await"), "{result:?}");
}

#[test]
fn a_row_that_is_no_longer_watched_must_be_read_again() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    for (before, meanwhile) in [("idle", "change"), ("change", "clear")] {
        let mut tally = Actor::new(&module, "tally");
        tally.call(before, &Value::Null).result().unwrap();
        let result = tally.interrupt("tooManyRows", meanwhile).result();
        assert!(format!("{result:?}").contains("`get` it just before"), "{result:?}");
    }
    Actor::new(&module, "tally").interrupt("afterTooManyRows", "change").result().unwrap();
}

#[test]
fn a_migration_says_whether_a_row_has_moved() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    for (taken, added, is_move) in [(1, 2, Some(true)), (2, 1, Some(false)), (0, 1, None)] {
        let direction = Direction::Moved { taken: &[taken] };
        let asked = Conversion { actor_type: "noted", migration: 0, value: &[added], direction };
        let outcome = Delivery::of(&Entry::Migrate(asked)).run(&module);
        let answer = postcard::to_allocvec(&is_move).unwrap();
        assert_eq!(outcome.asks, [postcard::to_allocvec(&Ask::Return(&answer)).unwrap()]);
    }
}

#[test]
fn a_migration_says_whether_new_fields_may_be_dropped() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    for (note, may_drop) in [(b'a', true), (b'b', false)] {
        let value = &[&b"\xa2\x65count\x01\x64note\x61"[..], &[note]].concat();
        let direction = Direction::Dropped;
        let asked = Conversion { actor_type: "noted", migration: 0, value, direction };
        let outcome = Delivery::of(&Entry::Migrate(asked)).run(&module);
        let answer = postcard::to_allocvec(&may_drop).unwrap();
        assert_eq!(outcome.asks, [postcard::to_allocvec(&Ask::Return(&answer)).unwrap()]);
    }
}
