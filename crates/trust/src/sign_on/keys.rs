//! The public keys that an issuer publishes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::TrustError;

/// An issuer's keys for signatures, as last heard.
#[derive(Default)]
pub struct IssuerKeys(Vec<IssuerKey>);

/// One of them. Its copies learn when it is withdrawn.
#[derive(Clone)]
pub struct IssuerKey(Arc<Published>);

struct Published {
    jwk: Value,
    public: DecodingKey,
    is_withdrawn: AtomicBool,
}

impl IssuerKeys {
    /// Takes up a JWK Set, and withdraws the keys that it lacks. Kinds of key that are unknown are passed over.
    pub fn replace(&mut self, set: &Value) -> Result<(), TrustError> {
        let listed =
            set["keys"].as_array().ok_or_else(|| TrustError::unfit("this is no JWK Set"))?;
        let kept = |key: IssuerKey| self.0.iter().find(|it| it.is(&key)).cloned().unwrap_or(key);
        let keys: Vec<_> = listed.iter().filter_map(IssuerKey::new).map(kept).collect();
        for old in self.0.iter().filter(|old| !keys.iter().any(|key| key.is(old))) {
            old.0.is_withdrawn.store(true, Relaxed);
        }
        self.0 = keys;
        Ok(())
    }

    /// Those with this `kid`, or all if there is none.
    pub(super) fn named(&self, id: Option<&str>) -> impl Iterator<Item = &IssuerKey> {
        self.0.iter().filter(move |key| id.is_none_or(|id| key.0.jwk["kid"] == id))
    }
}

impl IssuerKey {
    fn new(jwk: &Value) -> Option<Self> {
        let public = DecodingKey::from_jwk(&Jwk::deserialize(jwk).ok()?).ok()?;
        let signs = jwk.get("use").is_none_or(|it| it == "sig");
        (signs && public.family() != AlgorithmFamily::Hmac).then(|| {
            Self(Arc::new(Published { jwk: jwk.clone(), public, is_withdrawn: false.into() }))
        })
    }

    /// Whether the issuer has stopped publishing it.
    pub fn is_withdrawn(&self) -> bool {
        self.0.is_withdrawn.load(Relaxed)
    }

    /// A renewed certificate beside a key does not make it another key.
    fn is(&self, other: &Self) -> bool {
        ["kid", "alg", "n", "e", "x", "y"].iter().all(|name| self.0.jwk[name] == other.0.jwk[name])
    }

    pub(super) fn allows(&self, algorithm: Algorithm) -> bool {
        let is_named = self.0.jwk.get("alg").is_none_or(|it| *it == json!(algorithm));
        is_named && self.0.public.family() == algorithm.family()
    }

    pub(super) fn public(&self) -> &DecodingKey {
        &self.0.public
    }
}
