//! Who has sent a request, and what they may do.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use crank_kernel::{ActorId, Code, Problem};
use crank_trust::{Need, Role, Scope};

use crate::http::error::ApiError;

/// What the guard has made of a request's token. A handler gets it by naming it as an argument.
#[derive(Clone)]
pub struct Pass {
    principal: String,
    role: Role,
    scopes: Vec<Scope>,
}

impl Pass {
    /// For everyone, where the cluster has no tokens.
    pub(super) fn open() -> Self {
        Self { principal: String::new(), role: Role::Admin, scopes: vec![Scope::everything()] }
    }

    /// The name that goes into the log. It is empty where the cluster has no tokens.
    pub fn principal(&self) -> &str {
        &self.principal
    }

    /// Whether the role is good for something more than the route itself asks.
    pub fn meets(&self, need: Need) -> Result<(), ApiError> {
        if need.roles().contains(&self.role) {
            return Ok(());
        }
        let roles: Vec<String> = need.roles().iter().map(Role::to_string).collect();
        let detail = format!("this needs the role {}, not {}", roles.join(" or "), self.role);
        Err(Problem::new(Code::Forbidden, detail).into())
    }

    /// Whether a scope takes in a method or view of an actor.
    pub fn reaches(&self, actor: &ActorId, name: &str) -> Result<(), ApiError> {
        if self.scopes.iter().any(|scope| scope.covers(&actor.actor_type, &actor.id, name)) {
            return Ok(());
        }
        let detail = "no scope of this token takes in that method of that actor";
        Err(Problem::new(Code::Forbidden, detail).into())
    }
}

impl<State: Sync> FromRequestParts<State> for Pass {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &State) -> Result<Self, Infallible> {
        Ok(request.extensions.get::<Self>().expect("every route is guarded").clone())
    }
}
