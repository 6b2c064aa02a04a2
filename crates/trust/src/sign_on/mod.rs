//! Tokens that an OpenID Connect issuer has signed, and what they are good for here.
//!
//! [`SignOn`] is the operator's file, and [`IssuerKeys`] is what the issuer publishes. Together they turn
//! a token into a [`Grant`], which is from then on treated like any other. Nothing here does I/O.

mod keys;
mod rule;
#[cfg(test)]
mod tests;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::str::FromStr;

use jsonwebtoken::Validation;
use jsonwebtoken::errors::ErrorKind;
use serde::Deserialize;
use serde_json::Value;

pub use self::keys::{IssuerKey, IssuerKeys};
use self::rule::Rule;
use crate::token::TOKEN_BYTES_MAX;
use crate::{Grant, TokenId, TrustError, jwt};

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
    #[error("the issuer publishes no key with this token's `kid`")]
    UnknownKey,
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
        let (key, claims) = self.verify(token, keys)?;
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
        let id = TokenId::of(token.rsplit_once('.').map_or(token, |(signed, _)| signed));
        Ok((Grant { id, issued_ms: issued_s * 1000, expires_s, ..grant }, key))
    }

    fn verify<'a>(
        &self,
        token: &str,
        keys: &'a IssuerKeys,
    ) -> Result<(&'a IssuerKey, Value), Rejection> {
        let foreign =
            || Rejection::Invalid("neither this cluster's authority nor its issuer signed that");
        if token.len() > TOKEN_BYTES_MAX {
            return Err(Rejection::Invalid("this token is longer than 8,000 bytes"));
        }
        // Only so that nobody waits for the keys with a token of another issuer's.
        let unchecked: Value =
            jsonwebtoken::dangerous::insecure_decode_claims(token).map_err(|_| foreign())?;
        let header = jsonwebtoken::decode_header(token).map_err(|_| foreign())?;
        if unchecked["iss"] != *self.issuer {
            return Err(foreign());
        }
        let mut validation = Validation::new(header.alg);
        validation.set_required_spec_claims(&["iss", "aud"]);
        validation.set_issuer(&[&self.issuer]);
        validation.set_audience(&[&self.audience]);
        let mut rejection = Rejection::UnknownKey;
        for key in keys.named(header.kid.as_deref()) {
            let decoded = key
                .allows(header.alg)
                .then(|| jwt::decode(token, key.public(), validation.clone()));
            match decoded.map(|claims| claims.map_err(|error| error.into_kind())) {
                Some(Ok(claims)) => return Ok((key, claims)),
                Some(Err(ErrorKind::InvalidAudience | ErrorKind::MissingRequiredClaim(_))) => {
                    return Err(Rejection::Invalid(
                        "this token's `aud` does not name this cluster",
                    ));
                }
                // Without a name, it may be of a key that is yet to be fetched.
                _ if header.kid.is_none() => {}
                _ => rejection = foreign(),
            }
        }
        Err(rejection)
    }
}
