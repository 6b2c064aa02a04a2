//! The console on an exported history, for an auditor with no cluster.
//!
//! It answers the questions that [`explain`](super::explain) does, at the same paths, but in this
//! process: there is no settlement here to keep out of the way of. It has no tokens, so it is for
//! its own user on loopback alone, and turns away other sites' pages as an open cluster does.

use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::middleware::map_request;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use crank_audit::{
    AuditError, Auditor, Budget, Export, History, Paging, Period, Progress, Subject,
};
use crank_kernel::{ActorId, BatchIndex, KernelId, Sandbox, Time};
use crank_trust::Need;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use super::error::ApiError;
use super::explain::{Actor, Answered, Bounds, Given};
use super::guard::browser;
use super::{console, local_user};
use crate::listen::accept;

/// As many deliveries or rows as the commands give, unless they are told otherwise.
const USUAL_LIMIT: u32 = 1000;
const USUAL_PAGE: u32 = 100;

/// An export, and all that it takes to question it.
pub struct Offline {
    /// Where it lies, for people.
    pub location: String,
    /// The history.
    pub export: Export,
    /// Where its modules run.
    pub sandbox: Sandbox,
    /// What one question may use. They take turns.
    pub budget: Budget,
}

#[derive(Clone)]
struct Turns(Arc<Mutex<Offline>>);

impl Offline {
    /// Serves the console for ever.
    pub async fn serve(self, listener: TcpListener) -> Result<(), AuditError> {
        let bearer = Json(self.bearer()?);
        let router = Router::new()
            .route("/", get(console::page))
            .route("/console.js", get(console::script))
            .route("/console.css", get(console::style))
            .route("/v1/token", get(async move || bearer))
            .merge(question("/v1/history/traces/{request}", get(trace)))
            .merge(question("/v1/history/actors/{type}/{id}", get(state)))
            .merge(question("/v1/history/actors/{type}/{id}/changes", get(changes)))
            .merge(question("/v1/history/kernels/{kernel}/deliveries", get(deliveries)))
            .merge(question("/v1/keys/{type}/{id}/{key}", get(request_with_key)))
            .fallback(async || ApiError::not_found("only a cluster has that; this is an export"))
            .layer(map_request(admit))
            .with_state(Turns(Arc::new(Mutex::new(self))));
        loop {
            let (socket, peer) = accept(&listener).await;
            if !socket.local_addr().is_ok_and(|own| local_user::is_own(own, peer)) {
                continue;
            }
            let socket = TokioIo::new(socket);
            let service = TowerToHyperService::new(router.clone());
            tokio::spawn(async move {
                auto::Builder::new(TokioExecutor::new()).serve_connection(socket, service).await
            });
        }
    }

    /// The console's first question is who its user is. The answer also tells it that this is an export.
    fn bearer(&self) -> Result<Value, AuditError> {
        let describe = |id| {
            let outline = self.export.outline(KernelId(id))?;
            Ok(json!({"id": id, "end": outline.end(), "checkpoints": outline.checkpoints.len()}))
        };
        let kernels: Result<Value, AuditError> =
            (0..self.export.settings().kernels).map(describe).collect();
        let export = json!({"location": self.location, "kernels": kernels?});
        Ok(json!({"principal": "", "role": "auditor", "export": export}))
    }
}

async fn admit(request: Request) -> Result<Request, ApiError> {
    let need = if request.uri().path() == "/" { Need::Nothing } else { Need::Audit };
    browser::check(&request, &[], need).map(|()| request)
}

/// One route, which takes the same parameters as a node's of that path.
fn question(path: &'static str, handler: MethodRouter<Turns>) -> Router<Turns> {
    let route = super::routes().find(|route| route.path == path).expect("a node has it too");
    let known = Arc::new(route.known_parameters());
    let check =
        move |request: Request| std::future::ready(known.check(request.uri()).map(|()| request));
    Router::new().route(path, handler.route_layer(map_request(check)))
}

async fn trace(
    State(turns): State<Turns>,
    subject: Result<Path<String>, PathRejection>,
    bounds: Given,
) -> Answered {
    let subject: Subject = subject?.parse().map_err(ApiError::bad_request)?;
    let limit = bounds?.limit.unwrap_or(USUAL_LIMIT) as usize;
    turns.ask(move |auditor| auditor.trace(subject, limit)).await
}

#[derive(Deserialize)]
struct Sender {
    principal: Option<String>,
}

/// Unlike a node, it gives only the request. Its trace has the outcome.
async fn request_with_key(
    State(turns): State<Turns>,
    call: Result<Path<(String, String, String)>, PathRejection>,
    sender: Result<Query<Sender>, QueryRejection>,
) -> Answered {
    let (Path((actor_type, id, key)), principal) = (call?, sender?.0.principal);
    let (actor, key) = (ActorId { actor_type, id }, key.as_str().into());
    let find = move |auditor: Auditor<'_>| {
        let request = auditor.request_with_key(&actor, &key, principal.as_deref())?;
        Ok(json!({"request": request.to_string()}))
    };
    turns.ask(find).await
}

async fn state(State(turns): State<Turns>, actor: Actor, bounds: Given) -> Answered {
    let (Path((actor_type, id)), Bounds { batch, limit, .. }) = (actor?, bounds?.0);
    let (actor, limit) = (ActorId { actor_type, id }, limit.unwrap_or(USUAL_LIMIT) as usize);
    turns.ask(move |auditor| auditor.state(&actor, batch.map(BatchIndex), limit)).await
}

async fn changes(State(turns): State<Turns>, actor: Actor, bounds: Given) -> Answered {
    let (Path((actor_type, id)), paging) = (actor?, paging(bounds?.0));
    turns.ask(move |auditor| auditor.changes(&ActorId { actor_type, id }, paging)).await
}

async fn deliveries(
    State(turns): State<Turns>,
    kernel: Result<Path<u32>, PathRejection>,
    bounds: Given,
) -> Answered {
    let (kernel, paging) = (KernelId(kernel?.0), paging(bounds?.0));
    turns.ask(move |auditor| auditor.deliveries(kernel, paging)).await
}

fn paging(Bounds { limit, after, until, until_ms, latest, .. }: Bounds) -> Paging {
    let period = Period { after: BatchIndex(after.unwrap_or(0)), until: until.map(BatchIndex) };
    Paging {
        period,
        until_time: until_ms.map(Time),
        limit: limit.unwrap_or(USUAL_PAGE) as usize,
        latest,
    }
}

impl Turns {
    async fn ask<T: Serialize>(
        self,
        question: impl FnOnce(Auditor<'_>) -> Result<T, AuditError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let turn = self.0.lock_owned().await;
        let replay = tokio::task::spawn_blocking(move || {
            let (Offline { export, sandbox, budget, .. }, progress) =
                (&*turn, &Progress::default());
            match question(Auditor { history: export, sandbox, progress, budget: *budget }) {
                Ok(answer) => Ok(Json(answer).into_response()),
                Err(error @ AuditError::Earlier(..)) => {
                    Err(ApiError::not_found(format!("{error}; ask with the `crank` command")))
                }
                Err(AuditError::Absent(words)) => Err(ApiError::not_found(words)),
                Err(unsound) => Err(ApiError::unavailable(unsound.to_string())),
            }
        });
        replay.await.map_err(|panic| ApiError::unavailable(panic.to_string()))?
    }
}
