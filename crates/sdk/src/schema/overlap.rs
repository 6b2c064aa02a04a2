//! Finds an untagged enum without `#[data]` that has two variants with a value in common.
//!
//! Such an enum does not say which variant it writes, so nothing could tell that a value comes back as another.
//! Its variants must therefore be shown to be apart. Whatever is in doubt counts as a value in common.
//! No schema shows an `alias`, so the names of fields and of variants keep nothing apart.

use std::cell::RefCell;
use std::collections::BTreeSet;

use schemars::Schema;
use serde_json::{Value, json};

use super::{Form, list};

/// On the variants of an enum that says which one it writes. It is taken off before anybody else sees the schema.
const MARK: &str = "x-noted";
const ADVICE: &str = "and nothing would notice: put `#[crankworks::data]` on the enum in place of its derives, \
                      or give it a `tag`";
/// Variants that differ only deeper down, or after more comparisons, are in doubt.
const DEPTH_MAX: u32 = 8;
const STEPS_MAX: u32 = 2_000;

thread_local! {
    /// The names of those enums. A map's schema leaves out that of its keys, and so their marks.
    static NOTED: RefCell<BTreeSet<&'static str>> = const { RefCell::new(BTreeSet::new()) };
}

/// Hears from `#[data]` that this is the schema of an enum that says which variant it writes.
pub fn mark_variants(schema: &mut Schema, name: &'static str) {
    NOTED.with_borrow_mut(|all| all.insert(name));
    let variants = schema.get_mut("anyOf").and_then(Value::as_array_mut).into_iter().flatten();
    variants
        .filter_map(Value::as_object_mut)
        .for_each(|it| _ = it.insert(MARK.into(), json!(true)));
}

/// Says what to change, if there is such an enum, and takes the marks off.
pub fn find(root: &mut Value) -> Option<String> {
    let refusal = within(root, root, root["title"].as_str().unwrap_or_default());
    unmark(root);
    refusal
}

/// Says what to change, unless this untagged enum may be a map's key. No schema shows the variants of a key.
pub fn as_key(name: &str) -> Option<String> {
    (!NOTED.with_borrow(|all| all.contains(name))).then(|| {
        format!("serde could read a key of the untagged enum `{name}` as another variant, {ADVICE}")
    })
}

/// Drops the names that were noted for a schema that is not checked.
pub fn forget() {
    NOTED.take();
}

fn unmark(value: &mut Value) {
    match value {
        Value::Array(all) => all.iter_mut().for_each(unmark),
        Value::Object(all) => {
            all.retain(|keyword, it| keyword != MARK || *it != true);
            all.values_mut().for_each(unmark);
        }
        _ => {}
    }
}

fn within(root: &Value, schema: &Value, name: &str) -> Option<String> {
    let variants = list(&schema["anyOf"]);
    // An `Option` has an encoding of its own, and an empty schema is the `None` of a flattened one.
    let is_option =
        matches!(variants, [some, none] if none["type"] == "null" && some["type"].is_null());
    if !is_option && !variants.iter().any(|it| it[MARK] == true) {
        for (place, later) in variants.iter().enumerate().filter(|(_, it)| **it != json!({})) {
            let may_take = |earlier| Search { root, steps: 0 }.may_take(earlier, later, 0);
            if let Some(earlier) = variants[..place].iter().position(may_take) {
                return Some(format!(
                    "serde could read a value of variant {} of the untagged enum in `{name}` as its variant {}, {ADVICE}",
                    place + 1,
                    earlier + 1
                ));
            }
        }
    }
    let named = |word| schema[word].as_object().into_iter().flatten();
    let members = named("properties").chain(named("patternProperties")).map(|(_, it)| it);
    let lists = ["anyOf", "oneOf", "allOf", "prefixItems"].map(|word| list(&schema[word]));
    let rest = ["items", "additionalProperties", "unevaluatedProperties"].map(|it| schema.get(it));
    let parts = members.chain(lists.into_iter().flatten()).chain(rest.into_iter().flatten());
    let definitions = named("$defs").map(|(name, it)| (name.as_str(), it));
    parts.map(|it| (name, it)).chain(definitions).find_map(|(name, it)| within(root, it, name))
}

struct Search<'a> {
    root: &'a Value,
    steps: u32,
}

impl Search<'_> {
    /// Whether the type of one schema may read some value that the type of another writes.
    fn may_take(&mut self, reader: &Value, writer: &Value, depth: u32) -> bool {
        self.steps += u32::from(depth > 1);
        if depth == DEPTH_MAX || self.steps > STEPS_MAX {
            return true;
        }
        let (readers, writers) = (Form::all(self.root, reader), Form::all(self.root, writer));
        readers.iter().any(|one| writers.iter().any(|it| self.form_takes(one, it, depth + 1)))
    }

    fn form_takes(&mut self, reader: &Form<'_>, writer: &Form<'_>, depth: u32) -> bool {
        let are = |read, written| reader.may_be(read) && writer.may_be(written);
        let share_a_constant = match (reader.constants(), writer.constants()) {
            (Some(some), Some(others)) => {
                some.iter().any(|it| it.is_string() || others.contains(it))
            }
            _ => true,
        };
        let formats = [reader, writer].map(|it| it.get("format").as_str().unwrap_or_default());
        let are_other_addresses = matches!(formats, ["ipv4", "ipv6"] | ["ipv6", "ipv4"]);
        let is_scalar = ["null", "boolean", "integer", "number"].iter().any(|it| are(it, it))
            || are("number", "integer")
            || are("string", "string") && !are_other_addresses;
        is_scalar && share_a_constant
            || are("array", "array") && self.takes_items(reader, writer, depth)
            || are("object", "object") && self.takes_members(reader, writer, depth)
            || are("object", "array") && self.takes_as_fields(reader, writer, depth)
            || are("string", "object") && self.takes_as_variant(reader, writer, depth)
    }

    fn takes_items(&mut self, reader: &Form<'_>, writer: &Form<'_>, depth: u32) -> bool {
        let (read, written) = (reader.lengths(), writer.lengths());
        let least = read[0].max(written[0]);
        least <= read[1].min(written[1])
            && (0..least.min(32) as usize)
                .all(|at| self.may_take(reader.item(at), writer.item(at), depth))
    }

    fn takes_members(&mut self, reader: &Form<'_>, writer: &Form<'_>, depth: u32) -> bool {
        // A map may have any name for a key, or a number that stands for a field's place.
        let is_given = |name| {
            let read = reader.property(name).unwrap_or(&Value::Null);
            let unknown = writer.properties().filter(|it| reader.property(it.0).is_none());
            let others = unknown.map(|it| it.1).chain(writer.others().map(|it| it.1));
            let mut written = writer.property(name).into_iter().chain(others);
            written.any(|it| self.takes_field(read, it, depth))
        };
        let has_spare = reader.properties().any(|it| writer.required().all(|name| name != it.0));
        reader.required().all(is_given)
            && writer.required().all(|name| {
                let written = writer.property(name).unwrap_or(&Value::Null);
                match reader.property(name) {
                    Some(read) => self.takes_field(read, written, depth),
                    None if reader.others().next().is_none() => {
                        *reader.get("additionalProperties") != false || has_spare
                    }
                    None => {
                        has_spare || reader.others().any(|it| self.may_take(it.1, written, depth))
                    }
                }
            })
    }

    /// Serde reads a struct, though not a map, from a list of its fields.
    fn takes_as_fields(&mut self, reader: &Form<'_>, writer: &Form<'_>, depth: u32) -> bool {
        let places = list(writer.get("prefixItems")).len().max(1);
        reader.others().next().is_none()
            && reader.required().all(|name| {
                let read = reader.property(name).unwrap_or(&Value::Null);
                (0..places).any(|at| self.takes_field(read, writer.item(at), depth))
            })
    }

    /// A tag may also be the number of its variant.
    fn takes_field(&mut self, read: &Value, written: &Value, depth: u32) -> bool {
        self.may_take(read, written, depth)
            || read["const"].is_string()
                && self.may_take(&json!({"type": "integer"}), written, depth)
    }

    /// Serde reads `{"Buy": null}` as the variant `Buy`.
    fn takes_as_variant(&mut self, reader: &Form<'_>, writer: &Form<'_>, depth: u32) -> bool {
        let mut written = writer.properties().map(|it| it.1).chain(writer.others().map(|it| it.1));
        reader.constants().is_some()
            && written.any(|it| self.may_take(&json!({"type": "null"}), it, depth))
    }
}
