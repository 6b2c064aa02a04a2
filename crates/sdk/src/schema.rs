//! A type's JSON Schema, with what the deploy check needs and `schemars` leaves out.
//!
//! `schemars` gives a map the same schema whether its keys are `u16` or `u64`, and a `SocketAddr` that of any string.
//! The type's decoder knows better. So it is given a value with a fraction in the place of each key and each
//! string, and its complaint says what it expects there. That sees through aliases and wrappers alike.
//! An untagged enum drops the complaints of its variants, so those are overheard as they are made.
//! What comes before such a place must be taken by the decoder, so it is made of [`examples`].
//!
//! A type that would not come back as it went is refused here, so its module can be neither deployed nor tested.

mod examples;
mod flattened;
mod forms;
mod overlap;
#[cfg(test)]
mod refusals;
mod shadowed;
mod unreadable;

use std::cell::Cell;
use std::collections::BTreeSet;

use schemars::{JsonSchema, Schema};
use serde::de::Expected;
use serde_json::{Value, json};

pub use self::examples::{find_example, overhear_objection};
pub use self::flattened::Flattened;
pub use self::forms::Form;
pub use self::overlap::mark_variants;
use crate::encoding::{Data, decode, encode};

/// The first bytes of CBOR's arrays and maps whose length is in the next four.
const ARRAY: u8 = 0x9a;
const MAP: u8 = 0xba;
/// Samples of types that hold themselves are cut off here.
const DEPTH_MAX: u32 = 16;
/// What serde expects where it reads the name of a field.
const FIELD: &str = "field identifier";
/// A key that no enum has.
const NO_VARIANT: &str = "(no variant)";
/// Bytes that are no text.
const NO_VALUE: [u8; 2] = [0x41, 0xff];
/// What serde says before the name of an untagged enum that finds no variant.
const UNMATCHED: &str = "data did not match any variant of untagged enum ";

/// What an untagged enum's variants may expect in some place, other than a string or a key.
const NO_STRINGS: [&str; 7] =
    ["a boolean", "a map", "a sequence", "a tuple", "an array", "struct ", "unit"];

thread_local! {
    /// While a decoder is being tried: all that it has expected in place of a fraction.
    static OVERHEARD: Cell<Option<BTreeSet<String>>> = const { Cell::new(None) };
}

/// Notes what a decoder expected in place of a fraction, if one is being tried.
pub fn overhear(expected: &dyn Expected) {
    let mut overheard = OVERHEARD.take();
    overheard.iter_mut().for_each(|all| _ = all.insert(expected.to_string()));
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
    overlap::forget();
    root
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
        probe.visit(String::new(), &Default::default(), &Default::default());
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
}

/// Two ways to the same part. The first has no other members than tags. The second
/// has all that are required, since serde looks at nothing flattened without them, but its samples may be refused.
type Paths = [Path; 2];

/// What a decoder made of a value.
struct Attempt {
    complaint: Option<String>,
    overheard: BTreeSet<String>,
    /// The names of the untagged enums that found no variant.
    unmatched: BTreeSet<String>,
    /// What a type said against a part that has the right shape.
    objection: Option<String>,
}

impl Probe<'_> {
    /// `beside` has the members that are in the same object as those of this part: its tags, and all of them.
    fn visit(&mut self, pointer: String, paths: &Paths, beside: &[Value; 2]) {
        let Some(schema) = self.root.pointer(&pointer) else { return };
        if !self.seen.insert(pointer.clone()) {
            return;
        }
        let properties = schema["properties"].as_object().into_iter().flatten();
        let tags = properties.filter_map(|(name, it)| Some((name, it.get("const")?.clone())));
        let tags = merge(beside[0].clone(), tags.collect());
        let own = [tags.clone(), merge(beside[1].clone(), self.own_sample(schema, 0))];
        if let Some(target) = reference(schema) {
            self.visit(target.into(), paths, &own);
        }
        for union in ["anyOf", "oneOf", "allOf"] {
            for place in 0..list(&schema[union]).len() {
                let others = list(&schema["allOf"]).iter().enumerate();
                let others = others.filter(|it| (union, it.0) != ("allOf", place));
                let all = others.map(|it| self.sample(it.1, 0)).fold(own[1].clone(), merge);
                self.visit(format!("{pointer}/{union}/{place}"), paths, &[tags.clone(), all]);
            }
        }
        let is_described =
            ["format", "const", "enum", "maxLength"].iter().any(|it| schema.get(it).is_some());
        if kinds(schema).iter().any(|kind| kind == "string")
            && !is_described
            && let Some(expected) = self.expected(&pointer, paths, &encode(&0.5), false)
        {
            self.notes.push((pointer.clone(), "format", expected.into()));
        }
        if kinds(schema).iter().any(|kind| kind == "object") {
            let all = merge(beside[1].clone(), self.sample(schema, 0));
            self.visit_members(&pointer, schema, paths, &[tags, all]);
        }

        let then = |more: &[&[u8]]| {
            paths.clone().map(|path| Path { before: [path.before, more.concat()].concat(), ..path })
        };
        let mut earlier = Vec::new();
        for (place, item) in list(&schema["prefixItems"]).iter().enumerate() {
            let paths = then(&[&head(ARRAY, place + 1), &earlier]);
            self.visit(format!("{pointer}/prefixItems/{place}"), &paths, &Default::default());
            earlier.extend(encode(&self.sample(item, 0)));
        }
        self.visit(format!("{pointer}/items"), &then(&[&head(ARRAY, 1)]), &Default::default());
    }

    fn visit_members(&mut self, pointer: &str, schema: &Value, paths: &Paths, beside: &[Value; 2]) {
        let encoded = beside.each_ref().map(|members| {
            let members = members.as_object().into_iter().flatten();
            members
                .map(|(name, it)| (name, [encode(name), encode(it)].concat()))
                .collect::<Vec<_>>()
        });
        // The member that is tried comes after the tags, but before members that may be refused.
        let up_to = |key: &Value| {
            [0, 1].map(|which| {
                let others = encoded[which].iter().filter(|(name, _)| key != *name);
                let others: Vec<_> = others.map(|(_, bytes)| &bytes[..]).collect();
                let (head, mut sides) = (head(MAP, others.len() + 1), [Vec::new(), Vec::new()]);
                sides[which] = others.concat();
                let Path { before, after } = &paths[which];
                let before = [&before[..], &head, &sides[0], &encode(key)].concat();
                Path { before, after: [&sides[1][..], after].concat() }
            })
        };
        let has_rest = schema.get("additionalProperties").is_some_and(|rest| *rest != false);
        let mut key = json!("1");
        let expected = || self.expected(pointer, &up_to(&json!(0.5)), &encode(&()), true);
        let variants = || up_to(&json!(NO_VARIANT)).iter().find_map(|path| self.variants(path));
        if (has_rest || schema.get("patternProperties").is_some())
            && let Some(keys) =
                has_rest.then(variants).flatten().or_else(|| expected().map(|it| key_schema(&it)))
        {
            key = unreadable::text(&keys);
            self.notes.push((pointer.into(), "x-keys", keys));
        }
        // Null is the wrong shape for most values, so an objection is the key's.
        let is_taken = |key: &&Value| {
            up_to(key).iter().all(|path| self.attempt(path, &encode(&())).objection.is_none())
        };
        if has_rest || schema.get("patternProperties").is_some() {
            let taken = [&key].into_iter().chain(self.keys).find(is_taken).cloned();
            key = taken.unwrap_or(key);
            // An enum around the map minds a wrong map too. One that is its key minds only a wrong key.
            let (all, around) = (self.unmatched(&up_to(&json!(0.5))), self.unmatched(paths));
            if let Some(refusal) = all.difference(&around).find_map(|it| overlap::as_key(it)) {
                panic!("{refusal}");
            }
        }
        let mut visit = |part: String, key: &Value| {
            self.visit(format!("{pointer}/{part}"), &up_to(key), &Default::default());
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
        OVERHEARD.set(Some(BTreeSet::new()));
        examples::take_objection();
        let complaint = (self.complain)(&[&path.before, part, &path.after].concat());
        let mut overheard = OVERHEARD.take().unwrap_or_default();
        let names = overheard.iter().filter_map(|it| it.strip_prefix(UNMATCHED));
        let unmatched = names.map(str::to_owned).collect();
        overheard.retain(|it| !it.starts_with(UNMATCHED));
        Attempt { complaint, overheard, unmatched, objection: examples::take_objection() }
    }

    /// The untagged enums that find no variant for a value that no type takes.
    fn unmatched(&self, paths: &Paths) -> BTreeSet<String> {
        paths.iter().flat_map(|path| self.attempt(path, &NO_VALUE).unmatched).collect()
    }

    /// The schema of the key with which a path ends, if that is to be a variant. `schemars` leaves out those with descriptions.
    fn variants(&self, path: &Path) -> Option<Value> {
        let overheard = self.attempt(path, &encode(&())).overheard;
        let lists = overheard.iter().filter_map(|it| it.split_once(NO_VARIANT));
        let names: Vec<_> = lists.flat_map(|it| it.1.split('`').skip(2).step_by(2)).collect();
        (!names.is_empty()).then(|| json!({"type": "string", "enum": names}))
    }

    /// What the decoder wants in place of the fraction in a value, if it says so and any string will not do.
    fn expected(&self, pointer: &str, paths: &Paths, end: &[u8], is_key: bool) -> Option<String> {
        let mut obstacle = None;
        let mut trials = paths.iter().map(|path| {
            let Attempt { complaint, mut overheard, objection, .. } = self.attempt(path, end);
            obstacle = objection.or(obstacle.take());
            // The keys of a flattened map are first read as names of fields.
            overheard.retain(|it| !(is_key && it == FIELD));
            let is_telling =
                |it: &String| it.contains("floating") && !(is_key && it.contains(FIELD));
            (complaint.filter(is_telling), overheard)
        });
        let Some((complaint, overheard)) = trials.find(|it| it.0.is_some() || !it.1.is_empty())
        else {
            self.hidden.set(Some(format!(
                "upgrades of `{}` could not be checked at `#{pointer}`, since a made-up value before it is refused \
                 ({}): give the type or the field that says so an example that it takes, as in \
                 `#[schemars(example = &\"USD\")]`. A map's key needs `#[crankworks::data]` and `try_from` for that",
                self.root["title"].as_str().unwrap_or_default(),
                obstacle?
            )));
            return None;
        };
        // The names of an author's own types must make no difference.
        let is_plain =
            |it: &str| it == "a string" || it.starts_with("enum ") || it.ends_with(" identifier");
        if let Some(complaint) = complaint {
            let (_, rest) = complaint.rsplit_once("expected ")?;
            let expected = rest.split_once(", found").map_or(rest, |(expected, _)| expected);
            return (!is_plain(expected)).then(|| expected.to_owned());
        }
        // Nothing says which variant has expected what, so all that may be meant is named.
        (is_key || !overheard.contains("a string")).then_some(())?;
        let is_number = |it: &str| key_schema(it)["type"] == "integer" || it.ends_with("size");
        let meant = overheard.into_iter().filter(|it| {
            !is_plain(it)
                && (is_key || !is_number(it))
                && !NO_STRINGS.iter().any(|other| it.contains(other))
        });
        meant.reduce(|all, next| format!("{all} or {next}"))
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

/// The members of both, or else the later value.
fn merge(one: Value, other: Value) -> Value {
    match (one, other) {
        (Value::Object(one), Value::Object(other)) => one.into_iter().chain(other).collect(),
        (one, Value::Null) => one,
        (_, other) => other,
    }
}

fn key_schema(expected: &str) -> Value {
    match expected.split_at_checked(1).filter(|(_, bits)| bits.parse::<u8>().is_ok()) {
        Some(("u", bits)) => {
            json!({"type": "integer", "format": format!("uint{bits}"), "minimum": 0})
        }
        Some(("i", bits)) => json!({"type": "integer", "format": format!("int{bits}")}),
        _ => json!({"type": "string", "format": expected}),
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
