//! The Rust client's driver.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use crank_client::{Client, Config, CredentialFlags, Error, Request};
use crank_harness::PATIENCE;
use serde_json::{Value, json};
use tokio::sync::OnceCell;

use super::Environment;

pub fn obey(environment: &Environment, orders: Receiver<Value>, ends: &Sender<(u64, Value)>) {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let (runtime, shared) = (runtime.unwrap(), Arc::new(OnceCell::new()));
    let flags = CredentialFlags {
        token: Some(environment["CRANK_TOKEN"].clone()).filter(|it| !it.is_empty()),
        ca_cert: Some(environment["CRANK_CA_CERT"].clone().into()),
    };
    for order in orders {
        let timeout = order["timeout_ms"].as_u64().map_or(PATIENCE, Duration::from_millis);
        let config = Config::new(&environment["CRANK_URL"]).unwrap();
        let config = config.credentials(&flags.load().unwrap()).connect_timeout(timeout);
        let (shared, ends) = (Arc::clone(&shared), ends.clone());
        runtime.spawn(async move {
            let end = match shared.get_or_try_init(|| Client::connect(config)).await {
                Ok(client) => carry_out(client.with_timeout(timeout), &order).await,
                Err(error) => match order["requests"].as_array() {
                    Some(requests) => Ok(vec![report(Err(error)); requests.len()].into()),
                    None => Err(error),
                },
            };
            ends.send((order["number"].as_u64().unwrap(), report(end)))
        });
    }
}

async fn carry_out(client: Client, order: &Value) -> Result<Value, Error> {
    let text = |name: &str| order[name].as_str().unwrap();
    Ok(match text("do") {
        "send" => json!(client.send(&request(order)).await?),
        "submit" => json!(client.send(&request(order).until_saved()).await?),
        "wait" => json!(client.wait(text("request")).await?),
        "cancel" => client.cancel(text("request")).await.map(|_| Value::Null)?,
        "look_up" => json!(client.look_up(text("type"), text("id"), text("key")).await?),
        // Its requests share a stream by themselves.
        "batch" => {
            let send = |each| {
                let (client, request) = (client.clone(), request(each));
                tokio::spawn(async move { client.send(&request).await.map(|it| json!(it)) })
            };
            let mut ends = Vec::new();
            for sent in Vec::from_iter(order["requests"].as_array().unwrap().iter().map(send)) {
                ends.push(report(sent.await.unwrap()));
            }
            ends.into()
        }
        _ => {
            let (mut feed, mut events) = (client.feed(text("type"), text("id")), Vec::new());
            if let Some(cursor) = order["after"].as_str() {
                feed = feed.after(cursor);
            }
            if let Some(topic) = order["topic"].as_str() {
                feed = feed.on_topic(topic);
            }
            if order["until"].is_null() {
                feed = feed.so_far();
            }
            while let Some(event) = feed.next().await?.filter(|it| order["until"] != *it.topic) {
                events.push(json!(event));
            }
            events.into()
        }
    })
}

fn request(order: &Value) -> Request {
    let text = |name: &str| order[name].as_str().unwrap();
    let mut request = match order["view"].as_str() {
        Some(view) => Request::view(text("type"), text("id"), view),
        None => Request::call(text("type"), text("id"), text("method")),
    };
    if let Some(key) = order["key"].as_str() {
        request = request.key(key);
    }
    if let Some(batch) = order["min_batch"].as_u64() {
        request = request.min_batch(batch);
    }
    request.args(&order["args"]).unwrap()
}

fn report(end: Result<Value, Error>) -> Value {
    end.unwrap_or_else(|it| json!({"outcome": it.outcome().to_string(), "code": it.problem.code, "compensated": it.problem.compensated}))
}
