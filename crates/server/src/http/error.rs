//! Every answer that is not a success: `application/problem+json`, with a code and an outcome.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use crank_abi::{Failure, FailureKind};
use crank_kernel::{Code, Problem, RequestId};

use super::receipt::Receipt;
use crank_json::{write_integer, write_string};

/// The least that `Retry-After` can say. Elections and bursts are over sooner.
const RETRY_AFTER_S: u16 = 1;

/// A problem, as a client is told of it.
#[derive(Debug, Clone)]
pub struct ApiError(Box<Members>);

#[derive(Debug, Clone)]
struct Members {
    status: StatusCode,
    code: &'static str,
    detail: String,
    outcome: &'static str,
    is_compensated: bool,
    receipt: Option<Receipt>,
}

impl ApiError {
    fn new(status: StatusCode, code: &'static str, outcome: &'static str, detail: String) -> Self {
        Self(Box::new(Members {
            status,
            code,
            detail,
            outcome,
            is_compensated: false,
            receipt: None,
        }))
    }

    /// This attempt has had no effect and never will.
    pub fn refused(status: StatusCode, code: &'static str, detail: impl Into<String>) -> Self {
        Self::new(status, code, "refused", detail.into())
    }

    pub fn bad_request(detail: impl Into<String>) -> Self {
        Self::refused(StatusCode::BAD_REQUEST, "bad_request", detail)
    }

    pub fn bad_json(error: serde_json::Error) -> Self {
        Self::refused(StatusCode::BAD_REQUEST, "bad_json", format!("fix the JSON: {error}"))
    }

    /// Adds what to do about it, if it has that code. Kernels know nothing of HTTP, so this is left to us.
    pub fn advising(mut self, code: &str, advice: &str) -> Self {
        if self.0.code == code {
            self.0.detail = format!("{}; {advice}", self.0.detail);
        }
        self
    }

    /// Says what has failed, if that is not what the client asked for.
    pub fn about(mut self, subject: &str) -> Self {
        self.0.detail = format!("{subject}: {}", self.0.detail);
        self
    }

    pub fn too_large(what: &str, limit: usize) -> Self {
        Problem::new(Code::TooLarge, format!("{what} may have at most {limit} bytes")).into()
    }

    pub fn not_found(detail: impl Into<String>) -> Self {
        Self::refused(StatusCode::NOT_FOUND, "not_found", detail)
    }

    pub fn unavailable(detail: impl Into<String>) -> Self {
        Problem::new(Code::Unavailable, detail).into()
    }

    /// It may have been saved.
    pub fn unknown(problem: Problem) -> Self {
        Self::new(StatusCode::GATEWAY_TIMEOUT, describe(problem.code).1, "unknown", problem.detail)
    }

    /// It is saved, and has not ended.
    pub fn running(receipt: Receipt) -> Self {
        let detail = "the call is saved, and has not ended; send it again with the same key".into();
        let mut error = Self::new(StatusCode::GATEWAY_TIMEOUT, "running", "unknown", detail);
        error.0.receipt = Some(receipt);
        error
    }

    /// It ran, and left no effect.
    pub fn failed(failure: Failure, receipt: Receipt) -> Self {
        if failure.kind == FailureKind::Revoked {
            return Self::ran(StatusCode::GONE, "revoked", failure, receipt);
        }
        Self::ran(StatusCode::UNPROCESSABLE_ENTITY, "failed", failure, receipt)
    }

    /// It ran and failed, and the app's own code took its effects back.
    pub fn compensated(failure: Failure, receipt: Receipt) -> Self {
        let mut error = Self::failed(failure, receipt);
        error.0.is_compensated = true;
        error
    }

    /// It failed midway.
    pub fn stalled(failure: Failure, receipt: Receipt) -> Self {
        Self::ran(StatusCode::INTERNAL_SERVER_ERROR, "stalled", failure, receipt)
    }

    fn ran(status: StatusCode, outcome: &'static str, failure: Failure, receipt: Receipt) -> Self {
        let mut error = Self::new(status, failure_code(failure.kind), outcome, failure.message);
        error.0.receipt = Some(receipt);
        error
    }

    pub fn code(&self) -> &'static str {
        self.0.code
    }

    pub fn status(&self) -> StatusCode {
        self.0.status
    }

    /// The request that failed or stalled.
    pub fn request(&self) -> Option<RequestId> {
        self.0.receipt.as_ref()?.request
    }

    /// Appends the members of its JSON object, all but `status`.
    pub fn write_members(&self, out: &mut Vec<u8>) {
        let Members { status, code, detail, outcome, is_compensated, receipt } = &*self.0;
        for (name, text) in [
            ("\"title\":", status.canonical_reason().unwrap_or_default()),
            (",\"code\":", code),
            (",\"outcome\":", outcome),
            (",\"detail\":", detail),
        ] {
            out.extend_from_slice(name.as_bytes());
            write_string(out, text);
        }
        if *is_compensated {
            out.extend_from_slice(b",\"compensated\":true");
        }
        if self.will_pass() {
            out.extend_from_slice(b",\"retry_after\":");
            write_integer(out, RETRY_AFTER_S);
        }
        if let Some(receipt) = receipt {
            out.push(b',');
            receipt.write_members(out);
        }
    }

    /// The same problem, unless a later command has overtaken one that was under way. A repeat gets past that.
    pub fn if_overtaken(self, done: &str) -> Self {
        if self.0.code != describe(Code::Overtaken).1 {
            return self;
        }
        let detail = format!("{done} ({})", self.0.detail);
        Self::new(StatusCode::GATEWAY_TIMEOUT, self.0.code, "unknown", detail)
    }

    pub fn will_pass(&self) -> bool {
        matches!(self.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
    }

    /// Whether it concerns one actor, and lasts until somebody mends that.
    pub fn needs_an_operator(&self) -> bool {
        self.0.code == "migration_failed"
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut body = format!("{{\"status\":{},", self.status().as_u16()).into_bytes();
        self.write_members(&mut body);
        body.extend_from_slice(b"}\n");
        let content_type = [(header::CONTENT_TYPE, "application/problem+json")];
        let mut response = (self.status(), content_type, body).into_response();
        if self.status() == StatusCode::UNAUTHORIZED {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if self.will_pass() {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(RETRY_AFTER_S));
        }
        response
    }
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        let (status, code) = describe(problem.code);
        let outcome = if problem.code == Code::UndoFailed { "stalled" } else { "refused" };
        Self::new(status, code, outcome, problem.detail)
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::bad_request(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::bad_request(rejection.body_text())
    }
}

/// The status of a refusal, and its name. Clients depend on both.
fn describe(code: Code) -> (StatusCode, &'static str) {
    match code {
        Code::BadArgument => (StatusCode::BAD_REQUEST, "bad_argument"),
        Code::BadModule => (StatusCode::BAD_REQUEST, "bad_module"),
        Code::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
        Code::UnknownType => (StatusCode::NOT_FOUND, "unknown_type"),
        Code::UnknownMethod => (StatusCode::NOT_FOUND, "unknown_method"),
        Code::KeyConflict => (StatusCode::CONFLICT, "key_conflict"),
        Code::KeyExpired => (StatusCode::CONFLICT, "key_expired"),
        Code::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
        Code::Overloaded => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
        Code::WrongKernel => (StatusCode::SERVICE_UNAVAILABLE, "wrong_kernel"),
        Code::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        Code::Incompatible => (StatusCode::CONFLICT, "incompatible"),
        Code::MigrationFailed => (StatusCode::SERVICE_UNAVAILABLE, "migration_failed"),
        Code::Paused => (StatusCode::SERVICE_UNAVAILABLE, "paused"),
        Code::UnknownIncident => (StatusCode::NOT_FOUND, "unknown_incident"),
        Code::BadCursor => (StatusCode::BAD_REQUEST, "bad_cursor"),
        Code::CursorExpired => (StatusCode::GONE, "cursor_expired"),
        Code::Conflict => (StatusCode::CONFLICT, "conflict"),
        Code::Overtaken => (StatusCode::CONFLICT, "overtaken"),
        Code::MayRepeat => (StatusCode::CONFLICT, "may_repeat"),
        Code::UnknownRequest => (StatusCode::NOT_FOUND, "unknown_request"),
        Code::TooLate => (StatusCode::CONFLICT, "too_late"),
        Code::AlreadyEnded => (StatusCode::CONFLICT, "already_ended"),
        Code::UndoFailed => (StatusCode::INTERNAL_SERVER_ERROR, "undo_failed"),
        Code::Timeout => (StatusCode::SERVICE_UNAVAILABLE, "timeout"),
    }
}

/// The name of a failure. Clients depend on it.
pub fn failure_code(kind: FailureKind) -> &'static str {
    match kind {
        FailureKind::Error => "actor_error",
        FailureKind::Panic => "actor_panic",
        FailureKind::Trap => "actor_trap",
        FailureKind::OutOfFuel => "out_of_fuel",
        FailureKind::Violation => "violation",
        FailureKind::BadArgument => "bad_argument",
        FailureKind::UnknownType => "unknown_type",
        FailureKind::UnknownMethod => "unknown_method",
        FailureKind::Forbidden => "forbidden",
        FailureKind::Timeout => "call_timeout",
        FailureKind::Stalled => "callee_stalled",
        FailureKind::Unsent => "call_unsent",
        FailureKind::Conflict => "write_conflict",
        FailureKind::Revoked => "revoked",
        FailureKind::Cancelled => "cancelled",
        FailureKind::Migration => "migration_failed",
    }
}
