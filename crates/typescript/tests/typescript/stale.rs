//! A handler cannot write over what another has changed since it read it.

use crank_abi::{Ask, Conversion, Direction, Entry};
use crank_sandbox::{Optimize, Sandbox};
use serde_json::{Value, json};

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
fn no_change_hides_behind_its_digest() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    for method in ["number", "row"] {
        let mut tally = Actor::new(&module, "tally");
        tally.call("oneTwin", &Value::Null).result().unwrap();
        let result = tally.interrupt(method, "otherTwin").result();
        assert!(format!("{result:?}").contains("read it again"), "{method}: {result:?}");
    }
    // These are from the BLAKE2b of Python's `hashlib`.
    for (length, hash) in [
        (1, "03170a2e7597b7b7e3d84c05391d139a62b157e78786d8c082f29dcf4c111314"),
        (127, "f2fe67ff342e21b8f45e8f2e0bcd1d9243245d50ee6c78042e9c491388791c72"),
        (128, "c3582f71ebb2be66fa5dd750f80baae97554f3b015663c8be377cfcb2488c1d1"),
        (129, "f7f3c46ba2564ff4c4c162da1f5b605f9f1c4aa6a20652a9f9a337c1a2f5b9c9"),
        (256, "39a7eb9fedc19aabc83425c6755dd90e6f9d0c804964a1f4aaeea3b9fb599835"),
        (1000, "c636324d47d89f2b2434dc2c994100663fbbaea880ff020fc5de89dd0f77a1ec"),
    ] {
        let byte = |at| u8::from_str_radix(&hash[at..at + 2], 16).unwrap();
        let text: String = (0..64).step_by(2).map(|at| char::from(byte(at) & 0x7f)).collect();
        let result = Actor::new(&module, "tally").call("digests", &json!([length])).result();
        assert_eq!(result, Ok(json!([text])), "{length}");
    }
}

#[test]
fn a_value_of_the_handlers_own_is_not_written_again_over_a_change() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method, other| Actor::new(&module, "orders").interrupt(method, other).result();
    let in_rounds = ["savesInRounds", "savesEachInRounds", "savesTheFirstInRounds"];
    for method in ["savesAgain", "spreads", "savesAllAgain"].into_iter().chain(in_rounds) {
        let result = run(method, "cancel");
        assert!(format!("{result:?}").contains("read it again"), "{method}: {result:?}");
        assert_eq!(run(method, "idle"), Ok(Value::Null), "{method}");
    }
    for method in ["overwrites", "loadsInBulk", "loadsByIndex", "readsFirst"] {
        assert_eq!(run(method, "cancel"), Ok(Value::Null), "{method}");
    }
}

#[test]
fn a_value_is_not_written_again_over_a_change_under_keys_from_a_list() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method, other| Actor::new(&module, "orders").interrupt(method, other).result();
    let methods = ["savesAllInRounds", "savesOneByOneInRounds"];
    let results = methods.map(|method| run(method, "cancel"));
    assert_eq!(format!("{results:?}").matches("read it again").count(), 2, "{results:?}");
    assert_eq!(methods.map(|method| run(method, "idle")), [Ok(Value::Null), Ok(Value::Null)]);
    assert_eq!(run("readsEachFirst", "cancel"), Ok(Value::Null));
}

#[test]
fn one_value_may_be_written_to_more_rows_than_can_be_watched() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let ids: Vec<_> = (0..6_000).map(|id| id.to_string()).collect();
    let argument = json!({"ids": ids, "template": {"id": "", "status": "new"}});
    let run = |method| Actor::new(&module, "orders").call(method, &argument).result();
    for method in ["loadsFromATemplate", "loadsByNumber", "loadsByPlace"] {
        assert_eq!(run(method), Ok(Value::Null), "{method}");
    }
}

#[test]
fn all_that_is_stored_is_frozen_and_what_is_not_does_no_harm() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method| Actor::new(&module, "roll").interrupt(method, "idle").result();
    let (inherited, beside_bytes) = (run("inherited"), run("besideBytes"));
    let is_right = format!("{inherited:?}").contains("await") && beside_bytes.is_ok();
    assert!(is_right, "{inherited:?} and {beside_bytes:?}");
}

#[test]
fn a_change_behind_a_getter_of_an_old_object_is_not_lost() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let mut roll = Actor::new(&module, "roll");
    let has_failed = roll.call("behindAGetter", &Value::Null).result().is_err();
    assert!(has_failed || roll.root()["list"]["names"][1] == "second", "the change was lost");
    let ways = ["inherited", "hidden", "proxy", "prototype", "item", "entry", "optional"];
    for way in ways.into_iter().chain(["proxy gains", "revocable gains", "prototype gains"]) {
        let run = |changes| {
            let argument = json!({"way": way, "changes": changes});
            Actor::new(&module, "gauge").call("stores", &argument).result()
        };
        let changed = run(true);
        assert!(format!("{changed:?}").contains("would not be stored"), "{way}: {changed:?}");
        assert_eq!(run(false), Ok(Value::Null), "{way}");
    }
}

#[test]
fn a_getter_that_loses_nothing_does_no_harm() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method, count| Actor::new(&module, "gauge").call(method, &json!(count)).result();
    assert_eq!(run("storesInRounds", 2_100), Ok(Value::Null));
    assert_eq!(run("storesMany", 2_000), Ok(Value::Null));
    let too_many = run("storesMany", 2_001);
    assert!(format!("{too_many:?}").contains("store plain copies"), "{too_many:?}");
    assert_eq!(run("followsTheClock", 2), Ok(json!([20, 20])));
}

#[test]
fn a_getter_may_read_what_another_handler_changes() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method, other| Actor::new(&module, "meter").interrupt(method, other).result();
    let results = [run("follows", "change"), run("follows", "end"), run("revokes", "idle")];
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert_eq!(run("goesOn", "change"), Ok(json!([11, 10, 0])));
    let changed = run("mixes", "change");
    assert!(format!("{changed:?}").contains("would not be stored"), "{changed:?}");
}

#[test]
fn a_getter_that_is_compared_draws_a_new_number_each_time() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    assert_eq!(Actor::new(&module, "meter").call("draws", &Value::Null).result(), Ok(Value::Null));
}

#[test]
fn what_a_getter_reads_as_it_is_compared_is_not_read_by_the_handler() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let run = |method| Actor::new(&module, "lamp").interrupt(method, "change").result();
    let results = ["addsAtOnce", "addsToAField", "addsToARow"].map(run);
    assert_eq!(format!("{results:?}").matches("read it again").count(), 3, "{results:?}");
}

#[test]
fn a_getter_that_is_compared_does_not_bring_back_its_actor() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let mut lamp = Actor::new(&module, "lamp");
    lamp.interrupt("waits", "end").result().unwrap();
    assert_eq!(lamp.root(), Value::Null);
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
