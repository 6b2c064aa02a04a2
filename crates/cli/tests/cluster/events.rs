//! `/v1/events`: every event once and in order, whichever node is asked and whatever happens meanwhile.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::thread;

use crank_client::api::Outcome;
use crank_client::{Client, Config, Event, Method, Request};
use crank_harness::{Cluster, PATIENCE, Setup};
use serde_json::{Value, json};

use crate::stage::{fresh_id, hosts, problem, setup};

pub fn puppets(nodes: u32, kernels: u32) -> Setup {
    setup(nodes, kernels).without_app().app(crank_forge::app_path("probe"))
}

pub fn perform(puppet: &str, script: Value) -> Request {
    Request::call("puppet", puppet, "perform").args(&script).unwrap()
}

pub fn emit(cluster: &Cluster, puppet: &str, topic: &str) {
    cluster.send(&perform(puppet, json!([{"Emit": topic}]))).unwrap();
}

/// Follows kernel 0 from its first event, on a thread of its own.
fn listen(cluster: &Cluster) -> mpsc::Receiver<Event> {
    let (heard, events) = mpsc::channel();
    let config = Config::new(&cluster.urls()).unwrap().timeout(PATIENCE);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime.block_on(Client::connect(config)).unwrap();
    let follow = async move {
        let mut events = client.events(0).after("0");
        while let Ok(Some(event)) = events.next().await
            && heard.send(event).is_ok()
        {}
    };
    thread::spawn(move || runtime.block_on(follow));
    events
}

/// The `data` of each frame of a stream that ends.
pub fn frames(body: &[u8]) -> Vec<Value> {
    let lines = str::from_utf8(body).unwrap().lines();
    let data = lines.filter_map(|line| line.strip_prefix("data: "));
    data.map(|data| serde_json::from_str(data).unwrap()).collect()
}

fn topics(cluster: &Cluster, node: u64, query: &str, headers: &[(&str, &str)]) -> Vec<Value> {
    let path = format!("/v1/events?kernel=0&follow=false{query}");
    let response = cluster.http(node, (Method::GET, &path), headers, "").unwrap();
    assert_eq!(response.headers["content-type"], "text/event-stream", "{response:?}");
    assert!(response.body.ends_with(b"\n\n: end\n\n"), "{response:?}");
    frames(&response.body).iter().map(|event| event["topic"].clone()).collect()
}

#[test]
fn listeners_hear_each_event_once_through_kills_restarts_and_a_move() {
    const ROUNDS: usize = 5;
    const EACH_ROUND: usize = 300;
    let mut cluster = puppets(4, 1).flags(["--checkpoint-bytes", "20000"]).start().unwrap();
    let listeners = [(); 3].map(|()| listen(&cluster));
    let client = cluster.with_client(async |client| client.clone());
    let runtime = cluster.with_client(async |_| tokio::runtime::Handle::current());
    let mut heard = [(); 3].map(|()| Vec::new());
    for round in 0..ROUNDS {
        let client = client.clone();
        let traffic = runtime.spawn(async move {
            for number in round * EACH_ROUND..(round + 1) * EACH_ROUND {
                let failing = perform("p", json!([{"Emit": "rolled back"}, "Refuse"]));
                let emitting = perform("p", json!([{"Emit": number.to_string()}]));
                let (failed, emitted) = tokio::join!(client.send(&failing), client.send(&emitting));
                assert!(failed.is_err() && emitted.is_ok(), "{emitted:?}");
            }
        });
        // The fault comes while events flow.
        heard[0].push(listeners[0].recv_timeout(PATIENCE).unwrap());
        let (leader, all) = (cluster.leader(0).unwrap(), cluster.all());
        if round == 3 {
            let hosts = hosts(&cluster.describe().unwrap().kernels[0]);
            let spare = all.iter().find(|node| !hosts.contains(node)).unwrap();
            let (from, to) = (leader.to_string(), spare.to_string());
            crate::stage::crank(
                &cluster,
                &["move", "replica", "--kernel", "0", "--from", &from, "--to", &to],
            );
        }
        let victims = if round == 2 { all } else { vec![leader] };
        cluster.kill(&victims).unwrap();
        cluster.restart(&victims).unwrap();
        cluster.with_client(async |_| traffic.await.unwrap());
        for (listener, heard) in listeners.iter().zip(&mut heard) {
            while heard.len() < (round + 1) * EACH_ROUND {
                heard.push(listener.recv_timeout(PATIENCE).unwrap());
            }
        }
        cluster.wait_until_serving().unwrap();
    }

    let expected: Vec<_> = (0..ROUNDS * EACH_ROUND).map(|number| number.to_string()).collect();
    for heard in &heard {
        assert_eq!(heard.iter().map(|event| event.topic.clone()).collect::<Vec<_>>(), expected);
    }
    // One of the four has no replica.
    for node in cluster.all() {
        assert_eq!(topics(&cluster, node, "", &[]), expected);
        let resumed = [("last-event-id", &*heard[0][99].cursor)];
        assert_eq!(topics(&cluster, node, "&after=0", &resumed), expected[100..]);
    }
}

#[test]
fn a_stream_is_narrowed_as_asked_and_a_cursor_that_would_skip_is_refused() {
    let cluster = puppets(3, 2).flags(crate::stage::CALM).start().unwrap();
    let [a, b] = [(); 2].map(|()| fresh_id(&cluster, 0, "puppet"));
    let forgery = "two\n\ndata: {}\n\n";
    for (puppet, topic) in [(&a, "one"), (&b, "one"), (&b, forgery)] {
        emit(&cluster, puppet, topic);
    }
    // Kernel 1 has had no event, and its listener gets a cursor all the same.
    let empty = cluster.get(1, "/v1/events?kernel=1&follow=false").unwrap();
    assert!(empty.body.starts_with(b"id: 0\n"), "{empty:?}");
    emit(&cluster, &fresh_id(&cluster, 1, "puppet"), "elsewhere");
    assert_eq!(topics(&cluster, 1, "", &[]), ["one", "one", forgery]);
    assert_eq!(topics(&cluster, 2, &format!("&type=puppet&id={b}"), &[]), ["one", forgery]);
    assert_eq!(topics(&cluster, 3, "&topic=one&after=1", &[]), ["one"]);
    assert_eq!(topics(&cluster, 3, "&after=now", &[]), [""; 0]);
    let printed = cluster.crank().args(["events", "puppet", "--json"]).output().unwrap();
    assert_eq!(printed.stdout.split(|&byte| byte == b'\n').count(), 4 + 1, "{printed:?}");

    let refusal = |query: &str, status| {
        let response = cluster.get(1, &format!("/v1/events?{query}")).unwrap();
        problem(&response, status, Outcome::Refused).code
    };
    assert_eq!(refusal("kernel=0&after=4", 400), "bad_cursor");
    assert_eq!(refusal("kernel=0&after=soon", 400), "bad_cursor");
    assert_eq!(refusal("kernel=0&afer=1", 400), "bad_request");
    assert_eq!(refusal("kernel=2", 404), "not_found");

    // This one reads an event and then nothing, while far more is emitted than sockets and the kernel hold.
    let mut idler = cluster.with_client(async |client| client.events(0));
    cluster.with_client(async |_| idler.next().await.unwrap().unwrap());
    for _ in 0..64 {
        cluster.send(&perform(&a, json!([{"Shout": 1_000_000}]))).unwrap();
    }
    assert_eq!(refusal("kernel=0&after=3", 410), "cursor_expired");
    assert_eq!(topics(&cluster, 1, "", &[]), ["shout"; 16]);
    let ending = cluster.with_client(async |_| {
        for number in 2..=67 {
            match idler.next().await {
                Ok(event) => assert_eq!(event.unwrap().cursor, number.to_string()),
                Err(error) => return error.problem.code,
            }
        }
        panic!("the node kept everything for a reader that took nothing")
    });
    assert_eq!(ending, "cursor_expired");
}

#[test]
fn a_node_that_has_lost_the_others_ends_its_streams_instead_of_keeping_quiet() {
    let mut cluster = puppets(3, 1).flags(["--election-ms", "4000"]).start().unwrap();
    let mut socket = TcpStream::connect(&cluster.node(3).url["http://".len()..]).unwrap();
    write!(socket, "GET /v1/events?kernel=0 HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
    // A stream that is kept alive has a line every ten seconds, so these last for minutes.
    let lines = BufReader::new(socket).lines().take(100).map(Result::unwrap);
    let mut data = lines.flat_map(|line| frames(line.as_bytes()));
    emit(&cluster, "p", "last");
    assert_eq!(data.next().unwrap()["topic"], "last");
    cluster.kill(&[1, 2]).unwrap();
    assert_eq!(data.next().unwrap()["status"], 503);
}
