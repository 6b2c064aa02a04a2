//! Questions about the cluster's past: traces, and actors and kernels through time.
//!
//! Each takes a replay, with a second copy of a kernel in memory, and none may cost a settlement anything.
//! So this node does not answer them. It runs its own program as an auditor would, against its own URL
//! and with the asker's token, in a child that yields to everything else and dies first.

use std::process::Stdio;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use crank_kernel::{DeliveryId, RequestId};
use crank_trust::{CA_FILE, Need};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::sync::{OnceCell, Semaphore};

use super::error::ApiError;
use super::guard::bearer;
use super::route::{Route, list_of, number, object, text};
use super::{ApiState, Shared};
use crate::Explaining;
use crate::timeouts::http_explain::PATIENCE;
use crate::trial::own_program;

/// One question is worked on, and eight wait.
static WORKING: Semaphore = Semaphore::const_new(1);
static ADMITTED: Semaphore = Semaphore::const_new(9);
/// The child finds the authority's certificate in the data folder.
static AUTHORITY_WRITTEN: OnceCell<()> = OnceCell::const_new();

const ANSWER_BYTES_MAX: u64 = 32 << 20;

#[derive(Deserialize)]
pub struct Bounds {
    pub limit: Option<u32>,
    pub batch: Option<u64>,
    pub after: Option<u64>,
    pub until: Option<u64>,
    pub until_ms: Option<u64>,
    #[serde(default)]
    pub latest: bool,
}

pub type Given = Result<Query<Bounds>, QueryRejection>;
pub type Actor = Result<Path<(String, String)>, PathRejection>;
pub type Answered = Result<Response, ApiError>;

pub fn routes() -> Vec<Route> {
    let (any, flag) = (json!({}), json!({"type": "boolean"}));
    let delivery = object(json!({
        "id": text(), "kernel": number(), "batch": number(), "time_ms": number(), "fuel": number(),
        "cause": any, "request": any, "message": any, "caller": any, "handler": any, "state": any,
        "writes": any, "sends": any, "alarms": any, "events": any, "fetches": any,
        "logs": any, "failure": any,
        "outcome": any,
    }));
    let deliveries = list_of(delivery);
    let paged = |route: Route| {
        let page = json!({
            "kernel": number(), "after": number(), "until": number(), "end": number(),
            "branches": list_of(text()), "deliveries": deliveries,
        });
        let route = ["after", "until", "until_ms", "limit"]
            .iter()
            .fold(route, |it, name| it.query(name, number()));
        let meaning = "All of them in the batches after `after` up to `until`, oldest first.";
        route.query("latest", flag.clone()).answers(meaning, object(page))
    };
    let tree = json!({
        "request": any, "outcome": any, "deliveries": deliveries, "pending": any, "truncated": flag,
    });
    let part = json!({
        "actor": text(), "kernel": number(), "batch": number(), "time_ms": number(), "state": any,
        "rows": list_of(object(json!({"map": text(), "key": any, "value": any}))), "truncated": flag,
    });
    let mut snapshot = part.clone();
    (snapshot["branches"], snapshot["totals"]) = (list_of(object(part)), any.clone());
    vec![
        Route::get("/v1/history/traces/{request}", Need::Audit, trace)
            .named(
                "trace",
                "Every delivery that a request caused; any one of them will name it too",
            )
            .query("limit", number())
            .answers("Each has a `depth`, and is followed by those that it caused.", object(tree)),
        Route::get("/v1/history/actors/{type}/{id}", Need::Audit, state)
            .named("actorState", "An actor's state as of a batch")
            .query("batch", number())
            .query("limit", number())
            .answers(
                "Its root value and its rows, and its branches if it was split.",
                object(snapshot),
            ),
        paged(Route::get("/v1/history/actors/{type}/{id}/changes", Need::Audit, changes))
            .named("actorChanges", "The deliveries that changed an actor"),
        paged(Route::get("/v1/history/kernels/{kernel}/deliveries", Need::Audit, list))
            .named("deliveries", "A kernel's deliveries"),
    ]
}

async fn trace(
    State(api): Shared,
    headers: HeaderMap,
    subject: Result<Path<String>, PathRejection>,
    bounds: Given,
) -> Answered {
    let Path(subject) = subject?;
    if let (Err(error), Err(_)) = (subject.parse::<RequestId>(), subject.parse::<DeliveryId>()) {
        return Err(ApiError::bad_request(error.to_string()));
    }
    ask(&api, &headers, "trace", bounds?.flags(&["limit"]), Some(subject)).await
}

async fn state(State(api): Shared, headers: HeaderMap, actor: Actor, bounds: Given) -> Answered {
    let (Path((actor_type, id)), flags) = (actor?, bounds?.flags(&["limit", "batch"]));
    ask(&api, &headers, "state", flags, Some(format!("{actor_type}/{id}"))).await
}

async fn changes(State(api): Shared, headers: HeaderMap, actor: Actor, bounds: Given) -> Answered {
    let Path((actor_type, id)) = actor?;
    ask(&api, &headers, "changes", bounds?.page(), Some(format!("{actor_type}/{id}"))).await
}

async fn list(
    State(api): Shared,
    headers: HeaderMap,
    kernel: Result<Path<u32>, PathRejection>,
    bounds: Given,
) -> Answered {
    let mut flags = bounds?.page();
    flags.push(format!("--kernel={}", kernel?.0));
    ask(&api, &headers, "deliveries", flags, None).await
}

impl Bounds {
    fn flags(&self, wanted: &[&str]) -> Vec<String> {
        let Self { limit, batch, after, until, .. } = *self;
        let all =
            [("limit", limit.map(u64::from)), ("batch", batch), ("after", after), ("until", until)];
        let all = all.into_iter().filter(|(name, _)| wanted.contains(name));
        all.filter_map(|(name, value)| Some(format!("--{name}={}", value?))).collect()
    }

    fn page(&self) -> Vec<String> {
        let mut flags = self.flags(&["limit", "after", "until"]);
        flags.extend(self.until_ms.map(|ms| format!("--until-ms={ms}")));
        flags.extend(self.latest.then(|| "--latest".to_owned()));
        flags
    }
}

async fn ask(
    api: &ApiState,
    headers: &HeaderMap,
    question: &str,
    flags: Vec<String>,
    subject: Option<String>,
) -> Answered {
    let elsewhere = format!("run `crank {question}` with this node's URL, on another machine");
    let cannot = |why: &dyn std::fmt::Display| ApiError::unavailable(format!("{why}; {elsewhere}"));
    let (map, Explaining { memory_mib, .. }) = (api.control.map(), api.settings.explaining);
    if memory_mib == 0 {
        return Err(ApiError::not_found(format!("this node has --explain-mib 0; {elsewhere}")));
    }
    if subject.as_ref().is_some_and(|subject| subject.contains('\0')) {
        return Err(ApiError::bad_request(format!("a name here cannot hold a NUL; {elsewhere}")));
    }
    let _admitted = ADMITTED.try_acquire().map_err(|_| {
        let detail = "this node has enough questions about the past; wait, or ask another";
        ApiError::refused(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail)
    })?;
    let me = map.node(api.me).ok_or_else(|| cannot(&"this node has left the cluster"))?;
    // The advertised URL may work only from outside. But with TLS it is the name that the certificate has.
    let listens = &api.settings.http_listen;
    let is_usable = api.trust.is_none() && !listens.ends_with(":0");
    let url = if is_usable { format!("http://{listens}") } else { me.profile.url.clone() };

    let mut command = gentle_child(api, question).map_err(|error| cannot(&error))?;
    // A trade touches up to three kernels, which a trace replays side by side.
    let jobs = if question == "trace" { "--jobs=3" } else { "--jobs=1" };
    command.args(["--json", jobs]).args(flags).args(["--", &url]).args(subject);
    if let Some(trust) = &api.trust {
        let path = api.settings.data_dir.join(CA_FILE);
        let (trust, file) = (trust.clone(), path.clone());
        let written = AUTHORITY_WRITTEN.get_or_try_init(async || {
            let write = tokio::task::spawn_blocking(move || trust.secret.write_authority(&file));
            write.await.map_err(|error| cannot(&error))?.map_err(|error| cannot(&error))
        });
        written.await?;
        command.env("CRANK_CA_CERT", path).envs(bearer(headers).map(|it| ("CRANK_TOKEN", it)));
    }
    let answer =
        tokio::time::timeout(PATIENCE.max(api.settings.request_timeout), run(command)).await;
    match answer.map_err(|_| cannot(&"no answer came in time"))?.map_err(|error| cannot(&error))? {
        (true, json) => Ok(([(header::CONTENT_TYPE, "application/json")], json).into_response()),
        (false, json) => {
            let failure: Value = serde_json::from_slice(&json).unwrap_or_default();
            Err(match (failure["code"].as_str(), failure["error"].as_str()) {
                (Some("not_found"), Some(words)) => ApiError::not_found(words),
                (_, words) => cannot(&words.unwrap_or("it needs more memory than --explain-mib")),
            })
        }
    }
}

/// This program with a subcommand, to be run so that it yields to the node.
pub fn gentle_child(api: &ApiState, subcommand: &str) -> std::io::Result<Command> {
    let Explaining { memory_mib, niceness } = api.settings.explaining;
    let mut command = Command::new(own_program()?);
    command.args([
        subcommand,
        &format!("--gently={niceness}"),
        &format!("--memory-mib={memory_mib}"),
    ]);
    // The environment may hold more rights than the asker has. Unbidden, the allocator reserves a lot.
    command.env_clear().env("MIMALLOC_ARENA_RESERVE", "32MiB").env("RAYON_NUM_THREADS", "4");
    command.envs(crank_code_cache::child_environment(&api.settings.data_dir));
    Ok(command)
}

/// Whether the child succeeded, and what it printed. It is killed if this future is dropped.
async fn run(mut command: Command) -> std::io::Result<(bool, Vec<u8>)> {
    let _turn = WORKING.acquire().await;
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let (mut child, mut output) = (command.kill_on_drop(true).spawn()?, Vec::new());
    let stdout = child.stdout.take().expect("it was piped");
    if stdout.take(ANSWER_BYTES_MAX).read_to_end(&mut output).await? as u64 == ANSWER_BYTES_MAX {
        return Err(std::io::Error::other("the answer is too large"));
    }
    Ok((child.wait().await?.success(), output))
}
