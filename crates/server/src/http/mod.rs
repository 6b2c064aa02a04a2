//! The HTTP API, over HTTP/1.1 and cleartext HTTP/2. `docs/http.md` describes it for its users.

mod actors;
mod answer;
mod apps;
mod body;
mod cluster;
mod error;
mod history;
mod incidents;
mod lines;
mod openapi;
mod probes;
mod receipt;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::response::Response;
use axum::routing::{get, post};
use crank_abi::Vats;
use crank_kernel::{ActorId, KernelId};
use crank_node::{NodeId, Placement};
use crank_storage::Reader;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::watch;

use self::error::ApiError;
use crate::Settings;
use crate::catalog::Catalog;
use crate::inbox::Inbox;
use crate::listen::accept;
use crate::metrics::Metrics;
use crate::peer::Peers;

/// Requests in progress on one HTTP/2 connection.
const STREAMS_MAX: u32 = 4096;

/// All that a request may touch.
pub struct Door {
    pub settings: Settings,
    pub placement: Placement,
    pub inbox: Inbox,
    pub catalog: Catalog,
    pub peers: Arc<Peers>,
    pub histories: BTreeMap<KernelId, Reader>,
    pub metrics: Arc<Metrics>,
    /// Where each node serves clients, as last heard.
    pub urls: Mutex<BTreeMap<NodeId, String>>,
    /// Held through a deploy.
    pub deploying: tokio::sync::Mutex<()>,
    pub phase: watch::Sender<Phase>,
}

/// How near the server is to its end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Open,
    /// It hands over its leaderships. It still answers, but is no longer ready.
    Draining,
    /// It answers the requests that it has begun, and reads no more.
    Closing,
}

type Shared = axum::extract::State<Arc<Door>>;

/// Serves clients until the door closes and the last of them has been answered.
pub async fn serve(listener: TcpListener, door: Arc<Door>) {
    let service = TowerToHyperService::new(routes(Arc::clone(&door)));
    let mut protocols = auto::Builder::new(TokioExecutor::new());
    // A client that has shut its side after sending still wants its answers.
    protocols.http1().half_close(true);
    protocols.http2().max_concurrent_streams(STREAMS_MAX);
    let connections = GracefulShutdown::new();
    loop {
        let (socket, _) = tokio::select! {
            accepted = accept(&listener) => accepted,
            () = door.closing() => break,
        };
        let _ = socket.set_nodelay(true);
        let connection = protocols.serve_connection(TokioIo::new(socket), service.clone());
        tokio::spawn(connections.watch(connection.into_owned()));
    }
    drop(listener);
    connections.shutdown().await;
}

fn routes(door: Arc<Door>) -> Router {
    let metrics = Arc::clone(&door.metrics);
    let count = move |response: Response| {
        metrics.answer(response.status());
        std::future::ready(response)
    };
    Router::new()
        .route("/v1/actors/{type}/{id}/{name}", get(actors::read).post(actors::call))
        .route("/v1/requests/{request}", get(actors::request))
        .route("/v1/batch", post(stream::open))
        .route("/v1/apps", get(apps::list).post(apps::deploy))
        .route("/v1/route/{type}/{id}", get(cluster::route))
        .route("/v1/cluster", get(cluster::describe))
        .route("/v1/kernels/{kernel}/recoveries", get(incidents::recoveries))
        .route("/v1/kernels/{kernel}/dead-letters", get(incidents::dead_letters))
        .route("/v1/kernels/{kernel}/stalled", get(incidents::stalled))
        .route("/v1/kernels/{kernel}/parked", get(incidents::parked))
        .route("/v1/kernels/{kernel}/parked/{vat}/unpark", post(incidents::unpark))
        .route("/v1/nodes/{node}/kernels/{kernel}/{intervention}", post(cluster::intervene))
        .route("/v1/node/kernels/{kernel}/batches/{batch}", get(history::hash))
        .route("/v1/node/kernels/{kernel}/history", get(history::inventory))
        .route("/v1/node/kernels/{kernel}/history/{*file}", get(history::file))
        .route("/openapi.json", get(openapi::describe))
        .route("/metrics", get(probes::metrics))
        .route("/healthz", get(probes::health))
        .route("/readyz", get(probes::readiness))
        .route("/", get(probes::front_page))
        .fallback(no_route)
        .method_not_allowed_fallback(wrong_method)
        .layer(axum::middleware::map_response(count))
        .with_state(door)
}

async fn no_route(uri: Uri) -> ApiError {
    ApiError::not_found(format!(
        "there is nothing at {}; /openapi.json lists the routes",
        uri.path()
    ))
}

async fn wrong_method(method: Method, uri: Uri) -> ApiError {
    let detail = format!("{} does not take {method}; see the Allow header", uri.path());
    ApiError::refused(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", detail)
}

impl Door {
    fn kernel_of(&self, actor: &ActorId, vats: Vats) -> KernelId {
        KernelId(vats.vat_of(actor.address()).slot().home(self.settings.kernel.kernels))
    }

    /// Returns once no more requests are to be read.
    async fn closing(&self) {
        let _ = self.phase.subscribe().wait_for(|&phase| phase == Phase::Closing).await;
    }
}
