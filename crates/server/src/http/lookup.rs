//! `GET /v1/keys/{type}/{id}/{key}`: what became of the request that had a key, however long ago.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use crank_index::{KeyState, Place, Unanswered};
use crank_kernel::{
    ActorId, BatchIndex, Code, Finished, KernelId, KeyDigest, NAME_BYTES_MAX, Problem, Query,
    Request, RequestId, RequestState,
};
use crank_node::{Freshness, Operation, Reply};
use crank_trust::Need;
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout_at};

use super::actors::FAILURES;
use super::answer::{Success, ended, turned_away};
use super::error::ApiError;
use super::key::key_of;
use super::route::{Route, shared, text};
use super::{ApiState, Pass, Shared, request_scope};
use crate::indexer::{Answer, Question};
use crate::timeouts::indexer::RETRY_PAUSE;
use crate::turns::Turns;

/// Look-ups that are being put to an index.
static ASKING: Turns = Turns::new(32);

/// How many nodes index a kernel at most, unless its replicas are moving.
pub const INDEXES_MAX: usize = 4;

/// Why no index has said what became of a key, with the words of the last.
pub enum Untold {
    /// None has it, but its call may be from before the upgrade to format 6.
    EarlierFormat(String, Place),
    /// All have been asked, and each lacks batches up to this place that no history has.
    Lost(String, Place),
    Late(String),
}

#[derive(Deserialize)]
struct Parameters {
    principal: Option<String>,
}

pub fn routes() -> Vec<Route> {
    vec![
        Route::get("/v1/keys/{type}/{id}/{key}", Need::Read, look_up)
            .light()
            .named("lookUp", "Ask what became of the request that had an idempotency key")
            .query("principal", text())
            .fails_with(&FAILURES)
            .fails_with(&[410])
            .answers("The request has ended.", shared("Answer"))
            .answers_as(
                202,
                "application/json",
                "The request is saved, and runs.",
                shared("Answer"),
            ),
    ]
}

async fn look_up(
    State(api): Shared,
    pass: Pass,
    target: Result<Path<(String, String, String)>, PathRejection>,
    parameters: Result<extract::Query<Parameters>, QueryRejection>,
) -> Result<Response, ApiError> {
    let deadline = Instant::now() + api.settings.request_timeout;
    let Path((actor_type, id, key)) = target?;
    let (actor, given) = (ActorId { actor_type, id }, key_of(Some(&key))?);
    let principal = parameters?.0.principal.unwrap_or_else(|| pass.principal().to_owned());
    if principal != pass.principal() {
        pass.meets(Need::Audit)?;
    }
    pass.concerns(&actor)?;
    let kernel = api.kernel_of_named(&actor).await?;
    let mut request = Request::new(&principal, &given.key, actor.address(), "", &[]);
    let (latest, mut state) = (api.latest_batch(kernel).await?, Ok(KeyState::Unused));
    for key in given.quoted.into_iter().chain([given.key]) {
        if matches!(state, Ok(KeyState::Unused) | Err(Untold::EarlierFormat(..) | Untold::Lost(..)))
        {
            request = request.with_key(&key);
            state = find(&api, (kernel, latest), (&principal, request.digest()), deadline).await;
            if matches!(state, Err(Untold::EarlierFormat(..) | Untold::Lost(..))) {
                let kept = api.kept_answer(kernel, &request, deadline).await?;
                state = kept.map_or(state, |it| Ok(KeyState::Finished(it)));
            }
        }
    }
    if matches!(state, Ok(KeyState::Unused)) {
        // The index is asked again, since the request may have left the queue meanwhile.
        let batch = api.batch_without_queued(kernel, &request, deadline).await?;
        state = find(&api, (kernel, batch), (&principal, request.digest()), deadline).await;
    }
    let state = state.map_err(|untold| untold.into_error(kernel))?;
    if let KeyState::Running(id, _) | KeyState::Finished(Finished { request: id, .. }) = state
        && !pass.reaches_all_of(Some(&actor))
    {
        request_scope::check(&api, &pass, id, deadline).await?;
    }
    let answer = match state {
        KeyState::Finished(finished) => ended(finished),
        KeyState::Running(request, hash) => {
            Ok(Success::running(request, request.batch, Some(hash)))
        }
        KeyState::Unused => {
            let whose =
                if principal.is_empty() { principal } else { format!(" from `{principal}`") };
            let detail = format!("{actor} has never admitted a request with this key{whose}");
            Err(ApiError::refused(StatusCode::NOT_FOUND, "unknown_request", detail))
        }
    };
    Ok(answer.into_response())
}

/// What had become of a key by a batch, or a later one.
pub async fn find(
    api: &ApiState,
    (kernel, at_least): (KernelId, BatchIndex),
    (principal, key): (&str, KeyDigest),
    deadline: Instant,
) -> Result<KeyState, Untold> {
    let state = |answer| if let Answer::Key(state) = answer { Some(state) } else { None };
    let question = Question::Key { kernel, at_least, key };
    ask_indexes(api, (kernel, principal), question, state, deadline).await
}

/// Puts a question to the kernel's indexes in turn.
pub async fn ask_indexes<T>(
    api: &ApiState,
    (kernel, principal): (KernelId, &str),
    question: Question,
    read: fn(Answer) -> Option<Result<T, Unanswered>>,
    deadline: Instant,
) -> Result<T, Untold> {
    let mut why = "no index has answered in time".to_owned();
    let mut lacking = Vec::new();
    for turn in 0.. {
        // An index that is only busy or behind may have the batches that the others lack.
        let lacked = std::mem::take(&mut lacking);
        let ask = async {
            if !(1..INDEXES_MAX).contains(&lacked.len()) {
                sleep(RETRY_PAUSE * (turn as u32).saturating_sub(1)).await;
            }
            let (_turn, node) = (ASKING.take(principal).await, api.indexes.choose(kernel, turn));
            let answer = api.indexes.ask(node, question.clone(), turn).await;
            answer.map(|it| (node, read(it)))
        };
        match timeout_at(deadline, ask).await {
            Ok(Ok((_, Some(Ok(state))))) => return Ok(state),
            Ok(Ok((node, Some(Err(unanswered))))) => {
                why = unanswered.to_string();
                match unanswered {
                    Unanswered::EarlierFormat(until) => {
                        return Err(Untold::EarlierFormat(why, until));
                    }
                    Unanswered::Lost(until) => {
                        lacking = [lacked, vec![node]].concat();
                        if lacking.len() >= INDEXES_MAX && api.indexes.are_most(kernel, &lacking) {
                            return Err(Untold::Lost(why, until));
                        }
                    }
                    _ => {}
                }
            }
            Ok(Err(silence)) => why = silence,
            Ok(Ok(_)) | Err(_) => break,
        }
    }
    Err(Untold::Late(why))
}

impl Untold {
    pub fn into_error(self, kernel: KernelId) -> ApiError {
        match self {
            Self::EarlierFormat(why, _) => {
                let detail = format!(
                    "{why}, and no later one has this key; \
                     an auditor can search them with `crank trace SOURCE --actor TYPE/ID --key KEY`"
                );
                ApiError::refused(StatusCode::GONE, "not_indexed", detail)
            }
            Self::Lost(why, _) => {
                let detail = format!("{why}, and no later one has this key");
                ApiError::refused(StatusCode::GONE, "not_indexed", detail)
            }
            Self::Late(why) => not_indexed(kernel, &why),
        }
    }
}

/// No index can answer now. That says nothing of what the answer would be.
pub fn not_indexed(kernel: KernelId, why: &str) -> ApiError {
    let detail = format!("no index of kernel {kernel} can tell: {why}; ask again later");
    ApiError::refused(StatusCode::SERVICE_UNAVAILABLE, "not_indexed", detail)
}

impl ApiState {
    /// The kernel of an actor that a client has named, unless no actor can have that name.
    pub(super) async fn kernel_of_named(&self, actor: &ActorId) -> Result<KernelId, ApiError> {
        if actor.id.len() > NAME_BYTES_MAX {
            return Err(ApiError::too_large("an actor's id", NAME_BYTES_MAX));
        }
        if crank_abi::parse_branch_id(&actor.id).is_some() {
            let detail = "this id is a branch's; name the split actor itself";
            return Err(Problem::new(Code::Forbidden, detail).into());
        }
        Ok(self.kernel_of(actor, self.catalog.vats(&actor.actor_type, Instant::now()).await?))
    }

    /// How the call with this key has ended, if the kernel itself still keeps that.
    async fn kept_answer(
        &self,
        kernel: KernelId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Option<Finished>, ApiError> {
        let any = RequestId { kernel, batch: BatchIndex(0), key: request.digest() };
        let read = Operation::Read(
            Query::Request(any, request.principal().into()),
            Freshness::Linearizable,
        );
        match self.inbox.perform(kernel, read, deadline - Instant::now()).await {
            Reply::Read(crank_kernel::Answer::Request(RequestState::Finished(it)), _) => {
                Ok(Some(it))
            }
            Reply::Read(..) => Ok(None),
            refusal => Err(turned_away(refusal)),
        }
    }

    /// The latest batch, unless a request with this key then waits for its first crank. No index knows of such a one.
    async fn batch_without_queued(
        &self,
        kernel: KernelId,
        request: &Request,
        deadline: Instant,
    ) -> Result<BatchIndex, ApiError> {
        let read = Operation::Read(Query::is_queued(request), Freshness::Linearizable);
        match self.inbox.perform(kernel, read, deadline - Instant::now()).await {
            Reply::Read(answer, _) if answer.says_queued() => Err(not_indexed(
                kernel,
                "a call with this key waits for its actor, and may yet run",
            )),
            Reply::Read(_, batch) => Ok(batch),
            refusal => Err(turned_away(refusal)),
        }
    }

    /// A batch that holds everything of which anyone had an answer before this was called.
    pub(super) async fn latest_batch(&self, kernel: KernelId) -> Result<BatchIndex, ApiError> {
        let read = Operation::Read(Query::Ping, Freshness::Linearizable);
        match self.inbox.perform(kernel, read, self.settings.request_timeout).await {
            Reply::Read(_, batch) => Ok(batch),
            refusal => Err(turned_away(refusal)),
        }
    }
}
