//! Reaching a cluster takes as long as it takes, and finds out when addresses disagree.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::Duration;

use crank_client::{Client, Config};
use serde_json::json;
use tokio::time::timeout;

use crate::stand_in::serve;
use crate::{PATIENCE, read};

/// A node that takes so long over one path.
fn slow(slow_path: &'static str, delay: Duration) -> Config {
    let script = move |path: &str| {
        sleep(if path == slow_path { delay } else { Duration::ZERO });
        None
    };
    Config::new(&serve("a", script)).unwrap()
}

#[tokio::test]
async fn connecting_may_take_longer_than_a_request() {
    let config = slow("/healthz", Duration::from_millis(500)).timeout(Duration::from_millis(3));
    Client::connect(config).await.unwrap();
}

#[tokio::test]
async fn a_node_that_is_slow_to_describe_the_cluster_is_waited_for() {
    Client::connect(slow("/v1/cluster", Duration::from_secs(3)).timeout(PATIENCE)).await.unwrap();
}

#[tokio::test]
async fn connecting_has_a_limit_of_its_own() {
    for path in ["/healthz", "/v1/cluster"] {
        let config = slow(path, 2 * PATIENCE).connect_timeout(Duration::from_millis(200));
        let connected = timeout(PATIENCE, Client::connect(config.timeout(2 * PATIENCE))).await;
        assert_eq!(connected.unwrap().unwrap_err().problem.code, "unreachable");
    }
}

#[tokio::test]
async fn a_node_that_has_become_slow_is_reached_again() {
    let has_broken = AtomicBool::new(false);
    let url = serve("a", move |asked| {
        if asked == "/healthz" && has_broken.load(SeqCst) {
            sleep(Duration::from_secs(1));
        }
        // A line that makes no sense ends the stream.
        (asked.starts_with('{') && !has_broken.swap(true, SeqCst)).then(|| json!({}))
    });
    let client = Client::connect(Config::new(&url).unwrap().timeout(PATIENCE)).await.unwrap();
    assert!(client.send(&read()).await.unwrap().attempts.unknown > 0);
}

#[tokio::test]
async fn an_address_that_names_another_cluster_late_stops_the_client() {
    let go = Arc::new(OnceLock::new());
    let late = serve("b", {
        let go = go.clone();
        move |_| {
            go.wait();
            None
        }
    });
    let config = Config::new(&format!("{late},{}", serve("a", |_| None))).unwrap();
    let client = Client::connect(config.timeout(PATIENCE)).await.unwrap();
    client.send(&read()).await.unwrap();
    go.set(()).unwrap();
    let stopped = async {
        loop {
            match client.send(&read()).await {
                Ok(answer) => assert_eq!(answer.decode::<&str>().unwrap(), "a"),
                Err(error) => return error.problem.code,
            }
        }
    };
    assert_eq!(timeout(PATIENCE, stopped).await.unwrap(), "mixed_clusters");
}
