//! An event is for the actor that had its name then, on whichever kernel and however late it is published.

use crank_client::Request;
use crank_harness::Cluster;
use serde_json::{Value, json};

use super::Token;
use super::readers::{follow, start_diaries};
use crate::events::frames;
use crate::lost_disks::{recover, wait_until_shut};
use crate::mishaps::{Mishap, Mishaps};
use crate::stage::{hosts, replica, setup};

const SKEW_S: i64 = 120;

fn start(nodes: u32, replicas: u32) -> Cluster {
    let app = crank_project::app_in("crates/cli/tests/cluster/security/diary");
    let setup = setup(nodes, nodes).shape(nodes, nodes, replicas).without_app().app(app);
    setup.flags(["--secure"]).start().unwrap()
}

fn call(cluster: &Cluster, (actor_type, id): (&str, &str), method: &str, args: &Value) {
    cluster.send(&Request::call(actor_type, id, method).args(args).unwrap()).unwrap();
}

/// The data of the events on a topic in a stream that ends.
fn heard(cluster: &Cluster, token: &Token, path: &str, topic: &str) -> Value {
    let body = token.get(cluster, 1, path).body;
    let events = str::from_utf8(&body).unwrap().lines().filter_map(|it| it.strip_prefix("data: "));
    let events = events.map(|it| it.parse::<Value>().unwrap());
    events.filter(|it| it["topic"] == topic).map(|it| it["data"].clone()).collect()
}

/// Two kernels on a node each, whose clocks can be set. Names are on the first, and letters come from the second.
struct TwoClocks {
    cluster: Cluster,
    clocks: [Mishaps; 2],
    fans: [String; 2],
}

impl TwoClocks {
    fn new() -> Self {
        let mut cluster = start(2, 1);
        let clocks = [0, 1].map(|kernel| {
            let node = cluster.leader(kernel).unwrap();
            Mishaps::of(&mut cluster, node)
        });
        let fans = [0, 1].map(|kernel| cluster.id_on(kernel, "fan", "x").unwrap());
        Self { cluster, clocks, fans }
    }

    /// Returns once each kernel has had all that the other has sent. No clock may jump between an end and its answer.
    fn await_round_trip(&self) {
        let order = json!([self.fans[1], ["nobody"], 0]);
        call(&self.cluster, ("fan", &self.fans[0]), "dictate", &order);
    }
}

#[test]
fn an_event_from_a_kernel_whose_clock_is_ahead_stays_with_its_owner() {
    let stage = TwoClocks::new();
    let TwoClocks { cluster, clocks, fans: [_, fan] } = &stage;
    let names = ["locker", "tray"].map(|it| (it, cluster.id_on(0, it, "x").unwrap()));
    let call_both =
        |method, args| names.iter().for_each(|(it, id)| call(cluster, (it, id), method, &args));
    call_both("take", json!("ada"));
    clocks[1].set(Mishap::ClockAheadSeconds, SKEW_S);
    call(cluster, ("fan", fan), "writeToBoth", &json!([names[0].1, names[1].1, 1]));
    call_both("leave", Value::Null);
    call_both("take", json!("bob"));
    stage.await_round_trip();
    call(cluster, ("fan", fan), "writeToBoth", &json!([names[0].1, names[1].1, 2]));
    clocks[0].set(Mishap::ClockAheadSeconds, SKEW_S);

    let letters = |principal, (actor_type, id): &(&str, String)| {
        let token =
            Token::new(cluster, &format!("--principal {principal} --scope {actor_type}/{id}/*"));
        heard(cluster, &token, &format!("/v1/feeds/{actor_type}/{id}?follow=false"), "letter")
    };
    assert_eq!(letters("bob", &names[0]), json!([2]), "with a guard");
    assert_eq!(letters("bob", &names[1]), json!([2]), "without one");
    assert_eq!(letters("ada", &names[0]), json!([1]));
}

#[test]
fn a_follower_does_not_hear_its_successors_event_from_a_kernel_whose_clock_is_behind() {
    let stage = TwoClocks::new();
    let TwoClocks { cluster, clocks, fans: [_, fan] } = &stage;
    let id = cluster.id_on(0, "locker", "x").unwrap();
    let (locker, path) = (("locker", &*id), format!("/v1/feeds/locker/{id}"));
    call(cluster, locker, "take", &json!("eve"));
    call(cluster, ("fan", fan), "number", &json!([[id], 1]));
    let mut topics = follow(cluster, &path);
    assert_eq!(Value::from_iter(topics.by_ref().take(2)), json!(["taken", "letter"]));

    clocks[0].set(Mishap::ClockAheadSeconds, SKEW_S);
    call(cluster, locker, "leave", &Value::Null);
    call(cluster, locker, "take", &json!("bob"));
    stage.await_round_trip();
    call(cluster, ("fan", fan), "number", &json!([[id], 2]));
    clocks[1].set(Mishap::ClockAheadSeconds, SKEW_S);
    assert_eq!(Value::from_iter(topics.take(2)), json!(["left", null]));
    let bob = Token::new(cluster, "--principal bob --scope locker/*/*");
    assert_eq!(heard(cluster, &bob, &format!("{path}?follow=false"), "letter"), json!([2]));
}

#[test]
fn an_owner_resumes_between_its_end_and_an_event_that_was_published_later() {
    let cluster = start_diaries(2);
    let [ada, bob] = ["ada", "bob"]
        .map(|it| Token::new(&cluster, &format!("--principal {it} --scope locker/*/*")));
    let [root, writer, first, second] =
        [(0, "fan", "r"), (1, "fan", "w"), (0, "locker", "x"), (0, "locker", "y")]
            .map(|(kernel, actor_type, stem)| cluster.id_on(kernel, actor_type, stem).unwrap());
    call(&cluster, ("locker", &first), "take", &json!("ada"));
    call(&cluster, ("fan", &root), "handOver", &json!([writer, first, second]));
    let path = format!("/v1/feeds/locker/{first}?follow=false");
    let taken = &frames(&bob.get(&cluster, 1, &path).body)[0];
    assert_eq!(taken["topic"], "taken");
    let resumed = format!("{path}&after={}", taken["cursor"].as_str().unwrap());
    assert_eq!(heard(&cluster, &ada, &resumed, "letter"), json!([1]));
    let eve = Token::new(&cluster, "--principal eve --scope locker/*/*");
    assert_eq!(eve.get(&cluster, 1, &resumed).status, 403);
}

#[test]
fn an_event_and_an_end_count_when_they_are_decided_and_not_when_their_part_hears_of_that() {
    let mut cluster = start_diaries(2);
    let [ada, bob] = ["ada", "bob"]
        .map(|it| Token::new(&cluster, &format!("--principal {it} --scope locker/*/*")));
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "fan", "x").unwrap());
    // Each method leaves its second step to a message, which runs on the root's kernel before the part has its commit.
    for (home, method, expected) in
        [(0, "dictateFirst", json!([[1], []])), (1, "passOnFirst", json!([[], [1]]))]
    {
        let locker = cluster.id_on(home, "locker", "x").unwrap();
        call(&cluster, ("locker", &locker), "take", &json!("ada"));
        call(&cluster, ("fan", &near), method, &json!([far, locker]));
        let path = format!("/v1/feeds/locker/{locker}?follow=false");
        let has_all =
            |it: &Cluster| (frames(&it.get(1, &path).unwrap().body).len() == 4).then_some(());
        cluster.wait_for("both steps", has_all).unwrap();
        assert_eq!(
            json!([&ada, &bob].map(|it| heard(&cluster, it, &path, "letter"))),
            expected,
            "{method}"
        );
    }
}

#[test]
fn a_recovery_gives_each_event_to_its_owner_whether_that_or_the_end_was_lost() {
    let mut cluster = start(5, 3);
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    let root = cluster.id_on(1, "fan", "root").unwrap();
    // The lockers of each case are handed over in one transaction, but for the last.
    let cases = [(0, 1), (1, 0), (0, 0)].map(|(home, writer)| {
        let id = |stem| cluster.id_on(home, "locker", &format!("{stem}{writer}-")).unwrap();
        (["x", "y", "z"].map(id), cluster.id_on(writer, "fan", "writer").unwrap())
    });
    for locker in cases.iter().flat_map(|it| &it.0) {
        call(&cluster, ("locker", locker), "take", &json!("ada"));
    }
    let leader = cluster.leader(0).unwrap();
    cluster.hash_at(2, 0, replica(&cluster, 0, leader).unwrap().committed.unwrap()).unwrap();
    cluster.terminate(&[2]).unwrap();
    for ([first, second, third], writer) in &cases {
        for (method, args) in [
            ("handOver", json!([writer, first, second])),
            ("dictate", json!([writer, [third], 1])),
            ("passOn", json!(third)),
            ("dictate", json!([writer, [third], 2])),
        ] {
            call(&cluster, ("fan", &root), method, &args);
            // Times are in milliseconds, and no two requests are to share one.
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
    }
    cluster.kill(&[1, 3]).unwrap();
    [1, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    wait_until_shut(&mut cluster, 2);
    assert_eq!(recover(&mut cluster, &[])["changed"], json!([]));

    let [ada, bob] = ["ada", "bob"]
        .map(|it| Token::new(&cluster, &format!("--principal {it} --scope locker/*/*")));
    // An event may have been taken back and published again.
    let standing = |token, path: String, topic: &str| {
        let Value::Array(mut events) = heard(&cluster, token, &path, topic) else { unreachable!() };
        for retraction in
            heard(&cluster, token, &path, &format!("retracted:{topic}")).as_array().unwrap()
        {
            events.remove(events.iter().position(|it| *it == retraction["data"]).unwrap());
        }
        events
    };
    for (lockers, writer) in &cases {
        let feed = |id| format!("/v1/feeds/locker/{id}?follow=false");
        let letters =
            [&ada, &bob].map(|it| lockers.each_ref().map(|id| standing(it, feed(id), "letter")));
        assert_eq!(
            json!(letters),
            json!([[[1], [1, 2, 3], [1]], [[3, 4], [4], [2]]]),
            "{lockers:?} from {writer}"
        );
    }
    let stream = || "/v1/events?kernel=0&follow=false".to_owned();
    assert_eq!([&ada, &bob].map(|it| standing(it, stream(), "left").len()), [6, 0]);
    assert_eq!(standing(&bob, stream(), "taken"), ["bob"; 6]);
}
