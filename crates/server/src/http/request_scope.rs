//! A token learns of a request only if it could have made it.
//!
//! A request's id does not say what it has called, and its kernel forgets that. So the kernel's indexes are asked.

use axum::Json;
use axum::extract::{Path, State};
use crank_kernel::{ActorId, KernelId, RequestId};
use tokio::time::{Instant, sleep, timeout_at};

use super::answer::unknown_request;
use super::error::ApiError;
use super::lookup::{INDEXES_MAX, not_indexed};
use super::{ApiState, Pass, Shared};
use crate::cluster::desk::{Question, Relayed, Response};
use crate::timeouts::indexer::RETRY_PAUSE;
use crate::turns::Turns;

/// Where a node tells its peers what a request has called. Clients cannot reach it.
pub const PATH: &str = "/v1/node/handlers/{request}";

/// Questions that are being put to an index.
static ASKING: Turns = Turns::new(16);

type Handler = Option<(ActorId, String)>;

/// Fails unless a scope takes in the request's method.
pub async fn check(
    api: &ApiState,
    pass: &Pass,
    request: RequestId,
    deadline: Instant,
) -> Result<(), ApiError> {
    let late = |_| not_indexed(request.kernel, "none says which method this request has called");
    let handler = timeout_at(deadline, find(api, pass, request)).await.map_err(late)?;
    judge(pass, request.kernel, handler)
}

/// A method that nobody knows may be any. That is no 403, which a client would take for the request's own outcome.
fn judge(pass: &Pass, kernel: KernelId, handler: Handler) -> Result<(), ApiError> {
    let why = "an earlier release has not noted this request's method; repeat the call with its key, or \
               ask with a token for all methods";
    let (actor, method) = handler.ok_or_else(|| not_indexed(kernel, why))?;
    pass.reaches(&actor, &method)
}

/// An index of an earlier release, or what that has written, names no method. So that counts only once all have been asked.
async fn find(api: &ApiState, pass: &Pass, request: RequestId) -> Handler {
    let path = &PATH.replace("{request}", &request.to_string());
    first_named(|turn| async move {
        let (_asking, node) =
            (ASKING.take(pass.principal()).await, api.indexes.choose(request.kernel, turn));
        match api.indexes.ask_desk(node, Question::Get(path.clone()), turn).await? {
            Response::Relayed(Relayed { status: 200, body, .. }) => {
                serde_json::from_slice(&body).ok()
            }
            // That node runs a release which has no such path.
            Response::Relayed(Relayed { status: 404, .. }) => Some(None),
            _ => None,
        }
    })
    .await
}

async fn first_named<Said: Future<Output = Option<Handler>>>(
    ask: impl Fn(usize) -> Said,
) -> Handler {
    let (mut turn, mut was_answered) = (0, false);
    while !was_answered || turn < INDEXES_MAX {
        match ask(turn).await {
            Some(Some(handler)) => return Some(handler),
            Some(None) => was_answered = true,
            None => sleep(RETRY_PAUSE * turn as u32).await,
        }
        turn += 1;
    }
    None
}

/// Answers at [`PATH`].
pub async fn answer(
    State(api): Shared,
    Path(request): Path<String>,
) -> Result<Json<Handler>, ApiError> {
    let request: RequestId = request.parse().map_err(|_| unknown_request())?;
    let handler = api.indexer.handler(request).await;
    handler.map(Json).map_err(|why| not_indexed(request.kernel, &why.to_string()))
}

#[tokio::test]
async fn one_index_of_an_earlier_release_does_not_speak_for_the_others() {
    let named = Some((ActorId { actor_type: "firm".into(), id: "a".into() }, "open".to_owned()));
    let said = [Some(None), None, Some(named.clone())];
    assert_eq!(first_named(|turn| std::future::ready(said[turn].clone())).await, named);
    assert_eq!(first_named(|turn| std::future::ready(said[turn % 2].clone())).await, None);
}

#[test]
fn a_request_whose_method_no_index_knows_passes_no_check() {
    assert!(judge(&Pass::open(), KernelId(0), None).is_err());
}
