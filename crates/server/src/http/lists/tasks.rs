//! The handlers that wait, and what for.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use crank_abi::CallId;
use crank_kernel::{
    ActorId, Answer, Awaited, Callee, KernelId, ListedTask, Query, TaskFilter, TaskName, Time,
};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Given, ask_all, page_length, read_cursor, write_cursor};
use crate::http::directives::Answered;
use crate::http::error::ApiError;
use crate::http::route::{Route, list_of, number, object, text};
use crate::http::{ApiState, Pass, Shared};

type Callees = BTreeMap<(TaskName, CallId), Callee>;

#[derive(Deserialize)]
struct Parameters {
    after: Option<String>,
    limit: Option<u64>,
}

pub fn route() -> Route {
    let any = json!({});
    let wait = object(json!({
        "for": {"enum": ["sleep", "condition", "escrow", "transfer", "funds", "reply"]}, "asset": any,
        "until_ms": any, "actor": any, "method": any,
        "stage": {"enum": ["in_transit", "queued", "paused", "running", "outside", null]},
    }));
    let task = object(json!({
        "kernel": number(), "actor": text(), "method": text(), "request": any, "began_ms": number(),
        "waiting_since_ms": number(), "failing": {"type": "boolean"}, "waits": list_of(wait),
        "wait_count": number(), "cancelling": {"type": "boolean"},
    }));
    let page = json!({"tasks": list_of(task), "next": any, "silent_kernels": list_of(number()), "only_own": {"type": "boolean"}});
    Route::get("/v1/tasks", Need::Token, list)
        .named("tasks", "List the handlers that wait. A client sees those of its own requests")
        .query("after", text())
        .query("limit", number())
        .answers("Oldest first. For more, give `next` as `after`.", object(page))
}

async fn list(State(api): Shared, pass: Pass, given: Given<Parameters>) -> Answered {
    let Parameters { after, limit } = given?.0;
    let length = page_length(limit)?;
    let after = after.map(|after| read_cursor(&after, 3)).transpose()?;
    let principal = pass.meets(Need::Watch).is_err().then(|| pass.principal().to_owned());
    let filter = |KernelId(kernel)| {
        let from = match after.as_deref() {
            Some(&[began, its, _]) if u64::from(kernel) < its => (Time(began.saturating_add(1)), 0),
            Some(&[began, its, number]) if u64::from(kernel) == its => {
                (Time(began), number.saturating_add(1))
            }
            Some(&[began, ..]) => (Time(began), 0),
            _ => Default::default(),
        };
        Query::Tasks(TaskFilter { principal: principal.clone(), from, most: length + 1 })
    };
    // The list is wanted most when a kernel is away.
    let (mut tasks, mut silent) = (BTreeMap::new(), Vec::new());
    let take = |KernelId(kernel), answer| match answer {
        Ok((Answer::Tasks(more), _)) => {
            tasks.extend(more.into_iter().map(|it| ([it.began.0, kernel.into(), it.name.1], it)));
            while tasks.len() > usize::from(length) + 1 {
                tasks.pop_last();
            }
        }
        _ => silent.push(kernel),
    };
    ask_all((&api, &pass), filter, take).await?;
    silent.sort_unstable();
    let has_more = tasks.len() > length.into();
    let mut page = Vec::from_iter(tasks.into_iter().take(length.into()));
    let next = page.last().filter(|_| has_more).map(|(place, _)| write_cursor(place));
    page.retain(|(_, task)| may_see(&pass, &task.handler));
    let callees = find_callees((&api, &pass), &page).await?;
    let tasks = page.iter().map(|([_, kernel, _], task)| describe(&pass, *kernel, task, &callees));
    Ok(Json(
        json!({"tasks": tasks.collect::<Value>(), "next": next, "silent_kernels": silent, "only_own": principal.is_some()}),
    ))
}

fn may_see(pass: &Pass, (actor, method): &(ActorId, String)) -> bool {
    pass.meets(Need::Watch).is_ok() || pass.reaches(actor, method).is_ok()
}

async fn find_callees(
    asker: (&ApiState, &Pass),
    page: &[([u64; 3], ListedTask)],
) -> Result<Callees, ApiError> {
    let mut calls = BTreeSet::new();
    for (_, task) in page {
        for (awaited, _) in &task.waits {
            if let Awaited::Reply(call) = awaited {
                calls.insert((task.name, *call));
            }
        }
    }
    let mut found = Vec::new();
    if !calls.is_empty() {
        let take = |_, answer| {
            if let Ok((Answer::Callees(more), _)) = answer {
                found.extend(more);
            }
        };
        ask_all(asker, |_| Query::Callees(calls.clone()), take).await?;
    }
    // A call is still in transit for its sender when its receiver has it.
    found.sort_by_key(|callee| callee.stage);
    Ok(found.into_iter().map(|callee| (callee.call, callee)).collect())
}

fn describe(pass: &Pass, kernel: u64, task: &ListedTask, callees: &Callees) -> Value {
    let wait = |(awaited, until): &(Awaited, Option<Time>)| {
        let (what, callee) = match awaited {
            Awaited::Sleep => ("sleep", None),
            Awaited::Condition => ("condition", None),
            Awaited::Escrow => ("escrow", None),
            Awaited::Transfer => ("transfer", None),
            Awaited::Lock => ("lock", None),
            Awaited::Kernels(_) => ("kernels", None),
            Awaited::Callee => ("callee", None),
            Awaited::Decision(_) => ("decision", None),
            Awaited::Funds(actor, asset) => {
                // Who is short is no business of another party's client.
                let lack = pass.meets(Need::Watch).is_ok().then(|| (actor.to_string(), asset));
                let (actor, asset) = lack.unzip();
                return json!({
                    "for": "funds", "until_ms": until, "stage": null, "actor": actor, "method": null, "asset": asset,
                });
            }
            Awaited::Reply(call) => ("reply", callees.get(&(task.name, *call))),
        };
        let handler = callee.and_then(|callee| callee.handler.as_ref());
        let handler = handler.filter(|handler| may_see(pass, handler));
        json!({
            "for": what, "until_ms": until, "stage": callee.map(|callee| callee.stage),
            "actor": handler.map(|it| it.0.to_string()), "method": handler.map(|it| &it.1), "asset": null,
        })
    };
    let (actor, method) = &task.handler;
    json!({
        "kernel": kernel, "actor": actor.to_string(), "method": method,
        "request": task.request.map(|request| request.to_string()),
        "began_ms": task.began, "waiting_since_ms": task.last_ran, "failing": task.is_failing,
        "waits": task.waits.iter().map(wait).collect::<Value>(), "wait_count": task.wait_count,
        "cancelling": task.is_cancelling,
    })
}
