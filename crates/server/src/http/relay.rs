//! `Crank-Node`: any node answers another's `/v1/node/` routes, by asking it over the peer network.
//!
//! So an export needs only one address. The node that is asked checks the token, and its peer trusts it.

use std::sync::{Arc, LazyLock};

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use crank_node::NodeId;
use crank_node::sizes::ANSWER_BYTES_MAX;
use futures_util::future::BoxFuture;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tokio::sync::Semaphore;

use super::error::ApiError;
use super::guard::KEYS_PATH;
use super::{ApiState, request_scope};
use crate::cluster::desk::{self, NodeRoutes, Question, Relayed};
use crate::timeouts::http_relay::{ANSWER_LIMIT, PING_LIMIT};

/// Relays that may be under way. Each can put a whole file into a peer's queue.
static RELAYS: Semaphore = Semaphore::const_new(4);

/// The node that a request is meant for, if that is not this one.
pub fn other_node(headers: &HeaderMap, me: NodeId) -> Result<Option<NodeId>, ApiError> {
    let Some(value) = headers.get("crank-node") else { return Ok(None) };
    let node = value.to_str().ok().and_then(|text| text.parse().ok()).map(NodeId);
    let node = node.ok_or_else(|| ApiError::bad_request("Crank-Node must be a node's number"))?;
    Ok((node != me).then_some(node))
}

/// Gets a path from another node. Only that node's own answer is ever a 404.
pub async fn get(api: &ApiState, node: NodeId, path: String) -> Result<Response, ApiError> {
    if api.control.map().node(node).is_none() {
        return Err(ApiError::unavailable(format!("this node knows of no node {node}")));
    }
    let silent =
        || ApiError::unavailable(format!("node {node} did not answer; see whether it is up"));
    // A node that is down must not hold a turn for as long as a file may take.
    api.peers.ask(node, Question::Deadline(PING_LIMIT), PING_LIMIT).await.ok_or_else(silent)?;
    let _turn = RELAYS.acquire().await;
    match api.peers.ask(node, Question::Get(path), ANSWER_LIMIT).await {
        Some(desk::Response::Relayed(Relayed { status, content_type, body })) => {
            let status = StatusCode::from_u16(status).map_err(|_| silent())?;
            Ok((status, [(header::CONTENT_TYPE, content_type)], body).into_response())
        }
        _ => Err(silent()),
    }
}

/// The same for this node's own use, from any node or itself.
pub async fn get_from_node(api: &Arc<ApiState>, node: NodeId, path: String) -> Relayed {
    match node == api.me {
        true => Arc::clone(api).get(path).await,
        false => {
            pack(get(api, node, path).await.into_response()).await.expect("it came in a frame")
        }
    }
}

impl NodeRoutes for ApiState {
    fn get(self: Arc<Self>, path: String) -> BoxFuture<'static, Relayed> {
        Box::pin(async move {
            if let Some(relayed) = pack(answer(self, &path).await).await {
                return relayed;
            }
            let refusal = ApiError::too_large("a relayed answer", ANSWER_BYTES_MAX);
            pack(refusal.into_response()).await.expect("a problem is small")
        })
    }
}

async fn answer(api: Arc<ApiState>, path: &str) -> Response {
    static UNGUARDED: LazyLock<Router<Arc<ApiState>>> = LazyLock::new(|| {
        let routes = super::routes().filter_map(|route| Some((route.path, route.for_peers?)));
        let keys = async |State(api): State<Arc<ApiState>>| Json(api.guard.issuer_keys());
        let own = Router::new()
            .route(request_scope::PATH, axum::routing::get(request_scope::answer))
            .route(KEYS_PATH, axum::routing::get(keys));
        routes.fold(own, |router, (path, handler)| router.route(path, handler))
    });
    let Ok(request) = Request::get(path).body(Body::empty()) else {
        return ApiError::bad_request("that is no path").into_response();
    };
    let Ok(response) =
        TowerToHyperService::new(UNGUARDED.clone().with_state(api)).call(request).await;
    response
}

/// Nothing, if the response does not fit in a frame.
async fn pack(response: Response) -> Option<Relayed> {
    let (head, body) = response.into_parts();
    let content_type = head.headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
    let content_type = content_type.unwrap_or_default().to_owned();
    let body = to_bytes(body, ANSWER_BYTES_MAX).await.ok()?;
    Some(Relayed { status: head.status.as_u16(), content_type, body })
}
