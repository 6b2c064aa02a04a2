//! What leaves a handler is what it wrote, in that order.

use crank_abi::{Ask, HttpRequest};
use crank_sandbox::{Module, Optimize};
use serde_json::{Value, json};

use crate::actor::Actor;
use crate::rig::{Delivery, probe};

fn number(ask: &[u8]) -> Option<u8> {
    match postcard::from_bytes(ask).unwrap() {
        Ask::Send(it) | Ask::Call { message: it, .. } | Ask::Undo(it) | Ask::AttachUndo(it) => {
            serde_cbor_2::from_slice(it.argument).ok()
        }
        _ => None,
    }
}

/// The numbers that a way's first crank sends, in the order in which they leave.
fn sent(module: &Module, way: &str) -> Vec<u8> {
    let first = Delivery::start("post.count", &Value::Null, &json!(way)).run(module);
    first.asks.iter().filter_map(|ask| number(ask)).collect()
}

#[test]
fn no_message_overtakes_one_that_was_sent_or_awaited_before_it() {
    let module = crank_code_cache::sandbox(Optimize::None).unwrap().load(&probe()).unwrap();
    for (way, count) in [
        ("sendThenRace", 2),
        ("secondInList", 2),
        ("awaitThenSend", 4),
        ("allThenSend", 3),
        ("mixedWithThen", 6),
        ("writtenEarly", 4),
        ("looked", 2),
        ("read", 2),
        ("undone", 5),
    ] {
        assert_eq!(sent(&module, way), Vec::from_iter(1..=count), "{way}");
        Actor::new(&module, "post").call("count", &json!(way)).result().unwrap();
    }
}

#[test]
fn a_list_may_hold_calls_beside_a_request_or_an_undo() {
    let module = crank_code_cache::sandbox(Optimize::None).unwrap().load(&probe()).unwrap();
    for (way, count) in [("withRequest", 2), ("overtaken", 4)] {
        assert_eq!(sent(&module, way).len(), count, "{way}");
    }
}

#[test]
fn a_list_of_calls_and_helpers_is_sent_in_the_order_written() {
    let module = crank_code_cache::sandbox(Optimize::None).unwrap().load(&probe()).unwrap();
    for (way, count) in
        [("mixed", 6), ("nested", 4), ("overtaken", 4), ("spread", 6), ("untyped", 3)]
    {
        assert_eq!(sent(&module, way), Vec::from_iter(1..=count), "{way}");
    }
}

#[test]
fn a_request_is_not_sent_with_less_than_its_body_holds() {
    let module = crank_code_cache::sandbox(Optimize::None).unwrap().load(&probe()).unwrap();
    let put = |body| Delivery::start("post.put", &Value::Null, &json!(body)).run(&module);
    for body in ["map", "set", "iterator", "promise", "call", "buffer", "private", "nan", "date"] {
        assert!(put(body).result().unwrap_err().message.contains("JSON"), "{body}");
    }
    for (body, json) in [
        ("bigint", "9007199254740993"),
        ("iterable", r#"{"items":[1]}"#),
        ("fits", r#"[[1,2],[1,null,2],5,"1970-01-01T00:00:00.000Z",{}]"#),
    ] {
        let asks = put(body).asks;
        let Ok(Ask::Fetch(request)) = postcard::from_bytes(&asks[0]) else { panic!("{asks:?}") };
        let request: HttpRequest = serde_cbor_2::from_slice(request).unwrap();
        assert_eq!(request.body, format!(r#"{{"body":{json}}}"#));
    }
}

#[test]
fn only_the_apps_own_words_name_a_secret() {
    let module = crank_code_cache::sandbox(Optimize::None).unwrap().load(&probe()).unwrap();
    let memo = "{{secret:pay}}";
    let asks = Delivery::start("post.sign", &Value::Null, &json!(memo)).run(&module).asks;
    let Ok(Ask::Fetch(request)) = postcard::from_bytes(&asks[0]) else { panic!("{asks:?}") };
    let request: HttpRequest = serde_cbor_2::from_slice(request).unwrap();
    assert_eq!(json!(request.headers), json!([["memo", memo]]));
    let (key, bearer) = (json!({"secret": "pay"}), json!({"text": "Bearer "}));
    let expected =
        json!([["key", [{"text": memo}, key]], ["literal", [bearer, key, {"text": ""}]]]);
    assert_eq!(json!(request.secret_headers), expected);
}
