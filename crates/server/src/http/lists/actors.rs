//! The actors of one type.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use crank_kernel::{ActorFilter, Answer, IdPattern, NAME_BYTES_MAX, Query};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use super::{Given, ask_all, page_length};
use crate::http::directives::Answered;
use crate::http::error::ApiError;
use crate::http::route::{Route, list_of, number, object, text};
use crate::http::{Pass, Shared};

#[derive(Deserialize)]
struct Parameters {
    #[serde(default)]
    prefix: String,
    after: Option<String>,
    limit: Option<u64>,
}

pub fn route() -> Route {
    let page = json!({"ids": list_of(text()), "next": {"type": ["string", "null"]}});
    Route::get("/v1/actors/{type}", Need::Read, list)
        .named("actors", "List the actors of a type that the token's scopes take in")
        .query("prefix", text())
        .query("after", text())
        .query("limit", number())
        .answers("In the order of their bytes. For more, give `next` as `after`.", object(page))
}

async fn list(
    State(api): Shared,
    pass: Pass,
    actor_type: Result<Path<String>, PathRejection>,
    given: Given<Parameters>,
) -> Answered {
    let (Path(actor_type), Parameters { prefix, after, limit }) = (actor_type?, given?.0);
    let (length, visible) = (page_length(limit)?, visible_ids(&pass, &actor_type));
    if prefix.len().max(after.as_ref().map_or(0, String::len)) > NAME_BYTES_MAX {
        return Err(ApiError::too_large("`prefix` or `after`", NAME_BYTES_MAX));
    }
    api.catalog.vats(&actor_type, Instant::now()).await?;
    let principal = pass.principal().into();
    let filter = ActorFilter { principal, actor_type, prefix, visible, after, most: length + 1 };
    let (mut ids, mut trouble) = (Vec::new(), Ok(()));
    let take = |_, answer| match answer {
        Ok((Answer::Actors(more), _)) => {
            ids.extend(more);
            ids.sort();
            ids.truncate(filter.most.into());
        }
        Ok(_) => unreachable!("the answer to another question"),
        Err(error) => trouble = Err(error),
    };
    ask_all((&api, &pass), |_| Query::Actors(Box::new(filter.clone())), take).await?;
    trouble?;
    let has_more = ids.len() > length.into();
    ids.truncate(length.into());
    Ok(Json(json!({"ids": ids, "next": ids.last().filter(|_| has_more)})))
}

fn visible_ids(pass: &Pass, actor_type: &str) -> Vec<IdPattern> {
    let Some(grant) = pass.grant() else { return vec![IdPattern::Prefix(String::new())] };
    let pattern = |ids: &str| match ids.strip_suffix('*') {
        Some(start) => IdPattern::Prefix(start.into()),
        None => IdPattern::Exactly(ids.into()),
    };
    grant.scopes.iter().filter_map(|scope| scope.ids_of(actor_type)).map(pattern).collect()
}
