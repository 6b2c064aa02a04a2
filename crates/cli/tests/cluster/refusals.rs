//! A client says `refused` only if no attempt of the call can have been saved, whoever made it.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::thread;
use std::time::Duration;

use crank_client::Request;
use crank_client::api::Outcome::{Refused, Unknown};
use serde_json::{Value, json};

use crate::stage::setup;

fn open(firm: &str) -> Request {
    Request::call("firm", firm, "open").args(&json!({"cash": 5})).unwrap()
}

#[test]
fn a_refusal_says_nothing_of_another_send_with_the_same_key() {
    let mut cluster = setup(3, 1).start().unwrap();
    let crank_call = |cluster: &crank_harness::Cluster, argument: &str, flags: &[&str]| {
        let mut crank = cluster.crank();
        let output =
            crank.args(["call", "firm/a", "open", argument, "--json"]).args(flags).output();
        let said: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        json!([said["outcome"], said["code"]])
    };
    let (saved, unsent) = (open("a"), open("b"));
    cluster.send(&saved.clone()).unwrap();
    let (key, cash) = (saved.idempotency_key().unwrap(), r#"{"cash": 5}"#);
    let expired = "00000000-0001-7000-8000-000000000000";
    assert_eq!(crank_call(&cluster, cash, &["--key", expired]), json!(["unknown", "key_expired"]));
    assert_eq!(crank_call(&cluster, "7", &["--key", key]), json!(["refused", "key_conflict"]));
    assert_eq!(crank_call(&cluster, "7", &["--key", "new"]), json!(["refused", "bad_argument"]));

    cluster.kill(&cluster.all()).unwrap();
    assert_eq!(crank_call(&cluster, cash, &[]), json!(["refused", "unreachable"]));
    assert_eq!(crank_call(&cluster, cash, &["--key", key]), json!(["unknown", "unreachable"]));
    let send = |cluster: &crank_harness::Cluster, request: &Request| {
        let briefly = async |client: &crank_client::Client| {
            client.with_timeout(Duration::from_millis(200)).send(request).await.unwrap_err()
        };
        cluster.with_client(briefly)
    };
    // An attempt on a stream that has yet to be found broken may have left.
    let is_refused = |cluster: &_| (send(cluster, &open("c")).outcome() == Refused).then_some(());
    cluster.wait_for("the client to lose every node", is_refused).unwrap();
    let outcomes =
        [&saved, &open("a").key(key), &unsent, &unsent].map(|it| send(&cluster, it).outcome());
    assert_eq!(outcomes, [Unknown, Unknown, Refused, Refused]);
}

#[test]
fn a_refusal_says_nothing_of_an_earlier_try_of_an_operators_command() {
    let outcome_after = |answers: &'static [(u16, &str)]| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            // The first request is the probe of `/healthz`.
            let answers = [(200, "")].iter().chain(answers);
            for ((status, outcome), socket) in answers.zip(listener.incoming().flatten()) {
                let mut lines = BufReader::new(&socket).lines().map_while(Result::ok);
                lines.find(String::is_empty);
                let body = json!({"status": status, "code": "c", "outcome": outcome, "detail": ""});
                let head =
                    format!("HTTP/1.1 {status} X\r\ncontent-length: {}", body.to_string().len());
                write!(&socket, "{head}\r\nconnection: crank-direct\r\n\r\n{body}").unwrap();
                lines.for_each(drop);
            }
        });
        let mut crank = Command::new(env!("CARGO_BIN_EXE_crank"));
        crank.args(["replicas", "3", "--json", "--timeout-ms", "600000", "--url", &url]);
        let said: Value = serde_json::from_slice(&crank.output().unwrap().stdout).unwrap();
        json!([said["outcome"], said["code"]])
    };
    assert_eq!(outcome_after(&[(503, "refused"), (403, "refused")]), json!(["refused", "c"]));
    assert_eq!(outcome_after(&[(504, "unknown"), (403, "refused")]), json!(["unknown", "c"]));
}
