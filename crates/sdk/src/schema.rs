//! A type's JSON Schema, with what the deploy check needs and `schemars` leaves out.
//!
//! `schemars` gives a map the same schema whether its keys are `u16` or `u64`, and a `SocketAddr` that of any string.
//! The type's decoder knows better. So it is given a value with a fraction in the place of each key and each
//! string, and its complaint says what it expects there. That sees through aliases and wrappers alike.
//! An untagged enum drops the complaints of its variants, so those are overheard as they are made, and told from those of its [`rivals`].
//! What comes before such a place must be taken by the decoder, so it is made of [`examples`].
//!
//! A type that would not come back as it went is refused here, so its module can be neither deployed nor tested.

mod errors;
mod examples;
mod expected;
mod flattened;
mod forms;
mod key_parts;
mod nested_maps;
mod overlap;
#[cfg(test)]
mod refusals;
mod rivals;
mod shadowed;
mod unreadable;

use std::cell::Cell;
use std::collections::BTreeSet;

use schemars::{JsonSchema, Schema};
use serde::de::Expected;
use serde_json::{Value, json};

pub use self::errors::without_errors;
pub use self::examples::{ADVICE, find_example, overhear_objection};
use self::expected::Place;
pub use self::flattened::Flattened;
pub use self::forms::Form;
pub use self::key_parts::{note_buffered, note_field_names};
pub use self::nested_maps::note_maps;
pub use self::overlap::mark_variants;
use self::rivals::Rivals;
use crate::encoding::{Data, decode, encode};

/// The first bytes of CBOR's arrays and maps whose length is in the next four.
const ARRAY: u8 = 0x9a;
const MAP: u8 = 0xba;
/// Samples of types that hold themselves are cut off here.
const DEPTH_MAX: u32 = 16;
/// What is overheard when the decoder starts again in another way.
pub const NEXT_READING: &str = "(next reading)";
/// A key that no enum has.
const NO_VARIANT: &str = "(no variant)";
/// Bytes that are no text.
const NO_VALUE: [u8; 2] = [0x41, 0xff];
/// What serde says before the name of an untagged enum that finds no variant.
const UNMATCHED: &str = "data did not match any variant of untagged enum ";

thread_local! {
    /// While a decoder is being tried: all that it has expected in place of a fraction or of bytes, in order.
    static OVERHEARD: Cell<Option<Vec<String>>> = const { Cell::new(None) };
}

/// Notes what a decoder expected in place of a fraction, if one is being tried.
pub fn overhear(expected: &dyn Expected) {
    let mut overheard = OVERHEARD.take();
    overheard.iter_mut().for_each(|all| all.push(expected.to_string()));
    OVERHEARD.set(overheard);
}

/// Likewise notes the complaint that an integer is too wide, that [`NO_VARIANT`] is none, or that no variant fits.
pub fn overhear_complaint(complaint: &str) {
    if complaint.ends_with(unreadable::UNSUPPORTED) {
        overhear(&unreadable::UNSUPPORTED);
    } else if complaint.starts_with("unknown variant") && complaint.contains(NO_VARIANT)
        || complaint.starts_with(UNMATCHED)
    {
        overhear(&complaint);
    }
}

/// A type's JSON Schema, as text. Panics if the type is refused.
pub fn schema<T: Data>() -> String {
    nested_maps::refuse(None, refined::<T>)
}

/// The same for an actor's state, which alone may have maps.
pub fn state_schema<T: Data>() -> String {
    nested_maps::refuse(Some(std::any::type_name::<T>()), refined::<T>)
}

fn refined<T: Data>() -> String {
    let complain = |bytes: &[u8]| decode::<T>(bytes).err().map(|error| error.to_string());
    refine(checked(schemars::schema_for!(T)), complain)
}

/// The same as `schemars` gives it, for a type that has no decoder.
pub fn plain_schema<T: JsonSchema>() -> String {
    checked(schemars::schema_for!(T)).0.to_string()
}

/// The same for use in a crank, which must leave nothing behind.
pub fn bare_schema<T: JsonSchema>() -> Value {
    let root = schemars::schema_for!(T).to_value();
    examples::forget();
    key_parts::forget();
    overlap::forget();
    root
}

/// The comment by which the deploy check knows what a field is read as, if serde has skipped it.
pub fn if_left_out<T: serde::Serialize>(value: &T) -> String {
    let value = serde_json::to_value(value).unwrap_or_else(|_| encode(value).into());
    format!("If left out: {value}")
}

/// A schema whose variants cannot be mixed up unnoticed, and what may be the keys of its maps.
fn checked(schema: Schema) -> (Value, Vec<Value>) {
    let (mut root, keys) = (schema.to_value(), examples::take_keys());
    if let Some(refusal) = overlap::find(&mut root) {
        panic!("{refusal}");
    }
    (root, keys)
}

fn refine((mut root, keys): (Value, Vec<Value>), complain: fn(&[u8]) -> Option<String>) -> String {
    // What is learned of one string may give the sample that leads to the next.
    let hidden = loop {
        let (seen, notes, hidden) = Default::default();
        let mut probe = Probe { root: &root, keys: &keys, complain, seen, notes, hidden };
        probe.visit(String::new(), &Default::default(), &Rivals::none(&root), &Default::default());
        let (notes, hidden, mut has_learned) = (probe.notes, probe.hidden.take(), false);
        for (pointer, keyword, note) in notes {
            let part = root.pointer_mut(&pointer).expect("it was just visited");
            has_learned |= part.get(keyword).is_none();
            part[keyword] = note;
        }
        if hidden.is_none() || !has_learned {
            break hidden;
        }
    };
    key_parts::forget();
    let text = root.to_string();
    let may_be_wide = text.contains("int128") || text.contains("patternProperties");
    let too_wide = || may_be_wide.then(|| unreadable::find(&root, complain))?;
    if let Some(refusal) = shadowed::find(&root).or_else(too_wide).or(hidden) {
        panic!("{refusal}");
    }
    text
}

struct Probe<'a> {
    root: &'a Value,
    /// What to try as the key of a map that does not take the usual one.
    keys: &'a [Value],
    complain: fn(&[u8]) -> Option<String>,
    /// The parts of the schema that have been visited, by their JSON pointers.
    seen: BTreeSet<String>,
    /// The keywords to add, each with its part's pointer.
    notes: Vec<(String, &'static str, Value)>,
    /// What to change, if the decoder did not get to some place.
    hidden: Cell<Option<String>>,
}

/// The bytes of a value that come before some part, and after it.
#[derive(Clone, Default)]
struct Path {
    before: Vec<u8>,
    after: Vec<u8>,
    /// Whether it leads past an item of a tuple or a key of a map, which the type may refuse.
    has_samples: bool,
}

/// Two ways to the same part. The first has no other members than tags. The second
/// has all that are required, since serde looks at nothing flattened without them, but its samples may be refused.
type Paths = [Path; 2];

/// What a decoder made of a value.
struct Attempt {
    complaint: Option<String>,
    overheard: Vec<String>,
    /// The names of the untagged enums that found no variant.
    unmatched: BTreeSet<String>,
    /// What types said against parts that have the right shape.
    objections: Vec<String>,
}

impl<'a> Probe<'a> {
    /// `beside` has the members that are in the same object as those of this part: its tags, and all of them.
    fn visit(&mut self, pointer: String, paths: &Paths, rivals: &Rivals<'a>, beside: &[Value; 2]) {
        let Some(schema) = self.root.pointer(&pointer) else { return };
        if !self.seen.insert(pointer.clone()) {
            return;
        }
        let properties = schema["properties"].as_object().into_iter().flatten();
        let tags = properties.filter_map(|(name, it)| Some((name, it.get("const")?.clone())));
        let tags = merge(beside[0].clone(), tags.collect());
        let own = [tags.clone(), merge(beside[1].clone(), self.own_sample(schema, 0))];
        if let Some(target) = reference(schema) {
            self.visit(target.into(), paths, rivals, &own);
        }
        for union in ["anyOf", "oneOf", "allOf"] {
            for place in 0..list(&schema[union]).len() {
                let others = list(&schema["allOf"]).iter().enumerate();
                let others = others.filter(|it| (union, it.0) != ("allOf", place));
                let all = others.map(|it| self.sample(it.1, 0)).fold(own[1].clone(), merge);
                let rivals = match union {
                    "anyOf" => &rivals.of_variant(list(&schema[union]), place),
                    _ => rivals,
                };
                self.visit(
                    format!("{pointer}/{union}/{place}"),
                    paths,
                    rivals,
                    &[tags.clone(), all],
                );
            }
        }
        let is_described =
            ["format", "const", "enum", "maxLength"].iter().any(|it| schema.get(it).is_some());
        let with = &|part: &[u8]| (paths.clone(), part.to_vec());
        if kinds(schema).iter().any(|kind| kind == "string")
            && !is_described
            && let Some(expected) =
                self.expected(&Place { pointer: &pointer, rivals, is_key: false, with })
        {
            self.notes.push((pointer.clone(), "format", expected.into()));
        }
        if kinds(schema).iter().any(|kind| kind == "object") {
            let all = merge(beside[1].clone(), self.sample(schema, 0));
            self.visit_members(&pointer, schema, paths, rivals, &[tags, all]);
        }

        let then = |more: &[&[u8]]| {
            paths.clone().map(|path| Path { before: [path.before, more.concat()].concat(), ..path })
        };
        let mut earlier = Vec::new();
        for (place, item) in list(&schema["prefixItems"]).iter().enumerate() {
            let paths = past_samples(then(&[&head(ARRAY, place + 1), &earlier]), place > 0);
            self.visit(
                format!("{pointer}/prefixItems/{place}"),
                &paths,
                &rivals.of_item(place),
                &Default::default(),
            );
            earlier.extend(encode(&self.taken_sample(item, &paths[1])));
        }
        self.visit(
            format!("{pointer}/items"),
            &then(&[&head(ARRAY, 1)]),
            &rivals.of_item(0),
            &Default::default(),
        );
    }

    fn visit_members(
        &mut self,
        pointer: &str,
        schema: &Value,
        paths: &Paths,
        rivals: &Rivals<'a>,
        beside: &[Value; 2],
    ) {
        let encoded = beside.each_ref().map(|members| {
            let members = members.as_object().into_iter().flatten();
            members
                .map(|(name, it)| (name, [encode(name), encode(it)].concat()))
                .collect::<Vec<_>>()
        });
        // The member that is tried comes after the tags, but before members that may be refused.
        let with_key = |key: &[u8]| {
            [0, 1].map(|which| {
                let others = encoded[which].iter().filter(|(name, _)| key != encode(name));
                let others: Vec<_> = others.map(|(_, bytes)| &bytes[..]).collect();
                let (head, mut sides) = (head(MAP, others.len() + 1), [Vec::new(), Vec::new()]);
                sides[which] = others.concat();
                let Path { before, after, has_samples } = &paths[which];
                let before = [&before[..], &head, &sides[0], key].concat();
                Path { before, after: [&sides[1][..], after].concat(), has_samples: *has_samples }
            })
        };
        let up_to = |key: &Value| with_key(&encode(key));
        let has_rest = schema.get("additionalProperties").is_some_and(|rest| *rest != false);
        let (mut key, mut others) = (json!("1"), self.keys);
        let with = &|key: &[u8]| (with_key(key), encode(&()));
        if (has_rest || schema.get("patternProperties").is_some())
            && let Some(keys) = self
                .keys(&Place { pointer, rivals: &rivals.of_key(), is_key: true, with }, has_rest)
        {
            key = unreadable::text(&keys);
            others = if keys["enum"].is_array() { &[] } else { others };
            self.notes.push((pointer.into(), "x-keys", self.with_parts(keys, &with_key)));
        }
        // Null is the wrong shape for most values, so an objection is the key's.
        let is_taken = |key: &&Value| {
            up_to(key).iter().all(|path| self.attempt(path, &encode(&())).objections.is_empty())
        };
        if has_rest || schema.get("patternProperties").is_some() {
            let taken = [&key].into_iter().chain(others).find(is_taken).cloned();
            key = taken.unwrap_or(key);
            // An enum around the map minds a wrong map too. One that is its key minds only a wrong key.
            let (all, around) = (self.unmatched(&up_to(&json!(0.5))), self.unmatched(paths));
            if let Some(refusal) = all.difference(&around).find_map(|it| overlap::as_key(it)) {
                panic!("{refusal}");
            }
        }
        let mut visit = |part: String, key: &Value| {
            let rivals = rivals.of_member(key.as_str().unwrap_or_default());
            let paths = past_samples(up_to(key), !part.starts_with("properties/"));
            self.visit(format!("{pointer}/{part}"), &paths, &rivals, &Default::default());
        };
        let members = |keyword| schema[keyword].as_object().into_iter().flatten();
        let escape = |name: &str| name.replace('~', "~0").replace('/', "~1");
        members("properties")
            .for_each(|(name, _)| visit(format!("properties/{}", escape(name)), &json!(name)));
        members("patternProperties")
            .for_each(|(it, _)| visit(format!("patternProperties/{}", escape(it)), &key));
        visit("additionalProperties".into(), &key);
    }

    /// Gives the decoder a value with these bytes at the end of a path.
    fn attempt(&self, path: &Path, part: &[u8]) -> Attempt {
        OVERHEARD.set(Some(Vec::new()));
        examples::take_objections();
        let complaint = (self.complain)(&[&path.before, part, &path.after].concat());
        let mut overheard = OVERHEARD.take().unwrap_or_default();
        let names = overheard.iter().filter_map(|it| it.strip_prefix(UNMATCHED));
        let unmatched = names.map(str::to_owned).collect();
        overheard.retain(|it| !it.starts_with(UNMATCHED));
        Attempt { complaint, overheard, unmatched, objections: examples::take_objections() }
    }

    /// The untagged enums that find no variant for a value that no type takes.
    fn unmatched(&self, paths: &Paths) -> BTreeSet<String> {
        paths.iter().flat_map(|path| self.attempt(path, &NO_VALUE).unmatched).collect()
    }

    /// A sample that no variant objects to at the end of a path, if there is one.
    fn taken_sample(&self, schema: &Value, path: &Path) -> Value {
        let own = self.sample(schema, 0);
        let is_free = Form::all(self.root, schema).iter().all(|it| it.constants().is_none());
        let others = self.keys.iter().filter(|it| is_free && own.is_string() && it.is_string());
        let is_taken = |it: &&Value| self.attempt(path, &encode(it)).objections.is_empty();
        [&own].into_iter().chain(others).find(is_taken).unwrap_or(&own).clone()
    }

    /// A value that a schema probably takes.
    fn sample(&self, schema: &Value, depth: u32) -> Value {
        if depth == DEPTH_MAX {
            return Value::Null;
        }
        if let Some(example) = schema["examples"].get(0) {
            return example.clone();
        }
        let target = reference(schema).and_then(|target| self.root.pointer(target));
        let variant = list(&schema["anyOf"]).last().or(schema["oneOf"].get(0));
        let parts = target.into_iter().chain(variant).chain(list(&schema["allOf"]));
        parts.map(|it| self.sample(it, depth + 1)).fold(self.own_sample(schema, depth), merge)
    }

    /// The same for what it says by itself.
    fn own_sample(&self, schema: &Value, depth: u32) -> Value {
        let sample = |schema| self.sample(schema, depth + 1);
        if let Some(constant) = schema.get("const").or(schema["enum"].get(0)) {
            return constant.clone();
        }
        match kinds(schema).last().and_then(Value::as_str) {
            Some("boolean") => json!(false),
            Some("integer" | "number") => json!(1),
            Some("string") => unreadable::text(schema),
            Some("array") => {
                let least = schema["minItems"].as_u64().unwrap_or(0).min(32) as usize;
                let rest = schema.get("items").into_iter().cycle().take(least);
                list(&schema["prefixItems"]).iter().chain(rest).map(sample).collect()
            }
            Some("object") => {
                let names = list(&schema["required"]).iter().filter_map(Value::as_str);
                names.map(|name| (name, sample(&schema["properties"][name]))).collect()
            }
            _ => Value::Null,
        }
    }
}

fn past_samples(paths: Paths, has_more: bool) -> Paths {
    paths.map(|path| Path { has_samples: path.has_samples || has_more, ..path })
}

/// The members of both, or else the later value.
fn merge(one: Value, other: Value) -> Value {
    match (one, other) {
        (Value::Object(one), Value::Object(other)) => one.into_iter().chain(other).collect(),
        (one, Value::Null) => one,
        (_, other) => other,
    }
}

fn head(first: u8, length: usize) -> Vec<u8> {
    [&[first][..], &(length as u32).to_be_bytes()].concat()
}

fn reference(schema: &Value) -> Option<&str> {
    schema["$ref"].as_str()?.strip_prefix('#')
}

fn kinds(schema: &Value) -> &[Value] {
    schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), |all| all)
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], |all| all)
}

#[cfg(test)]
mod tests;
