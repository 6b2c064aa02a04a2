//! What the SDKs say in a schema's annotations. They say it there so that a module which is built again still fits its earlier build.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde_json::Value;

use super::list;

/// How the Rust SDK's `$comment` begins on a member that serde may skip. The rest is JSON.
const LEFT_OUT: &str = "If left out: ";
/// The TypeScript SDK's title for a null that its code can tell from `undefined`.
const OWN_NULL: &str = "null or undefined";

/// The whole schema of a map's keys, if they have parts. `keys` itself has only serde's name for them.
pub(super) fn key(keys: &Value) -> Option<&Value> {
    keys["$defs"].get("key")
}

/// What a writer means by leaving a member out, and what a reader makes of that, if the two differ.
///
/// A Rust schema has a `default` only if that value is written. But a value that `is_stored` may be older than an optional member.
pub(super) fn other_default(written: &Value, read: &Value, is_stored: bool) -> Option<[String; 2]> {
    let [meant, taken] = [written, read].map(|member| {
        let noted = member["$comment"].as_str().and_then(|it| it.strip_prefix(LEFT_OUT));
        let noted = noted.and_then(|it| serde_json::from_str(it).ok());
        noted.or_else(|| member.get("default").cloned()).map(without_nulls)
    });
    let differs = match (&meant, &taken) {
        _ if written.get("default").is_some_and(|it| !(is_stored && it.is_null())) => false,
        (Some(_), Some(_)) => meant != taken,
        // An earlier SDK made no note, so one note alone shows no change.
        (None, Some(_)) => !read["default"].is_null(),
        (_, None) => false,
    };
    differs.then(|| [meant, taken].map(|it| format!("{} if left out", it.unwrap_or_default())))
}

/// A default may gain optional fields, like any value.
fn without_nulls(value: Value) -> Value {
    match value {
        Value::Object(all) => all
            .into_iter()
            .filter(|it| !it.1.is_null())
            .map(|(name, it)| (name, without_nulls(it)))
            .collect(),
        Value::Array(all) => all.into_iter().map(without_nulls).collect(),
        other => other,
    }
}

/// The names of the members, at any depth, for which null is a value: their code can tell it from a member that is left out.
pub(crate) fn names_with_own_null(schema: &str) -> BTreeSet<String> {
    let root: Value = serde_json::from_str(schema).unwrap_or_default();
    // Only Rust's schemas have this keyword, and no Rust type can tell.
    let mut left = Vec::from_iter(root.get("$schema").is_none().then_some(&root));
    let mut names = BTreeSet::new();
    while let Some(part) = left.pop() {
        for (name, member) in part["properties"].as_object().into_iter().flatten() {
            if has_own_null(member) {
                names.insert(name.clone());
            }
        }
        left.extend(part.as_object().into_iter().flat_map(|it| it.values()).chain(list(part)));
    }
    names
}

pub(super) fn has_own_null(member: &Value) -> bool {
    list(&member["anyOf"]).iter().chain([member]).any(|it| *it == true || it["title"] == OWN_NULL)
}
