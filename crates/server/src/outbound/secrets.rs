//! Named secrets, such as API keys, that a node puts into the headers of actors' calls.
//!
//! The history has every request and response. So an actor gives only a secret's name, as a value of its own kind. The node fills it
//! in as the request leaves, and puts the name back wherever the response [repeats](super::echoes) the value. No text is ever
//! searched for a name, since a client may have written it.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use crank_abi::{HeaderPart, HttpRequest, HttpResponse, SECRET_OPENING};
use reqwest::Url;
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};

use super::Allowed;
use super::echoes::{self, Spellings, VALUE_BYTES_MIN};

/// Parsed from JSON such as `{"pay": {"for": "shop=https://pay.example", "value": "sk_live_4eC39"}}`.
#[derive(Clone, Default)]
pub struct Secrets(BTreeMap<String, Secret>);

#[derive(Clone)]
struct Secret {
    /// Which apps may send it, and where.
    allowed: Allowed,
    value: String,
    spellings: Spellings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    r#for: String,
    value: String,
}

/// Reads an object's members as a list, in which a name that comes twice is not lost.
struct Entries;

impl Secrets {
    /// A request's headers, with their secrets filled in. Fails if it names one that is not for this app and server.
    pub(super) fn fill(
        &self,
        (app, url): (&str, &Url),
        request: &HttpRequest,
    ) -> Result<Vec<(String, String)>, String> {
        let mut headers = request.headers.clone();
        if request.secret_headers.is_none()
            && headers.iter().any(|it| it.1.contains(SECRET_OPENING))
        {
            return Err(format!(
                "this module names a secret in a header's text, where a client's words could pass for one; \
                 build `{app}` again with this `crank`, and deploy it"
            ));
        }
        for (name, parts) in request.secret_headers.iter().flatten() {
            let value = parts.iter().map(|part| match part {
                HeaderPart::Text(text) => Ok(&**text),
                HeaderPart::Secret(secret) => self.value((app, url), secret),
            });
            headers.push((name.clone(), value.collect::<Result<_, _>>()?));
        }
        Ok(headers)
    }

    fn value(&self, (app, url): (&str, &Url), name: &str) -> Result<&str, String> {
        let secret = self.0.get(name).filter(|it| it.allowed.check(app, url.as_str()).is_ok());
        secret.map(|it| &*it.value).ok_or_else(|| {
            let origin = url.origin().ascii_serialization();
            format!("--outbound-secrets has no secret {name:?} for {app}={origin}")
        })
    }

    /// Each name with each server that it is for, and no value.
    pub(crate) fn entries(&self) -> impl Iterator<Item = String> {
        self.0
            .iter()
            .flat_map(|(name, it)| it.allowed.entries().map(move |it| format!("{name} {it}")))
    }

    /// Those that may have been sent to a server, by any app.
    pub(super) fn known_to(&self, url: &Url) -> Self {
        let known = self.0.iter().filter(|(_, secret)| secret.allowed.has_origin_of(url));
        Self(known.map(|(name, secret)| (name.clone(), secret.clone())).collect())
    }

    /// Replaces each value that a response repeats with its name.
    pub(super) fn redact(&self, response: &mut HttpResponse) {
        if self.0.is_empty() {
            return;
        }
        let shown = |name: &String| HeaderPart::Secret(name.clone()).to_string();
        let secrets = Vec::from_iter(self.0.iter().map(|(name, it)| (shown(name), &it.spellings)));
        let headers = response.headers.iter_mut().flat_map(|(name, value)| [name, value]);
        for text in headers.chain([&mut response.body]) {
            *text = echoes::replace(text, &secrets);
        }
    }
}

impl FromStr for Secrets {
    type Err = String;

    fn from_str(json: &str) -> Result<Self, String> {
        let mut parser = serde_json::Deserializer::from_str(json);
        let entries = parser.deserialize_map(Entries).and_then(|it| parser.end().map(|()| it));
        // The parser's own words may quote a secret.
        let entries = entries.map_err(|error| {
            let shape = r#"{"NAME": {"for": "[APP=]ORIGIN", "value": "TEXT"}}"#;
            format!("line {}, column {}: expected {shape}", error.line(), error.column())
        })?;
        let mut secrets = BTreeMap::new();
        for (name, entry) in entries {
            let secret = Secret::new(entry).map_err(|why| format!("{name:?}: {why}"))?;
            if secrets.insert(name.clone(), secret).is_some() {
                return Err(format!("{name:?} comes twice; give each secret a name of its own"));
            }
        }
        Ok(Self(secrets))
    }
}

impl Secret {
    fn new(Entry { r#for, value }: Entry) -> Result<Self, String> {
        // HTTP drops spaces at the ends, so the server has the value without them.
        let value = value.trim_matches([' ', '\t']).to_owned();
        if let Some(place) = value.chars().position(|it| it != ' ' && !it.is_ascii_graphic()) {
            return Err(format!(
                "character {} of its value is not printable ASCII; look for a line break, a no-break space or an accent",
                place + 1
            ));
        }
        if value.len() < VALUE_BYTES_MIN {
            return Err(format!("its value must have {VALUE_BYTES_MIN} bytes or more"));
        }
        let allowed: Allowed = r#for.parse()?;
        if allowed.len() == 0 {
            return Err("`for` names no origin".into());
        }
        Ok(Self { allowed, spellings: Spellings::of(&value), value })
    }
}

impl<'de> Visitor<'de> for Entries {
    type Value = Vec<(String, Entry)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("secrets by name")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut members: M) -> Result<Self::Value, M::Error> {
        std::iter::from_fn(|| members.next_entry().transpose()).collect()
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.0.keys()).finish()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const PAY: &str = "https://pay.example/a";

    fn file(r#for: &str, value: &str) -> String {
        json!({"pay": {"for": r#for, "value": value}}).to_string()
    }

    /// The first header that a request with these members is sent with.
    fn fill(app: &str, url: &str, headers: Value, secret_headers: Value) -> Result<String, String> {
        let secrets: Secrets =
            file("shop = https://pay.example", "sk_live_4eC39 ").parse().unwrap();
        let request = json!({
            "method": "GET", "url": url, "body": "", "headers": headers, "secret_headers": secret_headers,
        });
        let request = serde_json::from_value(request).unwrap();
        secrets.fill((app, &url.parse().unwrap()), &request).map(|mut it| it.remove(0).1)
    }

    #[test]
    fn a_secret_is_filled_in_only_for_its_own_app_and_server() {
        let bearer =
            |name| json!([["key", [{"text": "Bearer "}, {"secret": name}, {"text": ";"}]]]);
        let fill = |app, url, name| fill(app, url, json!([]), bearer(name)).ok();
        assert_eq!(fill("shop", PAY, "pay").unwrap(), "Bearer sk_live_4eC39;");
        assert_eq!(fill("other", PAY, "pay"), None);
        assert_eq!(fill("shop", "https://mail.example/", "pay"), None);
        assert_eq!(fill("shop", PAY, "mail"), None);
    }

    #[test]
    fn text_stays_text_and_an_older_modules_placeholder_is_not_sent() {
        for memo in ["{{secret:pay}}", "a {{secret: b"] {
            assert_eq!(fill("shop", PAY, json!([["memo", memo]]), json!([])).unwrap(), memo);
            let refusal = fill("shop", PAY, json!([["memo", memo]]), Value::Null).unwrap_err();
            assert!(refusal.contains("build `shop` again"), "{refusal}");
        }
        assert_eq!(fill("shop", PAY, json!([["memo", "hi"]]), Value::Null).unwrap(), "hi");
    }

    #[test]
    fn a_slip_in_the_file_is_named() {
        let good = file("https://pay.example", "sk_live_4eC39");
        for (text, words) in [
            (format!("{},{}", good.strip_suffix('}').unwrap(), &good[1..]), "comes twice"),
            (file("https://pay.example", "sk_live_4eC39\u{a0}"), "character 14"),
            (file("https://pay.example", "short   "), "8 bytes"),
            (file("", "sk_live_4eC39"), "no origin"),
            (file("my shop=https://pay.example", "sk_live_4eC39"), "no app's name"),
        ] {
            let error = text.parse::<Secrets>().unwrap_err();
            assert!(error.contains(words) && !error.contains("sk_live"), "{error}");
        }
    }

    #[test]
    fn neither_an_error_nor_a_log_shows_a_value() {
        let mistaken = r#"{"pay": "sk_live_4eC39"}"#.parse::<Secrets>().unwrap_err();
        let secrets: Secrets = file("https://pay.example", "sk_live_4eC39").parse().unwrap();
        let printed = format!("{mistaken} {secrets:?}");
        assert!(!printed.contains("sk_live"), "{printed}");
    }
}
