//! A token hears only the events that its scopes take in, and only while it is good.

use std::io::{BufRead, BufReader, Write};

use serde_json::json;

use super::{Token, connect};
use crate::events::{frames, perform, puppets};
use crate::stage::{CALM, crank};

#[test]
fn a_token_hears_only_its_own_events_and_only_until_it_is_revoked() {
    let cluster = puppets(3, 1).flags(["--secure"]).flags(CALM).start().unwrap();
    let emit = |puppet, topic| cluster.send(&perform(puppet, json!([{"Emit": topic}]))).unwrap();
    let token = Token::new(&cluster, "--principal ann --scope puppet/ann/* --scope puppet/*/@news");
    let caller = Token::new(&cluster, "--principal cy --scope puppet/*/perform");
    for (puppet, topic) in [("ann", "own"), ("bob", "secret"), ("bob", "news"), ("bob", "perform")]
    {
        emit(puppet, topic);
    }
    let heard = |token: &Token, query: &str| {
        let body = token.get(&cluster, 2, &format!("/v1/events?kernel=0&follow=false{query}")).body;
        assert!(
            body.ends_with(b"id: 4\n\n: end\n\n"),
            "its cursor moves past what it may not hear"
        );
        frames(&body).iter().map(|event| event["topic"].clone()).collect::<Vec<_>>()
    };
    assert_eq!(heard(&token, ""), ["own", "news"]);
    assert_eq!(heard(&token, "&id=bob&topic=secret"), [""; 0]);
    assert_eq!(heard(&caller, ""), [""; 0]);

    let mut stream = connect(&cluster, 3);
    let head = "GET /v1/events?kernel=0&after=4 HTTP/1.1\r\nhost: node";
    write!(stream, "{head}\r\nauthorization: Bearer {}\r\n\r\n", token.text).unwrap();
    let lines = BufReader::new(stream).lines().map_while(Result::ok).take_while(|line| line != "0");
    let mut data = lines.flat_map(|line| frames(line.as_bytes()));
    emit("bob", "secret");
    emit("ann", "live");
    assert_eq!(data.next().unwrap()["topic"], "live");
    crank(&cluster, &["token", "revoke", &token.id]);
    assert_eq!(data.next().unwrap()["code"], "token_revoked");
    assert_eq!(data.next(), None);
}
