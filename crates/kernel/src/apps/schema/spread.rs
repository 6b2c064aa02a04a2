//! Rewrites a schema so that no reference or union has other keywords beside it.
//!
//! Rust writes a variant with a tag as a reference with that tag beside it, and a struct that flattens an enum as a union with
//! the struct's own members beside it. Each becomes a plain list of alternatives. What cannot be rewritten is left as it is,
//! and then cannot be compared.

use serde_json::{Map, Value, json};

use super::case::whole_weight;
use super::{ANNOTATIONS, DEPTH_MAX, list};

/// How much may be copied for each byte of a schema, in units of [`whole_weight`].
const WEIGHT_PER_BYTE: usize = 4;
/// A unit can take 600 bytes of memory. No ordinary schema needs so many.
const WEIGHT_MAX: usize = 1 << 17;
const COMBINERS: [&str; 4] = ["$ref", "allOf", "anyOf", "oneOf"];

/// A schema with none of [`COMBINERS`] at its top.
type Plain = Map<String, Value>;

/// `bytes` is the length of the schema's text.
pub(super) fn spread(root: &Value, bytes: usize) -> Value {
    let mut copy = root.clone();
    Spreader { root, weight_left: WEIGHT_MAX.min(WEIGHT_PER_BYTE * bytes) }.visit(&mut copy, 0);
    copy
}

struct Spreader<'a> {
    root: &'a Value,
    weight_left: usize,
}

impl Spreader<'_> {
    fn visit(&mut self, schema: &mut Value, depth: usize) {
        let Some(keywords) = schema.as_object().filter(|_| depth < DEPTH_MAX) else { return };
        let meant = keywords.keys().filter(|it| !ANNOTATIONS.contains(&it.as_str()));
        let is_mixed = meant.count() > 1 && COMBINERS.iter().any(|it| keywords.contains_key(*it));
        let is_wanted = is_mixed || keywords.contains_key("allOf");
        let alternatives = is_wanted.then(|| self.alternatives(schema, 0)).flatten();
        let Some(keywords) = schema.as_object_mut() else { return };
        if let Some(alternatives) = alternatives {
            keywords.retain(|keyword, _| ["$defs", "definitions"].contains(&keyword.as_str()));
            keywords.insert("anyOf".into(), alternatives.into());
        }
        for (keyword, value) in keywords {
            match (keyword.as_str(), value) {
                (
                    "$defs" | "definitions" | "properties" | "patternProperties",
                    Value::Object(all),
                ) => {
                    all.values_mut().for_each(|it| self.visit(it, depth + 1));
                }
                ("anyOf" | "oneOf" | "prefixItems", Value::Array(all)) => {
                    all.iter_mut().for_each(|it| self.visit(it, depth + 1));
                }
                ("items" | "additionalProperties" | super::KEYS, value) => {
                    self.visit(value, depth + 1)
                }
                _ => {}
            }
        }
    }

    fn alternatives(&mut self, schema: &Value, depth: usize) -> Option<Vec<Plain>> {
        let keywords = schema.as_object().filter(|_| depth < DEPTH_MAX)?;
        self.spend(1 + keywords.len())?;
        let is_own = |keyword: &str| {
            keyword == "format" || !(COMBINERS.contains(&keyword) || ANNOTATIONS.contains(&keyword))
        };
        let own = keywords.iter().filter(|(keyword, _)| is_own(keyword));
        self.spend(own.clone().map(|(keyword, it)| keyword.len() / 64 + whole_weight(it)).sum())?;
        let mut all = vec![own.map(|(keyword, it)| (keyword.clone(), it.clone())).collect()];

        let target = match schema.get("$ref") {
            Some(reference) => {
                let pointer = reference.as_str()?.strip_prefix('#')?;
                self.spend(pointer.len() / 64)?;
                Some(self.root.pointer(pointer)?)
            }
            None => None,
        };
        for part in target.into_iter().chain(list(&schema["allOf"])) {
            let part = self.alternatives(part, depth + 1)?;
            all = self.pair(&all, &part)?;
        }
        for union in ["anyOf", "oneOf"].into_iter().filter_map(|it| schema.get(it)) {
            let mut members = Vec::new();
            for member in list(union) {
                members.extend(self.alternatives(member, depth + 1)?);
            }
            // That is the `None` of a flattened option. It must not pass for a variant that no longer fits.
            for none in members.iter_mut().filter(|it| it.is_empty()) {
                none.insert("additionalProperties".into(), json!(false));
            }
            all = self.pair(&all, &members)?;
        }
        Some(all)
    }

    /// Joins each of some alternatives with each of some others.
    fn pair(&mut self, some: &[Plain], others: &[Plain]) -> Option<Vec<Plain>> {
        let mut pairs = Vec::new();
        for one in some {
            for other in others {
                let parts = one.iter().chain(other);
                self.spend(
                    1 + parts.map(|(name, it)| name.len() / 64 + whole_weight(it)).sum::<usize>(),
                )?;
                pairs.push(join(one.clone(), other.clone())?);
            }
        }
        Some(pairs)
    }

    fn spend(&mut self, weight: usize) -> Option<()> {
        let left = self.weight_left.checked_sub(weight);
        self.weight_left = left.unwrap_or(0);
        left.map(drop)
    }
}

/// A schema with the members of both, unless they say different things of the same.
fn join(mut one: Plain, other: Plain) -> Option<Plain> {
    for (keyword, value) in other {
        match (keyword.as_str(), one.get_mut(&keyword), value) {
            (_, None, value) => _ = one.insert(keyword, value),
            ("required", Some(Value::Array(names)), Value::Array(more)) => names.extend(more),
            ("properties", Some(Value::Object(members)), Value::Object(more)) => {
                for (name, member) in more {
                    (*members.entry(name).or_insert_with(|| member.clone()) == member)
                        .then_some(())?;
                }
            }
            (_, Some(own), value) => (*own == value).then_some(())?,
        }
    }
    Some(one)
}
