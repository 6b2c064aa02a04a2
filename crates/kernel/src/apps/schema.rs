//! How two JSON Schemas differ.
//!
//! One question is asked, in one direction or both: does every value that a *writer* may produce fit what a
//! *reader* takes? That is too hard in general, so this knows the keywords that the SDKs emit, and wants any
//! other to be equal. It may thus refuse a change that is safe. A writer is taken to produce no property that it
//! does not name. Titles, descriptions and the names of definitions make no difference.

use std::collections::BTreeSet;
use std::ptr;

use serde_json::Value;

/// Schemas that refer to themselves are followed no deeper, and none takes more steps.
const DEPTH_MAX: usize = 100;
const STEPS_MAX: u32 = 100_000;

/// The SDKs' keyword for the schema of a map's keys, where they are not just any text.
const KEYS: &str = "x-keys";
const ANNOTATIONS: [&str; 11] = [
    "$schema",
    "$id",
    "$defs",
    "definitions",
    "$comment",
    "title",
    "description",
    "default",
    "examples",
    "deprecated",
    "format",
];
const UNDERSTOOD: [&str; 17] = [
    KEYS,
    "type",
    "const",
    "enum",
    "properties",
    "required",
    "additionalProperties",
    "items",
    "prefixItems",
    "minimum",
    "maximum",
    "minItems",
    "maxItems",
    "minLength",
    "maxLength",
    "anyOf",
    "oneOf",
];
static ANYTHING: Value = Value::Bool(true);

/// What is wanted of the new schema.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    /// It takes all that the old one did, and ignores no property of it.
    NoNarrower,
    /// The old one takes all that it does.
    NoWider,
    /// That, and it names every property that the old one does.
    NoWiderAndWhole,
    /// Each takes all that the other does, and ignores no property of it.
    Same,
}

/// Each way in which `new` falls short, as ` at .a.b: was .., is now ..`.
pub(super) fn differences(old: &str, new: &str, demand: Demand) -> impl Iterator<Item = String> {
    let mut found = BTreeSet::new();
    match [old, new].map(serde_json::from_str::<Value>) {
        _ if old == new => {}
        [Ok(old), Ok(new)] => {
            let directions: &[bool] = match demand {
                Demand::NoNarrower => &[true],
                Demand::NoWider | Demand::NoWiderAndWhole => &[false],
                Demand::Same => &[true, false],
            };
            for &old_writes in directions {
                let roots = if old_writes { [&old, &new] } else { [&new, &old] };
                let mut search = Search { roots, old_writes, demand, open: Vec::new(), steps: 0 };
                found.extend(search.compare(roots[0], roots[1], ""));
            }
        }
        _ => _ = found.insert(": a schema that is not JSON has changed".to_owned()),
    }
    found.into_iter()
}

struct Search<'a> {
    /// The writer's document and the reader's.
    roots: [&'a Value; 2],
    old_writes: bool,
    demand: Demand,
    /// The pairs under way. To meet one again is to have found no difference on the way round.
    open: Vec<[&'a Value; 2]>,
    steps: u32,
}

/// One of the alternatives that a schema allows.
#[derive(Clone, Copy)]
struct Case<'a> {
    schema: &'a Value,
    /// Nothing if any will do.
    kind: Option<&'a str>,
    constant: Option<&'a Value>,
}

impl<'a> Search<'a> {
    fn compare(&mut self, written: &'a Value, read: &'a Value, path: &str) -> Vec<String> {
        if self.open.iter().any(|[one, other]| ptr::eq(*one, written) && ptr::eq(*other, read)) {
            return Vec::new();
        }
        let (mut writes, mut reads) = (Vec::new(), Vec::new());
        let is_listed = self.list_cases(0, written, 0, &mut writes).is_some()
            && self.list_cases(1, read, 0, &mut reads).is_some();
        if !is_listed || self.open.len() >= DEPTH_MAX {
            return vec![format!("{}: the schemas are too intricate to compare", at(path))];
        }
        self.open.push([written, read]);
        let mut found = Vec::new();
        for write in &writes {
            let alike = reads.iter().filter(|read| read.may_take(write));
            let nearest = alike.map(|read| self.compare_cases(*write, *read, path));
            found.extend(
                nearest.min_by_key(Vec::len).unwrap_or_else(|| {
                    vec![self.change(path, &describe(&writes), &describe(&reads))]
                }),
            );
        }
        self.open.pop();
        found
    }

    fn compare_cases(&mut self, write: Case<'a>, read: Case<'a>, path: &str) -> Vec<String> {
        let mut found = Vec::new();
        let keywords = read.schema.as_object().into_iter().flatten();
        for (keyword, value) in keywords.filter(|(keyword, _)| !is_known(keyword)) {
            if write.schema.get(keyword) != Some(value) || value.to_string().contains("$ref") {
                found.push(format!("{}: its `{keyword}` cannot be shown to agree", at(path)));
            }
        }
        let ([least, most], [floor, ceiling]) = (write.bounds(), read.bounds());
        if read.kind.is_some() && (least < floor || most > ceiling || !read.has_format_for(&write))
        {
            found.push(self.change(path, &write.describe(), &read.describe()));
        }
        match read.kind {
            Some("object") => self.compare_objects(write.schema, read.schema, path, &mut found),
            Some("array") => {
                let length = |case: Case<'_>| list(&case.schema["prefixItems"]).len();
                let item = |case: Case<'a>, place: usize| {
                    let item = case.schema["prefixItems"].get(place);
                    item.or(case.schema.get("items")).unwrap_or(&ANYTHING)
                };
                let fixed = length(write).max(length(read));
                for place in (0..=fixed).filter(|place| (*place as i128) < most) {
                    let path = if place < fixed {
                        format!("{path}[{place}]")
                    } else {
                        format!("{path}[]")
                    };
                    found.extend(self.compare(item(write, place), item(read, place), &path));
                }
            }
            _ => {}
        }
        found
    }

    fn compare_objects(
        &mut self,
        write: &'a Value,
        read: &'a Value,
        path: &str,
        found: &mut Vec<String>,
    ) {
        let property = |schema: &'a Value, name: &str| schema["properties"].get(name);
        let requires =
            |schema: &Value, name: &str| list(&schema["required"]).iter().any(|it| it == name);
        let presence = |schema, name| match (requires(schema, name), property(schema, name)) {
            (true, _) => "required",
            (false, Some(_)) => "optional",
            (false, None) => "absent",
        };
        let is_strict = matches!(self.demand, Demand::NoNarrower | Demand::Same);
        if let Some(keys) = read.get(KEYS) {
            let written = write.get(KEYS).unwrap_or(&ANYTHING);
            found.extend(self.compare(written, keys, &format!("{path}.<key>")));
        }
        let [written_rest, read_rest] = [write, read].map(|it| it.get("additionalProperties"));
        let named = [write, read].into_iter().filter_map(|it| it["properties"].as_object());
        let required = list(&read["required"]).iter().filter_map(Value::as_str);
        let names = named.flat_map(|it| it.keys().map(String::as_str)).chain(required);
        for name in names.collect::<BTreeSet<_>>() {
            let (path, written) = (format!("{path}.{name}"), property(write, name));
            let taken = property(read, name).or(read_rest);
            let is_unwanted = taken.map_or(is_strict, |taken| *taken == false);
            if (requires(read, name) && !requires(write, name))
                || (written.is_some() && is_unwanted)
                || (written.is_none() && self.demand == Demand::NoWiderAndWhole)
            {
                found.push(self.change(&path, presence(write, name), presence(read, name)));
            } else if let (Some(written), Some(taken)) = (written.or(written_rest), taken) {
                found.extend(self.compare(written, taken, &path));
            }
        }
        // A reader that has patterns of its own has been required to have the same ones.
        if let (None, Some(taken)) = (read.get("patternProperties"), read_rest) {
            for written in
                write["patternProperties"].as_object().into_iter().flat_map(|it| it.values())
            {
                found.extend(self.compare(written, taken, &format!("{path}.*")));
            }
        }
        let is_map = |it: &Value| it.get("patternProperties").is_some();
        match (written_rest.filter(|rest| **rest != false), read_rest) {
            (Some(written), Some(taken)) => {
                found.extend(self.compare(written, taken, &format!("{path}.*")))
            }
            (rest, None) if is_strict && (rest.is_some() || is_map(write)) && !is_map(read) => {
                found.push(self.change(path, "a map", "a record"));
            }
            _ => {}
        }
    }

    /// Follows references, and spreads out unions, lists of types and enums. Fails if that is too much work.
    fn list_cases(
        &mut self,
        side: usize,
        schema: &'a Value,
        depth: usize,
        cases: &mut Vec<Case<'a>>,
    ) -> Option<()> {
        self.steps = self.steps.saturating_add(1 + list(&schema["enum"]).len() as u32);
        (self.steps < STEPS_MAX && depth < DEPTH_MAX).then_some(())?;
        let keywords = || schema.as_object().into_iter().flat_map(|it| it.keys());
        let is_only = |keyword| keywords().all(|it| it == keyword || ANNOTATIONS.contains(&&**it));
        if let Some(reference) = schema["$ref"].as_str().filter(|_| is_only("$ref")) {
            let target = self.roots[side].pointer(reference.strip_prefix('#')?)?;
            return self.list_cases(side, target, depth + 1, cases);
        }
        if let Some(union) = ["anyOf", "oneOf"].into_iter().find(|it| schema.get(it).is_some()) {
            // Keywords beside a union hold for each of its members, which is more than this knows.
            is_only(union).then_some(())?;
            let mut members = list(&schema[union]).iter();
            return members.try_for_each(|member| self.list_cases(side, member, depth + 1, cases));
        }
        schema.get("$ref").is_none().then_some(())?;
        let constants = schema.get("const").map_or(list(&schema["enum"]), std::slice::from_ref);
        let kinds =
            schema.get("type").map(|it| it.as_array().map_or(std::slice::from_ref(it), |all| all));
        if !constants.is_empty() {
            let case = |it| Case { schema, kind: Some(kind_of(it)), constant: Some(it) };
            cases.extend(constants.iter().map(case));
        } else if let Some(kinds) = kinds {
            cases.extend(kinds.iter().map(|it| Case { schema, kind: it.as_str(), constant: None }));
        } else if *schema != false {
            cases.push(Case { schema, kind: None, constant: None });
        }
        Some(())
    }

    fn change(&self, path: &str, written: &str, read: &str) -> String {
        let (old, new) = if self.old_writes { (written, read) } else { (read, written) };
        format!("{}: was {old}, is now {new}", at(path))
    }
}

impl Case<'_> {
    fn may_take(&self, write: &Self) -> bool {
        let is_kind = self.kind.is_none()
            || self.kind == write.kind
            || (self.kind, write.kind) == (Some("number"), Some("integer"));
        is_kind && self.constant.is_none_or(|constant| Some(constant) == write.constant)
    }

    /// A format can say more than bounds do: which strings parse, and which numbers are kept exactly.
    fn has_format_for(&self, write: &Self) -> bool {
        let (format, [least, most]) = (&self.schema["format"], write.bounds());
        let exact = 1 << if self.is_f32() { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
        match (self.kind, write.kind) {
            (Some("string"), _) => format.is_null() || *format == write.schema["format"],
            (Some("number"), Some("integer")) => -exact <= least && most <= exact,
            (Some("number"), _) => !self.is_f32() || write.is_f32(),
            // The bounds of both end at the greatest `i128`.
            _ => !(*format == "int128" && write.schema["format"] == "uint128"),
        }
    }

    fn is_f32(&self) -> bool {
        self.kind == Some("number") && self.schema["format"] == "float"
    }

    /// On a number, or on the length of a string or an array. Fractions are rounded outwards.
    fn bounds(&self) -> [i128; 2] {
        let bound = |value: &Value, round: fn(f64) -> f64| {
            value
                .as_number()
                .and_then(|it| it.as_i128().or(it.as_f64().map(|it| round(it) as i128)))
        };
        let length = self.constant.and_then(Value::as_str).map(|text| text.chars().count() as i128);
        if let Some(exact) = length.or(self.constant.and_then(|it| bound(it, f64::floor))) {
            return [exact; 2];
        }
        let (keywords, [least, most]) = match self.kind {
            Some("string") => (["minLength", "maxLength"], [0, i128::MAX]),
            Some("array") => (["minItems", "maxItems"], [0, i128::MAX]),
            _ => (["minimum", "maximum"], self.range_of_format().unwrap_or([i128::MIN, i128::MAX])),
        };
        let stated = |end: usize, round| bound(&self.schema[keywords[end]], round);
        [
            stated(0, f64::floor).map_or(least, |it| it.max(least)),
            stated(1, f64::ceil).map_or(most, |it| it.min(most)),
        ]
    }

    /// Rust's integers are `uint8` to `int64`, and its sizes `uint` and `int`.
    fn range_of_format(&self) -> Option<[i128; 2]> {
        let format = self.schema["format"].as_str().filter(|_| self.kind == Some("integer"))?;
        let (sign, bits) = format.split_once("int")?;
        let bits = if bits.is_empty() {
            32
        } else {
            bits.parse().ok().filter(|it| (1..=64).contains(it))?
        };
        let count = 1_i128 << bits as u32;
        Some(if sign == "u" { [0, count - 1] } else { [-count / 2, count / 2 - 1] })
    }

    fn describe(&self) -> String {
        let (kind, [least, most]) = (self.kind.unwrap_or("anything"), self.bounds());
        let format = self.schema["format"].as_str().unwrap_or_default();
        match self.constant {
            Some(constant) => constant.to_string(),
            None if self.is_f32() => "number (32 bits)".to_owned(),
            None if kind == "string" && !format.is_empty() => format!("string ({format})"),
            None if most < i128::MAX => format!("{kind} ({least} to {most})"),
            None if least > 0 => format!("{kind} (from {least})"),
            None => kind.to_owned(),
        }
    }
}

fn describe(cases: &[Case<'_>]) -> String {
    let words: Vec<_> = cases.iter().take(12).map(Case::describe).collect();
    if words.is_empty() { "nothing".into() } else { words.join(" or ") }
}

fn kind_of(value: &Value) -> &'static str {
    match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(number) if number.is_f64() => "number",
        Value::Number(_) => "integer",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    }
}

fn is_known(keyword: &str) -> bool {
    ANNOTATIONS.contains(&keyword) || UNDERSTOOD.contains(&keyword)
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], |all| all)
}

fn at(path: &str) -> String {
    if path.is_empty() { String::new() } else { format!(" at {path}") }
}

#[cfg(test)]
mod tests;
