//! Work that a handler has begun runs to its end before the caller is answered.

use crank_abi::Ask;
use crank_sandbox::{Module, Optimize};
use serde_json::{Value, json};

use crate::actor::Actor;
use crate::rig::{Outcome, probe};

/// Gives how often the actor was debited, how many replies it took, and its last crank.
fn run(module: &Module, method: &str) -> (Value, u32, Outcome) {
    let mut errand = Actor::new(module, "errand");
    let last = errand.call(method, &Value::Null);
    (errand.root()["debits"].clone(), errand.replies, last)
}

#[test]
fn a_handler_is_answered_for_only_once_all_its_work_has_ended() {
    let module = crank_code_cache::sandbox(Optimize::None).unwrap().load(&probe()).unwrap();
    for (method, debits, replies, result) in [
        ("caught", 1, 1, json!("caught")),
        ("each", 2, 2, json!([])),
        ("later", 1, 2, json!(null)),
        ("laterOrNever", 1, 2, json!(null)),
        ("outrun", 1, 2, json!(null)),
        ("inTime", 1, 1, json!(null)),
    ] {
        let (debited, taken, last) = run(&module, method);
        assert_eq!(
            (debited, taken, last.result()),
            (debits.into(), replies, Ok(result)),
            "{method}"
        );
    }

    let (debited, _, last) = run(&module, "passOn");
    let last_ask = postcard::from_bytes(last.asks.last().unwrap());
    assert!(debited == 1 && matches!(last_ask, Ok(Ask::Forward(_))), "{debited}, {last_ask:?}");
    for (method, words) in [("failLater", "too late"), ("disown", "await that first")] {
        let failure = run(&module, method).2.result().unwrap_err();
        assert!(failure.message.contains(words), "{failure:?}");
    }
}
