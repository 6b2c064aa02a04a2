//! From a token's claims to a principal, a role and scopes.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::Deserialize;
use serde_json::Value;

use crate::{Grant, Role, Terms};

/// `principal` and `scopes` are templates, in which `{claim}` stands for a claim's value.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// Each of these claims must have the value, or be a list that holds it.
    when: BTreeMap<String, Value>,
    principal: String,
    role: Role,
    #[serde(default)]
    scopes: Vec<String>,
    rate: Option<NonZeroU32>,
}

impl Rule {
    /// Fails if it could never give a grant, or could give one that its author cannot have meant.
    pub fn check(&self) -> Result<(), String> {
        if self.when.is_empty() && self.role != Role::Client {
            return Err(format!("with an empty `when`, everyone would be {}", self.role));
        }
        if self.when.values().any(|it| it.is_array() || it.is_object()) {
            return Err("`when` takes single values; write a rule for each, and reach a nested \
                        claim as in \"/realm_access/roles\""
                .into());
        }
        if self.principal.split_once('{').is_some_and(|(fixed, _)| !fixed.ends_with(is_separator)) {
            return Err(
                "begin `principal` with fixed text and a separator, as in \"staff/{sub}\", \
                        or a user could take the name of another principal"
                    .into(),
            );
        }
        let sample = self.fill(|_| Ok("x".into()))?;
        Grant::new(sample, 0).map(drop).map_err(|why| why.to_string())
    }

    pub fn matches(&self, claims: &Value) -> bool {
        self.when.iter().all(|(name, wanted)| match claim(claims, name) {
            Value::Array(values) => values.contains(wanted),
            // OAuth lists its scopes in one string.
            Value::String(words) if name == "scope" || name == "scp" => {
                words.split(' ').any(|word| wanted == word)
            }
            value => value == wanted,
        })
    }

    pub fn terms(&self, claims: &Value) -> Result<Terms, String> {
        self.fill(|name| match claim(claims, name) {
            // These two characters would let a value reach beyond its own part of a scope.
            Value::String(text) if !text.is_empty() && !text.contains(['*', '/']) => {
                Ok(text.clone())
            }
            // Any other number has been rounded, and so may stand for several.
            Value::Number(number) if !number.is_f64() => Ok(number.to_string()),
            _ => Err(format!("this token's claim `{name}` must be a name with no `*` or `/`, or an integer of 64 bits")),
        })
    }

    fn fill(&self, value_of: impl Fn(&str) -> Result<String, String>) -> Result<Terms, String> {
        let fill = |template: &str| fill(template, &value_of);
        let scope = |template: &String| fill(template)?.parse().map_err(|why| format!("{why}"));
        let scopes = self.scopes.iter().map(scope).collect::<Result<_, _>>()?;
        let (principal, role, rate) = (fill(&self.principal)?, self.role, self.rate);
        // The token's own expiry takes the place of this lifetime.
        Ok(Terms { principal, role, scopes, lifetime_s: 1, rate })
    }
}

/// Fails rather than give one text for two sets of values.
fn fill(
    template: &str,
    value_of: impl Fn(&str) -> Result<String, String>,
) -> Result<String, String> {
    let mut pieces = template.split('{').peekable();
    let mut fixed = pieces.next().unwrap_or_default();
    let mut text = fixed.to_owned();
    while let Some(piece) = pieces.next() {
        let (name, rest) = piece.split_once('}').ok_or(format!("{template} lacks a `}}`"))?;
        if fixed.ends_with('$') || name.is_empty() || name.trim() != name || rest.contains('}') {
            return Err(format!("in {template}, write a claim as `{{name}}`, with nothing else"));
        }
        let value = value_of(name)?;
        match pieces.peek().map(|_| rest.chars().find(|&it| is_separator(it))) {
            Some(None) => {
                return Err(format!("in {template}, put a separator such as `/` between claims"));
            }
            Some(Some(separator)) if value.contains(separator) => {
                return Err(format!("this token's claim `{name}` must have no `{separator}`"));
            }
            _ => (text, fixed) = (text + &value + rest, rest),
        }
    }
    Ok(text)
}

fn is_separator(character: char) -> bool {
    character.is_ascii_punctuation()
}

/// A name that begins with a slash is a JSON pointer.
fn claim<'a>(claims: &'a Value, name: &str) -> &'a Value {
    let found = if name.starts_with('/') { claims.pointer(name) } else { claims.get(name) };
    found.unwrap_or(&Value::Null)
}
