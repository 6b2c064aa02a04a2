//! Named secrets, such as API keys, that a node puts into the headers of actors' calls.
//!
//! The history has every request and response. So an actor writes only `{{secret:NAME}}`, the node fills that in as the
//! request leaves, and it puts the name back wherever the response repeats the value.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use crank_abi::HttpResponse;
use reqwest::Url;
use reqwest::header::HeaderValue;
use serde::Deserialize;

use super::Allowed;

const OPENING: &str = "{{secret:";
const CLOSING: &str = "}}";

/// A shorter value would turn up in responses by chance, and be replaced there.
const VALUE_BYTES_MIN: usize = 8;

/// Parsed from JSON such as `{"pay": {"for": "shop=https://pay.example", "value": "sk_live_4eC39"}}`.
#[derive(Clone, Default)]
pub struct Secrets(BTreeMap<String, Secret>);

#[derive(Clone)]
struct Secret {
    /// Which apps may send it, and where.
    allowed: Allowed,
    value: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    r#for: String,
    value: String,
}

impl Secrets {
    /// A header's value with its secrets filled in. Fails if it names one that is not for this app and server.
    pub(super) fn fill(&self, app: &str, url: &Url, text: &str) -> Result<String, String> {
        let mut parts = text.split(OPENING);
        let mut filled = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let (name, rest) =
                part.split_once(CLOSING).ok_or("a secret is written as {{secret:NAME}}")?;
            let secret = self.0.get(name).filter(|it| it.allowed.check(app, url.as_str()).is_ok());
            let secret = secret.ok_or_else(|| {
                let origin = url.origin().ascii_serialization();
                format!("--outbound-secrets has no secret {name:?} for {app}={origin}")
            })?;
            filled.extend([&*secret.value, rest]);
        }
        Ok(filled)
    }

    /// Those that may have been sent to a server, by any app.
    pub(super) fn known_to(&self, url: &Url) -> Self {
        let known = self.0.iter().filter(|(_, secret)| secret.allowed.has_origin_of(url));
        Self(known.map(|(name, secret)| (name.clone(), secret.clone())).collect())
    }

    /// Replaces each value that a response repeats with its name.
    pub(super) fn redact(&self, response: &mut HttpResponse) {
        let headers = response.headers.iter_mut().map(|(_, value)| value);
        for text in headers.chain([&mut response.body]) {
            for (name, secret) in &self.0 {
                if text.contains(&secret.value) {
                    *text = text.replace(&secret.value, &[OPENING, name, CLOSING].concat());
                }
            }
        }
    }
}

impl FromStr for Secrets {
    type Err = String;

    fn from_str(json: &str) -> Result<Self, String> {
        // The parser's own words may quote a secret.
        let entries: BTreeMap<String, Entry> = serde_json::from_str(json).map_err(|error| {
            let shape = r#"{"NAME": {"for": "[APP=]ORIGIN", "value": "TEXT"}}"#;
            format!("line {}, column {}: expected {shape}", error.line(), error.column())
        })?;
        let secret = |(name, Entry { r#for, value }): (String, Entry)| {
            if value.len() < VALUE_BYTES_MIN || HeaderValue::try_from(&value).is_err() {
                return Err(format!(
                    "{name:?} must be one line of {VALUE_BYTES_MIN} bytes or more"
                ));
            }
            let allowed = r#for.parse().map_err(|why| format!("{name:?}: {why}"))?;
            Ok((name, Secret { allowed, value }))
        };
        entries.into_iter().map(secret).collect::<Result<_, _>>().map(Self)
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.0.keys()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"{"pay": {"for": "shop=https://pay.example", "value": "sk_live_4eC39"}}"#;

    #[test]
    fn a_secret_is_filled_in_only_for_its_own_app_and_server() {
        let secrets: Secrets = FILE.parse().unwrap();
        let fill = |app, url: &str, text| secrets.fill(app, &url.parse().unwrap(), text).ok();
        let (pay, bearer) = ("https://pay.example/a", "Bearer {{secret:pay}};");
        assert_eq!(fill("shop", pay, bearer).unwrap(), "Bearer sk_live_4eC39;");
        assert_eq!(fill("other", pay, "{{plain}}").unwrap(), "{{plain}}");
        assert_eq!(fill("other", pay, bearer), None);
        assert_eq!(fill("shop", "https://mail.example/", bearer), None);
        assert_eq!(fill("shop", pay, "{{secret:mail}}"), None);
        assert_eq!(fill("shop", pay, "{{secret:pay"), None);
    }

    #[test]
    fn neither_an_error_nor_a_log_shows_a_value() {
        let mistaken = r#"{"pay": "sk_live_4eC39"}"#.parse::<Secrets>().unwrap_err();
        let printed = format!("{mistaken} {:?}", FILE.parse::<Secrets>().unwrap());
        assert!(!printed.contains("sk_live"), "{printed}");
    }
}
