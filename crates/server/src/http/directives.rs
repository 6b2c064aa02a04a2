//! What operators' routes have in common: asking one kernel a question, and giving it a command.

use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use crank_kernel::{Answer, BatchIndex, Command, Invocation, KernelId, Outcome, Query};
use crank_node::{Freshness, Operation, Reply};
use futures_util::TryFutureExt;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::answer::turned_away;
use super::error::{ApiError, failure_code};
use super::route::{number, object, text};
use super::{ApiState, Author, body};
use crank_json::write_json;

const BODY_BYTES_MAX: usize = 64 << 10;
const _: () =
    assert!(crank_kernel::NOTE_BYTES_MAX + crank_kernel::REMEDY_BYTES_MAX < BODY_BYTES_MAX);

/// The `{kernel}` of a path.
pub type InKernel = Result<Path<u32>, PathRejection>;
pub type Answered = Result<Json<Value>, ApiError>;

impl ApiState {
    pub(super) fn kernel_numbered(&self, kernel: u32) -> Result<KernelId, ApiError> {
        let missing = || ApiError::not_found(format!("there is no kernel {kernel}"));
        (kernel < self.settings.kernel.kernels).then_some(KernelId(kernel)).ok_or_else(missing)
    }

    /// A linearizable answer, and the batch that it reflects.
    pub(super) async fn ask(
        &self,
        kernel: KernelId,
        query: Query,
    ) -> Result<(Answer, BatchIndex), ApiError> {
        let read = Operation::Read(query, Freshness::Linearizable);
        match self.inbox.perform(kernel, read, self.settings.request_timeout).await {
            Reply::Read(answer, batch) if !matches!(answer, Answer::Refused(_)) => {
                Ok((answer, batch))
            }
            other => Err(turned_away(other)),
        }
    }

    /// Logs a command in its author's name, and waits until it has taken effect.
    pub(super) async fn direct(
        &self,
        kernel: KernelId,
        (author, note): (&Author, &str),
        command: Command,
    ) -> Result<BatchIndex, Reply> {
        let operation = author.directive(note, command).map_err(Reply::Refused)?;
        let patience = self.settings.request_timeout;
        match self.inbox.perform_for(author.arrival, kernel, operation, patience).await {
            Reply::Done(batch) => Ok(batch),
            other => Err(other),
        }
    }

    /// The same on every kernel but the first, so many at a time. The error is the first that comes.
    pub(super) async fn direct_the_rest(
        &self,
        by: (&Author, &str),
        command: &Command,
        at_once: usize,
    ) -> Result<(), Reply> {
        let on_one = |kernel| self.direct(KernelId(kernel), by, command.clone()).map_ok(drop);
        let kernels = stream::iter(1..self.settings.kernel.kernels);
        kernels.map(on_one).buffer_unordered(at_once.max(1)).try_collect().await
    }

    /// One command on one kernel, as a route's whole answer.
    pub(super) async fn carry_out(
        &self,
        kernel: KernelId,
        by: (&Author, &str),
        command: Command,
    ) -> Answered {
        let batch = self.direct(kernel, by, command).await.map_err(turned_away)?;
        Ok(Json(json!({"kernel": kernel, "batch": batch})))
    }

    /// Reads a small body of JSON. No body at all is an empty object.
    pub(super) async fn read_json<T: DeserializeOwned>(&self, body: Body) -> Result<T, ApiError> {
        // It must not be drawn out beyond its token's revocation.
        let patience = self.settings.request_timeout;
        let json = timeout(patience, body::read(body, BODY_BYTES_MAX, patience)).await;
        let json = json.map_err(|_| body::late())??;
        let json = body::text(&json)?;
        let json = if json.trim_ascii().is_empty() { b"{}" } else { &json[..] };
        serde_json::from_slice(json).map_err(ApiError::bad_json)
    }
}

/// The schema of an answer that names its kernel and batch, and has these members besides.
pub fn at_batch(mut members: Value) -> Value {
    (members["kernel"], members["batch"]) = (number(), number());
    object(members)
}

/// The schema of a command's body, which may always have a `note`.
pub fn noted(mut members: Value, required: &[&str]) -> Value {
    members["note"] = text();
    json!({"type": "object", "properties": members, "required": required, "additionalProperties": false})
}

/// A stored value as JSON, unless JSON cannot hold it or it was too large to keep.
pub fn as_json(cbor: &[u8]) -> Option<Value> {
    let mut text = Vec::new();
    write_json(&mut text, cbor).ok()?;
    serde_json::from_slice(&text).ok()
}

pub fn describe_invocation(Invocation { actor, method, argument }: &Invocation) -> Value {
    let mut described = json!({"type": actor.actor_type, "id": actor.id, "method": method});
    if let Some(args) = as_json(argument) {
        described["args"] = args;
    }
    described
}

/// An outcome as JSON.
pub fn describe_outcome(outcome: &Outcome) -> Value {
    let (outcome, failure) = match outcome {
        Outcome::Returned(result) => {
            return json!({"outcome": "returned", "result": as_json(result)});
        }
        Outcome::Failed(failure) if failure.kind == crank_abi::FailureKind::Revoked => {
            ("revoked", failure)
        }
        Outcome::Failed(failure) => ("failed", failure),
        Outcome::Compensated(failure) => {
            let mut failed = describe_outcome(&Outcome::Failed(failure.clone()));
            failed["compensated"] = true.into();
            return failed;
        }
        Outcome::Stalled(failure) => ("stalled", failure),
    };
    json!({"outcome": outcome, "code": failure_code(failure.kind), "detail": failure.message})
}
