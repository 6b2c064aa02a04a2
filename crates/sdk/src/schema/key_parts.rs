//! The inside of a map's key that is a struct, a tuple or an enum.
//!
//! `schemars` makes such a key's schema and drops it. So it is learned again from the decoder's complaints, one part at a time.
//! No complaint names an optional field, so the names of all fields that `#[data]` has seen are tried.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use schemars::Schema;
use serde_json::{Map, Value, json};

use super::expected::key_schema;
use super::{ARRAY, Attempt, MAP, NO_VALUE, NO_VARIANT, Paths, Probe, head, list};
use crate::encoding::encode;

/// Serde reads no longer tuple or array.
const ITEMS_MAX: usize = 32;
const DEPTH_MAX: usize = 8;

thread_local! {
    static BUFFERED: RefCell<BTreeMap<&'static str, Value>> = const { RefCell::new(BTreeMap::new()) };
    static FIELD_NAMES: RefCell<BTreeSet<String>> = const { RefCell::new(BTreeSet::new()) };
}

/// Hears from `#[data]` of a type with named fields.
pub fn note_field_names(schema: &mut Schema) {
    let mut left = vec![schema.as_value()];
    while let Some(part) = left.pop() {
        let members = part["properties"].as_object().into_iter().flatten();
        FIELD_NAMES
            .with_borrow_mut(|all| all.extend(members.clone().map(|(name, _)| name.clone())));
        left.extend(members.map(|(_, member)| member).chain(list(&part["oneOf"])));
    }
}

/// The same of one with a tag or a flattened field. Serde reads that in a way that gives no complaint about one field.
pub fn note_buffered(schema: &mut Schema, name: &'static str) {
    BUFFERED.with_borrow_mut(|all| all.insert(name, schema.as_value().clone()));
}

/// Drops what was heard while a schema was made.
pub fn forget() {
    BUFFERED.take();
    FIELD_NAMES.take();
}

/// Gives the decoder a value that has these bytes as one part of a key.
type Trial<'a> = &'a dyn Fn(&[u8]) -> Attempt;

/// A part's schema, and a value that it probably takes.
struct Part {
    schema: Value,
    sample: Vec<u8>,
}

impl Probe<'_> {
    /// Adds the keys' whole schema to `keys`, if they have parts. It is an annotation, so earlier builds of the type still fit.
    pub(super) fn with_parts(&self, mut keys: Value, with_key: &dyn Fn(&[u8]) -> Paths) -> Value {
        let key = (0..2)
            .find_map(|way| self.part(&|key| self.attempt(&with_key(key)[way], &NO_VALUE), &[]));
        if let Some(Part { schema, .. }) = key
            && schema["type"] != "string"
            && schema["type"] != "integer"
        {
            keys["$defs"] = json!({"key": schema});
        }
        keys
    }

    /// Nothing if the decoder does not mind a fraction there. `outer` is what it expected of the parts around this one.
    fn part(&self, trial: Trial<'_>, outer: &[&str]) -> Option<Part> {
        let complaint = trial(&encode(&0.5)).complaint.filter(|it| it.contains("floating"))?;
        let (_, rest) = complaint.rsplit_once("expected ")?;
        let expected = rest.split_once(", found").map_or(rest, |it| it.0);
        let is = |kinds: &[&str]| kinds.iter().any(|it| expected.starts_with(it));
        let holds_itself = is(&["struct ", "enum ", "tuple "]) && outer.contains(&expected);
        let inner = &[outer, &[expected]].concat();
        let name = expected.rsplit(' ').next().filter(|_| {
            expected.contains("tagged enum ") || is(&["struct "]) && !is(&["struct variant "])
        });
        let buffered = name.and_then(|it| BUFFERED.with_borrow(|all| all.get(it).cloned()));
        let mut part = if let Some(schema) = buffered {
            Part { sample: encode(&self.sample(&schema, 0)), schema }
        } else if holds_itself || outer.len() == DEPTH_MAX {
            Part { schema: json!(true), sample: encode(&()) }
        } else if is(&["struct "]) {
            self.fields(trial, inner)
        } else if is(&["enum ", "string or map"]) {
            self.variants(trial, inner)?
        } else if is(&["a tuple", "an array", "tuple "]) {
            self.items(trial, inner)
        } else if is(&["a sequence"]) {
            let item = self.part(&|it| trial(&[&head(ARRAY, 1), it].concat()), inner);
            let item = item.map_or(json!(true), |it| it.schema);
            Part { schema: json!({"type": "array", "items": item}), sample: head(ARRAY, 0) }
        } else {
            self.scalar(trial, expected)
        };
        let complaint = trial(&encode(&())).complaint.unwrap_or_default();
        if !["found null", "type: unit value"].iter().any(|it| complaint.contains(it)) {
            part = Part {
                schema: json!({"anyOf": [part.schema, {"type": "null"}]}),
                sample: encode(&()),
            };
        }
        Some(part)
    }

    fn scalar(&self, trial: Trial<'_>, expected: &str) -> Part {
        let schema =
            if expected == "a string" { json!({"type": "string"}) } else { key_schema(expected) };
        let own = match expected {
            "a boolean" => json!(false),
            _ if schema["type"] == "integer"
                || expected.ends_with("size")
                || expected.contains("nonzero") =>
            {
                json!(1)
            }
            _ => super::unreadable::text(&schema),
        };
        let alike = self.keys.iter().filter(|it| it.is_string() == own.is_string());
        let sample =
            [&own].into_iter().chain(alike).find(|it| trial(&encode(it)).objections.is_empty());
        Part { schema, sample: encode(sample.unwrap_or(&own)) }
    }

    fn fields(&self, trial: Trial<'_>, outer: &[&str]) -> Part {
        let (mut names, mut tried) = (FIELD_NAMES.with_borrow(Clone::clone), BTreeSet::new());
        let (mut properties, mut required, mut members) = (Map::new(), BTreeSet::new(), Vec::new());
        loop {
            let sample = [head(MAP, properties.len()), members.clone()].concat();
            // A type that derives serde's traits by itself has told no names.
            let missing = || {
                let complaint = trial(&sample).complaint?;
                Some(complaint.split_once("missing field `")?.1.split('`').next()?.to_owned())
            };
            let Some(name) =
                names.pop_first().or_else(missing).filter(|it| tried.insert(it.clone()))
            else {
                return Part {
                    schema: json!({"type": "object", "properties": properties, "required": required}),
                    sample,
                };
            };
            if let Some(field) = self.member(trial, &name, outer) {
                required.extend((field.sample != encode(&())).then(|| name.clone()));
                members.extend([encode(&name), field.sample].concat());
                properties.insert(name, field.schema);
            }
        }
    }

    fn variants(&self, trial: Trial<'_>, outer: &[&str]) -> Option<Part> {
        let complaint = trial(&encode(NO_VARIANT)).complaint?;
        let (mut all, mut samples) = (Vec::new(), Vec::new());
        for name in complaint.rsplit_once(NO_VARIANT)?.1.split('`').skip(2).step_by(2) {
            let Part { schema, sample } = self.member(trial, name, outer)?;
            all.push(json!({"type": "object", "properties": {name: schema}, "required": [name]}));
            samples.push([head(MAP, 1), encode(name), sample].concat());
        }
        Some(Part {
            schema: json!({"oneOf": all}),
            sample: samples.into_iter().min_by_key(Vec::len)?,
        })
    }

    fn member(&self, trial: Trial<'_>, name: &str, outer: &[&str]) -> Option<Part> {
        self.part(&|it| trial(&[&head(MAP, 1), &encode(name), it].concat()), outer)
    }

    fn items(&self, trial: Trial<'_>, outer: &[&str]) -> Part {
        let (mut items, mut earlier) = (Vec::new(), Vec::new());
        while items.len() < ITEMS_MAX {
            let start = [head(ARRAY, items.len() + 1), earlier.clone()].concat();
            let Some(item) = self.part(&|it| trial(&[&start, it].concat()), outer) else { break };
            items.push(item.schema);
            earlier.extend(item.sample);
        }
        let count = items.len();
        let schema =
            json!({"type": "array", "prefixItems": items, "minItems": count, "maxItems": count});
        Part { schema, sample: [head(ARRAY, count), earlier].concat() }
    }
}
