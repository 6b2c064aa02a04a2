//! What an independent attempt to break in got away with. See `journal/break-in.md`.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::time::Instant;

use crank_client::Method;
use crank_harness::Cluster;
use serde_json::{Value, json};

use super::{Stream, Tls, Token, connect, dial_with, open_market, refusal, start, trusting};
use crate::stage::{CALM, body, crank};

/// An HTTP/2 client that gives the node no room to send a single byte of any answer's body.
struct Deaf {
    connection: Tls,
    next_stream: u32,
}

const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;

impl Deaf {
    fn connect(cluster: &Cluster) -> Self {
        let mut config = trusting(cluster).with_no_client_auth();
        config.alpn_protocols = vec![b"h2".into()];
        let mut connection = dial_with(&cluster.node(1).url, config);
        connection.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
        let no_window = [0, 4, 0, 0, 0, 0];
        connection.write_all(&frame(SETTINGS, 0, 0, &no_window)).unwrap();
        Self { connection, next_stream: 1 }
    }

    fn get(&mut self, path: &str, token: &Token, times: u32) {
        let bearer = format!("Bearer {}", token.text);
        let head = [
            (":method", "GET"),
            (":scheme", "https"),
            (":authority", "node"),
            (":path", path),
            ("authorization", &bearer),
        ];
        let head = head.map(|(name, value)| [vec![0], literal(name), literal(value)].concat());
        let (head, is_whole) = (head.concat(), 0b101);
        let streams = (0..times).map(|count| self.next_stream + 2 * count);
        let frames: Vec<_> = streams.flat_map(|it| frame(HEADERS, is_whole, it, &head)).collect();
        self.next_stream += 2 * times;
        // Where the node has hung up, the next read says so.
        let _ = self.connection.write_all(&frames);
    }

    /// Waits for the head of an answer. False if the node hangs up instead.
    fn hears_a_head(&mut self) -> bool {
        let mut next_kind = || {
            let mut start = [0; 9];
            self.connection.read_exact(&mut start)?;
            let length = u32::from_be_bytes([0, start[0], start[1], start[2]]);
            self.connection.read_exact(&mut vec![0; length as usize]).map(|()| start[3])
        };
        loop {
            match next_kind() {
                Ok(HEADERS) => return true,
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => panic!("it is still open"),
                Err(_) => return false,
            }
        }
    }
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A string of under 16 KiB, as HPACK has it.
fn literal(text: &str) -> Vec<u8> {
    let length = match text.len().checked_sub(127) {
        None => vec![text.len() as u8],
        Some(rest) => vec![127, rest as u8 | 128, (rest >> 7) as u8],
    };
    [&length, text.as_bytes()].concat()
}

#[test]
fn a_stranger_cannot_pile_up_answers_in_a_node() {
    let cluster = start(3, &[]);
    let mut stranger = Deaf::connect(&cluster);
    let ask = || {
        stranger.get("/nothing", &Token::forged("none"), 1);
        stranger.hears_a_head().then_some(())
    };
    let answers = std::iter::from_fn(ask).take(1000).count();
    assert!((1..200).contains(&answers), "{answers} answers wait in its memory");
}

#[test]
fn a_principal_cannot_pile_up_refusals_either() {
    let cluster = start(3, &[]);
    let (token, mut open) = (Token::of_firm(&cluster, "a", ""), Vec::new());
    let is_cut_off = (0..10).any(|_| {
        let mut client = Deaf::connect(&cluster);
        let mut hears = |times| {
            client.get("/v1/revocations", &token, times);
            (0..times).all(|_| client.hears_a_head())
        };
        let is_heard = hears(1) && (0..20).all(|_| hears(100));
        open.push(client);
        !is_heard
    });
    assert!(is_cut_off && open.len() > 1, "after {} connections", open.len());
    assert_eq!(token.get(&cluster, 1, "/v1/token").status, 200);
}

#[test]
fn a_thief_cannot_hold_a_principals_places_once_the_stolen_token_is_revoked() {
    let mut cluster = start(3, &[]);
    let (own, stolen) = (Token::of_firm(&cluster, "a", ""), Token::of_firm(&cluster, "b", ""));
    let mut thief = Deaf::connect(&cluster);
    thief.get("/v1/token", &own, 1);
    assert!(thief.hears_a_head());
    let renewed = Token::of_firm(&cluster, "b", "");
    let is_shut_out = || {
        let answer = renewed.get(&cluster, 1, "/v1/token");
        answer.status == 429 && String::from_utf8_lossy(&answer.body).contains("unanswered")
    };
    while !is_shut_out() {
        thief.get("/v1/token", &stolen, 50);
        assert!((0..50).all(|_| thief.hears_a_head()));
    }

    crank(&cluster, &["token", "revoke", &stolen.id]);
    assert!(!thief.hears_a_head());
    let is_let_in = |it: &Cluster| (renewed.get(it, 1, "/v1/token").status == 200).then_some(());
    cluster.wait_for("its places to be free", is_let_in).unwrap();
}

#[test]
fn a_body_weighs_the_same_if_it_does_not_say_how_long_it_is() {
    let cluster = start(3, &[]);
    open_market(&cluster);
    let token = Token::of_firm(&cluster, "a", "--rate 4");
    // Eight requests' worth, which is two seconds of the rate.
    let trade = format!(r#"{{"qty": 0, "price": 1}}{}"#, " ".repeat(7 * (16 << 10)));
    let passes = || {
        let mut connection = connect(&cluster, 1);
        let head = "POST /v1/actors/contract/ab/settle HTTP/1.1\r\ntransfer-encoding: chunked";
        let (bearer, length) = (format!("authorization: Bearer {}", token.text), trade.len());
        let request = format!("{head}\r\n{bearer}\r\n\r\n{length:x}\r\n{trade}\r\n0\r\n\r\n");
        connection.write_all(request.as_bytes()).unwrap();
        !BufReader::new(connection).lines().next().unwrap().unwrap().contains("429")
    };
    let began = Instant::now();
    let passed = (0..8).filter(|_| passes()).count();
    let earned = 1.0 + (1.0 + began.elapsed().as_secs_f64()) / 2.0;
    assert!(passed > 0 && passed as f64 <= earned, "{passed} passed, of {earned} earned");
}

#[test]
fn an_operator_neither_reads_nor_calls_actors() {
    let cluster = start(3, &[]);
    open_market(&cluster);
    let operator = Token::new(&cluster, "--principal night-shift --role operator");
    assert_eq!(refusal(&operator.get(&cluster, 1, "/v1/state/firm/a"), 403), "forbidden");
    let resolve = |remedy: Value| {
        let request = (Method::POST, "/v1/kernels/0/incidents/1/resolve");
        operator.send(&cluster, 1, request, &json!({"remedy": remedy}).to_string())
    };
    let mint = json!({"type": "firm", "id": "mine", "method": "open", "args": {"cash": 1_000_000}});
    assert_eq!(refusal(&resolve(json!({"call": mint})), 403), "forbidden");
    assert_eq!(refusal(&resolve(json!("retry")), 404), "unknown_incident");
}

#[test]
fn a_trade_that_a_firm_cannot_cover_tells_it_nothing_of_the_other() {
    let cluster = start(3, &[]);
    open_market(&cluster);
    let reasons = |firm, trades: [(u64, u64); 2]| {
        let mut stream = Stream::open(&cluster, 1, &Token::of_firm(&cluster, firm, "")).unwrap();
        trades.map(|(qty, price)| {
            let args = json!({"qty": qty, "price": price});
            let line = json!({"type": "contract", "id": "ab", "method": "settle", "args": args});
            stream.ask(&line).unwrap()["result"]["reason"].as_str().unwrap().to_owned()
        })
    };
    // The other side could cover the first of each pair, and not the second.
    assert_eq!(reasons("a", [(1, 2000), (2000, 1)]), ["firm/a is short of cash"; 2]);
    assert_eq!(reasons("b", [(2000, 0), (2000, 1)]), ["firm/b is short of ACME"; 2]);
}

#[test]
fn a_principal_that_fills_a_kernels_queue_is_the_only_one_refused() {
    let mut cluster = start(3, &[&CALM[..], &["--queued-requests", "100"]].concat());
    open_market(&cluster);
    let route = body(&cluster.get(1, "/v1/route/contract/ab").unwrap(), 200);
    let leader = route["leader"].as_u64().unwrap();
    let open = |firm| Stream::open(&cluster, leader, &Token::of_firm(&cluster, firm, "")).unwrap();
    let (mut hog, mut victim) = (open("c"), open("a"));
    let args = json!({"qty": 1, "price": 1});
    let settle = json!({"type": "contract", "id": "ab", "method": "settle", "args": args});
    assert_eq!(victim.ask(&settle).unwrap()["status"], 200);

    // Without its followers the leader decides nothing, so its queue stays as full as it is made.
    let followers: Vec<u64> = cluster.all().into_iter().filter(|&node| node != leader).collect();
    cluster.pause(&followers).unwrap();
    hog.send(&settle, 150);
    assert!((0..50).all(|_| hog.next().unwrap()["code"] == "overloaded"));
    victim.send(&settle, 1);
    // The answer to a bad line leaves only after the line before it has gone to the leader.
    assert_eq!(victim.ask(&json!("nonsense")).unwrap()["index"], 2);
    assert_eq!(hog.ask(&settle).unwrap()["code"], "overloaded");
    cluster.resume(&followers).unwrap();
    assert_eq!(victim.next().unwrap()["result"]["status"], "settled");
}

#[test]
fn an_export_is_private_and_a_firm_cannot_write_on_an_auditors_terminal() {
    let cluster = start(3, &[]);
    let settle = (Method::POST, "/v1/actors/contract/%1B%5B2J%0Aforged/settle");
    let answer =
        Token::of_firm(&cluster, "a", "").send(&cluster, 1, settle, r#"{"qty":1,"price":1}"#);
    let answer: Value = serde_json::from_slice(&answer.body).unwrap();
    let export = cluster.folder().join("export");
    assert!(cluster.crank().args(["history", "export"]).arg(&export).status().unwrap().success());
    assert_eq!(export.metadata().unwrap().permissions().mode() & 0o777, 0o700);

    let request = answer["request"].as_str().unwrap();
    let trace = cluster.crank().arg("trace").arg(&export).arg(request).output().unwrap();
    let trace = String::from_utf8(trace.stdout).unwrap();
    assert!(trace.contains(r"contract/\u{1b}[2J\nforged settle"), "{trace:?}");
    assert!(!trace.contains('\x1b') && !trace.contains("\nforged"), "{trace:?}");
}
