//! Decides who is let in. Every route has the guard before it.
//!
//! With tokens, a request must show one that the authority or the issuer signed, that has neither expired nor been
//! revoked, whose role meets the route's need, and whose principal is within its allowance. Without,
//! everyone is an admin, except a web page from elsewhere.
//!
//! A signature takes longer to check than a settlement takes to run, so it is checked once for each
//! token and remembered. Expiry and revocation are looked at every time: they cost a glance at the clock
//! and at the node's own copy of the cluster map, and so need nothing of any other machine.

mod allowance;
pub mod browser;
mod early_token;
mod issuer;
mod key_set;
mod outbox;
mod pass;
mod unread;
mod visit;

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Weak};

use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use crank_control::Map;
use crank_trust::{Need, Rejection, Role, TokenChecker};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use self::allowance::{Account, Allowance};
pub use self::allowance::{Places, SMALL_ANSWER_BYTES, STREAM_PLACES, weight};
pub use self::issuer::KEYS_PATH;
use self::issuer::{Issuer, Neighbours};
use self::key_set::KeySet;
pub use self::outbox::Outbox;
pub use self::pass::Pass;
pub use self::unread::UNREAD;
pub use self::visit::Visit;
use super::error::ApiError;
use crate::Settings;
use crate::cluster::trust::Vigil;
use crate::peer::Peers;

/// Tokens whose signatures are remembered: several for each of Tidewater's firms.
const REMEMBERED_MAX: usize = 1 << 17;

/// Stands before every route.
pub enum Guard {
    /// The cluster has no tokens. These are the names by which the node may be addressed.
    Open(Vec<String>),
    Closed(Tokens),
}

/// What is needed to judge tokens.
pub struct Tokens {
    checker: TokenChecker,
    issuer: Option<Arc<Issuer>>,
    maps: watch::Receiver<Arc<Map>>,
    vigil: Arc<Vigil>,
    rate: NonZeroU32,
    remembered: RwLock<HashMap<Box<str>, Pass>>,
    /// So that more tokens do not buy a principal more.
    accounts: Mutex<HashMap<String, Weak<Account>>>,
}

impl Guard {
    pub fn closed(
        checker: TokenChecker,
        (maps, vigil): (watch::Receiver<Arc<Map>>, Arc<Vigil>),
        peers: Arc<Peers>,
        Settings { security, data_dir, .. }: &Settings,
    ) -> Result<Self, String> {
        let neighbours = Neighbours { maps: maps.clone(), peers };
        let issuer =
            security.sign_on.clone().map(|it| Issuer::start(it, data_dir, neighbours)).transpose();
        let (remembered, accounts) = Default::default();
        Ok(Self::Closed(Tokens {
            checker,
            issuer: issuer.map_err(|why| format!("--sign-on: {why}"))?,
            maps,
            vigil,
            rate: security.principal_rate,
            remembered,
            accounts,
        }))
    }

    /// For a request that was refused. If its token names a key that the issuer may have added, this waits
    /// until the keys are fresh, and says so. The request should then be judged again.
    pub async fn has_refreshed_for(&self, headers: &HeaderMap) -> Result<bool, ApiError> {
        let Self::Closed(Tokens { issuer: Some(issuer), .. }) = self else { return Ok(false) };
        let Some(token) = bearer(headers) else { return Ok(false) };
        match issuer.check(token) {
            Err(Rejection::UnknownKey | Rejection::UnreadableKey) => {
                // A peer may have had the key.
                if issuer.refresh().await || issuer.check(token).is_ok() {
                    return Ok(true);
                }
                Err(ApiError::unavailable(
                    "this node lacks the key of this token, and cannot reach its issuer; use another",
                ))
            }
            // The key may also have come just after the refusal.
            checked => Ok(checked.is_ok()),
        }
    }

    /// For a peer that cannot reach the issuer.
    pub fn issuer_keys(&self) -> Option<KeySet> {
        let Self::Closed(tokens) = self else { return None };
        tokens.issuer.as_deref().map(Issuer::known)
    }

    /// Returns once it can judge, which is at once unless the node has just been down or paused.
    pub async fn ready(&self) {
        if let Self::Closed(tokens) = self {
            tokens.vigil.caught_up().await;
        }
    }

    /// The sender's pass, if it meets a route's need, and the places that the request takes. Where
    /// nothing is needed, no token is looked at and there is no pass.
    pub fn admit(
        &self,
        request: &Request,
        need: Need,
        is_light: bool,
    ) -> Result<Option<(Pass, Places)>, ApiError> {
        let visit = Visit::of(request);
        let pass = match self {
            Self::Open(hosts) => browser::check(request, hosts, need).map(|()| Pass::open())?,
            Self::Closed(_) if need == Need::Nothing => return Ok(None),
            Self::Closed(tokens) => tokens.pass(request.headers(), visit)?,
        };
        pass.check()?;
        visit.introduce(&pass)?;
        pass.meets(need)?;
        let places = pass.allowance().admit(request, is_light)?;
        Ok(Some((pass, places)))
    }
}

impl Tokens {
    fn pass(&self, headers: &HeaderMap, visit: &Visit) -> Result<Pass, ApiError> {
        let token = bearer(headers).ok_or_else(no_token)?;
        if let Some(pass) = self.remembered.read().get(token).filter(|it| !it.has_lost_its_key()) {
            return Ok(pass.clone());
        }
        visit.spare_a_check(|| self.learn(token))
    }

    fn learn(&self, token: &str) -> Result<Pass, ApiError> {
        let (grant, key) = match (self.checker.check(token), &self.issuer) {
            (Some(grant), _) => (grant, None),
            (None, None) => return Err(bad_token()),
            (None, Some(issuer)) => {
                issuer.check(token).map(|(grant, key)| (grant, Some(key))).map_err(rejected)?
            }
        };
        let rate = grant.rate.or((grant.role != Role::Admin).then_some(self.rate));
        let allowance = Allowance::new(rate.map(|rate| (rate, self.account(&grant.principal))));
        let pass = Pass::new((grant, key), allowance, (self.maps.clone(), self.vigil.lease()));

        let mut remembered = self.remembered.write();
        if remembered.len() >= REMEMBERED_MAX {
            // Those that are still in use are soon learned again.
            remembered.retain(|_, _| rand::random());
            self.accounts.lock().retain(|_, account| account.strong_count() > 0);
        }
        remembered.insert(token.into(), pass.clone());
        Ok(pass)
    }

    fn account(&self, principal: &str) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        accounts.get(principal).and_then(Weak::upgrade).unwrap_or_else(|| {
            let account = Arc::default();
            accounts.insert(principal.to_owned(), Arc::downgrade(&account));
            account
        })
    }
}

/// The token in a request.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// Fails unless a request shows an admin's token. This is for a node with no map, which knows of no revocation.
pub fn check_admin(checker: &TokenChecker, headers: &HeaderMap) -> Result<(), ApiError> {
    let grant = checker.check(bearer(headers).ok_or_else(no_token)?).ok_or_else(bad_token)?;
    if grant.expires_s <= crank_trust::now_ms() / 1000 {
        return Err(token_expired());
    }
    pass::check_role(grant.role, Need::Administer)
}

fn no_token() -> ApiError {
    unauthorized("no_token", "send `Authorization: Bearer TOKEN`")
}

fn bad_token() -> ApiError {
    unauthorized("bad_token", "this cluster's authority did not sign that")
}

fn rejected(why: Rejection) -> ApiError {
    match why {
        Rejection::Unmapped(detail) => {
            ApiError::refused(StatusCode::FORBIDDEN, "forbidden", detail)
        }
        other => unauthorized("bad_token", &other.to_string()),
    }
}

fn token_expired() -> ApiError {
    unauthorized("token_expired", "this token has expired; get a new one")
}

fn unauthorized(code: &'static str, detail: &str) -> ApiError {
    ApiError::refused(StatusCode::UNAUTHORIZED, code, detail)
}

fn too_many(code: &'static str, detail: impl Into<String>) -> ApiError {
    ApiError::refused(StatusCode::TOO_MANY_REQUESTS, code, detail)
}
