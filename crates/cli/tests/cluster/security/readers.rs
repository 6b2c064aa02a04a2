//! A guard or a bound holds on every way to the same data.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};

use crank_client::{Method, Request};
use crank_harness::Cluster;
use serde_json::{Value, json};

use super::{Tls, Token, connect, document, refusal};
use crate::events::{frames, perform, puppets};
use crate::stage::{CALM, body, crank, setup};

fn start() -> Cluster {
    puppets(1, 1).shape(1, 1, 1).flags(["--secure"]).flags(CALM).start().unwrap()
}

#[test]
fn a_token_learns_only_of_the_requests_that_it_could_have_made() {
    let cluster = puppets(3, 1).flags(["--secure"]).flags(CALM).start().unwrap();
    let ended = cluster.send(&perform("p", json!([])).key("k")).unwrap().request.unwrap();
    let sleep = perform("p", json!([{"Sleep": 3_600_000}])).until_saved();
    let running = cluster.send(&sleep).unwrap().request.unwrap();
    for (scope, statuses, tasks) in [
        ("puppet/*/perform", [200, 202, 200], 1),
        ("puppet/p/peek", [403; 3], 0),
        ("puppet/q/*", [403; 3], 0),
    ] {
        let token = Token::new(&cluster, &format!("--principal admin --scope {scope}"));
        for node in cluster.all() {
            let get = |path: String| token.get(&cluster, node, &format!("/v1/{path}"));
            let paths = [
                format!("requests/{ended}"),
                format!("requests/{running}"),
                "keys/puppet/p/k".into(),
            ];
            assert_eq!(paths.map(|path| get(path).status), statuses, "{scope}");
            assert_eq!(body(&get("tasks".into()), 200)["tasks"].as_array().unwrap().len(), tasks);
        }
    }
}

pub fn start_diaries(kernels: u32) -> Cluster {
    let app = crank_project::app_in("crates/cli/tests/cluster/security/diary");
    setup(1, kernels)
        .shape(1, kernels, 1)
        .without_app()
        .app(app)
        .flags(["--secure"])
        .start()
        .unwrap()
}

#[test]
fn a_guard_that_can_return_something_must_return_true() {
    let cluster = start_diaries(1);
    let eve = Token::new(&cluster, "--principal eve --scope */*/*");
    let status = |actor| eve.get(&cluster, 1, &format!("/v1/feeds/{actor}?follow=false")).status;
    assert_eq!(["club/eve", "club/ada", "wall/ada"].map(status), [200, 403, 200]);
}

#[test]
fn a_kernels_stream_does_not_pass_over_an_actor_whose_guard_breaks() {
    let cluster = start_diaries(1);
    for club in ["eve", "broken", "eve"] {
        cluster.send(&Request::call("club", club, "write")).unwrap();
    }
    let eve = Token::new(&cluster, "--principal eve --scope */*/*");
    let stream = eve.get(&cluster, 1, "/v1/events?kernel=0&follow=false").body;
    let stream = String::from_utf8_lossy(&stream);
    assert!(stream.contains("event: error") && stream.contains("club/broken"), "{stream}");
    assert_eq!(stream.matches("written").count(), 1, "{stream}");
    let rest = format!("/v1/events?kernel=0&follow=false&{}", stream.split('`').nth(1).unwrap());
    assert_eq!(frames(&eve.get(&cluster, 1, &rest).body).len(), 1);
}

#[test]
fn an_actor_that_guards_its_feed_guards_its_events_in_the_kernels_stream() {
    let cluster = start_diaries(1);
    for owner in ["ada", "eve"] {
        cluster.send(&Request::call("diary", owner, "write")).unwrap();
    }
    let eve = Token::new(&cluster, "--principal eve --scope diary/*/*");
    let heard = frames(&eve.get(&cluster, 1, "/v1/events?kernel=0&follow=false").body);
    assert_eq!(Vec::from_iter(heard.iter().map(|event| &event["id"])), ["eve"]);
}

/// The topics that Eve hears on one stream of the first kernel.
fn follow_topics(cluster: &Cluster) -> impl Iterator<Item = Value> + use<> {
    follow_topics_after(cluster, "")
}

fn follow_topics_after(cluster: &Cluster, cursor: &str) -> impl Iterator<Item = Value> + use<> {
    follow(cluster, &format!("/v1/events?kernel=0&after={cursor}"))
}

/// An error has null for a topic.
pub fn follow(cluster: &Cluster, path: &str) -> impl Iterator<Item = Value> + use<> {
    let eve = Token::new(cluster, "--principal eve --scope */*/*");
    let mut stream = connect(cluster, 1);
    let head = format!("GET {path} HTTP/1.1\r\nhost: node");
    write!(stream, "{head}\r\nauthorization: Bearer {}\r\n\r\n", eve.text).unwrap();
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    lines.flat_map(|line| frames(line.as_bytes())).map(|it| it["topic"].clone())
}

#[test]
fn a_destroyed_actors_last_verdict_stands() {
    let cluster = start_diaries(1);
    let mut topics = follow_topics(&cluster);
    let mut heard_after = |call: Request| {
        cluster.send(&call).unwrap();
        cluster.send(&Request::call("diary", "eve", "write")).unwrap();
        topics.by_ref().take_while(|topic| topic != "written").count()
    };
    // The last is a successor of the first, and has never let the stream in.
    for (actor_type, id, verdicts) in [
        ("room", "a", &[true][..]),
        ("deal", "a", &[true]),
        ("room", "b", &[true, false]),
        ("room", "a", &[]),
    ] {
        let mut heard = 0;
        for is_open in verdicts {
            heard = heard_after(Request::call(actor_type, id, "announce").args(is_open).unwrap());
            assert_eq!(heard, usize::from(*is_open));
        }
        assert_eq!(heard_after(Request::call(actor_type, id, "close")), heard, "{actor_type}/{id}");
    }
}

#[test]
fn a_resumed_stream_hears_the_end_of_those_actors_that_let_it_in() {
    let cluster = start_diaries(1);
    for (room, is_open) in [("open", true), ("shut", false)] {
        cluster.send(&Request::call("room", room, "announce").args(&is_open).unwrap()).unwrap();
    }
    let mut topics = follow_topics_after(&cluster, "2");
    let mut count_news = || {
        cluster.send(&Request::call("diary", "eve", "write")).unwrap();
        topics.by_ref().take_while(|topic| topic != "written").count()
    };
    assert_eq!(count_news(), 0);
    for (room, heard) in [("open", 1), ("shut", 0)] {
        cluster.send(&Request::call("room", room, "close")).unwrap();
        assert_eq!(count_news(), heard, "room/{room}");
    }
}

/// What a principal hears of `locker/x` in its feed, and in its kernel's stream.
fn heard_of_locker(cluster: &Cluster, principal: &str) -> [Vec<String>; 2] {
    let token = Token::new(cluster, &format!("--principal {principal} --scope locker/*/*"));
    ["feeds/locker/x?", "events?kernel=0&"].map(|path| {
        let response = token.get(cluster, 1, &format!("/v1/{path}follow=false"));
        let word = |it: &Value| format!("{} {}", it["topic"], it["data"]).replace('"', "");
        let word =
            |it: &Value| if it["topic"].is_null() { it["status"].to_string() } else { word(it) };
        let refusal = (response.status != 200).then(|| response.status.to_string());
        refusal.into_iter().chain(frames(&response.body).iter().map(word)).collect()
    })
}

#[test]
fn each_actor_that_has_had_a_name_decides_about_its_own_events() {
    let mut cluster = start_diaries(1);
    let call = |method| Request::call("locker", "x", method);
    cluster.send(&call("take").args(&"ada").unwrap()).unwrap();
    cluster.send(&call("leave")).unwrap();
    assert_eq!(heard_of_locker(&cluster, "ada"), [["taken ada", "left null"]; 2]);
    cluster.send(&call("take").args(&"bob").unwrap()).unwrap();
    cluster.send(&call("leave")).unwrap();
    cluster.send(&call("take").args(&"cy").unwrap()).unwrap();
    for _ in ["at once", "from a rebuilt index"] {
        for principal in ["ada", "bob"] {
            let own = [format!("taken {principal}"), "left null".into()];
            let [feed, events] = heard_of_locker(&cluster, principal);
            assert_eq!((feed, events), ([&own[..], &["403".into()]].concat(), own.into()));
        }
        assert_eq!(heard_of_locker(&cluster, "cy"), [["taken cy"]; 2]);
        assert_eq!(heard_of_locker(&cluster, "eve"), [&["403"][..], &[]]);
        assert_eq!(
            frames(&cluster.get(1, "/v1/feeds/locker/x?follow=false").unwrap().body).len(),
            5
        );
        cluster.terminate(&[1]).unwrap();
        _ = std::fs::remove_dir_all(cluster.node(1).data_dir.join("index"));
        cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    }
}

#[test]
fn a_scope_for_one_unguarded_actor_is_not_for_its_predecessors() {
    let cluster = start_diaries(1);
    let call = |method| Request::call("tray", "x", method);
    let token = |scope| Token::new(&cluster, &format!("--principal reader --scope {scope}"));
    let heard = |token: &Token, after: &str| {
        let [feed, events] = ["feeds/tray/x?", "events?kernel=0&"].map(|path| {
            let stream = token.get(&cluster, 1, &format!("/v1/{path}follow=false{after}")).body;
            Value::from_iter(frames(&stream).iter().map(|event| event["data"].clone()))
        });
        assert_eq!(feed, events);
        feed
    };
    let earlier = token("tray/x/*");
    cluster.send(&call("take").args(&"ada").unwrap()).unwrap();
    cluster.send(&call("leave")).unwrap();
    assert_eq!(heard(&token("tray/x/*"), ""), json!(["ada"]));
    cluster.send(&call("take").args(&"bob").unwrap()).unwrap();
    let later = token("tray/x/*");
    for _ in ["while the successor lives", "and afterwards"] {
        for (token, after) in [(&later, ""), (&later, "&after=0"), (&earlier, "")] {
            assert_eq!(heard(token, after), json!(["bob"]));
        }
        assert_eq!(heard(&earlier, "&after=0"), json!(["ada", "bob"]), "a follower has no gap");
        assert_eq!(heard(&token("tray/*/*"), ""), json!(["ada", "bob"]));
        cluster.send(&call("leave")).unwrap();
    }
}

#[test]
fn each_recipient_that_a_transaction_destroys_has_the_events_of_its_time_in_order() {
    let cluster = start_diaries(3);
    let [ada, bob] = ["ada", "bob"]
        .map(|it| Token::new(&cluster, &format!("--principal {it} --scope locker/*/*")));
    for (root, writer) in (0..3).flat_map(|root| (0..3).map(move |writer| (root, writer))) {
        let id = |kernel, actor_type, stem| {
            cluster.id_on(kernel, actor_type, &format!("{stem}{root}{writer}-")).unwrap()
        };
        let lockers = [id(0, "locker", "x"), id(1, "locker", "y")];
        for locker in &lockers {
            cluster.send(&Request::call("locker", locker, "take").args(&"ada").unwrap()).unwrap();
        }
        let hand_over = Request::call("fan", id(root, "fan", "r"), "handOver");
        cluster
            .send(&hand_over.args(&(id(writer, "fan", "w"), &lockers[0], &lockers[1])).unwrap())
            .unwrap();
        let letters = |token: &Token, locker: &String| {
            let stream =
                token.get(&cluster, 1, &format!("/v1/feeds/locker/{locker}?follow=false")).body;
            let events = str::from_utf8(&stream)
                .unwrap()
                .lines()
                .filter_map(|it| it.strip_prefix("data: ")?.parse::<Value>().ok());
            Vec::from_iter(events.filter(|it| it["topic"] == "letter").map(|it| it["data"].clone()))
        };
        let heard = [&ada, &bob].map(|token| lockers.each_ref().map(|it| letters(token, it)));
        assert_eq!(
            json!(heard),
            json!([[[1], [1, 2, 3]], [[3, 4], [4]]]),
            "the root is on {root}, and the writer on {writer}"
        );
    }
}

#[test]
fn a_follower_of_a_feed_does_not_hear_the_successor_of_its_actor() {
    let cluster = start_diaries(1);
    let call = |method| Request::call("locker", "x", method);
    cluster.send(&call("take").args(&"eve").unwrap()).unwrap();
    let mut topics = follow(&cluster, "/v1/feeds/locker/x");
    assert_eq!(topics.next().unwrap(), "taken");
    cluster.send(&call("leave")).unwrap();
    cluster.send(&call("take").args(&"bob").unwrap()).unwrap();
    assert_eq!([topics.next().unwrap(), topics.next().unwrap()], [json!("left"), Value::Null]);
}

#[test]
fn a_new_stream_hears_a_destroyed_actor_that_would_have_let_it_in() {
    let cluster = start_diaries(1);
    cluster.send(&Request::call("room", "r", "announce").args(&true).unwrap()).unwrap();
    cluster.send(&Request::call("room", "r", "close")).unwrap();
    cluster.send(&Request::call("diary", "eve", "write")).unwrap();
    let heard = follow_topics(&cluster).take_while(|topic| topic != "written").count();
    assert_eq!(heard, 2);
}

#[test]
fn an_open_stream_goes_by_what_a_guard_says_after_each_event() {
    let cluster = start_diaries(1);
    let mut topics = follow_topics(&cluster);
    for is_open in [false, true, false] {
        cluster.send(&Request::call("room", "r", "announce").args(&is_open).unwrap()).unwrap();
        cluster.send(&Request::call("diary", "eve", "write")).unwrap();
        let heard = topics.by_ref().take_while(|topic| topic != "written").count();
        assert_eq!(heard, usize::from(is_open));
    }
}

#[test]
fn the_events_of_an_unguarded_type_outlast_its_rollback() {
    let app = crank_project::app_in("crates/cli/tests/cluster/security/first_diary");
    let cluster = setup(1, 1).shape(1, 1, 1).without_app().app(app).flags(["--secure"]);
    let cluster = cluster.start().unwrap();
    let later = crank_project::app_in("crates/cli/tests/cluster/security/diary");
    crank(&cluster, &["deploy", later.to_str().unwrap()]);
    cluster.send(&Request::call("fan", "f", "cheer")).unwrap();
    crank(&cluster, &["rollback", "diary"]);
    let eve = Token::new(&cluster, "--principal eve --scope */*/*");
    let heard = frames(&eve.get(&cluster, 1, "/v1/events?kernel=0&follow=false").body);
    assert_eq!(Vec::from_iter(heard.iter().map(|event| &event["topic"])), ["cheered"]);
}

#[test]
fn the_events_of_a_branch_are_guarded_by_its_home() {
    let mut cluster = start_diaries(2);
    let [hall, fan] =
        [(0, "hall"), (1, "fan")].map(|(kernel, it)| cluster.id_on(kernel, it, "x").unwrap());
    cluster.send(&Request::call("hall", &hall, "spread")).unwrap();
    let eve = Token::new(&cluster, "--principal eve --scope */*/*");
    let path = "/v1/events?kernel=1&follow=false";
    let booked = |cluster: &Cluster| {
        cluster.send(&Request::call("fan", &fan, "buy").args(&hall).unwrap()).unwrap();
        Some(frames(&cluster.get(1, path).unwrap().body)).filter(|events| !events.is_empty())
    };
    let events = cluster.wait_for("the branch to emit", booked).unwrap();
    assert_eq!(frames(&eve.get(&cluster, 1, path).body), events);
}

/// Opens a stream and reads only its status line. Gives nothing if it is refused.
fn leave_unread(cluster: &Cluster, token: &Token, path: &str) -> Option<BufReader<Tls>> {
    let (mut stream, mut status) = (BufReader::new(connect(cluster, 1)), String::new());
    let head = format!("GET {path} HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {}", token.text);
    write!(stream.get_mut(), "{head}\r\n\r\n").unwrap();
    stream.read_line(&mut status).unwrap();
    status.contains("200").then_some(stream)
}

#[test]
fn slow_feeds_count_as_unread_and_then_no_route_gives_a_large_answer() {
    const LARGE_BYTES: usize = 1_000_000;
    let mut cluster = start();
    for _ in 0..20 {
        cluster.send(&perform("p", json!([{"Shout": LARGE_BYTES}]))).unwrap();
    }
    let others = (0..6000).map(|id| perform(&format!("{id:0250}"), json!([{"Add": 1}])));
    assert!(cluster.send_all(others).iter().all(Result::is_ok));
    let token = Token::new(&cluster, "--principal slow --scope */*/* --rate 1000000");
    let list = "/v1/actors/puppet?limit=10000";
    assert!(token.get(&cluster, 1, list).body.len() > LARGE_BYTES);

    let mut streams = Vec::new();
    let is_full = |cluster: &Cluster| {
        streams.extend(leave_unread(cluster, &token, "/v1/feeds/puppet/p?after=0"));
        assert!(streams.len() < 200, "nothing was withheld");
        Some(token.get(cluster, 1, list)).filter(|response| response.status != 200)
    };
    assert_eq!(
        refusal(&cluster.wait_for("a list to be withheld", is_full).unwrap(), 429),
        "overloaded"
    );
    assert_eq!(cluster.get(1, list).unwrap().status, 200);
    drop(streams);
    cluster
        .wait_for("room", |cluster| (token.get(cluster, 1, list).status == 200).then_some(()))
        .unwrap();
}

#[test]
fn no_route_may_be_cached_or_tells_a_client_of_an_actor_outside_its_scopes() {
    let cluster = start();
    let script = json!([{"Add": 1}, {"Emit": "secret"}, {"Sleep": 3_600_000}]);
    let call = perform("hidden", script).key("k").until_saved();
    let request = cluster.send(&call).unwrap().request.unwrap();
    let token = Token::new(&cluster, "--principal admin --scope puppet/other/*");
    let fill = |part| match part {
        "{type}" => "puppet",
        "{id}" => "hidden",
        "{name}" => "peek",
        "{key}" => "k",
        "{request}" => &request,
        "events" => "events?kernel=0&follow=false",
        _ if part.starts_with('{') => "0",
        _ => part,
    };
    let document = document(&cluster);
    let lines = [
        json!({"type": "puppet", "id": "hidden", "view": "peek"}),
        json!({"type": "puppet", "id": "hidden", "method": "perform", "args": [{"Add": 1}]}),
    ];
    let (peek, mut tried) =
        (Request::view("puppet", "hidden", "peek").args(&["Count"]).unwrap(), BTreeSet::new());
    let before: Value = cluster.result(&peek).unwrap();
    for (template, methods) in document["paths"].as_object().unwrap() {
        for name in methods.as_object().unwrap().keys() {
            let method: Method = name.to_uppercase().parse().unwrap();
            let path = Vec::from_iter(template.split('/').map(fill)).join("/");
            let sent = match &**template {
                _ if method == Method::GET => String::new(),
                "/v1/batch" => format!("{}\n{}\n", lines[0], lines[1]),
                _ if path.starts_with("/v1/actors/") => lines[1]["args"].to_string(),
                _ => "{}".to_owned(),
            };
            let send = || token.send(&cluster, 1, (method.clone(), &path), &sent);
            let response = std::iter::repeat_with(send).find(|it| it.status != 429).unwrap();
            let all = format!("{method} {path} {}", String::from_utf8_lossy(&response.body));
            let caching = response.headers["cache-control"].to_str().unwrap();
            assert!(caching.contains("no-store"), "{all}");
            if path == "/v1/batch" {
                assert_eq!(all.matches("\"status\":403").count(), lines.len(), "{all}");
            } else if method != Method::GET {
                assert_eq!(response.status, 403, "{all}");
            }
            // Where an actor would live follows from its name alone.
            if response.status < 300 && !path.starts_with("/v1/route/") {
                let signs = ["puppet/hidden", ":\"hidden\"", "[\"hidden\"", &request];
                assert!(!signs.iter().any(|sign| all.contains(sign)), "{all}");
            }
            tried.insert(&**name);
        }
    }
    assert!(tried.is_superset(&["get", "post", "delete"].into()), "{tried:?}");
    assert_eq!(cluster.result::<Value>(&peek).unwrap(), before);
    assert_eq!(cluster.get(1, &format!("/v1/requests/{request}")).unwrap().status, 202);
}
