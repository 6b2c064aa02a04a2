//! Those who want more than their share, and those who only take up room.

use std::io::{Read, Write};

use crank_client::{Method, Request};
use crank_harness::Cluster;
use serde_json::json;

use super::{Stream, Token, balance_of, connect, dial, open_market, refusal, start};
use crate::events::puppets;
use crate::stage::CALM;

#[test]
fn a_principal_is_held_to_its_rate_whatever_tokens_it_uses_and_no_one_else_is() {
    let cluster = start(3, &["--principal-rate", "20"]);
    open_market(&cluster);
    let served = |token: &Token, firm, lines| {
        let mut stream =
            std::iter::repeat_with(|| Stream::open(&cluster, 1, token)).flatten().next();
        let stream = stream.as_mut().unwrap();
        stream.send(&balance_of(firm), lines);
        let answers = (0..lines).map(|_| stream.next().unwrap());
        answers.filter(|answer| answer["code"] != "rate_limited").count()
    };
    let tokens = [(); 3].map(|()| Token::of_firm(&cluster, "a", ""));
    let (other, fast) =
        (Token::of_firm(&cluster, "b", ""), Token::of_firm(&cluster, "c", "--rate 100000"));

    let began = std::time::Instant::now();
    let passed: usize = tokens.iter().map(|token| served(token, "a", 1000)).sum();
    let earned = 20.0 * (1.0 + began.elapsed().as_secs_f64());
    assert!(passed > 0 && passed as f64 <= earned + 1.0, "{passed} passed, of {earned} earned");
    assert_eq!((served(&other, "b", 10), served(&fast, "c", 1000)), (10, 1000));
}

#[test]
fn a_principal_has_only_so_many_requests_unanswered_and_so_many_streams() {
    let cluster = start(3, &["--request-timeout-ms", "600000"]);
    open_market(&cluster);
    let token = Token::new(&cluster, "--principal exchange --scope */*/* --rate 8000");
    let streams: Vec<_> = (0..100).map_while(|_| Stream::open(&cluster, 1, &token).ok()).collect();
    assert!((10..100).contains(&streams.len()), "{} streams", streams.len());
    drop(streams);

    let mut stream = std::iter::repeat_with(|| Stream::open(&cluster, 2, &token)).flatten().next();
    let stream = stream.as_mut().unwrap();
    let nap =
        serde_json::json!({"type": "drill", "id": "d", "method": "nap", "args": {"ms": 900_000}});
    stream.send(&nap, 5000);
    assert!(stream.next().unwrap()["detail"].as_str().unwrap().contains("too much unanswered"));
    let other = Token::of_firm(&cluster, "a", "");
    assert_eq!(other.get(&cluster, 2, "/v1/actors/firm/a/balance").status, 200);
    // What a stream held is given back when it ends.
    let reopened = std::iter::repeat_with(|| Stream::open(&cluster, 1, &token)).flatten().next();
    assert_eq!(reopened.unwrap().ask(&balance_of("a")).unwrap()["status"], 200);
}

#[test]
fn a_batch_of_one_call_holds_about_as_much_as_the_call() {
    let cluster = start(3, &["--request-timeout-ms", "600000"]);
    let token = Token::new(&cluster, "--principal exchange --scope */*/* --rate 8000");
    let nap =
        json!({"type": "drill", "id": "d", "method": "nap", "args": {"ms": 900_000}}).to_string();
    let open = |_| {
        let (mut socket, mut status) = (connect(&cluster, 1), [0; 12]);
        let head =
            format!("POST /v1/batch HTTP/1.1\r\nhost: node\r\ncontent-length: {}", nap.len());
        write!(socket, "{head}\r\nauthorization: Bearer {}\r\n\r\n{nap}", token.text).unwrap();
        socket.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        socket
    };
    drop(Vec::from_iter((0..150).map(open)));
}

#[test]
fn strangers_who_say_nothing_or_dawdle_keep_nobody_out_and_are_shown_the_door() {
    let cluster = start(3, &["--connections", "100"]);
    open_market(&cluster);
    let token = Token::of_firm(&cluster, "a", "");
    let mut known = Stream::open(&cluster, 1, &token).unwrap();
    let silent: Vec<_> = (0..300).map(|_| dial(&cluster.node(1).url)).collect();
    assert_eq!(token.get(&cluster, 1, "/v1/actors/firm/a/balance").status, 200);

    let mut dawdler = connect(&cluster, 1);
    dawdler.write_all(b"GET /healthz HTTP/1.1\r\nhost: node\r\n\r\nGET /hea").unwrap();
    let is_closed = |socket: &mut dyn Read| {
        let ended = socket.read_to_end(&mut Vec::new());
        !ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert!(is_closed(&mut dawdler) && silent.into_iter().all(|mut it| is_closed(&mut it)));
    assert_eq!(known.ask(&balance_of("a")).unwrap()["status"], 200);
}

/// How many calls and reads node 1 has had a reply to.
fn replies(cluster: &Cluster) -> usize {
    let page = String::from_utf8(cluster.get(1, "/metrics").unwrap().body.into()).unwrap();
    let counts = page.lines().filter(|line| line.starts_with("crank_requests_total"));
    counts.map(|line| line.rsplit(' ').next().unwrap().parse::<usize>().unwrap()).sum()
}

#[test]
fn a_principal_has_only_so_many_bytes_of_answers_unread() {
    // So few lines are read at once, before any answer can stop their stream.
    const READS: usize = 300;
    let mut cluster = start(3, &["--request-timeout-ms", "600000"]);
    for (firm, symbols) in [("a", 5000), ("b", 5100)] {
        let holdings: serde_json::Map<_, _> =
            (0..symbols).map(|number| (format!("{number:012}"), json!(1_000_000_000))).collect();
        let open = json!({"cash": 1, "holdings": holdings});
        cluster.send(&Request::call("firm", firm, "open").args(&open).unwrap()).unwrap();
    }
    let token = Token::new(&cluster, "--principal exchange --scope */*/*");
    let other = Token::of_firm(&cluster, "b", "");
    let read = |cluster: &Cluster, by: &Token| by.get(cluster, 1, "/v1/actors/firm/b/balance");

    // A socket that takes answers after the last one was withheld leaves room for a single read. So
    // only some rounds show that such a read is withheld too. All else is demanded of each round.
    let withholds_a_single_read = |_| {
        let all = replies(&cluster) + 4 * READS;
        let mut streams = [(); 4].map(|()| Stream::open(&cluster, 1, &token).unwrap());
        streams.iter_mut().for_each(|stream| stream.send(&balance_of("a"), READS));
        cluster.wait_for("all replies", |it| (replies(it) >= all).then_some(())).unwrap();
        let single = read(&cluster, &token);

        let is_served = |it: &Cluster| (read(it, &other).status == 200).then_some(());
        cluster.wait_for("another principal to be served", is_served).unwrap();
        let mut statuses = Vec::new();
        for stream in &mut streams {
            statuses.extend((0..READS).map(|_| stream.next().unwrap()["status"].clone()));
        }
        assert!(statuses.iter().all(|status| status == 200 || status == 429));
        assert!(statuses.contains(&json!(429)), "all answers were kept");
        cluster.wait_for("room", |it| (read(it, &token).status == 200).then_some(())).unwrap();
        String::from_utf8_lossy(&single.body).contains("large answers wait")
    };
    assert!((0..20).any(withholds_a_single_read));
}

#[test]
fn a_principal_can_add_only_so_much_to_the_history_with_large_calls() {
    let cluster = start(3, &[]);
    open_market(&cluster);
    let (token, junk) =
        (Token::of_firm(&cluster, "a", ""), json!("x".repeat(1_000_000)).to_string());
    let open = |token: &Token, firm: &str| {
        token.send(&cluster, 1, (Method::POST, &format!("/v1/actors/firm/{firm}/open")), &junk)
    };
    let mut answers = (0..200).map(|_| open(&token, "a"));
    let limited = answers.find(|answer| String::from_utf8_lossy(&answer.body).contains("history"));
    assert_eq!(refusal(&limited.expect("all were logged"), 429), "rate_limited");
    assert_eq!(token.get(&cluster, 1, "/v1/actors/firm/a/balance").status, 200);
    let other = open(&Token::of_firm(&cluster, "b", ""), "b");
    assert!(!String::from_utf8_lossy(&other.body).contains("history"));
}

#[test]
fn a_principal_can_follow_a_stream_on_nearly_each_of_its_connections_and_still_call() {
    let cluster = puppets(1, 1).shape(1, 1, 1).flags(["--secure"]).flags(CALM).start().unwrap();
    let token = Token::new(&cluster, "--principal broker --scope */*/* --rate 5000");
    let open = |path| {
        let (mut stream, mut status) = (connect(&cluster, 1), [0; 12]);
        let head = format!("GET /v1/{path} HTTP/1.1\r\nhost: node");
        write!(stream, "{head}\r\nauthorization: Bearer {}\r\n\r\n", token.text).unwrap();
        stream.read_exact(&mut status).unwrap();
        (&status == b"HTTP/1.1 200").then_some(stream)
    };
    let paths = ["events?kernel=0", "feeds/puppet/p"].into_iter().cycle().take(250);
    let streams: Vec<_> = paths.map_while(open).collect();
    assert_eq!(streams.len(), 250);
    let call = (Method::POST, "/v1/actors/puppet/p/perform");
    assert_eq!(token.send(&cluster, 1, call, "[]").status, 200);
}
