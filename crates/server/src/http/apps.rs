//! Listing and deploying apps.
//!
//! A deploy installs the module on every kernel and only then activates it on any, so that no message
//! meets a kernel that lacks its code. The door keeps no record of how far it got: both commands can be
//! repeated, so a deploy that was cut short is finished by sending it again.
//!
//! Two deploys through different doors may reach the kernels in different orders. So each ends by asking
//! every kernel what is active: whichever activated last then sees any mixture, and reports `unknown`.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use crank_kernel::{Answer, Code, Command, Hash, KernelId, MODULE_BYTES_MAX, Problem, Query};
use crank_node::{Freshness, Operation, Reply};
use crank_trust::Need;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::answer::turned_away;
use super::error::ApiError;
use super::route::{Route, list_of, number, object, text};
use super::{Door, Shared, body};

/// How much of the kernels' copies of a module may be under way. All would overflow the peers' queues.
const BYTES_AT_ONCE: usize = 8 << 20;

/// Each answer carries every app's manifest.
const CONFIRMATIONS_AT_ONCE: usize = 32;

pub fn routes() -> Vec<Route> {
    let app = object(json!({"module": text(), "manifest": {"type": "object"}}));
    let deployed = object(json!({"name": text(), "version": text(), "module": text()}));
    vec![
        Route::get("/v1/apps", Need::Token, list)
            .named("apps", "List the deployed apps")
            .answers("The apps.", object(json!({"kernels": number(), "apps": list_of(app)}))),
        Route::post("/v1/apps", Need::Administer, deploy)
            .named("deploy", "Install or upgrade an app")
            .takes_as("application/wasm", json!({}))
            .answers("It is active on every kernel.", deployed),
    ]
}

async fn list(State(door): Shared) -> Result<Json<Value>, ApiError> {
    let known = door.catalog.latest().await?;
    let apps = known.apps.iter();
    let apps = apps.map(|app| json!({"module": app.module.to_string(), "manifest": app.manifest}));
    Ok(Json(json!({"kernels": door.settings.kernel.kernels, "apps": apps.collect::<Value>()})))
}

async fn deploy(State(door): Shared, body: Body) -> Result<Json<Value>, ApiError> {
    let deadline = Instant::now() + door.settings.request_timeout;
    let module = Bytes::from(body::read(body, MODULE_BYTES_MAX, deadline).await?);
    if !module.starts_with(b"\0asm") {
        let detail = "the body is not WebAssembly; send an app's .wasm file";
        return Err(Problem::new(Code::BadModule, detail).into());
    }
    let busy = || Problem::new(Code::Overloaded, "another deploy is under way; try again after it");
    let _deploying = timeout_at(deadline, door.deploying.lock()).await.map_err(|_| busy())?;

    let (hash, at_once) = (Hash::of(&module), BYTES_AT_ONCE / module.len());
    if door.catalog.known().apps.iter().all(|app| app.module != hash) {
        door.settings.trial.judge(&module).await?;
    }

    // One kernel goes first, so that a module that all would refuse is logged by one alone.
    let (install, activate) = (Command::Install { module }, Command::Activate { module: hash });
    let (first, rest) = (0..1, 1..door.settings.kernel.kernels);
    command(&door, first.clone(), &install, 1).await.map_err(turned_away)?;
    command(&door, rest.clone(), &install, at_once).await.map_err(turned_away)?;
    command(&door, first, &activate, 1).await.map_err(turned_away)?;
    command(&door, rest, &activate, usize::MAX).await.map_err(|reply| match reply {
        Reply::Refused(problem) | Reply::Unknown(problem) => unfinished(problem),
        other => turned_away(other),
    })?;

    confirm(&door, hash).await.map_err(unfinished)?;
    door.catalog.refresh(Instant::now()).await.map_err(unfinished)?;
    let known = door.catalog.known();
    let app = known.apps.iter().find(|app| app.module == hash);
    let app = app.ok_or_else(|| unfinished(overtaken()))?;
    let (name, version) = (&app.manifest.name, &app.manifest.version);
    tracing::info!("deployed {name} {version}, module {hash}");
    Ok(Json(json!({"name": name, "version": version, "module": hash.to_string()})))
}

/// Has each of the kernels carry out a command. The error is the first reply that is not `Done`.
async fn command(
    door: &Door,
    kernels: std::ops::Range<u32>,
    command: &Command,
    at_once: usize,
) -> Result<(), Reply> {
    let on_one = |kernel| async move {
        let operation = Operation::Command(command.clone());
        match door.inbox.perform(KernelId(kernel), operation, door.settings.request_timeout).await {
            Reply::Done(_) => Ok(()),
            other => Err(other),
        }
    };
    stream::iter(kernels).map(on_one).buffer_unordered(at_once.max(1)).try_collect().await
}

/// Sees that a module is still the active one on every kernel.
async fn confirm(door: &Door, module: Hash) -> Result<(), Problem> {
    let on_one = |kernel| async move {
        let read = Operation::Read(Query::Apps, Freshness::Linearizable);
        match door.inbox.perform(KernelId(kernel), read, door.settings.request_timeout).await {
            Reply::Read(Answer::Apps(apps), _) if apps.iter().any(|app| app.module == module) => {
                Ok(())
            }
            Reply::Refused(problem) => Err(problem),
            _ => Err(overtaken()),
        }
    };
    let kernels = stream::iter(0..door.settings.kernel.kernels);
    kernels.map(on_one).buffer_unordered(CONFIRMATIONS_AT_ONCE).try_collect().await
}

fn overtaken() -> Problem {
    Problem::new(Code::Unavailable, "another deploy overtook it")
}

fn unfinished(problem: Problem) -> ApiError {
    let detail = format!("the app may be active on only some kernels; deploy it again ({problem})");
    ApiError::unknown(Problem { detail, ..problem })
}
