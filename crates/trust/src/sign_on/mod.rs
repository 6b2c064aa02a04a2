//! Tokens that an OpenID Connect issuer has signed, and what they are good for here.
//!
//! [`SignOn`] is the operator's file, and [`IssuerKeys`] is what the issuer publishes. Together they turn
//! a token into a [`Grant`], which is from then on treated like any other. Nothing here does I/O.

mod keys;
mod rule;
mod signed;
#[cfg(test)]
mod tests;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::str::FromStr;

use serde::Deserialize;

pub use self::keys::{IssuerKey, IssuerKeys};
use self::rule::Rule;
use self::signed::Signed;
use crate::token::TOKEN_BYTES_MAX;
use crate::{Grant, TokenId, TrustError};

/// How far the issuer's clock may be ahead.
const LEEWAY_S: u64 = 60;

/// Whose tokens a node accepts, and the rules that map their claims.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignOn {
    /// The issuer's URL, exactly as its tokens spell it.
    pub issuer: String,
    /// The authority of the issuer's certificate, if the system does not know it.
    pub ca_cert: Option<PathBuf>,
    /// How often the issuer is asked for its keys.
    pub refresh_s: Option<NonZeroU64>,
    audience: String,
    #[serde(rename = "rule")]
    rules: Vec<Rule>,
}

/// Why a token is not accepted. It quotes nothing of the token.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It is no token of this issuer's for this cluster.
    #[error("{0}")]
    Invalid(&'static str),
    /// The issuer may have begun to use a new key.
    #[error("no key that the issuer publishes has signed this token")]
    UnknownKey,
    /// Or it may have mended one.
    #[error(
        "the issuer's key with this token's `kid` is malformed, or not for RSA, ECDSA or Ed25519"
    )]
    UnreadableKey,
    /// It is genuine, but the rules give it nothing.
    #[error("{0}")]
    Unmapped(String),
}

impl FromStr for SignOn {
    type Err = TrustError;

    fn from_str(text: &str) -> Result<Self, TrustError> {
        let sign_on: Self = toml::from_str(text).map_err(TrustError::unfit)?;
        if sign_on.audience.is_empty() || sign_on.rules.is_empty() {
            return Err(TrustError::unfit("it needs an `audience`, and at least one [[rule]]"));
        }
        for (rule, number) in sign_on.rules.iter().zip(1..) {
            rule.check().map_err(|why| TrustError::unfit(format!("rule {number}: {why}")))?;
        }
        Ok(sign_on)
    }
}

impl SignOn {
    /// What a token is good for, and the key that signed it. It may have expired, or been revoked.
    pub fn check<'a>(
        &self,
        token: &str,
        keys: &'a IssuerKeys,
        now_ms: u64,
    ) -> Result<(Grant, &'a IssuerKey), Rejection> {
        let (key, Signed { claims, text, .. }) = self.verify(token, keys)?;
        let time_s = |name: &str| claims[name].as_f64().map(|seconds| seconds as u64);
        let (Some(issued_s), Some(expires_s)) = (time_s("iat"), time_s("exp")) else {
            return Err(Rejection::Invalid("this token needs `iat` and `exp`"));
        };
        // A token from the future would escape the revocation of its principal.
        if issued_s.max(time_s("nbf").unwrap_or(0)) > now_ms / 1000 + LEEWAY_S {
            return Err(Rejection::Invalid("this token is not valid yet; compare the clocks"));
        }
        let rule = self.rules.iter().find(|rule| rule.matches(&claims));
        let unmapped = || "no rule of --sign-on matches this token's claims".to_owned();
        let terms = rule.ok_or_else(unmapped).and_then(|rule| rule.terms(&claims));
        let grant = Grant::new(terms.map_err(Rejection::Unmapped)?, now_ms);
        let grant = grant.map_err(|why| Rejection::Unmapped(why.to_string()))?;
        // Without the signature, which has several spellings under ECDSA.
        let id = TokenId::of(text);
        // The earliest that it can have been made by our clocks, which date revocations.
        let issued_ms = issued_s.saturating_sub(LEEWAY_S) * 1000;
        let doubt_ms = (2 * LEEWAY_S + 1) * 1000;
        Ok((Grant { id, issued_ms, doubt_ms, expires_s, ..grant }, key))
    }

    fn verify<'a, 'b>(
        &self,
        token: &'b str,
        keys: &'a IssuerKeys,
    ) -> Result<(&'a IssuerKey, Signed<'b>), Rejection> {
        let invalid = |why| Err(Rejection::Invalid(why));
        if token.len() > TOKEN_BYTES_MAX {
            return invalid("this token is longer than 8,000 bytes");
        }
        // First, so that nobody waits for the keys with a token of another issuer's.
        let Some(token) = Signed::parse(token).filter(|it| it.claims["iss"] == *self.issuer) else {
            return invalid("neither this cluster's authority nor its issuer signed that");
        };
        if !token.is_for(&self.audience) {
            return invalid("this token's `aud` does not name this cluster");
        } else if token.has_another_use() {
            return invalid("this is no access token");
        }
        let id = token.header["kid"].as_str();
        let signer = keys.named(id).find(|key| key.has_signed(&token));
        match signer {
            Some(key) => Ok((key, token)),
            None if id.is_some_and(|id| keys.unreadable().iter().any(|it| it == id)) => {
                Err(Rejection::UnreadableKey)
            }
            // The issuer may also have put a new key under an old name.
            None => Err(Rejection::UnknownKey),
        }
    }
}
