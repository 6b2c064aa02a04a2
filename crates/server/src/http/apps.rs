//! Listing, deploying and rolling back apps.
//!
//! A deploy installs the module on every kernel, so that no message meets a kernel that lacks its code.
//! Then kernel 0 makes the release, which puts all deploys in one order, whichever doors they came through.
//! That is the moment of no return: kernels tell each other of an upgrade, so it would spread even if this
//! node died. The node has them all follow only so as to know when they have.

use std::time::SystemTime;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use bytes::Bytes;
use crank_kernel::{
    Answer, Code, Command, Hash, KernelId, MODULE_BYTES_MAX, OFFER_MS, Problem, Query, Role,
    Version,
};
use crank_node::Reply;
use crank_trust::Need;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::answer::turned_away;
use super::directives::{Answered, InKernel, at_batch, noted};
use super::error::ApiError;
use super::route::{Route, list_of, number, object, text};
use super::{ApiState, Author, Pass, Shared, body};
use crate::compiler::compile_on;

/// How much of the kernels' copies of a module may be under way. All would overflow the peers' queues.
const BYTES_AT_ONCE: usize = 8 << 20;
const KERNELS_AT_ONCE: usize = 64;

/// The kernel that numbers releases.
const FIRST: KernelId = KernelId(0);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rollback {
    /// It is named so that to ask twice is not to roll forward again.
    module: String,
    #[serde(default)]
    note: String,
}

pub fn routes() -> Vec<Route> {
    let app = object(json!({"module": text(), "manifest": {"type": "object"}}));
    let deployed = object(json!({"name": text(), "version": text(), "module": text()}));
    let version = object(json!({
        "name": text(), "version": text(), "module": text(), "release": number(), "time_ms": number(),
        "role": {"enum": ["active", "previous", "converter", "installed", "draining"]}, "tasks": number(),
        "is_rollback": {"type": "boolean"},
    }));
    vec![
        Route::get("/v1/apps", Need::Token, list)
            .named("apps", "List the deployed apps")
            .answers("The apps.", object(json!({"kernels": number(), "apps": list_of(app)}))),
        Route::post("/v1/apps", Need::Administer, deploy)
            .named("deploy", "Install or upgrade an app")
            .takes_as("application/wasm", json!({}))
            .answers("It is active on every kernel.", deployed.clone()),
        Route::post("/v1/apps/{app}/rollback", Need::Administer, roll_back)
            .named("rollBack", "Make an app's previous module active again")
            .takes(noted(json!({"module": text()}), &["module"]))
            .answers("It is active on every kernel.", deployed),
        Route::get("/v1/kernels/{kernel}/versions", Need::Watch, list_versions)
            .named("versions", "The modules that a kernel keeps, and why")
            .answers("App by app, latest first.", at_batch(json!({"versions": list_of(version)}))),
    ]
}

async fn list(State(api): Shared) -> Result<Json<Value>, ApiError> {
    let known = api.catalog.latest().await?;
    let apps = known.apps.iter();
    let apps = apps.map(|app| json!({"module": app.module.to_string(), "manifest": app.manifest}));
    Ok(Json(json!({"kernels": api.settings.kernel.kernels, "apps": apps.collect::<Value>()})))
}

async fn deploy(
    State(api): Shared,
    pass: Pass,
    by: Author,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let module =
        Bytes::from(body::read(body, MODULE_BYTES_MAX, api.settings.request_timeout).await?);
    // It may have been revoked while the body came.
    pass.check()?;
    let deadline = Instant::now() + api.settings.request_timeout;
    if !module.starts_with(b"\0asm") {
        let detail = "the body is not WebAssembly; send an app's .wasm file";
        return Err(Problem::new(Code::BadModule, detail).into());
    }
    // With a thousand kernels it may take longer than the client waits, and must not end with that.
    let seen_through = tokio::spawn(async move { install(&api, &by, module, deadline).await });
    seen_through.await.map_err(|_| unfinished("this node is stopping"))?
}

/// Does only what an earlier try has left undone, so that tries which are cut short add up.
async fn install(api: &ApiState, by: &Author, module: Bytes, deadline: Instant) -> Answered {
    let busy = || Problem::new(Code::Overloaded, "another deploy is under way; try again after it");
    let _deploying = timeout_at(deadline, api.deploying.lock()).await.map_err(|_| busy())?;

    let (hash, at_once) = (Hash::of(&module), (BYTES_AT_ONCE / module.len()).max(1));
    if !holds(api, FIRST, hash).await? {
        api.settings.trial.judge(&module).await?;
        let nodes = api.control.map().nodes().map(|(node, _)| node).collect();
        compile_on(&api.peers, nodes, (&module, at_once), api.settings.request_timeout).await;
    }

    // One kernel goes first, so that a module that all would refuse is logged by one alone.
    let (install, step) = (Command::Install { module }, by.of_step());
    api.direct(FIRST, (&step, ""), install.clone()).await.map_err(turned_away)?;
    let install_on = async |kernel| {
        if !holds(api, kernel, hash).await? {
            api.direct(kernel, (&step, ""), install.clone()).await.map_err(turned_away)?;
        }
        Ok::<_, ApiError>(())
    };
    let rest: Vec<_> = (1..api.settings.kernel.kernels).map(KernelId).map(install_on).collect();
    // A module that is only installed has no effect, so a refusal up to the release is a true one.
    let released = async {
        stream::iter(rest).buffer_unordered(at_once).try_collect::<()>().await?;
        api.direct(FIRST, (by, ""), Command::Activate { module: hash }).await.map_err(turned_away)
    };
    released
        .await
        .map_err(|error| error.if_overtaken("the module is installed, but not released"))?;
    spread(api, (by, ""), hash).await
}

/// Whether a kernel has a module, and will keep it for as long as a deploy takes.
async fn holds(api: &ApiState, kernel: KernelId, module: Hash) -> Result<bool, ApiError> {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let is_kept = |kept: &Version| match kept.role {
        Role::Active | Role::Previous => true,
        Role::Installed => now_ms.abs_diff(kept.time.0) < OFFER_MS / 2,
        Role::Converter | Role::Draining => false,
    };
    Ok(versions(api, kernel).await?.iter().any(|it| it.release.module == module && is_kept(it)))
}

async fn roll_back(
    State(api): Shared,
    by: Author,
    app: Result<Path<String>, PathRejection>,
    body: Body,
) -> Answered {
    let (Rollback { module, note }, Path(app)) = (api.read_json(body).await?, app?);
    let module: Hash =
        module.parse().map_err(|_| ApiError::bad_request("a module is 64 hex digits"))?;
    let is_it = |kept: &Version| kept.app == app && kept.release.module == module;
    let is_at_hand = async |kernel| {
        let versions = versions(&api, KernelId(kernel)).await?;
        if versions
            .iter()
            .any(|kept| is_it(kept) && matches!(kept.role, Role::Active | Role::Previous))
        {
            return Ok(());
        }
        let detail =
            format!("that is not the app's previous module on kernel {kernel}; deploy its file");
        Err(ApiError::from(Problem::new(Code::Conflict, detail)))
    };
    let kernels = stream::iter(0..api.settings.kernel.kernels);
    kernels.map(is_at_hand).buffer_unordered(KERNELS_AT_ONCE).try_collect::<()>().await?;
    api.direct(FIRST, (&by, &note), Command::Activate { module }).await.map_err(turned_away)?;
    spread(&api, (&by, &note), module).await
}

async fn list_versions(State(api): Shared, kernel: InKernel) -> Answered {
    let kernel = api.kernel_numbered(kernel?.0)?;
    let (Answer::Versions(versions), batch) = api.ask(kernel, Query::Versions).await? else {
        unreachable!("the answer to another question")
    };
    let versions: Value = versions.iter().map(describe).collect();
    Ok(Json(json!({"kernel": kernel, "batch": batch, "versions": versions})))
}

/// Has every kernel follow the first one's release of a module.
async fn spread(api: &ApiState, by: (&Author, &str), module: Hash) -> Answered {
    let released = async || {
        let mut versions =
            versions(api, FIRST).await.map_err(|_| unfinished("kernel 0 is away"))?;
        versions.retain(|kept| kept.release.module == module && kept.role == Role::Active);
        // Its key is spent, so no repeat could end otherwise.
        let detail = "this module was released, and a later deploy or rollback has replaced it; \
                      look at `crank apps` before sending it again under a new key";
        versions.pop().ok_or_else(|| ApiError::from(Problem::new(Code::Overtaken, detail)))
    };
    let Version { app, version, release, .. } = released().await?;
    let step = by.0.of_step();
    let followed =
        api.direct_the_rest((&step, by.1), &Command::Follow(release), KERNELS_AT_ONCE).await;
    followed.map_err(|reply| match reply {
        Reply::Refused(problem) | Reply::Unknown(problem) => unfinished(&problem.detail),
        other => turned_away(other),
    })?;
    released().await?;
    api.catalog.refresh(Instant::now()).await.map_err(|problem| unfinished(&problem.detail))?;
    tracing::info!("released {app} {version}, module {module}");
    Ok(Json(json!({"name": app, "version": version, "module": module.to_string()})))
}

async fn versions(api: &ApiState, kernel: KernelId) -> Result<Vec<Version>, ApiError> {
    match api.ask(kernel, Query::Versions).await? {
        (Answer::Versions(versions), _) => Ok(versions),
        other => unreachable!("the answer to another question: {other:?}"),
    }
}

fn describe(Version { app, version, release, time, is_rollback, role, tasks }: &Version) -> Value {
    json!({
        "name": app, "version": version, "module": release.module.to_string(),
        "release": release.number, "time_ms": time, "role": role, "tasks": tasks,
        "is_rollback": is_rollback,
    })
}

fn unfinished(why: &str) -> ApiError {
    let detail = format!("the module may be active on only some kernels; send it again ({why})");
    ApiError::unknown(Problem::new(Code::Unavailable, detail))
}
