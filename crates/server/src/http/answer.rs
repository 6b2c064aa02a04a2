//! From the node's reply to a client's answer.
//!
//! A single response and a line of a stream have the same members, and both are written here, straight
//! into the buffer that goes to the socket.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    Answer, BatchIndex, Code, Finished, Hash, KernelId, Outcome, Problem, RequestId, RequestState,
};
use crank_node::Reply;

use super::error::ApiError;
use super::receipt::Receipt;
use crank_json::{write_hex, write_integer, write_json};

/// A call or read that went well, or is going well so far.
#[derive(Debug)]
pub struct Success {
    /// As CBOR. None while the request runs.
    result: Option<Bytes>,
    receipt: Receipt,
}

/// What to tell the client of a call or a view.
pub fn interpret(kernel: KernelId, reply: Reply) -> Result<Success, ApiError> {
    match reply {
        // A key has one receipt, so the hash of a repeat's batch is never given.
        Reply::Saved(request, batch, hash) => {
            Ok(Success::running(request, request.batch, (batch == request.batch).then_some(hash)))
        }
        Reply::Finished(finished) => ended(finished),
        Reply::Read(Answer::View(result), batch) => viewed(result, kernel, batch, Vec::new()),
        Reply::Combined(combined) => {
            // A whole actor whose transactions have ended meanwhile is answered like any other.
            let batches = combined.batches(kernel).filter(|_| !combined.branches.is_empty());
            let batches = batches.collect();
            viewed(combined.result, kernel, combined.batch, batches)
        }
        other => Err(turned_away(other)),
    }
}

fn viewed(
    result: Result<Bytes, Failure>,
    kernel: KernelId,
    batch: BatchIndex,
    batches: Vec<(KernelId, BatchIndex)>,
) -> Result<Success, ApiError> {
    let receipt = Receipt { request: None, kernel, batch, hash: None, batches };
    match result {
        Ok(result) => Ok(Success { result: Some(result), receipt }),
        Err(failure) if failure.kind == FailureKind::BadArgument => {
            Err(Problem::new(Code::BadArgument, failure.message).into())
        }
        Err(failure) if failure.kind == FailureKind::Forbidden => {
            Err(Problem::new(Code::Forbidden, failure.message).into())
        }
        Err(failure) => Err(ApiError::failed(failure, receipt)),
    }
}

/// What to tell a client that asks after a request.
pub fn interpret_state(request: RequestId, reply: Reply) -> Result<Success, ApiError> {
    match reply {
        Reply::Read(Answer::Request(state), batch) => match state {
            RequestState::Running => Ok(Success::running(request, batch, None)),
            RequestState::Finished(finished) => ended(finished),
            RequestState::Absent => Err(unknown_request()),
        },
        other => Err(turned_away(other)),
    }
}

/// The error for a reply that is not the success that its operation can have.
pub fn turned_away(reply: Reply) -> ApiError {
    match reply {
        Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _) => problem.into(),
        Reply::Unknown(problem) => ApiError::unknown(problem),
        other => unreachable!("a reply to another kind of operation: {other:?}"),
    }
}

pub fn unknown_request() -> ApiError {
    let detail = "there is no such request, or it ended so long ago that only /v1/keys can find it";
    ApiError::refused(StatusCode::NOT_FOUND, "unknown_request", detail)
}

/// What is said in place of a large answer, when too many are unread. `ended` is the request, if it answered a call.
pub fn withheld(ended: Option<RequestId>) -> ApiError {
    let why = "too many large answers wait for this client to read them";
    match ended {
        None => Problem::new(Code::Overloaded, format!("{why}; read them, and ask again")).into(),
        Some(request) => {
            let detail = format!(
                "the request has ended, but {why}; send it again with the same key, or ask for \
                 /v1/requests/{request}"
            );
            ApiError::unknown(Problem::new(Code::Overloaded, detail))
        }
    }
}

/// The request that an answer is about.
pub fn request_of(answer: &Result<Success, ApiError>) -> Option<RequestId> {
    answer.as_ref().map_or_else(ApiError::request, |success| success.receipt.request)
}

/// The CBOR that a call or a view has returned.
pub fn result_of(reply: &Reply) -> Option<&[u8]> {
    match reply {
        Reply::Finished(Finished { outcome: Outcome::Returned(result), .. })
        | Reply::Read(Answer::View(Ok(result)), _) => Some(result),
        _ => None,
    }
}

/// Appends one line of a stream, and returns its status.
pub fn write_line(out: &mut Vec<u8>, index: u64, answer: &Result<Success, ApiError>) -> StatusCode {
    let status = answer.as_ref().map_or_else(ApiError::status, Success::status);
    out.extend_from_slice(b"{\"index\":");
    write_integer(out, index);
    out.extend_from_slice(b",\"status\":");
    write_integer(out, status.as_u16());
    out.push(b',');
    match answer {
        Ok(success) => success.write_members(out),
        Err(error) => error.write_members(out),
    }
    out.extend_from_slice(b"}\n");
    status
}

pub fn ended(finished: Finished) -> Result<Success, ApiError> {
    let Finished { request, batch, hash, outcome } = finished;
    let receipt = Receipt {
        request: Some(request),
        kernel: request.kernel,
        batch,
        hash: Some(hash),
        batches: Vec::new(),
    };
    match outcome {
        Outcome::Returned(result) => Ok(Success { result: Some(result), receipt }),
        Outcome::Failed(failure) => Err(ApiError::failed(failure, receipt)),
        Outcome::Compensated(failure) => Err(ApiError::compensated(failure, receipt)),
        Outcome::Stalled(failure) => Err(ApiError::stalled(failure, receipt)),
    }
}

impl Success {
    pub fn is_running(&self) -> bool {
        self.result.is_none()
    }

    /// The same word that a call runs, as an error.
    pub fn into_running(self) -> ApiError {
        ApiError::running(self.receipt)
    }

    pub fn running(request: RequestId, batch: BatchIndex, hash: Option<Hash>) -> Self {
        let receipt = Receipt {
            request: Some(request),
            kernel: request.kernel,
            batch,
            hash,
            batches: Vec::new(),
        };
        Self { result: None, receipt }
    }

    fn status(&self) -> StatusCode {
        if self.result.is_some() { StatusCode::OK } else { StatusCode::ACCEPTED }
    }

    fn write_members(&self, out: &mut Vec<u8>) {
        if let Some(cbor) = &self.result {
            out.extend_from_slice(b"\"result\":");
            // The call has taken effect, so this must not look like a failure.
            if write_json(out, cbor).is_err() {
                out.extend_from_slice(b"null,\"result_cbor\":\"");
                write_hex(out, cbor);
                out.push(b'"');
            }
            out.push(b',');
        }
        self.receipt.write_members(out);
    }
}

impl IntoResponse for Success {
    fn into_response(self) -> Response {
        let mut body = Vec::with_capacity(256);
        body.push(b'{');
        self.write_members(&mut body);
        body.extend_from_slice(b"}\n");
        (self.status(), [(header::CONTENT_TYPE, "application/json")], body).into_response()
    }
}

#[cfg(test)]
mod tests {
    use crank_kernel::KeyDigest;
    use serde_json::{Value, json};

    use super::*;

    const REQUEST: RequestId = RequestId {
        kernel: KernelId(3),
        batch: BatchIndex(7),
        key: KeyDigest(*b"\x00\x01\xab\xffany key here"),
    };

    fn line(reply: Reply) -> Value {
        let mut out = Vec::new();
        write_line(&mut out, 5, &interpret(KernelId(3), reply));
        assert_eq!(out.iter().position(|&byte| byte == b'\n'), Some(out.len() - 1));
        serde_json::from_slice(&out).unwrap()
    }

    fn finished(outcome: Outcome) -> Reply {
        Reply::Finished(Finished {
            request: REQUEST,
            batch: BatchIndex(9),
            hash: Hash([1; 32]),
            outcome,
        })
    }

    #[test]
    fn a_result_comes_with_its_receipt() {
        let expected = json!({
            "index": 5, "status": 200, "result": [1],
            "request": REQUEST.to_string(), "kernel": 3, "batch": 9, "hash": "01".repeat(32),
        });
        assert_eq!(line(finished(Outcome::Returned(vec![0x81, 1].into()))), expected);
    }

    #[test]
    fn a_result_that_is_not_cbor_is_still_a_success() {
        let line = line(finished(Outcome::Returned(vec![0x82, 1].into())));
        assert_eq!((&line["status"], &line["result_cbor"]), (&json!(200), &json!("8201")));
    }

    #[test]
    fn only_a_failure_that_the_app_has_taken_back_is_compensated() {
        let failure = Failure::new(FailureKind::Error, "no");
        assert_eq!(line(finished(Outcome::Failed(failure.clone()))).get("compensated"), None);
        let line = line(finished(Outcome::Compensated(failure)));
        assert_eq!(
            json!([line["status"], line["outcome"], line["compensated"]]),
            json!([422, "failed", true])
        );
    }

    #[test]
    fn each_outcome_has_its_status() {
        let failure = |kind| Failure::new(kind, "two\nlines");
        let view = |kind| Reply::Read(Answer::View(Err(failure(kind))), BatchIndex(9));
        let problem = |code| Problem::new(code, "why");
        for (reply, status, outcome, code) in [
            (finished(Outcome::Failed(failure(FailureKind::Error))), 422, "failed", "actor_error"),
            (finished(Outcome::Stalled(failure(FailureKind::Trap))), 500, "stalled", "actor_trap"),
            (view(FailureKind::Error), 422, "failed", "actor_error"),
            (view(FailureKind::BadArgument), 400, "refused", "bad_argument"),
            (Reply::Refused(problem(Code::KeyExpired)), 409, "refused", "key_expired"),
            (Reply::Refused(problem(Code::Overloaded)), 429, "refused", "overloaded"),
            (Reply::Refused(problem(Code::Timeout)), 503, "refused", "timeout"),
            (Reply::Unknown(problem(Code::Unavailable)), 504, "unknown", "unavailable"),
        ] {
            let line = line(reply);
            assert_eq!(
                json!([line["status"], line["outcome"], line["code"]]),
                json!([status, outcome, code])
            );
            assert_eq!(line["retry_after"].is_u64(), [429, 503].contains(&status));
        }
    }
}
