//! Which members of a stored value its reader would pass over.

mod cbor;
mod edit;
mod equality;

use std::collections::{BTreeMap, BTreeSet};

use minicbor::Decoder;
use minicbor::data::Type;
use serde_json::Value;

use self::cbor::members;
pub(crate) use self::cbor::sorted;
use self::cbor::{Member, has_next, is_nothing, join, name_in, take};
pub(crate) use self::equality::are_equal;
use super::case::Case;
use super::spread::spread;
use super::{Demand, KEYS, STEPS_PER_BYTE, Search, list, notes};
use crate::Hash;

/// No SDK writes a value that is nested so deep.
const DEPTH_MAX: usize = 256;

/// The names that a schema has for the members of each object in it.
pub(crate) struct Outline {
    /// The whole value's comes first. They refer to each other by their places here, since a type may hold itself.
    parts: Vec<Part>,
    /// The names of the members for which null is a value. Any other member that is null is unset.
    own_nulls: BTreeSet<String>,
}

enum Part {
    /// No field can be added in it without a migration.
    Closed,
    Object {
        named: BTreeMap<String, usize>,
        others: Option<usize>,
        /// Nothing unless the keys have parts.
        keys: Option<usize>,
    },
    Array {
        first: Vec<usize>,
        others: Option<usize>,
    },
}

impl Outline {
    /// The work is bounded by `bytes`, which is the size of this schema and of one that it has been compared with.
    pub fn of(schema: &str, bytes: usize, own_nulls: BTreeSet<String>) -> Self {
        let root = spread(&serde_json::from_str(schema).unwrap_or_default(), schema.len());
        let mut search = Search::new([&root; 2], true, Demand::Same, 2 * STEPS_PER_BYTE * bytes);
        let (mut schemas, mut places, mut parts) = (vec![&root], BTreeMap::new(), Vec::new());
        while let Some(&schema) = schemas.get(parts.len()) {
            let mut cases = Vec::new();
            let case =
                search.list_cases(0, schema, 0, &mut cases).and_then(|()| only_container(&cases));
            let case = case.filter(|it| search.spend(it.weight(), "").is_some());
            let mut place = |schema| {
                let schema = search.target(0, schema);
                *places.entry(std::ptr::from_ref(schema)).or_insert_with(|| {
                    schemas.push(schema);
                    schemas.len() - 1
                })
            };
            parts.push(match case {
                Some(Case { schema, kind: Some("object"), .. }) => {
                    let named = schema["properties"].as_object().into_iter().flatten();
                    let named = named.map(|(name, it)| (name.clone(), place(it))).collect();
                    let keys = notes::key(&schema[KEYS]);
                    let keys = keys.map(&mut place);
                    Part::Object { named, others: other_members(schema).next().map(place), keys }
                }
                Some(Case { schema, kind: Some("array"), .. }) => {
                    let first = list(&schema["prefixItems"]).iter().map(&mut place).collect();
                    Part::Array { first, others: schema.get("items").map(place) }
                }
                _ => Part::Closed,
            });
        }
        Self { parts, own_nulls }
    }

    /// The members, at any depth, that the schema does not name and that are set. They are sorted.
    pub fn unknown_in<'v>(&self, value: &'v [u8]) -> Vec<Member<'v>> {
        let mut unknown = Vec::new();
        self.digest(0, &mut Decoder::new(value), 0, &mut unknown);
        unknown.sort_unstable();
        unknown
    }

    /// The object `written`, with what its writer could not see of `stored`. Gives nothing if the writer has changed a
    /// member that has an unknown one inside it.
    pub fn complete(&self, written: &[u8], stored: &[u8]) -> Option<Vec<u8>> {
        let Part::Object { named, others: None, .. } = &self.parts[0] else { return None };
        let mut whole = Vec::from_iter(members(written)?.into_iter().map(|it| it.map(Vec::from)));
        for [key, value] in members(stored)? {
            let Some(&part) = name_in(key).and_then(|name| named.get(name)) else {
                whole
                    .iter()
                    .all(|it| it[0] != key)
                    .then(|| whole.push([key, value].map(Vec::from)))?;
                continue;
            };
            let mut unknown = Vec::new();
            let seen = self.digest(part, &mut Decoder::new(value), 0, &mut unknown)?;
            if !unknown.is_empty() {
                let [_, own] = whole.iter_mut().find(|it| it[0] == key)?;
                let is_unchanged =
                    self.digest(part, &mut Decoder::new(own), 0, &mut unknown)? == seen;
                is_unchanged.then_some(())?;
                *own = self.graft(Some(part), own, value)?;
            }
        }
        join(Type::Map, &Vec::from_iter(whole.iter().map(|it| it.concat())))
    }

    /// Whether a member says no more than if it were left out. `value` may go on beyond it.
    fn is_unset(&self, key: &[u8], value: &[u8]) -> bool {
        let is_null = matches!(Decoder::new(value).datatype(), Ok(Type::Null));
        is_nothing(value)
            && !(is_null && name_in(key).is_some_and(|it| self.own_nulls.contains(it)))
    }

    fn digest_of_key<'v>(
        &self,
        part: Option<usize>,
        key: &'v [u8],
        depth: usize,
        unknown: &mut Vec<Member<'v>>,
    ) -> Option<Vec<u8>> {
        part.map_or_else(
            || Some(key.into()),
            |it| self.digest(it, &mut Decoder::new(key), depth, unknown),
        )
    }

    /// Goes through the next value, and notes its unknown members. Two values give the same bytes if they differ only in
    /// those, in the order of members, and in named members that are null.
    fn digest<'v>(
        &self,
        part: usize,
        from: &mut Decoder<'v>,
        depth: usize,
        unknown: &mut Vec<Member<'v>>,
    ) -> Option<Vec<u8>> {
        (depth < DEPTH_MAX).then_some(())?;
        let mut seen = Vec::new();
        match (&self.parts[part], from.datatype().ok()?) {
            (Part::Object { named, others, keys }, Type::Map | Type::MapIndef) => {
                let mut left = from.map().ok()?;
                while has_next(from, &mut left)? {
                    let key = take(from)?;
                    let rest = from.input().get(from.position()..)?;
                    let own = name_in(key).and_then(|name| named.get(name).copied());
                    match own.or(*others) {
                        _ if own.is_some() && is_nothing(rest) => from.skip().ok()?,
                        None if self.is_unset(key, rest) => from.skip().ok()?,
                        Some(part) => {
                            let key = self.digest_of_key(*keys, key, depth + 1, unknown)?;
                            seen.push([key, self.digest(part, from, depth + 1, unknown)?].concat())
                        }
                        None => unknown.push([key, take(from)?]),
                    }
                }
                seen.sort_unstable();
            }
            (Part::Array { first, others }, Type::Array | Type::ArrayIndef) => {
                let mut left = from.array().ok()?;
                while has_next(from, &mut left)? {
                    seen.push(match first.get(seen.len()).or(others.as_ref()) {
                        Some(&part) => self.digest(part, from, depth + 1, unknown)?,
                        None => take(from)?.to_vec(),
                    });
                }
            }
            _ => return take(from).map(Vec::from),
        }
        Some(Hash::of(&seen.concat()).0.to_vec())
    }
}

/// The one alternative that can have members or items, if there is just one, and it has one schema for the members that it does not name.
pub(super) fn only_container<'a>(cases: &[Case<'a>]) -> Option<Case<'a>> {
    let mut all = cases.iter().filter(|it| matches!(it.kind, None | Some("object" | "array")));
    let is_clear =
        |case: &Case<'_>| other_members(case.schema).filter(|it| **it != false).count() <= 1;
    all.next().copied().filter(|it| all.next().is_none() && is_clear(it))
}

/// What an object's schema says of the members that it does not name.
pub(super) fn other_members(schema: &Value) -> impl Iterator<Item = &Value> {
    let patterned = schema["patternProperties"].as_object().into_iter().flat_map(|it| it.values());
    patterned.chain(schema.get("additionalProperties"))
}
