//! The HTTP API, over HTTP/1.1 and HTTP/2. `docs/guide/http.md` describes it for its users.

mod actors;
mod answer;
mod apps;
mod author;
mod body;
mod cancel;
mod cluster;
mod connections;
mod console;
mod directives;
mod earlier_use;
mod ends;
mod error;
mod events;
mod explain;
mod feeds;
mod first_receipt;
mod full_kernels;
mod gathering;
mod guard;
mod health;
mod history;
mod identity;
mod incidents;
mod key;
mod levers;
mod lines;
mod lists;
mod local_user;
mod lookup;
mod lost_events;
mod meter;
mod nodes;
mod offline;
mod old_client;
mod open_parts;
mod openapi;
mod overview;
mod parameters;
mod pauses;
mod pipeline;
mod portraits;
mod preferences;
mod probes;
mod readership;
mod receipt;
mod recovery;
mod referrals;
mod relay;
mod request_scope;
mod route;
mod sites;
mod snapshots;
mod stream;
mod tokens;
mod trace_context;
mod traffic;
mod waiting;
mod wake;

use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::Response;
use crank_abi::VatRule;
use crank_kernel::{ActorId, KernelId};
use crank_node::NodeId;
use tokio::sync::watch;

pub use self::author::Author;
pub use self::connections::serve;
pub use self::directives::describe_outcome;
use self::error::ApiError;
pub use self::events::Tails;
pub(crate) use self::explain::gentle_child;
pub use self::feeds::{Frontier, Hub};
use self::guard::Pass;
pub use self::guard::{Guard, UNREAD};
use self::identity::ClusterId;
pub use self::levers::describe_command;
pub use self::offline::Offline;
pub use self::probes::give_notice;
pub(crate) use self::relay::get_from_node;
use self::route::Route;
pub use self::waiting::Waiting;
use crate::Settings;
use crate::catalog::Catalog;
use crate::cluster::control::Control;
use crate::cluster::survey::Surveyor;
use crate::cluster::trust::Trust;
use crate::metrics::Metrics;
use crate::peer::Peers;
use crate::runtime::archives::Histories;
use crate::runtime::inbox::Inbox;

/// All that a request may touch.
pub struct ApiState {
    pub settings: Settings,
    pub guard: Guard,
    /// Absent where the cluster has no TLS or tokens.
    pub trust: Option<Arc<Trust>>,
    pub me: NodeId,
    pub control: Arc<Control>,
    pub surveyor: Arc<Surveyor>,
    pub inbox: Inbox,
    pub catalog: Catalog,
    pub peers: Arc<Peers>,
    pub histories: Histories,
    pub tails: Tails,
    pub(crate) past_reads: crate::past_reads::PastReads,
    pub feeds: Hub,
    pub frontier: Frontier,
    pub indexes: crate::indexer::Replicas,
    pub indexer: Arc<crate::indexer::Indexer>,
    pub young_kernels: earlier_use::YoungKernels,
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

type Shared = axum::extract::State<Arc<ApiState>>;

/// Every route that there is.
fn routes() -> impl Iterator<Item = Route> {
    let parts = [
        actors::routes,
        apps::routes,
        cancel::routes,
        cluster::routes,
        console::routes,
        events::routes,
        explain::routes,
        feeds::routes,
        history::routes,
        incidents::routes,
        levers::routes,
        lists::routes,
        lookup::routes,
        nodes::routes,
        openapi::routes,
        overview::routes,
        portraits::routes,
        probes::routes,
        recovery::routes,
        sites::routes,
        snapshots::routes,
        stream::routes,
        tokens::routes,
        traffic::routes,
        waiting::routes,
    ];
    parts.into_iter().flat_map(|routes| routes())
}

fn router(api: Arc<ApiState>) -> Router {
    let metrics = Arc::clone(&api.metrics);
    let cluster = ClusterId::new(api.control.map().charter().id);
    let router = routes().fold(Router::new(), |router, route| route.add_to(router, &cluster));
    let finish = move |mut response: Response| {
        cluster.add_to(response.headers_mut());
        // Or a proxy could give an old answer to a read.
        response
            .headers_mut()
            .entry(header::CACHE_CONTROL)
            .or_insert(HeaderValue::from_static("no-store"));
        metrics.answer(response.status());
        std::future::ready(response)
    };
    router
        .fallback(no_route)
        .method_not_allowed_fallback(wrong_method)
        .layer(axum::middleware::map_response(finish))
        .with_state(api)
}

/// A stranger can have this and the next, so neither repeats a long path.
async fn no_route(uri: Uri) -> ApiError {
    ApiError::not_found(format!(
        "there is nothing at {:.200}; /openapi.json lists the routes",
        uri.path()
    ))
}

async fn wrong_method(method: Method, uri: Uri) -> ApiError {
    let detail =
        format!("{:.200} does not take {:.20}; see the Allow header", uri.path(), method.as_str());
    ApiError::refused(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", detail)
}

impl ApiState {
    fn kernel_of(&self, actor: &ActorId, vats: VatRule) -> KernelId {
        KernelId(vats.kernel_of(&actor.id, self.settings.kernel.kernels))
    }

    /// Returns once no more requests are to be read.
    async fn closing(&self) {
        let _ = self.phase.subscribe().wait_for(|&phase| phase == Phase::Closing).await;
    }
}
