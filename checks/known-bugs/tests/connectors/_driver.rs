//! Uses the Rust client as a library: `driver URLS WHAT [ARGUMENT]`.

use std::time::{Duration, Instant};

use crank_client::{Client, Config, Request};
use serde_json::json;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words: Vec<String> = std::env::args().collect();
    let client = Client::connect(Config::new(&words[1]).unwrap()).await.unwrap();
    let number = |at: usize| words[at].parse::<u64>().unwrap();
    let began = Instant::now();
    let ended = match &*words[2] {
        "tasks" => client.tasks(None, 10).await.map(|it| json!(it.silent_kernels)),
        "logs" => client.logs(None, None, None).await.map(|it| json!(it.silent_kernels)),
        "trace" => client.trace(&words[3]).await.map(|it| json!(it.to_string().len())),
        "nap" => {
            let nap = Request::call("drill", &*words[3], "nap").args(&json!({"ms": number(4)}));
            let client = match words.get(5) {
                Some(_) => client.with_timeout(Duration::from_secs(number(5))),
                None => client,
            };
            client.send(&nap.unwrap()).await.map(|it| json!(it))
        }
        "feed" => {
            let mut feed = client.feed("firm", "a").after("now");
            loop {
                tokio::select! {
                    event = feed.next() => println!("{:?}", event.map(|it| it.map(|it| it.cursor))),
                    () = tokio::time::sleep(Duration::from_secs(number(3))) => {}
                }
            }
        }
        _ => unreachable!(),
    };
    let seconds = began.elapsed().as_secs();
    match ended {
        Ok(value) => println!("{}", json!({"seconds": seconds, "ok": value})),
        Err(it) => println!("{}", json!({"seconds": seconds, "error": it.to_string(), "request": it.problem.request})),
    }
}
