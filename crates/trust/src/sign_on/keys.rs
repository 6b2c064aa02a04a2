//! The public keys that an issuer publishes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey};
use p521::ecdsa::signature::Verifier;
use p521::ecdsa::{Signature, VerifyingKey};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::signed::Signed;
use crate::{TrustError, jwt};

/// The members of a JWK that are numbers in base64.
const NUMBERS: [&str; 4] = ["n", "e", "x", "y"];
const P521_BYTES: usize = 66;

/// An issuer's keys for signatures, as last heard.
#[derive(Default)]
pub struct IssuerKeys {
    keys: Vec<IssuerKey>,
    /// The `kid` of each key for signatures that cannot be used here.
    unreadable: Vec<Value>,
}

/// One of them. Its copies learn when it is withdrawn.
#[derive(Clone)]
pub struct IssuerKey(Arc<Published>);

struct Published {
    jwk: Value,
    public: Public,
    is_withdrawn: AtomicBool,
}

enum Public {
    Usual(DecodingKey),
    /// For ES512, which neither `jsonwebtoken` nor `ring` has.
    P521(VerifyingKey),
}

impl IssuerKeys {
    /// Takes up a JWK Set, and withdraws the keys that it lacks.
    pub fn replace(&mut self, set: &Value) -> Result<(), TrustError> {
        let listed =
            set["keys"].as_array().ok_or_else(|| TrustError::unfit("this is no JWK Set"))?;
        let mut new = Self::default();
        for jwk in listed.iter().filter(|it| it.get("use").is_none_or(|it| it == "sig")) {
            match IssuerKey::new(jwk) {
                Some(key) => {
                    new.keys.push(self.keys.iter().find(|it| it.is(&key)).cloned().unwrap_or(key))
                }
                None => new.unreadable.push(jwk["kid"].clone()),
            }
        }
        for old in self.keys.iter().filter(|old| !new.keys.iter().any(|key| key.is(old))) {
            old.0.is_withdrawn.store(true, Relaxed);
        }
        *self = new;
        Ok(())
    }

    /// The `kid` of each key that is malformed, or of a kind that is not accepted.
    pub fn unreadable(&self) -> &[Value] {
        &self.unreadable
    }

    /// Those with this `kid`, or all if there is none.
    pub(super) fn named(&self, id: Option<&str>) -> impl Iterator<Item = &IssuerKey> {
        self.keys.iter().filter(move |key| id.is_none_or(|id| key.0.jwk["kid"] == id))
    }
}

impl IssuerKey {
    fn new(published: &Value) -> Option<Self> {
        let jwk = essentials(published);
        let public = if jwk["kty"] == "EC" && jwk["crv"] == "P-521" {
            let coordinate = |name: &str| {
                let bytes = BASE64.decode(jwk[name].as_str()?).ok()?;
                Some([vec![0; P521_BYTES.checked_sub(bytes.len())?], bytes].concat())
            };
            let point = [vec![4], coordinate("x")?, coordinate("y")?].concat();
            Public::P521(VerifyingKey::from_sec1_bytes(&point).ok()?)
        } else {
            let key = DecodingKey::from_jwk(&Jwk::deserialize(&jwk).ok()?).ok();
            Public::Usual(key.filter(|it| it.family() != AlgorithmFamily::Hmac)?)
        };
        Some(Self(Arc::new(Published { jwk, public, is_withdrawn: false.into() })))
    }

    /// Whether the issuer has stopped publishing it.
    pub fn is_withdrawn(&self) -> bool {
        self.0.is_withdrawn.load(Relaxed)
    }

    fn is(&self, other: &Self) -> bool {
        self.0.jwk == other.0.jwk
    }

    pub(super) fn has_signed(&self, token: &Signed<'_>) -> bool {
        let (algorithm, Signed { text, signature, .. }) = (&token.header["alg"], token);
        if self.0.jwk.get("alg").is_some_and(|it| it != algorithm) {
            return false;
        }
        match &self.0.public {
            Public::Usual(key) => Algorithm::deserialize(algorithm).is_ok_and(|it| {
                it.family() == key.family() && jwt::verify(text, signature, key, it)
            }),
            Public::P521(key) => {
                let signature = BASE64.decode(signature).ok();
                let signature = signature.and_then(|it| Signature::from_slice(&it).ok());
                algorithm == "ES512"
                    && signature.is_some_and(|it| key.verify(text.as_bytes(), &it).is_ok())
            }
        }
    }
}

/// What makes a key the one that it is, which a renewed certificate beside it does not. Some issuers write its numbers in plain base64.
fn essentials(jwk: &Value) -> Value {
    let kept = ["kid", "alg", "kty", "crv"].map(|name| Some((name.into(), jwk.get(name)?.clone())));
    let numbers = NUMBERS.map(|name| {
        let digits = jwk[name].as_str()?.trim_end_matches('=');
        Some((name.into(), digits.replace('+', "-").replace('/', "_").into()))
    });
    Map::from_iter(kept.into_iter().chain(numbers).flatten()).into()
}
