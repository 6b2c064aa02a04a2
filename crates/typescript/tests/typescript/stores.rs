//! What is confirmed as stored can be read again, and only the actor's own state is stored.

use crank_abi::FailureKind;
use crank_sandbox::{Module, Optimize};
use serde_json::{Value, json};

use crate::actor::Actor;
use crate::deliveries::load;
use crate::rig::{Delivery, probe};

const NONE: &Value = &Value::Null;

fn module() -> Module {
    load(&probe(), Optimize::Speed)
}

#[test]
fn a_second_object_of_an_actors_class_has_rows_of_its_own() {
    let module = module();
    let mut stall = Actor::new(&module, "stall");
    stall.call("set", &json!([1, 500])).result().unwrap();
    assert_eq!(stall.call("rehearse", NONE).result(), Ok(json!([10, false, [7, 6, 5, 4, 3, 2]])));
    stall.call("rehearseOnClone", NONE).result().unwrap_err();
    assert_eq!(stall.call("all", NONE).result(), Ok(json!([[1, 500]])));
}

#[test]
fn a_view_of_a_new_actor_sees_its_first_rows_and_writes_none() {
    let module = module();
    let mut stall = Actor::new(&module, "stall");
    let viewed = stall.call("all", NONE);
    assert_eq!((viewed.result(), viewed.asks.len()), (Ok(json!([[1, 10]])), 1));
    stall.call("set", &json!([2, 7])).result().unwrap();
    assert_eq!(stall.call("all", NONE).result(), Ok(json!([[1, 10], [2, 7]])));
}

#[test]
fn a_union_can_be_nested_as_deeply_as_any_value() {
    let module = module();
    let mut archive = Actor::new(&module, "archive");
    for _ in 0..62 {
        archive.call("amend", NONE).result().unwrap();
    }
    let refusal = archive.call("amend", NONE).result().unwrap_err();
    assert!(refusal.message.contains("more than 64 deep"), "{refusal:?}");
    archive.call("read", NONE).result().unwrap();
}

#[test]
fn fields_that_a_crank_could_not_afford_to_read_are_not_stored() {
    let module = module();
    for (count, price) in (1..24).flat_map(|it| [(it * 1000, json!(9.1)), (it * 2000, json!(9))]) {
        let mut archive = Actor::new(&module, "archive");
        let is_stored = archive.call("lay", &json!([count, price])).result().is_ok();
        assert!(is_stored || count > 2000, "{count} seats at {price}");
        assert_eq!(archive.call("read", NONE).result(), Ok(Value::Null), "{count} seats");
    }
}

#[test]
fn an_object_is_not_stored_without_what_it_hides() {
    let module = module();
    let mut archive = Actor::new(&module, "archive");
    let are_stored =
        [0, 1, 2, 3, 4, 5].map(|which| archive.call("note", &json!(which)).result().is_ok());
    assert_eq!(are_stored, [true, false, false, false, false, false]);
    assert_eq!(archive.call("noted", NONE).result(), Ok(json!({"paid": {"cents": 5}})));
}

#[test]
fn a_whole_float_is_no_integer() {
    let refusal = Delivery::start_encoded("archive.note", NONE, &[0xfb, 0, 0, 0, 0, 0, 0, 0, 0])
        .run(&module())
        .result();
    assert_eq!(refusal.unwrap_err().kind, FailureKind::BadArgument);
}

#[test]
fn a_condition_holds_once_its_own_handler_has_changed_a_field_back() {
    let module = module();
    let mut archive = Actor::new(&module, "archive");
    // The first call finds the actor new, and the second finds it stored.
    for method in ["takeTurnsByLock", "takeTurns"] {
        assert_eq!(archive.call(method, NONE).result(), Ok(json!(true)));
        assert_eq!(archive.replies, 0, "{method} has slept until its timeout");
    }
}

#[test]
fn the_longest_response_can_be_read_as_json() {
    let module = module();
    for id in [7, u64::MAX] {
        let row =
            json!({"id": id, "note": "\\\":12345678901234567890,", "price": 10.5, "ok": true});
        let row = if id == 7 { json!({"id": id, "symbol": "ACME", "price": 10.5}) } else { row };
        let count = (255 << 10) / (row.to_string().len() + 1);
        let body = Value::from(vec![row.clone(); count]).to_string();
        let reply = json!({"response": {"status": 200, "headers": [], "body": body}});
        let task = Delivery::start("archive.download", NONE, NONE).run(&module);
        let read = Delivery::resume("archive", NONE, &task, &reply).run(&module);
        assert_eq!(read.result(), Ok(json!([count, row])));
    }
}

fn download(module: &Module, body: &str) -> Option<Value> {
    let reply = json!({"response": {"status": 200, "headers": [], "body": body}});
    let task = Delivery::start("archive.download", NONE, NONE).run(module);
    Delivery::resume("archive", NONE, &task, &reply).run(module).result().ok()
}

#[test]
fn a_long_integer_is_found_among_the_most_values_that_a_response_can_have() {
    let module = module();
    let unread = ["1", "0.5", r#""""#, "[]", "{}", "[1,2]", r#"{"a":1}"#, "9007199254740993"]
        .into_iter()
        .filter(|item| {
            let count = (255 << 10) / (item.len() + 1);
            let body = format!("[{}[{}]]", format!("{item},").repeat(count), u64::MAX);
            download(&module, &body) != Some(json!([count + 1, [u64::MAX]]))
        });
    assert_eq!(Vec::from_iter(unread), [""; 0]);
}

#[test]
fn only_the_long_integers_of_a_response_are_read_otherwise_than_by_json_parse() {
    let module = module();
    for item in [
        r#"{"é\\": -9007199254740993, "b": "\", 9007199254740993,", "c": [[9007199254740991 ]]}"#,
        r#"[{"a": [9007199254740993], "a": null}, {"__proto__": 9007199254740993}]"#,
        r#"{"a": 9007199254740992, "b": [true, {}, 9007199254740995], "\u0061": 9007199254740993}"#,
        "[0.50000000000000000000, 5000000000000000000e-19, 5E-0000000000000000001]",
    ] {
        let expected: Value = serde_json::from_str(item).unwrap();
        assert_eq!(download(&module, &format!("[{item}]")), Some(json!([1, expected])));
    }
    for faulty in ["[09007199254740993]", "[{9007199254740993: 1}]", "[9007199254740993"] {
        assert_eq!(download(&module, faulty), None);
    }
}

#[test]
fn a_table_is_no_part_of_its_objects_value() {
    let shown = Actor::new(&module(), "stall").call("show", NONE).result();
    assert_eq!(shown, Ok(json!(vec![json!({"discount": 5}); 3])));
}

#[test]
fn rows_in_memory_are_not_sorted_anew_for_each_page() {
    assert_eq!(Actor::new(&module(), "stall").call("rehearseMuch", NONE).result(), Ok(json!(2)));
}

#[test]
fn a_row_that_grows_after_a_wait_stays_readable() {
    let module = module();
    let mut archive = Actor::new(&module, "archive");
    while archive.call("append", NONE).result().is_ok() {}
    assert_eq!(archive.replies, 1, "the read has failed, and not the write");
    assert!(archive.call("count", NONE).result().unwrap().as_u64() >= Some(1000));
}
