//! Which actors a token reaches: patterns over `type/id/name`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// `type/id/name`, where the name is a method's, a view's, or `@` and the topic of an event.
///
/// Each part matches itself or, if it ends in `*`, all that starts with the rest of it. The parts are
/// matched one by one, so a slash in an actor's id cannot make it pass for another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Scope {
    actor_type: Pattern,
    id: Pattern,
    name: Pattern,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Pattern(String);

/// The text is not a scope.
#[derive(Debug, thiserror::Error)]
#[error("a scope is TYPE/ID/METHOD, and each part may end in `*`, as in `firm/f1/*`")]
pub struct ScopeError;

impl Scope {
    /// `*/*/*`
    pub fn everything() -> Self {
        let any = || Pattern("*".to_owned());
        Self { actor_type: any(), id: any(), name: any() }
    }

    /// Whether it takes in anything of an actor.
    pub fn covers_actor(&self, actor_type: &str, id: &str) -> bool {
        self.actor_type.matches(actor_type) && self.id.matches(id)
    }

    /// Whether it takes in an actor's events on any topic.
    pub fn covers_feed(&self, actor_type: &str, id: &str) -> bool {
        self.covers_actor(actor_type, id) && (self.name.0 == "*" || self.name.0.starts_with('@'))
    }

    /// Whether it takes in a method or view of an actor.
    pub fn covers(&self, actor_type: &str, id: &str, name: &str) -> bool {
        self.covers_actor(actor_type, id) && self.name.matches(name)
    }

    /// The pattern of the ids that it takes in among the actors of a type, if it takes in any.
    pub fn ids_of(&self, actor_type: &str) -> Option<&str> {
        self.actor_type.matches(actor_type).then_some(&self.id.0)
    }

    /// Whether it takes in an actor's events on a topic.
    pub fn covers_topic(&self, actor_type: &str, id: &str, topic: &str) -> bool {
        let heard = match self.name.0.strip_prefix('@') {
            Some(topics) => matches(topics, topic),
            None => self.name.0 == "*",
        };
        heard && self.covers_actor(actor_type, id)
    }
}

impl Pattern {
    fn new(text: &str) -> Result<Self, ScopeError> {
        // A star elsewhere would be taken literally, which its author cannot have meant.
        if text.is_empty() || text.find('*').is_some_and(|at| at + 1 < text.len()) {
            return Err(ScopeError);
        }
        Ok(Self(text.to_owned()))
    }

    fn matches(&self, text: &str) -> bool {
        matches(&self.0, text)
    }
}

fn matches(pattern: &str, text: &str) -> bool {
    pattern.strip_suffix('*').map_or(pattern == text, |start| text.starts_with(start))
}

impl FromStr for Scope {
    type Err = ScopeError;

    fn from_str(text: &str) -> Result<Self, ScopeError> {
        let (actor_type, rest) = text.split_once('/').ok_or(ScopeError)?;
        let (id, name) = rest.rsplit_once('/').ok_or(ScopeError)?;
        let [actor_type, id, name] = [actor_type, id, name].map(Pattern::new);
        Ok(Self { actor_type: actor_type?, id: id?, name: name? })
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.actor_type.0, self.id.0, self.name.0)
    }
}

impl TryFrom<String> for Scope {
    type Error = ScopeError;

    fn try_from(text: String) -> Result<Self, ScopeError> {
        text.parse()
    }
}

impl From<Scope> for String {
    fn from(scope: Scope) -> Self {
        scope.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scope(text: &str) -> Scope {
        text.parse().unwrap()
    }

    #[test]
    fn parts_are_matched_one_by_one() {
        assert!(scope("firm/f1/*").covers("firm", "f1", "balance"));
        assert!(!scope("firm/f1/*").covers("firm", "f10", "balance"));
        assert!(!scope("firm/f1/*").covers("firm", "f1/x", "balance"));
        assert!(scope("firm/eu/*/balance").covers("firm", "eu/f1", "balance"));
        assert!(!scope("firm/eu/*/balance").covers("firm", "us/f1", "balance"));
        assert!(!scope("contract/*/settle").covers("contract", "c1/settle", "open"));
    }

    #[test]
    fn a_method_does_not_bring_the_topic_of_the_same_name() {
        assert!(!scope("contract/*/settle").covers_topic("contract", "c1", "settle"));
        assert!(!scope("contract/*/s*").covers_topic("contract", "c1", "settle"));
        assert!(scope("contract/*/@s*").covers_topic("contract", "c1", "settle"));
        assert!(scope("firm/f1/*").covers_topic("firm", "f1", "paid"));
        assert!(!scope("firm/f1/*").covers_topic("firm", "f2", "paid"));
    }

    #[test]
    fn what_would_mislead_is_refused() {
        for text in ["", "*", "firm/f1", "firm//balance", "firm/*-eu/balance", "firm/**/x"] {
            assert!(text.parse::<Scope>().is_err(), "{text}");
        }
    }
}
