//! Bearer tokens: a [`Grant`], signed.
//!
//! A token is a JSON Web Token, so that common tools can show what it says. Only one algorithm is ever
//! accepted, so a token has no say in how it is checked.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use ring::rand::SystemRandom;
use serde::{Deserialize, Serialize};

use crate::{Role, Scope, TrustError, jwt};

/// What proxies commonly allow in one header.
pub(crate) const TOKEN_BYTES_MAX: usize = 8000;
const PRINCIPAL_BYTES_MAX: usize = 200;
const LIFETIME_S_MAX: u64 = 10 * 366 * 86_400;

/// What a token is asked to be good for.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// Whom it speaks for, in the log and to actors.
    pub principal: String,
    /// Which routes it may use.
    pub role: Role,
    /// Which actors it reaches. A client must be given some, and no other role may be.
    #[serde(default)]
    pub scopes: Vec<Scope>,
    /// How long it lasts.
    pub lifetime_s: u64,
    /// Requests a second on each node, in place of the node's own limit.
    #[serde(default)]
    pub rate: Option<NonZeroU32>,
}

/// What a token says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What revokes it. This is no secret.
    #[serde(rename = "jti")]
    pub id: TokenId,
    /// Whom it speaks for. Never empty: that is how a cluster without tokens names everyone.
    #[serde(rename = "sub")]
    pub principal: String,
    /// Which routes it may use.
    pub role: Role,
    /// Which actors it reaches.
    pub scopes: Vec<Scope>,
    /// Requests a second on each node, in place of the node's own limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rate: Option<NonZeroU32>,
    /// When it was made, finely enough to tell from a revocation just before.
    pub issued_ms: u64,
    /// By how much later it may have been made. Only an issuer's token has any doubt, since that has its own clock.
    #[serde(skip)]
    pub doubt_ms: u64,
    /// From when it is refused.
    #[serde(rename = "exp")]
    pub expires_s: u64,
}

/// Names a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TokenId(u64);

/// The public key with which tokens are checked.
#[derive(Clone)]
pub struct TokenChecker(pub(crate) Vec<u8>);

/// Whether a token could have this principal. It is printable ASCII, so that no two look alike in a log.
pub fn check_principal(principal: &str) -> Result<(), TrustError> {
    let is_plain = principal.bytes().all(|byte| byte.is_ascii_graphic());
    if is_plain && (1..=PRINCIPAL_BYTES_MAX).contains(&principal.len()) {
        return Ok(());
    }
    Err(TrustError::unfit(format!(
        "a principal is 1 to {PRINCIPAL_BYTES_MAX} printable ASCII characters, none a space"
    )))
}

impl Grant {
    /// As commands and routes report it, with whole words for the names that a token abbreviates.
    pub fn describe(&self) -> serde_json::Value {
        let Self { id, principal, role, scopes, rate, expires_s, .. } = self;
        serde_json::json!({
            "id": id,
            "principal": principal,
            "role": role,
            "scopes": scopes,
            "rate": rate,
            "expires_s": expires_s,
        })
    }

    pub(crate) fn new(terms: Terms, now_ms: u64) -> Result<Self, TrustError> {
        let Terms { principal, role, mut scopes, lifetime_s, rate } = terms;
        check_principal(&principal)?;
        if !(1..=LIFETIME_S_MAX).contains(&lifetime_s) {
            return Err(TrustError::unfit("a token lasts from a second to ten years"));
        }
        match role {
            Role::Client if scopes.is_empty() => {
                return Err(TrustError::unfit("a client needs a scope, such as `firm/f1/*`"));
            }
            Role::Auditor | Role::Admin if scopes.is_empty() => scopes.push(Scope::everything()),
            Role::Client => {}
            // It would seem to be confined, and read all history or make itself a wider token.
            _ if scopes.is_empty() => {}
            _ => return Err(TrustError::unfit("only a client can be confined by scopes")),
        }
        let expires_s = now_ms.div_ceil(1000) + lifetime_s;
        let random = ring::rand::generate(&SystemRandom::new()).map_err(TrustError::unfit)?;
        let id = TokenId(u64::from_le_bytes(random.expose()));
        Ok(Self { id, principal, role, scopes, rate, issued_ms: now_ms, doubt_ms: 0, expires_s })
    }

    /// Signs it with an Ed25519 key in PKCS #8.
    pub(crate) fn sign(&self, key: &[u8]) -> Result<String, TrustError> {
        let token = jwt::encode(self, key).map_err(TrustError::unfit)?;
        if token.len() > TOKEN_BYTES_MAX {
            return Err(TrustError::unfit("the token would not fit a header; give fewer scopes"));
        }
        Ok(token)
    }
}

impl TokenChecker {
    /// What a token says, if the authority signed it. It may have expired, or been revoked.
    pub fn check(&self, token: &str) -> Option<Grant> {
        let token = Some(token).filter(|it| it.len() <= TOKEN_BYTES_MAX)?;
        jwt::decode(token, &DecodingKey::from_ed_der(&self.0), Validation::new(Algorithm::EdDSA))
            .ok()
    }
}

impl TokenId {
    /// For a token whose maker gave it none of ours.
    pub(crate) fn of(text: &str) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
        Self(u64::from_be_bytes(*digest.as_ref().first_chunk().expect("32 bytes")))
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = TrustError;

    fn from_str(text: &str) -> Result<Self, TrustError> {
        // An id that was cut short must not be revoked with success in place of the real one.
        let id = u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text);
        id.ok_or_else(|| TrustError::unfit("a token's id is 16 hex digits, in lower case"))
    }
}

impl TryFrom<String> for TokenId {
    type Error = TrustError;

    fn try_from(text: String) -> Result<Self, TrustError> {
        text.parse()
    }
}

impl From<TokenId> for String {
    fn from(id: TokenId) -> Self {
        id.to_string()
    }
}
