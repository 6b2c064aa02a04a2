//! What waits at a node that is stopped or suspended does not run as new when that node wakes.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use crank_client::{Method, Request};
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::mishaps::{Mishap, Mishaps};
use crate::stage::{body, crank, setup};

const SLEEPER: u64 = 3;
const TRADE: &str = r#"{"qty": 1, "price": 10}"#;
const WAYS: [&str; 5] = ["kept", "half-read", "not-accepted", "stream", "behind-a-full-window"];

fn connect(cluster: &Cluster) -> TcpStream {
    TcpStream::connect(cluster.node(SLEEPER).url.trim_start_matches("http://")).unwrap()
}

/// A connection that the node has accepted, and answered on.
fn kept(cluster: &Cluster) -> TcpStream {
    let mut socket = connect(cluster);
    socket.write_all(b"HEAD /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    read_head(&mut socket);
    socket
}

fn read_head(socket: &mut TcpStream) {
    let (mut head, mut byte) = (Vec::new(), [0]);
    while !head.ends_with(b"\r\n\r\n") {
        socket.read_exact(&mut byte).unwrap();
        head.extend(byte);
    }
}

fn post(path: &str, body: &str) -> String {
    let headers =
        format!("Host: localhost\r\nIdempotency-Key: once\r\nContent-Length: {}", body.len());
    format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}")
}

fn stream(cluster: &Cluster) -> TcpStream {
    let mut socket = connect(cluster);
    let head = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
    socket.write_all(head.as_bytes()).unwrap();
    read_head(&mut socket);
    socket
}

/// Sends the rest of a request, and returns once the node has finished with the connection.
fn finish(mut socket: TcpStream, rest: String) -> thread::JoinHandle<()> {
    // What is small must be in the node's socket before it wakes.
    let (first, rest) = rest.split_at(rest.len().min(4096));
    socket.write_all(first.as_bytes()).unwrap();
    let rest = rest.to_owned();
    thread::spawn(move || {
        let _ = socket.write_all(rest.as_bytes());
        let _ = socket.shutdown(Shutdown::Write);
        let _ = socket.read_to_end(&mut Vec::new());
    })
}

fn call(cluster: &Cluster, (actor_type, id): (&str, &str), method: &str, args: Value) {
    cluster.send(&Request::call(actor_type, id, method).args(&args).unwrap()).unwrap();
}

pub fn wait_until_forgotten(cluster: &mut Cluster, answer: &Value) {
    let request = format!("/v1/requests/{}", answer["request"].as_str().unwrap());
    let is_forgotten = |cluster: &Cluster| {
        // Keys age only while their kernel is in use.
        let _ = cluster.http(1, (Method::POST, "/v1/actors/firm/a/open"), &[], r#"{"cash": 1}"#);
        (cluster.get(1, &request).ok()?.status == 404).then_some(())
    };
    cluster.wait_for("the keys to be forgotten", is_forgotten).unwrap();
}

fn no_trade_settles_twice(is_suspended: bool) {
    let mut cluster = setup(3, 1).flags(["--key-window-ms", "4000"]).start().unwrap();
    let mishaps = is_suspended.then(|| Mishaps::of(&mut cluster, SLEEPER));
    for firm in ["a", "b"] {
        call(&cluster, ("firm", firm), "open", json!({"cash": 1000, "holdings": {"X": 100}}));
    }
    for way in WAYS {
        call(
            &cluster,
            ("contract", way),
            "open",
            json!({"buyer": "a", "seller": "b", "symbol": "X"}),
        );
    }
    let path = |way: &str| format!("/v1/actors/contract/{way}/settle");
    let line = |way: &str, blanks: usize| {
        let call =
            format!(r#""type": "contract", "id": "{way}", "method": "settle", "args": {TRADE}"#);
        let lines =
            format!("{}{{{call}, \"key\": \"once\"}}\n", format!("{:1023}\n", "").repeat(blanks));
        format!("{:x}\r\n{lines}\r\n0\r\n\r\n", lines.len())
    };
    let (whole, mut half, streams) =
        (kept(&cluster), kept(&cluster), [(); 2].map(|()| stream(&cluster)));
    let halved = post(&path(WAYS[1]), TRADE);
    let (begun, rest) = halved.split_at(halved.len() - 3);
    half.write_all(begun.as_bytes()).unwrap();

    cluster.pause(&[SLEEPER]).unwrap();
    let paused = Instant::now();
    let [short, long] = streams;
    let senders = [
        finish(whole, post(&path(WAYS[0]), TRADE)),
        finish(half, rest.to_owned()),
        finish(connect(&cluster), post(&path(WAYS[2]), TRADE)),
        finish(short, line(WAYS[3], 0)),
        finish(long, line(WAYS[4], 32 << 10)),
    ];
    let mut last = Value::Null;
    for way in WAYS {
        let repeat = |cluster: &Cluster| {
            let answer =
                cluster.http(1, (Method::POST, &path(way)), &[("idempotency-key", "once")], TRADE);
            answer.ok()?.json::<Value>().ok()
        };
        last = cluster.wait_for("the repeat to settle", repeat).unwrap();
    }
    wait_until_forgotten(&mut cluster, &last);

    mishaps.inspect(|it| {
        it.set(Mishap::SteadyClockBehindSeconds, paused.elapsed().as_secs() as i64 + 1)
    });
    cluster.resume(&[SLEEPER]).unwrap();
    senders.into_iter().for_each(|sender| sender.join().unwrap());
    let settles_anew = |cluster: &Cluster| {
        let answer =
            cluster.http(SLEEPER, (Method::POST, "/v1/actors/firm/a/open"), &[], r#"{"cash": 1}"#);
        (answer.ok()?.status == 422).then_some(())
    };
    cluster.wait_for("the node to take new calls", settles_anew).unwrap();
    let count = |way| {
        let summary: Value = cluster.result(&Request::view("contract", way, "summary")).unwrap();
        (way, summary["settled_count"].as_u64().unwrap())
    };
    assert_eq!(WAYS.map(count), WAYS.map(|way| (way, 1)));
}

#[test]
fn a_trade_that_waited_at_a_paused_node_does_not_settle_again() {
    no_trade_settles_twice(false);
}

#[test]
fn a_trade_that_waited_at_a_suspended_node_does_not_settle_again() {
    no_trade_settles_twice(true);
}

#[test]
fn a_trade_that_waited_in_a_stream_which_the_node_did_not_read_does_not_settle_again() {
    let mut cluster = setup(3, 1).flags(["--key-window-ms", "4000"]).start().unwrap();
    for firm in ["a", "b"] {
        call(&cluster, ("firm", firm), "open", json!({"cash": 1000, "holdings": {"X": 100}}));
    }
    call(&cluster, ("contract", "c"), "open", json!({"buyer": "a", "seller": "b", "symbol": "X"}));
    // The refusals of the first lines are more than may be left unread.
    let trade = format!(r#""type": "contract", "id": "c", "method": "settle", "args": {TRADE}"#);
    let lines = format!("{}{{{trade}, \"key\": \"once\"}}\n", "x\n".repeat(500_000));
    let mut socket = stream(&cluster);
    let mut writer = socket.try_clone().unwrap();
    let sender = thread::spawn(move || {
        let _ = writer.write_all(format!("{:x}\r\n{lines}\r\n0\r\n\r\n", lines.len()).as_bytes());
        let _ = writer.shutdown(Shutdown::Write);
    });

    let repeat = |cluster: &Cluster| {
        let path = "/v1/actors/contract/c/settle";
        let answer = cluster.http(1, (Method::POST, path), &[("idempotency-key", "once")], TRADE);
        answer.ok()?.json::<Value>().ok()
    };
    let settled = cluster.wait_for("the repeat to settle", repeat).unwrap();
    wait_until_forgotten(&mut cluster, &settled);
    let _ = std::io::copy(&mut socket, &mut std::io::sink());
    sender.join().unwrap();
    let summary: Value = cluster.result(&Request::view("contract", "c", "summary")).unwrap();
    assert_eq!(summary["settled_count"], 1);
}

#[test]
fn a_trade_that_waited_behind_other_requests_on_its_connection_does_not_settle_again() {
    let mut cluster = setup(3, 1).flags(["--key-window-ms", "4000"]).start().unwrap();
    for firm in ["a", "b"] {
        call(&cluster, ("firm", firm), "open", json!({"cash": 1000, "holdings": {"X": 100}}));
    }
    call(&cluster, ("contract", "c"), "open", json!({"buyer": "a", "seller": "b", "symbol": "X"}));
    // The answers to the first requests are more than the sockets hold, and are not read yet.
    let path = "/v1/actors/contract/c/settle";
    let ahead = "GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(500);
    let mut socket = kept(&cluster);
    socket.write_all((ahead + &post(path, TRADE)).as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();

    let repeat = |cluster: &Cluster| {
        let answer = cluster.http(1, (Method::POST, path), &[("idempotency-key", "once")], TRADE);
        answer.ok()?.json::<Value>().ok()
    };
    let settled = cluster.wait_for("the repeat to settle", repeat).unwrap();
    wait_until_forgotten(&mut cluster, &settled);
    let _ = std::io::copy(&mut socket, &mut std::io::sink());
    let summary: Value = cluster.result(&Request::view("contract", "c", "summary")).unwrap();
    assert_eq!(summary["settled_count"], 1);
}

#[test]
fn a_command_that_waited_at_a_paused_node_is_not_carried_out() {
    let mut cluster = setup(3, 1).start().unwrap();
    crank(&cluster, &["vat", "pause", "firm/ada"]);
    let policy = body(&cluster.get(1, "/v1/policy").unwrap(), 200);
    let socket = kept(&cluster);
    cluster.pause(&[SLEEPER]).unwrap();
    let senders = [
        finish(socket, post("/v1/vats/resume", r#"{"vat": "firm/ada"}"#)),
        finish(connect(&cluster), post("/v1/policy", r#"{"heal_after_s": 12345}"#)),
    ];
    // This is the fault's length, and no wait for a condition.
    thread::sleep(Duration::from_secs(2));
    cluster.resume(&[SLEEPER]).unwrap();
    senders.into_iter().for_each(|sender| sender.join().unwrap());
    cluster.wait_until_serving().unwrap();
    assert_eq!(crank(&cluster, &["vat", "list"])["paused"][0]["vat"], "firm/ada");
    assert_eq!(body(&cluster.get(SLEEPER, "/v1/policy").unwrap(), 200), policy);
}

#[test]
fn an_intervention_that_a_paused_node_did_not_answer_is_not_carried_out() {
    let mut cluster = setup(3, 1).flags(["--allow-faults"]).start().unwrap();
    cluster.pause(&[SLEEPER]).unwrap();
    let path = format!("/v1/nodes/{SLEEPER}/kernels/0/panic");
    assert_ne!(cluster.http(1, (Method::POST, &path), &[], "").unwrap().status, 200);
    cluster.resume(&[SLEEPER]).unwrap();
    call(&cluster, ("firm", "a"), "open", json!({"cash": 1}));
    cluster.wait_until_serving().unwrap();
    assert!(!cluster.log(SLEEPER).unwrap().contains("an operator intervenes"));
}
