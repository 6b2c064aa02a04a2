//! How kernels are set, and how an operator sets them: pauses, quotas and rules.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use crank_abi::{Address, VatId};
use crank_control::{Map, Order, Policy};
use crank_kernel::{
    Answer, BatchIndex, Command, KernelId, LogbookEntry, Pause, Problem, Query, QuotaChanges,
    Remedy, Standing, Vat,
};
use crank_node::Reply;
use crank_trust::Need;
use futures_util::stream::{self, StreamExt};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::answer::turned_away;
use super::directives::{
    Answered, InKernel, at_batch, describe_invocation, describe_outcome, noted,
};
use super::error::ApiError;
use super::route::{Route, list_of, number, object, text};
use super::{ApiState, Author, Shared};

const KERNELS_AT_ONCE: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OfVat {
    vat: String,
    #[serde(default)]
    note: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewLimit {
    vat: String,
    backlog: Option<u64>,
    #[serde(default)]
    note: String,
}

/// What is left out stays as it is.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewQuotas {
    vat_backlog: Option<u64>,
    kernel_backlog: Option<u64>,
    runaway_backlog: Option<u64>,
    window_messages: Option<u64>,
    window_bytes: Option<u64>,
    result_bytes: Option<u64>,
    #[serde(default)]
    note: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewRules {
    rules: u8,
    #[serde(default)]
    note: String,
}

pub fn routes() -> Vec<Route> {
    let (done, any) =
        ("It has taken effect, as of the batch that is named.", json!({"type": "object"}));
    let of_vat = || noted(json!({"vat": text()}), &["vat"]);
    let quotas = json!({
        "vat_backlog": number(), "kernel_backlog": number(), "runaway_backlog": number(),
        "window_messages": number(), "window_bytes": number(), "result_bytes": number(),
    });
    let standing = json!({
        "rules": number(),
        "quotas": object(quotas.clone()),
        "limits": list_of(object(json!({"vat": text(), "backlog": number()}))),
        "paused": list_of(any.clone()),
    });
    vec![
        Route::get("/v1/kernels/{kernel}/standing", Need::Watch, show_standing)
            .named("standing", "A kernel's rules, quotas and paused vats")
            .answers("How it is set.", at_batch(standing)),
        Route::get("/v1/kernels/{kernel}/logbook", Need::Watch, logbook)
            .named("logbook", "What operators have done to a kernel")
            .answers("The last 1,000, oldest first.", at_batch(json!({"logbook": list_of(any)}))),
        Route::post("/v1/kernels/{kernel}/quotas", Need::Operate, set_quotas)
            .named("setQuotas", "Change some of a kernel's quotas")
            .takes(noted(quotas, &[]))
            .answers(done, at_batch(json!({}))),
        Route::post("/v1/vats/pause", Need::Operate, pause)
            .named("pauseVat", "Give a vat and its actors' branches no more cranks")
            .takes(of_vat())
            .answers(done, at_batch(json!({}))),
        Route::post("/v1/vats/resume", Need::Operate, resume)
            .named("resumeVat", "Let a paused or parked vat run again")
            .takes(of_vat())
            .answers(done, at_batch(json!({}))),
        Route::post("/v1/vats/limit", Need::Operate, limit)
            .named("limitVat", "Give a vat a backlog limit of its own, or take that away")
            .takes(noted(json!({"vat": text(), "backlog": number()}), &["vat"]))
            .answers(done, at_batch(json!({}))),
        Route::post("/v1/rules", Need::Administer, adopt_rules)
            .named("adoptRules", "Switch every kernel to a later version of the rules")
            .takes(noted(json!({"rules": number()}), &["rules"]))
            .answers("Every kernel runs under these or later.", object(json!({"rules": number()}))),
    ]
}

async fn show_standing(State(api): Shared, kernel: InKernel) -> Answered {
    let kernel = api.kernel_numbered(kernel?.0)?;
    let (Standing { rules, quotas, limits, paused }, batch) = standing(&api, kernel).await?;
    let limit = |(vat, backlog): &(Vat, u64)| json!({"vat": vat.name, "backlog": backlog});
    let pause = |(Pause { vat, time, principal, note, .. }, waiting): &(Pause, u64)| {
        json!({
            "vat": vat.name, "time_ms": time, "principal": principal, "note": note, "waiting": waiting,
        })
    };
    Ok(Json(json!({
        "kernel": kernel, "batch": batch, "rules": rules, "quotas": quotas,
        "limits": limits.iter().map(limit).collect::<Value>(),
        "paused": paused.iter().map(pause).collect::<Value>(),
    })))
}

async fn logbook(State(api): Shared, kernel: InKernel) -> Answered {
    let kernel = api.kernel_numbered(kernel?.0)?;
    let (Answer::Logbook(entries), batch) = api.ask(kernel, Query::Logbook).await? else {
        unreachable!("the answer to another question")
    };
    let entries: Value = entries.into_iter().map(describe_entry).collect();
    Ok(Json(json!({"kernel": kernel, "batch": batch, "logbook": entries})))
}

async fn set_quotas(State(api): Shared, by: Author, kernel: InKernel, body: Body) -> Answered {
    let NewQuotas {
        vat_backlog,
        kernel_backlog,
        runaway_backlog,
        window_messages,
        window_bytes,
        result_bytes,
        note,
    } = api.read_json(body).await?;
    let changes = QuotaChanges {
        vat_backlog,
        kernel_backlog,
        runaway_backlog,
        window_messages,
        window_bytes,
        result_bytes,
    };
    api.carry_out(api.kernel_numbered(kernel?.0)?, (&by, &note), Command::SetQuotas(changes)).await
}

async fn pause(State(api): Shared, by: Author, body: Body) -> Answered {
    let OfVat { vat, note } = api.read_json(body).await?;
    let (kernel, vat) = find_vat(&api, &vat).await?;
    let done = api.carry_out(kernel, (&by, &note), Command::Pause(vat.clone())).await?;
    api.confirm_pause(kernel, vat.id).await.map(|()| done)
}

async fn resume(State(api): Shared, by: Author, body: Body) -> Answered {
    let OfVat { vat, note } = api.read_json(body).await?;
    let (kernel, vat) = find_vat(&api, &vat).await?;
    let branches = api.paused_branches(kernel, vat.id).await?;
    let done = api.carry_out(kernel, (&by, &note), Command::Resume(vat)).await?;
    // A branch whose kernel is down has nothing to run, and is freed when that is back.
    api.unreached_branches(kernel, branches).await;
    Ok(done)
}

async fn limit(State(api): Shared, by: Author, body: Body) -> Answered {
    let NewLimit { vat, backlog, note } = api.read_json(body).await?;
    let (kernel, vat) = find_vat(&api, &vat).await?;
    api.carry_out(kernel, (&by, &note), Command::LimitVat(vat, backlog)).await
}

/// Kernels under different rules work together, so this needs no moment at which all switch.
async fn adopt_rules(State(api): Shared, by: Author, body: Body) -> Answered {
    let NewRules { rules, note } = api.read_json(body).await?;
    // A kernel that does not serve may be waiting for an earlier build, which the switch would lock out.
    if rules > api.control.map().policy().rules {
        let asks = (0..api.settings.kernel.kernels).map(|it| standing(&api, KernelId(it)));
        let mut answers = stream::iter(Vec::from_iter(asks)).buffer_unordered(KERNELS_AT_ONCE as _);
        while answers.next().await.transpose()?.is_some() {}
    }
    // The map goes first. It refuses unless every node knows them, and then lets in none that does not.
    let require = |map: &Map| {
        by.check()?;
        let policy = *map.policy();
        Order::Set(Policy { rules: rules.max(policy.rules), ..policy }).facts(map)
    };
    api.control.amend(require).await?;
    // The map has changed, so nothing that goes wrong from here on is a refusal.
    let (by, adopt) = ((&by, &*note), Command::AdoptRules { rules });
    let adopted = async {
        api.direct(KernelId(0), by, adopt.clone()).await?;
        api.direct_the_rest(by, &adopt, KERNELS_AT_ONCE).await
    };
    adopted.await.map_err(|reply| {
        let (Reply::Refused(problem) | Reply::Unknown(problem)) = reply else {
            return turned_away(reply);
        };
        let detail = format!("nodes must now know these rules, but not every kernel has switched; ask again ({problem})");
        ApiError::unknown(Problem { detail, ..problem })
    })?;
    Ok(Json(json!({"rules": rules})))
}

async fn standing(api: &ApiState, kernel: KernelId) -> Result<(Standing, BatchIndex), ApiError> {
    match api.ask(kernel, Query::Standing).await? {
        (Answer::Standing(standing), batch) => Ok((standing, batch)),
        other => unreachable!("the answer to another question: {other:?}"),
    }
}

/// Reads a vat's name, or that of any of its actors.
async fn find_vat(api: &ApiState, name: &str) -> Result<(KernelId, Vat), ApiError> {
    let misnamed =
        || ApiError::bad_request("a vat is TYPE/ID, TYPE#PLACE in a pool, or 16 hex digits");
    let vat = if let Some((actor_type, id)) = name.split_once('/') {
        let (vats, actor) =
            (api.catalog.vats(actor_type, Instant::now()).await?, Address { actor_type, id });
        Vat { id: vats.vat_of(id), name: vats.vat_name(actor) }
    } else if let Some((actor_type, place)) = name.rsplit_once('#') {
        let vats = api.catalog.vats(actor_type, Instant::now()).await?;
        let id = place.parse().ok().and_then(|place| vats.in_pool(place));
        Vat { id: id.ok_or_else(misnamed)?, name: name.into() }
    } else {
        let id = u64::from_str_radix(name, 16).ok().filter(|_| name.len() == 16);
        Vat::nameless(VatId(id.ok_or_else(misnamed)?))
    };
    Ok((KernelId(vat.id.slot().home(api.settings.kernel.kernels)), vat))
}

fn describe_entry(LogbookEntry { attempt, time, principal, note, command }: LogbookEntry) -> Value {
    let (name, of) = describe_command(&command);
    json!({
        "batch": attempt.batch, "time_ms": time, "principal": principal, "note": note,
        "command": name, "of": of,
    })
}

/// A command's name, and what it is about.
pub fn describe_command(command: &Command) -> (&'static str, Value) {
    match command {
        Command::Activate { module } => ("activate", json!({"module": module.to_string()})),
        Command::Pause(vat) => ("pause", json!({"vat": vat.name})),
        Command::Resume(vat) => ("resume", json!({"vat": vat.name})),
        Command::SetQuotas(changes) => {
            let mut changed = json!(changes);
            changed.as_object_mut().expect("it is a struct").retain(|_, value| !value.is_null());
            ("set_quotas", changed)
        }
        Command::LimitVat(vat, backlog) => ("limit", json!({"vat": vat.name, "backlog": backlog})),
        Command::AdoptRules { rules } => ("adopt_rules", json!({"rules": rules})),
        Command::Resolve { incident, remedy, accept_repeat, .. } => match remedy {
            Remedy::Retry => {
                ("retry", json!({"incident": incident, "accept_repeat": accept_repeat}))
            }
            Remedy::Discard => ("discard", json!({"incident": incident})),
            Remedy::Call(call) => {
                let call = describe_invocation(call);
                let of = json!({"incident": incident, "invocation": call, "accept_repeat": accept_repeat});
                ("call", of)
            }
            Remedy::Decide(outcome) => {
                ("decide", json!({"incident": incident, "ended": describe_outcome(outcome)}))
            }
        },
        Command::Install { module } => {
            ("install", json!({"module": crank_kernel::Hash::of(module).to_string()}))
        }
        Command::Follow(release) => ("activate", json!({"module": release.module.to_string()})),
        Command::Cancel { request, .. } => ("cancel", json!({"request": request.to_string()})),
        _ => ("other", json!({})),
    }
}
