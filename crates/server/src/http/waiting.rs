//! The HTTP port of a node that has no cluster yet.
//!
//! It answers `/healthz` and takes `crank init`. Every other request is refused with what the node waits for.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{StatusCode, Version, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use crank_trust::Need;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::error::ApiError;
use super::guard::{browser, check_admin};
use super::meter::Metered;
use super::route::{Route, object};
use crate::cluster::join::Lobby;
use crate::cluster::trust::Trust;
use crate::listen::{accept, open_files_max};
use crate::porch::Porch;
use crate::timeouts::http_waiting::CONNECTION_LIMIT;

const INIT_PATH: &str = "/v1/init";

/// Only probes and an operator have any business here, so connections are few, small and short.
const CONNECTIONS_MAX: usize = 256;
const STREAMS_MAX: u32 = 16;
const HEAD_BYTES_MAX: u32 = 64 << 10;

/// What a request to a waiting node may touch.
pub struct Waiting {
    lobby: Arc<Lobby>,
    trust: Option<Arc<Trust>>,
    /// The names by which a node without tokens may be addressed.
    hosts: Vec<String>,
}

/// What a member of a cluster answers to `crank init`.
pub(super) fn routes() -> Vec<Route> {
    let init = Route::post(INIT_PATH, Need::Administer, async || Json(json!({"founded": false})));
    let answer = object(json!({"founded": {"type": "boolean"}}));
    vec![
        init.named("init", "Found a cluster on the nodes that wait for one")
            .answers("The cluster exists already, and nothing was changed.", answer.clone())
            .answers_as(202, "application/json", "The first seed is founding it.", answer),
    ]
}

impl Waiting {
    pub fn new(lobby: Arc<Lobby>, trust: Option<Arc<Trust>>, hosts: Vec<String>) -> Self {
        Self { lobby, trust, hosts }
    }

    /// Takes connections until it is dropped. The requests that have begun by then are still answered.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        let tls = self.trust.as_ref().map(|it| TlsAcceptor::from(Arc::clone(&it.tls.for_clients)));
        let router = Router::new()
            .route("/healthz", get(async || "ok\n"))
            .route(INIT_PATH, post(init))
            .fallback(refuse)
            .with_state(Arc::new(self));
        let porch = Porch::new(CONNECTIONS_MAX.min(open_files_max() / 16));
        let open = watch::Sender::new(());
        loop {
            let (tcp, _) = accept(&listener).await;
            let (tls, router, open) = (tls.clone(), router.clone(), open.subscribe());
            let mut seat = porch.enter();
            let tcp = Metered::new(tcp, seat.bill());
            let connection = async move {
                match tls {
                    Some(tls) => answer(tls.accept(tcp).await?, router, open).await,
                    None => answer(tcp, router, open).await,
                }
                io::Result::Ok(())
            };
            tokio::spawn(async move {
                tokio::select! {
                    _ = timeout(2 * CONNECTION_LIMIT, connection) => {}
                    () = seat.lost() => {}
                }
            });
            // Whoever has lost a seat must get to close its socket.
            tokio::task::yield_now().await;
        }
    }
}

async fn answer(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
    mut open: watch::Receiver<()>,
) {
    let mut protocols = auto::Builder::new(TokioExecutor::new());
    protocols.http1().max_buf_size(HEAD_BYTES_MAX as usize);
    protocols.http2().max_concurrent_streams(STREAMS_MAX).max_header_list_size(HEAD_BYTES_MAX);
    let service = TowerToHyperService::new(router);
    let mut connection = std::pin::pin!(protocols.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut connection => return,
        _ = open.changed() => {}
        () = sleep(CONNECTION_LIMIT) => {}
    }
    connection.as_mut().graceful_shutdown();
    let _ = connection.await;
}

async fn init(
    State(node): State<Arc<Waiting>>,
    request: Request,
) -> Result<(StatusCode, Json<Value>), ApiError> {
    match &node.trust {
        Some(trust) => check_admin(&trust.secret.tokens(), request.headers())?,
        None => browser::check(&request, &node.hosts, Need::Administer)?,
    }
    node.lobby.init().await.map_err(no_cluster)?;
    Ok((StatusCode::ACCEPTED, Json(json!({"founded": true}))))
}

async fn refuse(State(node): State<Arc<Waiting>>, request: Request) -> impl IntoResponse {
    let may_know = match &node.trust {
        Some(trust) => check_admin(&trust.secret.tokens(), request.headers()).is_ok(),
        None => browser::check(&request, &node.hosts, Need::Watch).is_ok(),
    };
    let awaited = match may_know {
        true => node.lobby.describe(),
        false => "it waits for a member of its cluster, or for `crank init`".to_owned(),
    };
    // A proxy removes this, as it does from a member's errors.
    let direct =
        (request.version() == Version::HTTP_11).then_some([(header::CONNECTION, "crank-direct")]);
    (direct, no_cluster(format!("this node has no cluster yet: {awaited}")))
}

fn no_cluster(detail: String) -> ApiError {
    ApiError::refused(StatusCode::SERVICE_UNAVAILABLE, "no_cluster", detail)
}
