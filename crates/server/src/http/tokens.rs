//! Making tokens, and taking them back.

use std::sync::OnceLock;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use crank_control::Map;
use crank_kernel::{Code, Problem};
use crank_storage::SharedStore;
use crank_trust::{Grant, Need};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::error::ApiError;
use super::guard::bearer;
use super::route::{Route, list_of, number, object, text};
use super::{ApiState, Author, Pass, Shared};
use crate::cluster::trust::{Revoked, Trust};
use crate::stored_revocations;

pub fn routes() -> Vec<Route> {
    let role = json!({"enum": Need::Token.roles()});
    let principal = json!({"type": "string", "pattern": "^[!-~]{1,200}$"});
    let mut terms = object(json!({"principal": principal, "role": role, "lifetime_s": number()}));
    terms["properties"]["scopes"] = list_of(text());
    terms["properties"]["rate"] = json!({"type": "integer", "minimum": 1});
    let bearer = object(json!({"principal": text(), "role": role, "scopes": list_of(text())}));
    let token = object(json!({"token": text(), "id": text(), "expires_s": number()}));
    let id = json!({"type": "string", "pattern": "^[0-9a-f]{16}$"});
    let revoked =
        json!({"oneOf": [object(json!({"id": id})), object(json!({"principal": principal}))]});
    let revocation = json!({"allOf": [revoked, object(json!({"at_ms": number()}))]});
    vec![
        Route::get("/v1/token", Need::Token, describe_own)
            .named("token", "What the token that is shown says")
            .answers(
                "Where the cluster has no tokens, everyone is a nameless admin.",
                bearer.clone(),
            ),
        Route::post("/v1/tokens", Need::Administer, grant)
            .named("grant", "Make a token")
            .takes(terms)
            .answers("The token, which cannot be had again.", json!({"allOf": [token, bearer]})),
        Route::get("/v1/revocations", Need::Watch, list)
            .named("revocations", "What has been revoked, as far as this node has heard")
            .answers("All of it.", object(json!({"revocations": list_of(revocation.clone())}))),
        Route::post("/v1/revocations", Need::Administer, revoke)
            .named("revoke", "Revoke one token, or all that a principal has now")
            .takes(revoked)
            .answers("It is saved, and on its way to every node.", revocation),
    ]
}

async fn describe_own(pass: Pass) -> Json<Value> {
    let nameless = || json!({"principal": "", "role": "admin", "scopes": ["*/*/*"]});
    Json(pass.grant().map_or_else(nameless, Grant::describe))
}

async fn grant(State(api): Shared, head: HeaderMap, body: Body) -> Result<Json<Value>, ApiError> {
    let terms = api.read_json(body).await?;
    let trust = trust_of(&api)?;
    let token = trust.grant(bearer(&head).unwrap_or_default(), terms).await?;
    let foreign = || ApiError::unavailable("a seed has the key of another authority");
    let mut answer = trust.secret.tokens().check(&token).ok_or_else(foreign)?.describe();
    answer["token"] = token.into();
    Ok(Json(answer))
}

async fn list(State(api): Shared) -> Json<Value> {
    let map = api.control.map();
    let all = Revoked::all(&map).map(|(revoked, at_ms)| describe_revocation(&revoked, at_ms));
    Json(json!({"revocations": all.collect::<Value>()}))
}

async fn revoke(State(api): Shared, by: Author, body: Body) -> Result<Json<Value>, ApiError> {
    let revoked: Revoked = api.read_json(body).await?;
    let trust = trust_of(&api)?;
    if let Revoked::Principal(principal) = &revoked {
        crank_trust::check_principal(principal)
            .map_err(|why| ApiError::bad_request(why.to_string()))?;
    }
    let (now_ms, date) = (trust.witnesses().now_ms().await, OnceLock::new());
    // By the latest map, and only once, since the question comes again after the fact was taken.
    let date_in = |map: &Map| *date.get_or_init(|| revoked.date(map, now_ms));
    let decide = |map: &Map| by.check().map(|()| Vec::from_iter(revoked.fact(map, date_in(map))));
    let map = api.control.amend_for(Some((&by, &format!("Revoke({revoked:?})"))), decide).await?;
    api.control.until_kept().await;
    tracing::info!("{} revoked {revoked:?}", by.pass.principal());
    let at_ms = revoked.time(&map).unwrap_or(now_ms);
    let answer = describe_revocation(&revoked, at_ms);
    let why = match api.custody.store().map(SharedStore::root) {
        Some(store) => {
            let saving = spawn_blocking(move || stored_revocations::save(&store, &revoked, at_ms));
            let saved = timeout(api.settings.request_timeout, saving).await;
            (!matches!(saved, Ok(Ok(Ok(()))))).then_some("once the store works")
        }
        None if !crate::has_shared_store(&map) || crate::custody::has_no_store(&api).await => None,
        None => Some("at a node that has --archive"),
    };
    if let Some(when) = why {
        let detail = format!(
            "it is revoked, but the shared store has not saved that, so a recovery could bring it \
             back; revoke it again {when}"
        );
        return Err(ApiError::unknown(Problem::new(Code::Unavailable, detail)));
    }
    super::sites::until_standbys_have(&api, &map).await?;
    Ok(Json(answer))
}

fn trust_of(api: &ApiState) -> Result<&Trust, ApiError> {
    let detail = "this cluster lets everyone in; start its nodes with --join-secret";
    api.trust.as_deref().ok_or_else(|| ApiError::refused(StatusCode::CONFLICT, "no_tokens", detail))
}

fn describe_revocation(revoked: &Revoked, at_ms: u64) -> Value {
    let mut described = json!(revoked);
    described["at_ms"] = at_ms.into();
    described
}
