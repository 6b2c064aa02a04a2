//! A change to an object that was put in a field before a wait is never lost in silence.
//!
//! Conflicts between deliveries are tested on real kernels, in `crates/kernel/tests/kernel/awaits.rs`.

use crank_sandbox::Optimize;
use serde_json::{Value, json};

use crate::actor::Actor;
use crate::rig::probe;

#[test]
fn all_that_is_stored_before_a_wait_is_frozen_or_refused() {
    let module = crank_code_cache::sandbox(Optimize::None).unwrap().load(&probe()).unwrap();
    let ways = ["inherited", "hidden", "proxy", "prototype", "item", "entry", "optional"];
    for way in ways.into_iter().chain(["proxy gains", "revocable gains", "prototype gains"]) {
        let mut gauge = Actor::new(&module, "gauge");
        let result = gauge.call("stores", &json!(way)).result();
        assert!(format!("{result:?}").contains("put a plain copy"), "{way}: {result:?}");
        assert_eq!(gauge.root(), Value::Null, "{way}");
    }

    let mut gauge = Actor::new(&module, "gauge");
    let result = gauge.call("frozenInPart", &Value::Null).result();
    assert!(format!("{result:?}").contains("from `this` again"), "{result:?}");

    for method in ["besideOthers", "neverWaits"] {
        gauge.call(method, &Value::Null).result().unwrap();
    }
    assert_eq!(gauge.root()["dials"], json!([{"level": 1}, {"level": 2}]));
    assert_eq!(gauge.root()["dial"], json!({"level": 3}));
}
