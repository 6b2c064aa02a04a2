//! Just enough of Crankworks' HTTP API for `tidewater`, passed on to Restate's ingress.
//!
//! Each line of `/v1/batch` becomes one request, to the nodes in turn, with its idempotency key.
//! The adapter keeps nothing and never retries. Restate has no batches or hashes to report, so every
//! answer names the same ones, and the generator checks the results alone.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use axum::body::Body;
use axum::extract::State;
use axum::http::{Request, StatusCode};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use futures_util::StreamExt;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::io::StreamReader;

/// `tidewater relay` wants each drill on a kernel of its own, so routes name these in turn.
const PRETENDED_KERNELS: usize = 12;
/// Requests in flight for one connection. More wait, and their wait counts.
const IN_FLIGHT_MAX: usize = 4_096;
/// The status of the objects' own errors. Any other error may pass, and is worth a retry.
pub const FAILED: u16 = 422;

struct Adapter {
    client: Client<HttpConnector, Full<Bytes>>,
    ingresses: Vec<String>,
    turn: AtomicUsize,
}

#[derive(Deserialize)]
struct Line {
    #[serde(rename = "type")]
    object: String,
    id: String,
    #[serde(alias = "view")]
    method: String,
    args: Option<Box<RawValue>>,
    key: Option<String>,
}

pub async fn serve(address: &str, ingresses: &[String]) -> Result<()> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new()).build(connector);
    let adapter = Adapter { client, ingresses: ingresses.to_vec(), turn: AtomicUsize::new(0) };

    let kernel = |id| json!({"id": id, "leader": 1, "replicas": []});
    let cluster = json!({"nodes": [{"id": 1, "url": format!("http://{address}"), "up": true}],
                         "kernels": Vec::from_iter((0..PRETENDED_KERNELS).map(kernel))});
    let router = Router::new()
        .route("/healthz", get(async || "ok"))
        .route("/v1/cluster", get(Json(cluster)))
        .route("/v1/route/{type}/{id}", get(route))
        .route("/v1/batch", post(batch))
        .with_state(Arc::new(adapter));
    let listener = tokio::net::TcpListener::bind(address).await?;
    Ok(axum::serve(listener.tap_io(|socket| drop(socket.set_nodelay(true))), router).await?)
}

async fn route(State(adapter): State<Arc<Adapter>>) -> Json<Value> {
    Json(json!({"vat": "", "kernel": adapter.next_of(PRETENDED_KERNELS), "leader": 1}))
}

async fn batch(State(adapter): State<Arc<Adapter>>, body: Body) -> Body {
    let bytes =
        StreamReader::new(body.into_data_stream().map(|data| data.map_err(io::Error::other)));
    let lines = FramedRead::new(bytes, LinesCodec::new());
    let answers = lines.enumerate().map(move |(index, line)| {
        let adapter = adapter.clone();
        // A task each, so that requests go on while the response waits to be written.
        let members =
            tokio::spawn(
                async move { anyhow::Ok(adapter.answer(serde_json::from_str(&line?)?).await) },
            );
        async move { anyhow::Ok(format!("{{\"index\":{index},{}}}\n", members.await??)) }
    });
    Body::from_stream(answers.buffer_unordered(IN_FLIGHT_MAX))
}

impl Adapter {
    /// The members of a line's answer.
    async fn answer(&self, line: Line) -> String {
        let problem = |status: u16, outcome: &str, detail: String| {
            let detail = Value::from(detail);
            format!(r#""status":{status},"code":"restate","detail":{detail},"outcome":"{outcome}""#)
        };
        match self.invoke(line).await {
            Ok((StatusCode::OK, result)) => {
                let result = if result.is_empty() { "null" } else { &result };
                format!(
                    r#""status":200,"result":{result},"request":"","kernel":0,"batch":0,"hash":"""#
                )
            }
            Ok((status, detail)) if status == FAILED => problem(FAILED, "failed", detail),
            Ok((_, detail)) => problem(504, "unknown", detail),
            Err(error) => problem(504, "unknown", format!("{error:#}")),
        }
    }

    async fn invoke(&self, line: Line) -> Result<(StatusCode, String)> {
        let Line { object, id, method, args, key } = line;
        let ingress = &self.ingresses[self.next_of(self.ingresses.len())];
        let mut request = Request::post(format!("{ingress}/{object}/{id}/{method}"));
        if let Some(key) = key {
            request = request.header("idempotency-key", key);
        }
        if args.is_some() {
            request = request.header("content-type", "application/json");
        }
        let body = args.map(|args| Bytes::from(args.get().to_owned())).unwrap_or_default();
        let (head, body) = self.client.request(request.body(body.into())?).await?.into_parts();
        Ok((head.status, String::from_utf8(body.collect().await?.to_bytes().into())?))
    }

    fn next_of(&self, choices: usize) -> usize {
        self.turn.fetch_add(1, Relaxed) % choices
    }
}

/// An error that ends an invocation for good.
pub fn failure(detail: &str) -> restate_sdk::errors::TerminalError {
    restate_sdk::errors::TerminalError::new_with_code(FAILED, detail)
}
