//! The HTTP API, over HTTP/1.1 and cleartext HTTP/2. `docs/http.md` describes it for its users.

mod actors;
mod answer;
mod apps;
mod body;
mod cluster;
mod directives;
mod error;
mod guard;
mod history;
mod incidents;
mod levers;
mod lines;
mod nodes;
mod openapi;
mod probes;
mod receipt;
mod route;
mod stream;
mod traffic;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::response::Response;
use crank_abi::Vats;
use crank_kernel::{ActorId, KernelId};
use crank_node::NodeId;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::watch;

use self::error::ApiError;
pub use self::guard::Guard;
use self::guard::Pass;
use self::route::Route;
use crate::Settings;
use crate::archives::Histories;
use crate::catalog::Catalog;
use crate::control::Control;
use crate::inbox::Inbox;
use crate::listen::accept;
use crate::metrics::Metrics;
use crate::peer::Peers;
use crate::survey::Surveyor;

/// Requests in progress on one HTTP/2 connection.
const STREAMS_MAX: u32 = 4096;

/// All that a request may touch.
pub struct Door {
    pub settings: Settings,
    pub guard: Guard,
    pub me: NodeId,
    pub control: Arc<Control>,
    pub surveyor: Arc<Surveyor>,
    pub inbox: Inbox,
    pub catalog: Catalog,
    pub peers: Arc<Peers>,
    pub histories: Histories,
    pub custody: crate::custody::Custody,
    pub metrics: Arc<Metrics>,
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
    let service = TowerToHyperService::new(router(Arc::clone(&door)));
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

/// Every route that there is.
fn routes() -> impl Iterator<Item = Route> {
    let parts = [
        actors::routes,
        apps::routes,
        cluster::routes,
        history::routes,
        incidents::routes,
        levers::routes,
        nodes::routes,
        openapi::routes,
        probes::routes,
        stream::routes,
        traffic::routes,
    ];
    parts.into_iter().flat_map(|routes| routes())
}

fn router(door: Arc<Door>) -> Router {
    let metrics = Arc::clone(&door.metrics);
    let count = move |response: Response| {
        metrics.answer(response.status());
        std::future::ready(response)
    };
    routes()
        .fold(Router::new(), |router, route| router.route(route.path, route.handler))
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
