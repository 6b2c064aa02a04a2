//! A client prefers its own site, but does not stay with one that cannot serve.

use std::sync::{Arc, OnceLock};

use crank_client::{Client, Config};
use serde_json::{Value, json};

use crate::PATIENCE;
use crate::stand_in::serve;

#[tokio::test]
async fn a_request_outside_a_batch_leaves_a_site_that_fails() {
    let urls = Arc::new(OnceLock::<[String; 2]>::new());
    let node = |answer: Value| {
        let urls = urls.clone();
        serve("a", move |path| match path {
            "/v1/cluster" => {
                let node = |id: usize| json!({"id": id, "url": urls.wait()[id], "up": true, "site": id.to_string()});
                Some(json!({"nodes": [node(0), node(1)], "kernels": []}))
            }
            "/v1/asked" => Some(answer.clone()),
            _ => None,
        })
    };
    let urls = urls.get_or_init(|| [node(json!("an answer that makes no sense")), node(json!(7))]);
    let client = Client::connect(Config::new(&urls.join(",")).unwrap().timeout(PATIENCE / 6)).await;
    assert_eq!(client.unwrap().get::<u32>("/v1/asked").await.unwrap(), 7);
}
