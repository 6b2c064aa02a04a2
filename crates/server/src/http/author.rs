//! Who gave a command, when, and under which key.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use crank_kernel::{Command, Directive, Key, Problem};
use crank_node::Operation;

use super::Pass;
use super::error::ApiError;
use super::guard::Visit;
use super::key::{key_in, key_of};
use crate::absence::Arrival;
use crate::timeouts::http_author::ABSENCE_MAX;

/// The sender of a command. Every handler of a command names it as an argument, which refuses a command
/// that may have waited while this node was away.
#[derive(Clone)]
pub struct Author {
    pub pass: Pass,
    /// The `Idempotency-Key`, or a fresh one.
    pub key: Key,
    pub arrival: Arrival,
    visit: Arc<Visit>,
}

impl Author {
    /// Fails if this node has been away since the command may have been sent, or its token has lapsed meanwhile.
    pub fn check(&self) -> Result<(), Problem> {
        self.pass.recheck()?;
        self.visit.check_absence(ABSENCE_MAX)
    }

    /// The same author with a fresh key, for a step that a repeat of the command may take again.
    pub fn of_step(&self) -> Self {
        Self { key: key_of(None).expect("a fresh key is not too long").key, ..self.clone() }
    }

    /// A command in this author's name, unless it is too late for one.
    pub fn directive(&self, note: &str, command: Command) -> Result<Operation, Problem> {
        self.check()?;
        let (principal, note) = (self.pass.principal().into(), note.into());
        let directive = Directive { principal, note, ..Directive::new(self.key.clone(), command) };
        Ok(Operation::Directive(Box::new(directive)))
    }
}

impl<State: Sync> FromRequestParts<State> for Author {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, state: &State) -> Result<Self, ApiError> {
        let Ok(pass) = Pass::from_request_parts(request, state).await;
        let visit: &Arc<Visit> = request.extensions.get().expect("every connection has one");
        let (key, arrival) =
            (key_in(&request.headers)?.key, visit.arrival_of_command(request.version));
        let author = Self { pass, key, arrival, visit: Arc::clone(visit) };
        author.check()?;
        Ok(author)
    }
}
