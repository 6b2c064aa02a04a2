//! When a request is sent again, and where to.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crank_client::{Client, Config, Request};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::stand_in::serve;
use crate::{PATIENCE, read};

fn overloaded() -> Value {
    json!({"status": 429, "code": "overloaded", "outcome": "refused", "detail": ""})
}

/// What two nodes say of their cluster, whose one kernel the first leads, and whose one type is `firm`.
fn describe(path: &str, urls: &OnceLock<[String; 2]>, is_leader_up: bool) -> Option<Value> {
    let [leader, follower] = urls.wait();
    let replicas = [1, 2].map(|node| json!({"node": node, "state": "serving"}));
    let firm = json!({"name": "firm", "docs": "", "vats": "OneEach", "state_schema": "", "methods": [],
                      "maps": [], "migrations": [], "retired": []});
    match path {
        "/v1/cluster" => Some(json!({
            "nodes": [{"id": 1, "url": leader, "up": is_leader_up}, {"id": 2, "url": follower, "up": true},
                      {"id": 3, "up": true}],
            "kernels": [{"leader": 1, "replicas": replicas}],
        })),
        "/v1/apps" => Some(json!({
            "kernels": 1,
            "apps": [{"module": "", "manifest": {"name": "", "version": "", "types": [firm]}}],
        })),
        _ => None,
    }
}

#[tokio::test]
async fn a_lasting_overload_is_not_multiplied_by_retries() {
    const REQUESTS: u32 = 2_000;
    let lines = Arc::new(AtomicU32::new(0));
    let url = serve("a", {
        let lines = lines.clone();
        move |asked| asked.starts_with('{').then(|| (lines.fetch_add(1, SeqCst), overloaded()).1)
    });
    // Without the throttle, each would be sent four or five times.
    let config = Config::new(&url).unwrap().timeout(Duration::from_secs(3));
    let (client, mut sent) = (Client::connect(config).await.unwrap(), JoinSet::new());
    for _ in 0..REQUESTS {
        let client = client.clone();
        sent.spawn(async move { client.send(&read()).await.unwrap_err() });
    }
    sent.join_all().await;
    let lines = lines.load(SeqCst);
    assert!(lines < 3 * REQUESTS, "{lines}");
}

#[tokio::test]
async fn a_request_that_met_an_overload_is_answered_after_it() {
    let lines = AtomicU32::new(0);
    let url = serve("a", move |asked| {
        (asked.starts_with('{') && lines.fetch_add(1, SeqCst) < 100).then(overloaded)
    });
    let config = Config::new(&url).unwrap().timeout(PATIENCE);
    let (client, mut sent) = (Client::connect(config).await.unwrap(), JoinSet::new());
    for _ in 0..100 {
        let client = client.clone();
        sent.spawn(async move { client.send(&read()).await.unwrap() });
    }
    assert!(sent.join_all().await.iter().any(|answer| answer.attempts.refused > 0));
}

/// It passes every probe, so only the other nodes' word can end the attempt.
#[tokio::test]
async fn a_request_leaves_a_leader_that_its_peers_have_lost() {
    let (urls, has_line) = (Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(false)));
    let node = |is_leader: bool| {
        let (urls, has_line) = (urls.clone(), has_line.clone());
        serve("a", move |asked| {
            if is_leader && asked.starts_with('{') {
                has_line.store(true, SeqCst);
                std::thread::sleep(PATIENCE);
            }
            let answer =
                json!({"status": 200, "result": if is_leader { "leader" } else { "follower" }});
            describe(asked, &urls, is_leader || !has_line.load(SeqCst)).or(Some(answer))
        })
    };
    let both = urls.get_or_init(|| [node(true), node(false)]).join(",");
    let client = Client::connect(Config::new(&both).unwrap().timeout(PATIENCE)).await.unwrap();
    while !has_line.load(SeqCst) {
        assert_eq!(client.send(&read()).await.unwrap().decode::<&str>().unwrap(), "follower");
        sleep(Duration::from_millis(1)).await;
    }
}

/// Clients are upgraded before nodes, and those of format 5 refuse a line with any member that they do not know.
#[tokio::test]
async fn a_call_is_sent_without_its_wait_to_a_node_that_knows_none() {
    let url = serve("a", |asked| {
        let detail = "fix the JSON: unknown field `wait_ms`, expected one of `type`, `id`";
        let refusal =
            json!({"status": 400, "code": "bad_json", "outcome": "refused", "detail": detail});
        asked.contains("wait_ms").then_some(refusal)
    });
    let client = Client::connect(Config::new(&url).unwrap().timeout(PATIENCE)).await.unwrap();
    let call = Request::call("firm", "f1", "split").answered_within(Duration::from_secs(4));
    assert_eq!(client.send(&call).await.unwrap().decode::<&str>().unwrap(), "a");
}

#[tokio::test]
async fn a_timeout_may_be_endless() {
    let config = Config::new(&serve("a", |_| None)).unwrap().timeout(Duration::MAX);
    let client = Client::connect(config).await.unwrap();
    client.send(&read()).await.unwrap();
    client.with_timeout(Duration::MAX).send(&read()).await.unwrap();
}

#[tokio::test]
async fn a_bulk_retries_with_the_same_key_and_gives_each_request_back_with_its_tag() {
    let lines = Arc::new(std::sync::Mutex::new(Vec::new()));
    let url = serve("a", {
        let lines = lines.clone();
        move |asked| {
            let line: Value = serde_json::from_str(asked).ok()?;
            let mut lines = lines.lock().unwrap();
            let is_repeat = lines.contains(&line);
            lines.push(line.clone());
            Some(match line["args"].as_u64()? % 4 {
                1 if !is_repeat => {
                    json!({"status": 504, "code": "timeout", "outcome": "unknown", "detail": ""})
                }
                2 if !is_repeat => json!({"status": 202, "request": "0-1-00"}),
                3 => {
                    json!({"status": 400, "code": "bad_argument", "outcome": "refused", "detail": ""})
                }
                _ => json!({"status": 200, "result": line["args"]}),
            })
        }
    });
    let client = Client::connect(Config::new(&url).unwrap().timeout(PATIENCE)).await.unwrap();
    let (mut bulk, mut ended) = (client.bulk(), Vec::new());
    for number in 0..40_u32 {
        bulk.push(Request::call("firm", "f1", "pay").args(&number).unwrap(), number);
    }
    while !bulk.is_empty() {
        bulk.next_ended(&mut ended).await;
    }
    assert_eq!((ended.len(), lines.lock().unwrap().len()), (40, 60));
    for crank_client::Ended { request, tag, result } in ended {
        assert_eq!(result.ok().map(|it| it.decode().unwrap()), (tag % 4 != 3).then_some(tag));
        assert_eq!(request.may_be_saved(), tag % 4 != 3);
    }
}
