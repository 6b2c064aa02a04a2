//! Idempotency keys, from a header, a line of a batch or a path. A text means the same key in all three.

use axum::http::HeaderMap;
use crank_kernel::Key;
use uuid::Uuid;

use super::error::ApiError;

pub const KEY_BYTES_MAX: usize = crank_kernel::NAME_BYTES_MAX;

/// A call's key, and what else is known from how it was given.
#[derive(Debug)]
pub struct GivenKey {
    /// Without any double quotes around it.
    pub key: Key,
    /// The same within each pair of its quotes. Earlier releases have stored keys so.
    pub quoted: Vec<Key>,
    /// Whether this node has made it up, since the client gave none.
    pub is_fresh: bool,
}

/// The same as [`key_of`], from a request's `Idempotency-Key`.
pub fn key_in(headers: &HeaderMap) -> Result<GivenKey, ApiError> {
    let mut first = None::<GivenKey>;
    for value in headers.get_all("idempotency-key") {
        let text = str::from_utf8(value.as_bytes());
        let given = key_of(Some(text.map_err(|_| ApiError::bad_request("a key must be UTF-8"))?))?;
        if first.as_ref().is_some_and(|first| first.key != given.key) {
            return Err(ApiError::bad_request("a request may have only one Idempotency-Key"));
        }
        first.get_or_insert(given);
    }
    first.map_or_else(|| key_of(None), Ok)
}

/// The contents of a structured string (RFC 8941), which is how the IETF's draft writes a key. Unlike
/// there, they need not be ASCII.
fn unquote(text: &str) -> Option<String> {
    let mut characters = text.strip_prefix('"')?.chars();
    let mut contents = String::with_capacity(text.len());
    loop {
        match characters.next()? {
            '"' => return characters.as_str().is_empty().then_some(contents),
            '\\' => contents.push(characters.next().filter(|next| matches!(next, '"' | '\\'))?),
            character => contents.push(character),
        }
    }
}

/// The key that a client gave or, if it gave none, a fresh one.
pub fn key_of(text: Option<&str>) -> Result<GivenKey, ApiError> {
    let Some(text) = text else {
        // Not version 7: a key that took its age from this node's clock could be refused for it.
        let key = Key::Uuid(Uuid::new_v4().into_bytes());
        return Ok(GivenKey { key, quoted: Vec::new(), is_fresh: true });
    };
    if let Some(contents) = unquote(text) {
        let mut given = key_of(Some(&contents))?;
        given.quoted.insert(0, text.into());
        return Ok(given);
    }
    // An empty one comes from a variable that was not set, and would make different calls one.
    if !(1..=KEY_BYTES_MAX).contains(&text.len()) {
        return Err(ApiError::bad_request(format!("a key must have 1 to {KEY_BYTES_MAX} bytes")));
    }
    Ok(GivenKey { key: text.into(), quoted: Vec::new(), is_fresh: false })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key_of(text: Option<&str>) -> Result<Key, ApiError> {
        super::key_of(text).map(|given| given.key)
    }

    fn in_headers(values: &[&str]) -> Option<Key> {
        let name = axum::http::HeaderName::from_static("idempotency-key");
        key_in(&values.iter().map(|it| (name.clone(), it.parse().unwrap())).collect())
            .ok()
            .map(|given| given.key)
    }

    #[test]
    fn a_key_in_quotes_is_the_same_key() {
        let uuid = "01932c07-209c-7ab1-8f00-123456789abc";
        let (quoted, open) = (format!("\"{uuid}\""), "\"open");
        for (header, key) in [(&*quoted, uuid), (r#""\"a\\b\"""#, r#""a\b""#), (open, open)] {
            assert_eq!(in_headers(&[header]).unwrap(), key_of(Some(key)).unwrap());
            assert_eq!(in_headers(&[header]).unwrap(), key_of(Some(header)).unwrap());
        }
        assert_eq!(in_headers(&["\"\""]), None);
    }

    #[test]
    fn two_different_keys_are_refused() {
        assert_eq!(in_headers(&["a", "\"a\""]), Some(Key::Text("a".into())));
        assert_eq!(in_headers(&["a", "b"]), None);
    }

    #[test]
    fn only_the_hyphenated_form_is_a_uuid() {
        let uuid = Uuid::from_u128(0x0193_2c07_209c_7ab1_8f00_1234_5678_9abc);
        let key = |text: String| key_of(Some(&text)).unwrap();
        assert_eq!(key(uuid.to_string()), Key::Uuid(uuid.into_bytes()));
        assert_eq!(key(uuid.to_string().to_uppercase()), Key::Uuid(uuid.into_bytes()));
        assert_eq!(key(uuid.simple().to_string()), Key::Text(uuid.simple().to_string()));
    }

    #[test]
    fn a_key_has_at_most_255_bytes() {
        assert!(key_of(Some(&"k".repeat(255))).is_ok());
        assert!(key_of(Some(&"é".repeat(128))).is_err());
    }

    #[test]
    fn an_empty_key_is_refused() {
        assert!(key_of(Some("")).is_err());
    }

    #[test]
    fn a_made_up_key_is_fresh_and_has_no_age() {
        let Ok(Key::Uuid(bytes)) = key_of(None) else { panic!("not a UUID") };
        assert_eq!(Uuid::from_bytes(bytes).get_version_num(), 4);
        assert_ne!(key_of(None).unwrap(), Key::Uuid(bytes));
    }
}
