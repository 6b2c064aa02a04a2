//! What leaves a handler is what it wrote, in that order.

use crank_abi::{Ask, HttpRequest};
use crank_sandbox::{Optimize, Sandbox};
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

#[test]
fn no_message_overtakes_a_call_that_was_awaited_before_it() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    for (way, count) in [
        ("awaitThenSend", 4),
        ("allThenSend", 3),
        ("mixed", 6),
        ("nested", 4),
        ("writtenEarly", 4),
        ("undone", 5),
    ] {
        let first = Delivery::start("post.count", &Value::Null, &json!(way)).run(&module);
        let numbers = Vec::from_iter(first.asks.iter().filter_map(|ask| number(ask)));
        assert_eq!(numbers, Vec::from_iter(1..=count), "{way}");
        Actor::new(&module, "post").call("count", &json!(way)).result().unwrap();
    }
    let late = Actor::new(&module, "post").call("count", &json!("overtaken"));
    assert!(late.result().unwrap_err().message.contains("write `.note(..).then()`"));
}

#[test]
fn a_request_is_not_sent_with_less_than_its_body_holds() {
    let module = Sandbox::new(Optimize::None).unwrap().load(&probe()).unwrap();
    let put = |body| Delivery::start("post.put", &Value::Null, &json!(body)).run(&module);
    for body in ["map", "set", "iterator", "promise", "call", "buffer", "nan", "date"] {
        assert!(put(body).result().unwrap_err().message.contains("JSON"), "{body}");
    }
    let asks = put("fits").asks;
    let Ok(Ask::Fetch(request)) = postcard::from_bytes(&asks[0]) else { panic!("{asks:?}") };
    let request: HttpRequest = serde_cbor_2::from_slice(request).unwrap();
    assert_eq!(request.body, r#"{"body":[[1,2],[1,null,2],5,"1970-01-01T00:00:00.000Z",{}]}"#);
}
