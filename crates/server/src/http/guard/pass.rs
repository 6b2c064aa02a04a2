//! Who has sent a request, and what they may do.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use crank_control::Map;
use crank_kernel::{ActorId, Code, Problem};
use crank_trust::{Grant, IssuerKey, Need, Role, Scope, now_ms};
use tokio::sync::watch;
use tokio::time::timeout;

use super::allowance::Allowance;
use super::early_token::DateCheck;
use super::{token_expired, unauthorized};
use crate::cluster::trust::{Lease, Triggers};
use crate::http::ApiState;
use crate::http::error::ApiError;
use crate::timeouts::http_guard_pass::GLANCE;

/// What the guard has made of a request's token. A handler gets it by naming it as an argument.
///
/// It was good when the request came. A response that goes on must [`check`](Self::check) it before each
/// piece of work, and end when it has [`lapsed`](Self::lapsed).
#[derive(Clone)]
pub struct Pass(Option<Arc<Holder>>);

struct Holder {
    grant: Grant,
    /// What signed it, if the authority did not.
    key: Option<IssuerKey>,
    allowance: Allowance,
    triggers: Triggers,
    date_check: DateCheck,
    maps: watch::Receiver<Arc<Map>>,
    lease: Arc<Lease>,
}

impl Pass {
    /// For everyone, where the cluster has no tokens.
    pub(in crate::http) fn open() -> Self {
        Self(None)
    }

    pub(super) fn new(
        (grant, key): (Grant, Option<IssuerKey>),
        allowance: Allowance,
        (maps, lease): (watch::Receiver<Arc<Map>>, Arc<Lease>),
    ) -> Self {
        Self(Some(Arc::new(Holder {
            triggers: Triggers::of(&grant),
            date_check: DateCheck::of(&grant),
            grant,
            key,
            allowance,
            maps,
            lease,
        })))
    }

    /// Whether one is a copy of the other.
    pub(super) fn is(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    pub(super) fn has_lost_its_key(&self) -> bool {
        self.0.as_ref().and_then(|holder| holder.key.as_ref()).is_some_and(IssuerKey::is_withdrawn)
    }

    /// What its token says, where the cluster has tokens.
    pub fn grant(&self) -> Option<&Grant> {
        self.0.as_ref().map(|holder| &holder.grant)
    }

    /// The name that goes into the log. It is empty where the cluster has no tokens.
    pub fn principal(&self) -> &str {
        self.grant().map_or("", |grant| &grant.principal)
    }

    /// How much its principal may ask of this node.
    pub fn allowance(&self) -> &Allowance {
        static UNLIMITED: Allowance = Allowance::new(None);
        self.0.as_ref().map_or(&UNLIMITED, |holder| &holder.allowance)
    }

    /// Whether it is still good.
    pub fn check(&self) -> Result<(), ApiError> {
        match &self.0 {
            Some(holder) if holder.time_left().is_zero() => Err(token_expired()),
            Some(holder) if holder.triggers.are_in(&holder.maps.borrow()) => {
                let detail = match holder.triggers.is_undated(&holder.maps.borrow()) {
                    true => {
                        "this token was signed by a clock that is ahead of the cluster's, so any revocation of its \
                             principal and any restore ends it; set that clock, and sign another"
                    }
                    false => "this token was revoked",
                };
                Err(unauthorized("token_revoked", detail))
            }
            Some(_) if self.has_lost_its_key() => {
                Err(unauthorized("token_revoked", "the issuer has withdrawn this token's key"))
            }
            Some(holder) if holder.lease.has_lapsed() => Err(ApiError::unavailable(
                "this node has not heard what was revoked for longer than its --map-lease; use another",
            )),
            _ => Ok(()),
        }
    }

    /// Whether its token seems to be from the future, and [`check_date`](Self::check_date) must come before any work.
    pub fn is_early(&self) -> bool {
        self.0.as_ref().is_some_and(|holder| holder.date_check.is_due())
    }

    /// Whether it is still good once its age is known.
    pub async fn check_date(&self, api: &ApiState) -> Result<(), ApiError> {
        if let Some(holder) = &self.0 {
            holder.date_check.run(api, &holder.grant).await;
        }
        self.check()
    }

    /// The same as [`check`](Self::check), for work that is under way. A node whose lease has lapsed does not blame the token.
    pub fn recheck(&self) -> Result<(), Problem> {
        self.check().map_err(|error| match error.will_pass() {
            true => {
                Problem::new(Code::Unavailable, "this node's --map-lease has lapsed; use another")
            }
            false => Problem::new(Code::Forbidden, "this token has expired or been revoked"),
        })
    }

    /// Returns once it has expired or been revoked.
    pub async fn lapsed(&self) -> ApiError {
        let Some(holder) = &self.0 else { return std::future::pending().await };
        let mut maps = holder.maps.clone();
        loop {
            maps.mark_unchanged();
            if let Err(refusal) = self.check() {
                return refusal;
            }
            if let Ok(Err(_)) = timeout(GLANCE.min(holder.time_left()), maps.changed()).await {
                return ApiError::unavailable("this node is stopping; use another");
            }
        }
    }

    /// Whether the role is good for something more than the route itself asks.
    pub fn meets(&self, need: Need) -> Result<(), ApiError> {
        self.grant().map_or(Ok(()), |grant| check_role(grant.role, need))
    }

    /// Whether a scope takes in a method or view of an actor.
    pub fn reaches(&self, actor: &ActorId, name: &str) -> Result<(), ApiError> {
        let covers = |scope: &Scope| scope.covers(&actor.actor_type, &actor.id, name);
        self.require_scope("that method of that actor", covers)
    }

    /// Whether one scope takes in every method of an actor or, if none is given, of every actor.
    pub fn reaches_all_of(&self, actor: Option<&ActorId>) -> bool {
        // Only a part that is a lone star matches a star.
        let (actor_type, id) = actor.map_or(("*", "*"), |it| (&it.actor_type, &it.id));
        self.has_scope(|scope| scope.covers(actor_type, id, "*"))
    }

    /// Whether a scope takes in anything of an actor.
    pub fn concerns(&self, actor: &ActorId) -> Result<(), ApiError> {
        self.require_scope("that actor", |scope| scope.covers_actor(&actor.actor_type, &actor.id))
    }

    /// Whether a scope takes in any topic of an actor's feed.
    pub fn follows(&self, actor: &ActorId) -> Result<(), ApiError> {
        self.require_scope("that actor's events", |scope| {
            scope.covers_feed(&actor.actor_type, &actor.id)
        })
    }

    /// Whether it is a client's, and each scope that takes in an actor's feed names that one actor.
    pub fn follows_only_by_name(&self, actor: &ActorId) -> bool {
        let is_wide = |scope: &Scope| {
            scope.covers_feed(&actor.actor_type, &actor.id)
                && scope.ids_of(&actor.actor_type).is_some_and(|ids| ids.ends_with('*'))
        };
        self.meets(Need::Audit).is_err() && !self.has_scope(is_wide)
    }

    /// Whether a scope takes in an actor's events on a topic.
    pub fn hears(&self, actor: &ActorId, topic: &str) -> bool {
        self.has_scope(|scope| scope.covers_topic(&actor.actor_type, &actor.id, topic))
    }

    fn require_scope(&self, what: &str, wanted: impl Fn(&Scope) -> bool) -> Result<(), ApiError> {
        if self.has_scope(wanted) {
            return Ok(());
        }
        Err(Problem::new(Code::Forbidden, format!("no scope of this token takes in {what}")).into())
    }

    fn has_scope(&self, wanted: impl Fn(&Scope) -> bool) -> bool {
        self.grant().is_none_or(|grant| grant.scopes.iter().any(wanted))
    }
}

pub(super) fn check_role(role: Role, need: Need) -> Result<(), ApiError> {
    if need.roles().contains(&role) {
        return Ok(());
    }
    let roles: Vec<String> = need.roles().iter().map(Role::to_string).collect();
    let detail = format!("this needs the role {}, not {role}", roles.join(" or "));
    Err(Problem::new(Code::Forbidden, detail).into())
}

impl Holder {
    fn time_left(&self) -> Duration {
        Duration::from_secs(self.grant.expires_s).saturating_sub(Duration::from_millis(now_ms()))
    }
}

impl<State: Sync> FromRequestParts<State> for Pass {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &State) -> Result<Self, Infallible> {
        Ok(request.extensions.get::<Self>().expect("its route needs a token").clone())
    }
}

#[test]
fn work_under_way_blames_a_token_only_if_that_has_ended() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("map-confirmed"), "0").unwrap();
    let verdict = |expires_s, lease| {
        let grant = serde_json::json!({
            "jti": "0123456789abcdef", "sub": "ada", "role": "client", "scopes": [], "issued_ms": 0,
            "exp": expires_s,
        });
        let (name, peer, url, zone, release) = Default::default();
        let charter =
            crank_control::Charter { name, id: 7, kernel: crank_kernel::Settings::new(1) };
        let founder = crank_control::Profile { peer, url, zone, release, rules: 1 };
        let maps = watch::channel(Arc::new(Map::found(charter, vec![founder], 1))).1;
        let lease = Arc::new(Lease::load(folder.path(), lease));
        let grant = serde_json::from_value(grant).unwrap();
        Pass::new((grant, None), Allowance::new(None), (maps, lease))
            .recheck()
            .map_err(|it| it.code)
    };
    let [minute, ages] = [60, u32::MAX.into()].map(Duration::from_secs);
    assert_eq!(verdict(u32::MAX, ages), Ok(()));
    assert_eq!(verdict(u32::MAX, minute), Err(Code::Unavailable));
    assert_eq!(verdict(1, minute), Err(Code::Forbidden));
}
