//! Which members of a stored value its reader would pass over.

use std::collections::BTreeMap;

use minicbor::Decoder;
use minicbor::data::Type;
use serde_json::Value;

use super::case::Case;
use super::spread::spread;
use super::{Demand, STEPS_PER_BYTE, Search, list};
use crate::Hash;

/// No SDK writes a value that is nested so deep.
const DEPTH_MAX: usize = 256;

/// The names that a schema has for the members of each object in it.
pub(crate) struct Outline {
    /// The whole value's comes first. They refer to each other by their places here, since a type may hold itself.
    parts: Vec<Part>,
}

enum Part {
    /// No field can be added in it without a migration.
    Closed,
    Object {
        named: BTreeMap<String, usize>,
        others: Option<usize>,
    },
    Array {
        first: Vec<usize>,
        others: Option<usize>,
    },
}

/// A key and its value, as CBOR.
type Member<'v> = [&'v [u8]; 2];

impl Outline {
    /// The work is bounded by `bytes`, which is the size of this schema and of one that it has been compared with.
    pub fn of(schema: &str, bytes: usize) -> Self {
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
                    Part::Object { named, others: other_members(schema).next().map(place) }
                }
                Some(Case { schema, kind: Some("array"), .. }) => {
                    let first = list(&schema["prefixItems"]).iter().map(&mut place).collect();
                    Part::Array { first, others: schema.get("items").map(place) }
                }
                _ => Part::Closed,
            });
        }
        Self { parts }
    }

    /// The members, at any depth, that the schema does not name and that are not null. They are sorted.
    pub fn unknown_in<'v>(&self, value: &'v [u8]) -> Vec<Member<'v>> {
        let mut unknown = Vec::new();
        self.digest(0, &mut Decoder::new(value), 0, &mut unknown);
        unknown.sort_unstable();
        unknown
    }

    /// The object `written`, with what its writer could not see of `stored`. Gives nothing if the writer has changed a
    /// member that has an unknown one inside it.
    pub fn complete(&self, written: &[u8], stored: &[u8]) -> Option<Vec<u8>> {
        let Part::Object { named, others: None } = &self.parts[0] else { return None };
        let mut whole = members(written)?;
        for [key, value] in members(stored)? {
            let Some(&part) = name_in(key).and_then(|name| named.get(name)) else {
                whole.iter().all(|it| it[0] != key).then(|| whole.push([key, value]))?;
                continue;
            };
            let mut unknown = Vec::new();
            let seen = self.digest(part, &mut Decoder::new(value), 0, &mut unknown)?;
            if !unknown.is_empty() {
                let [_, own] = whole.iter_mut().find(|it| it[0] == key)?;
                let is_unchanged =
                    self.digest(part, &mut Decoder::new(own), 0, &mut unknown)? == seen;
                *own = is_unchanged.then_some(value)?;
            }
        }
        let mut head = minicbor::Encoder::new(minicbor::encode::write::Cursor::new([0; 9]));
        let head = head.map(whole.len() as u64).ok()?.writer();
        Some([&head.get_ref()[..head.position()], &whole.as_flattened().concat()].concat())
    }

    /// Goes through the next value, and notes its unknown members. Two values that the schema's code cannot tell apart give the same bytes.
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
            (Part::Object { named, others }, Type::Map | Type::MapIndef) => {
                let mut left = from.map().ok()?;
                while has_next(from, &mut left)? {
                    let key = take(from)?;
                    let is_null = matches!(from.datatype().ok()?, Type::Null | Type::Undefined);
                    let own = name_in(key).and_then(|name| named.get(name).copied());
                    match own.or(*others) {
                        _ if is_null && (own.is_some() || others.is_none()) => from.skip().ok()?,
                        Some(part) => {
                            seen.push([key, &self.digest(part, from, depth + 1, unknown)?].concat())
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

fn members(object: &[u8]) -> Option<Vec<Member<'_>>> {
    let (mut from, mut members) = (Decoder::new(object), Vec::new());
    let mut left = from.map().ok()?;
    while has_next(&mut from, &mut left)? {
        members.push([take(&mut from)?, take(&mut from)?]);
    }
    Some(members)
}

fn name_in(key: &[u8]) -> Option<&str> {
    Decoder::new(key).str().ok()
}

/// Whether a map or an array goes on. One that does not say how much is `left` ends with a mark.
fn has_next(from: &mut Decoder<'_>, left: &mut Option<u64>) -> Option<bool> {
    match left {
        Some(0) => return Some(false),
        Some(left) => *left -= 1,
        None if from.datatype().ok()? == Type::Break => {
            from.set_position(from.position() + 1);
            return Some(false);
        }
        None => {}
    }
    Some(true)
}

fn take<'v>(from: &mut Decoder<'v>) -> Option<&'v [u8]> {
    let start = from.position();
    from.skip().ok()?;
    from.input().get(start..from.position())
}
