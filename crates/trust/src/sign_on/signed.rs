//! An issuer's token, taken apart. Nothing in it can be believed until a key [has signed](super::IssuerKey::has_signed) it.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use serde_json::Value;

pub struct Signed<'a> {
    pub header: Value,
    pub claims: Value,
    /// What the signature covers.
    pub text: &'a str,
    pub signature: &'a str,
}

impl<'a> Signed<'a> {
    pub fn parse(token: &'a str) -> Option<Self> {
        let (text, signature) = token.rsplit_once('.')?;
        let (header, claims) = text.split_once('.')?;
        let read = |part| serde_json::from_slice(&BASE64.decode(part).ok()?).ok();
        Some(Self { header: read(header)?, claims: read(claims)?, text, signature })
    }

    pub fn is_for(&self, audience: &str) -> bool {
        match &self.claims["aud"] {
            Value::Array(audiences) => audiences.iter().any(|it| it == audience),
            one => one == audience,
        }
    }

    /// Whether it says that it is for something else than access, as a logout token does (RFC 8725, 3.11).
    pub fn has_another_use(&self) -> bool {
        let kind = self.header["typ"].as_str().unwrap_or_default().to_ascii_lowercase();
        let kind = kind.strip_prefix("application/").unwrap_or(&kind);
        // Not every issuer gives a logout token its type.
        kind.ends_with("+jwt") && kind != "at+jwt" || self.claims["events"].is_object()
    }
}
