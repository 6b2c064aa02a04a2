//! A client prefers its own site, but does not stay with one that cannot serve.

use std::sync::{Arc, OnceLock};

use crank_client::{Client, Config, Gateway};
use serde_json::{Value, json};

use crate::PATIENCE;
use crate::stand_in::serve;

/// A client of two sites with one node each, the first its own, which give these answers to one path.
async fn connect(asked: &'static str, answers: [Value; 2]) -> Client {
    let urls = Arc::new(OnceLock::<[String; 2]>::new());
    let node = |answer: Value| {
        let urls = urls.clone();
        let node = move |id: usize| json!({"id": id, "url": urls.wait()[id], "up": true, "site": id.to_string()});
        serve("a", move |path| match path {
            "/v1/cluster" => Some(json!({"nodes": [node(0), node(1)], "kernels": []})),
            _ => path.starts_with(asked).then(|| answer.clone()),
        })
    };
    let urls = urls.get_or_init(|| answers.map(node)).join(",");
    Client::connect(Config::new(&urls).unwrap().timeout(PATIENCE / 6)).await.unwrap()
}

#[tokio::test]
async fn a_request_outside_a_batch_leaves_a_site_that_fails() {
    let client = connect("/v1/asked", [json!("an answer that makes no sense"), json!(7)]).await;
    assert_eq!(client.get::<u32>("/v1/asked").await.unwrap(), 7);
}

#[tokio::test]
async fn a_list_that_lacks_kernels_is_asked_for_in_another_site() {
    let page = |silent: &[u32]| json!({"tasks": [], "next": null, "silent_kernels": silent});
    let client = connect("/v1/tasks", [page(&[0, 1]), page(&[1])]).await;
    assert_eq!(client.tasks(None, 10).await.unwrap().silent_kernels, [1]);
}

#[tokio::test]
async fn a_node_that_misses_a_probe_is_relayed_to_only_where_a_relay_will_do() {
    let relay = serve("a", |path| (path == "/v1/who").then(|| json!("relay")));
    let slow = serve("a", |path| {
        if path != "/v1/who" {
            std::thread::sleep(PATIENCE);
        }
        Some(json!("own"))
    });
    let nodes = [serde_json::from_value(json!({"id": 2, "url": slow, "up": true})).unwrap()];
    let gateway = Gateway::new(&Config::new(&relay).unwrap().timeout(PATIENCE));
    let (any, own) = (gateway.nodes(&nodes).await, gateway.own_addresses(&nodes).await);
    for (endpoints, expected) in [(any, "relay"), (own, "own")] {
        let answer = endpoints.unwrap()[&2].get("/v1/who").await.unwrap();
        assert_eq!(answer.json::<String>().unwrap(), expected);
    }
}
