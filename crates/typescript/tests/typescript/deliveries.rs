//! A delivery is a function of its inputs, however it ends.

use std::collections::BTreeMap;

use crank_abi::Ask;
use crank_abi::FailureKind::{self, BadArgument, Error, Forbidden, OutOfFuel, Panic, Trap};
use crank_sandbox::{End, Module, Optimize};
use serde_json::{Value, json};

use crate::actor::Actor;
use crate::rig::{Delivery, probe};

const NONE: &Value = &Value::Null;

pub fn load(wasm: &[u8], optimize: Optimize) -> Module {
    crank_code_cache::sandbox(optimize).unwrap().load(wasm).unwrap()
}

/// The place of the line that ends in this comment.
fn line(comment: &str) -> String {
    let mut lines = include_str!("../probe/src/trouble.ts").lines();
    let index = lines.position(|line| line.ends_with(&format!("// {comment}"))).unwrap();
    format!("src/trouble.ts:{}", index + 1)
}

/// Runs a handler to its end. Returns every crank, to be run again, and what the last one came to.
fn follow(module: &Module, target: &str, argument: Value) -> (Vec<Delivery>, crate::rig::Outcome) {
    let mut cranks = vec![Delivery::start(target, NONE, &argument)];
    loop {
        let outcome = cranks.last().unwrap().run(module);
        if !matches!(outcome.run.end, End::Waiting(_)) {
            return (cranks, outcome);
        }
        cranks.push(Delivery::resume(target.split_once('.').unwrap().0, NONE, &outcome, NONE));
    }
}

#[test]
fn every_failure_says_what_and_where_and_is_the_same_on_any_instance() {
    let wasm = probe();
    let module = load(&wasm, Optimize::Speed);
    let crash = format!("of undefined (at {}, from {})", line("digs"), line("crashes"));
    let failures: [(&str, Value, FailureKind, &str); 14] = [
        ("trouble.crash", json!(false), Panic, &crash),
        ("trouble.crash", json!(true), Panic, &crash),
        ("trouble.refuse", json!(null), Error, &format!("not today (at {})", line("refuses"))),
        ("trouble.ignore", json!(null), Error, &format!("unseen (at {})", line("ignores"))),
        (
            "trouble.smuggle",
            json!(null),
            Panic,
            &format!("from `this` again (at {})", line("smuggles")),
        ),
        ("trouble.overdraw", json!(null), Panic, "at `count`: -1 is not an integer from 0 to"),
        ("trouble.recurse", json!(1_000_000), Panic, &line("descends")),
        ("trouble.guarded", json!(null), Forbidden, "for clients only"),
        ("trouble.spin", json!(null), OutOfFuel, "fuel"),
        ("trouble.hoard", json!(null), Trap, "out of memory"),
        ("trouble.hang", json!(null), Panic, "would wait for ever"),
        ("trouble.leak", json!(1), BadArgument, "takes no argument"),
        ("trouble.recurse", json!(1_u64 << 53), BadArgument, "would round this integer"),
        ("account.add", json!(1), Error, "account/one does not exist"),
    ];
    let mut cranks = Vec::new();
    for (target, argument, kind, words) in failures {
        let (more, last) = follow(&module, target, argument);
        let failure = last.result().unwrap_err();
        let logged = last.asks.iter().find_map(|ask| match postcard::from_bytes(ask) {
            Ok(crank_abi::Ask::Log { text, .. }) => Some(text),
            _ => None,
        });
        // Only the log says where.
        let said = logged.unwrap_or(&failure.message);
        assert!(failure.kind == kind && said.contains(words), "{target}: {failure:?}, {said}");
        assert!(said.starts_with(&failure.message), "{target}: {failure:?}, {said}");
        assert!(!failure.message.contains(".ts:"), "{target}: {failure:?}");
        cranks.extend(more);
    }
    let results = [
        ("trouble.leak", json!(null), json!([1, null])),
        ("trouble.leak", json!(null), json!([1, null])),
        ("trouble.recurse", json!(200), json!(200)),
        ("trouble.churn", json!(null), json!(7000)),
    ];
    for (target, argument, expected) in results {
        let (more, last) = follow(&module, target, argument);
        assert_eq!(last.result(), Ok(expected), "{target}");
        cranks.extend(more);
    }

    // Fuel, asks and images, from other machine code, in the other order, and on a thread with no instance.
    let here: Vec<_> = cranks.iter().map(|crank| crank.run(&module)).collect();
    let elsewhere = std::thread::spawn(move || {
        let module = load(&wasm, Optimize::None);
        cranks.iter().rev().map(|crank| crank.run(&module)).collect::<Vec<_>>()
    });
    assert!(here.iter().rev().eq(&elsewhere.join().unwrap()));
}

#[test]
fn a_waiting_task_holds_neither_its_actors_state_nor_what_it_has_dropped() {
    let module = load(&probe(), Optimize::None);
    let task_bytes = |rung: Vec<String>| {
        Delivery::start("clock.nap", &json!({"rung": rung}), &json!(1)).run(&module).image().0.len()
    };
    let (small, large) = (task_bytes(Vec::new()), task_bytes(vec!["ring".repeat(5_000); 5]));
    assert!(small < 4_000 && large < small + 500, "{small} and {large} bytes");
}

#[test]
fn a_large_app_searches_for_cycles_only_in_a_crank_that_takes_much_memory() {
    let project = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/heavy");
    let wasm = std::fs::read(crank_typescript::build(&project).unwrap()).unwrap();
    let module = load(&wasm, Optimize::None);
    let waiting = Delivery::start("atlas.waits", NONE, NONE).run(&module);
    let (fuel, bytes) = (waiting.run.fuel_used, waiting.image().0.len());
    assert!(fuel < 1_000_000 && bytes < 5_000, "{fuel} fuel and {bytes} bytes");
    Delivery::start("atlas.litters", NONE, NONE).run(&module).result().unwrap();
}

#[test]
fn a_new_actor_is_stored_by_any_method_but_a_view() {
    let module = load(&probe(), Optimize::None);
    let is_stored = |(target, argument)| {
        let outcome = Delivery::start(target, NONE, &argument).run(&module);
        outcome.result().unwrap();
        outcome.asks.iter().any(|ask| matches!(postcard::from_bytes(ask), Ok(Ask::SetRoot(_))))
    };
    let deliveries = [
        ("clock.rings", json!(null)),
        ("clock.now", json!(null)),
        ("stamp.read", json!(null)),
        ("ticket.read", json!(null)),
        ("claim.read", json!(null)),
        ("shapes.fill", json!([["a", 1]])),
        ("seeded.read", json!(null)),
    ];
    assert_eq!(deliveries.map(is_stored), [false, true, true, true, true, true, true]);
}

#[test]
fn to_store_the_same_values_with_other_bytes_is_no_effect() {
    let module = load(&probe(), Optimize::None);
    let asks = |root| Delivery::start("tally.idle", &root, NONE).run(&module).asks;
    let is_bookkeeping = |ask: &[u8]| matches!(postcard::from_bytes(ask), Ok(Ask::Bookkeeping(_)));
    let asks = asks(json!({"count": 1, "names": [], "dials": [], "retired": 2}));
    let stores = asks.iter().position(|it| matches!(postcard::from_bytes(it), Ok(Ask::SetRoot(_))));
    assert!(stores.is_some_and(|at| at > 0 && is_bookkeeping(&asks[at - 1])));
}

#[test]
fn the_largest_state_takes_the_largest_argument_whatever_its_stored_bytes() {
    let module = load(&probe(), Optimize::None);
    // The share is stored in four bytes and written in eight, which takes the second over the limit.
    for (before, after) in [(1_000_000, 1_000_000), ((1 << 20) - 22, 1)] {
        let (root, text) =
            (json!({"share": 65_537.5, "text": "a".repeat(before)}), "b".repeat(after));
        let run = Delivery::start("essay.swap", &root, &json!(text)).run(&module);
        run.result().unwrap();
        let Ok(Ask::SetRoot(root)) = postcard::from_bytes(&run.asks[0]) else { panic!("no root") };
        assert!(serde_cbor_2::from_slice::<Value>(root).unwrap()["text"] == text);
    }
}

#[test]
fn an_undo_at_a_split_actor_does_not_encode_the_fields() {
    let module = load(&probe(), Optimize::None);
    let mut depot = Actor::new(&module, "depot");
    depot.call("stock", NONE).result().unwrap();
    // To encode them for each undo would take nine times the fuel. An order also pays for its escrow changes, and
    // with an object of the fields in hand, each `undoBy` has the engine compare them.
    for (method, growth_max) in [("untouched", 2), ("order", 3), ("looked", 4)] {
        let [one, twenty, _] = [1, 20, 60].map(|undos| {
            let outcome = depot.call(method, &json!(undos));
            outcome.result().unwrap();
            outcome.run.fuel_used
        });
        assert!(
            twenty < growth_max * one,
            "{method}: {one} fuel for one undo, {twenty} for twenty"
        );
    }
}

#[test]
fn what_finds_no_room_is_not_sent() {
    let module = load(&probe(), Optimize::None);
    let run = Delivery::start("essay.shout", NONE, &json!(3_300_000)).run(&module);
    assert!(run.result().unwrap_err().message.contains("no room"));
}

#[test]
fn a_table_that_was_kept_across_a_destroy_begins_its_actor_anew_or_fails() {
    let module = load(&probe(), Optimize::None);
    let mut folder = Actor::new(&module, "folder");
    folder.call("open", NONE).result().unwrap();
    let failure = folder.interrupt("note", "end").result().unwrap_err();
    assert!(failure.message.contains("does not exist"), "{failure:?}");

    let mut pad = Actor::new(&module, "pad");
    pad.interrupt("note", "end").result().unwrap();
    assert_eq!(pad.root(), json!({}));
}

#[test]
fn a_write_to_an_actor_that_its_handler_has_destroyed_fails() {
    let module = load(&probe(), Optimize::None);
    for with_row in [false, true] {
        let run = Delivery::start("tally.beginsAgain", NONE, &json!(with_row)).run(&module);
        assert!(run.result().unwrap_err().message.contains("was destroyed"));
    }
}

#[test]
fn a_new_object_cannot_be_assigned_over_an_actor_with_a_table() {
    let module = load(&probe(), Optimize::None);
    for root in [NONE, &json!({"count": 1, "names": [], "dials": []})] {
        let run = Delivery::start("tally.resets", root, NONE).run(&module);
        assert!(run.result().unwrap_err().message.contains("delete its rows"));
    }
}

#[test]
fn a_timer_in_a_first_value_is_set_once() {
    let module = load(&probe(), Optimize::None);
    let mut trial = Actor::new(&module, "trial");
    for method in ["visit", "visit", "end"] {
        trial.call(method, NONE).result().unwrap();
    }
    assert_eq!(trial.timers.len(), 1);

    // A handler that goes on after its actor's end does not make it begin again.
    trial.call("leave", NONE).result().unwrap();
    assert_eq!((trial.root(), trial.timers.len()), (Value::Null, 1));
}

#[test]
fn a_sleep_until_a_moment_that_has_passed_takes_no_time() {
    let run = Delivery::start("clock.nap", NONE, &json!(-200)).run(&load(&probe(), Optimize::None));
    let mut asks = run.asks.iter().map(|it| postcard::from_bytes(it));
    let first = asks.find(|it| *it != Ok(Ask::ReadTime)).unwrap();
    assert!(matches!(first, Ok(Ask::Sleep { duration_ms: 0 })), "{first:?}");
}

#[test]
fn a_locale_that_the_build_cannot_see_is_refused_and_not_ignored() {
    let module = load(&probe(), Optimize::None);
    let others = [
        (0, "toLocaleDateString"),
        (0, "toLocaleTimeString"),
        (5, "toLocaleUpperCase"),
        (5, "localeCompare"),
    ];
    for case in (0..5).map(|place| (place, "toLocaleString")).chain(others) {
        let result = Delivery::start("clock.inTurkish", NONE, &json!(case)).run(&module).result();
        assert!(format!("{result:?}").contains("no locales"), "{case:?}: {result:?}");
    }
}

#[test]
fn a_timer_is_cancelled_however_large_its_number() {
    let module = load(&probe(), Optimize::None);
    let mut clock = Actor::new(&module, "clock");
    let alarm = json!({"afterMs": 5, "label": "up"});
    let replaced = [(); 2].map(|()| clock.call("alarm", &alarm).result().unwrap());
    assert_eq!(replaced, [false, true]);
    assert_eq!(clock.root()["timer"], clock.timers[1]);
}

#[test]
fn a_map_from_rust_with_integer_keys_is_a_record() {
    let counts = serde_cbor_2::to_vec(&BTreeMap::from([(-1, 1), (300, 2)])).unwrap();
    let delivery = Delivery::start_encoded("shapes.names", NONE, &counts);
    assert_eq!(delivery.run(&load(&probe(), Optimize::None)).result(), Ok(json!(["-1", "300"])));
}

#[test]
fn a_union_takes_the_type_that_keeps_most_of_a_value() {
    let module = load(&probe(), Optimize::None);
    let run = |target, argument| Delivery::start(target, NONE, &argument).run(&module).result();
    let wrap = json!({"to": "b", "paper": "red", "bow": true});
    let orders = json!([{"item": "a", "wrap": wrap, "note": "c"}, {"item": "d", "note": "e"}]);
    let kept = Ok(json!([{"item": "a", "wrap": {"to": "b"}}, {"item": "d"}]));
    assert_eq!(
        [run("shapes.echo", orders), run("shapes.noted", json!(null))],
        [kept.clone(), kept]
    );
}

#[test]
fn assigning_a_new_table_fails_since_it_would_clear_no_rows() {
    let outcome =
        Delivery::start("shapes.replace", NONE, NONE).run(&load(&probe(), Optimize::None));
    let result = outcome.result();
    assert!(format!("{result:?}").contains("delete its rows"), "{result:?}");
}
