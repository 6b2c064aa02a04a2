//! How two JSON Schemas differ.
//!
//! One question is asked, in one direction or both: does every value that a *writer* may produce fit what a
//! *reader* takes? That is too hard in general, so this knows the keywords that the SDKs emit, and wants any
//! other to be equal. It may thus refuse a change that is safe. A writer is taken to produce no property that it
//! does not name. Titles, descriptions and the names of definitions make no difference.

use std::collections::{BTreeSet, btree_set};
use std::ptr;

use serde_json::Value;

use self::case::{Case, SHOWN_MAX, describe, kind_of, weight, whole_weight};
pub(super) use self::literal::takes_value;
pub(super) use self::notes::names_with_own_null;
pub(crate) use self::outline::{Outline, are_equal, sorted};
use self::spread::spread;

mod case;
mod literal;
mod notes;
mod outline;
mod spread;

/// Schemas that refer to themselves are followed no deeper.
const DEPTH_MAX: usize = 100;
/// How much work each byte of two schemas allows, in units of [`weight`]. So all the comparisons of a
/// deploy together are bounded by the size of the manifests.
const STEPS_PER_BYTE: usize = 64;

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
const UNDERSTOOD: [&str; 19] = [
    KEYS,
    "propertyNames",
    "patternProperties",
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
    /// The same, but for optional properties that it adds where an [`Outline`] of the old one would find them.
    SameOrMoreFields,
}

/// Each way in which `new` falls short, as ` at .a.b: was .., is now ..`.
pub(super) fn compare(old: &str, new: &str, demand: Demand) -> btree_set::IntoIter<String> {
    let (mut found, steps_left) = (BTreeSet::new(), STEPS_PER_BYTE * (old.len() + new.len()));
    // To look for added fields is more work, and might be too much.
    let is_same = || compare(old, new, Demand::Same).count() == 0;
    if old == new || (demand == Demand::SameOrMoreFields && is_same()) {
        return found.into_iter();
    }
    match [old, new].map(|text| serde_json::from_str(text).map(|root| spread(&root, text.len()))) {
        [Ok(old), Ok(new)] => {
            let directions: &[bool] = match demand {
                Demand::NoNarrower => &[true],
                Demand::NoWider | Demand::NoWiderAndWhole => &[false],
                Demand::Same | Demand::SameOrMoreFields => &[true, false],
            };
            for &old_writes in directions {
                let roots = if old_writes { [&old, &new] } else { [&new, &old] };
                let mut search = Search {
                    reads_notes: true,
                    ..Search::new(roots, old_writes, demand, steps_left)
                };
                let intricate = || vec![": the schemas are too intricate to compare".to_owned()];
                found.extend(search.compare(roots[0], roots[1], "").unwrap_or_else(intricate));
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
    reads_notes: bool,
    /// The pairs under way. To meet one again is to have found no difference on the way round.
    open: Vec<([&'a Value; 2], bool)>,
    /// Whether the way here leads through a choice of schemas that a value's kind does not settle.
    is_in_union: bool,
    steps_left: usize,
}

impl<'a> Search<'a> {
    fn new(roots: [&'a Value; 2], old_writes: bool, demand: Demand, steps_left: usize) -> Self {
        Self {
            roots,
            old_writes,
            demand,
            reads_notes: false,
            open: Vec::new(),
            is_in_union: false,
            steps_left,
        }
    }

    /// This and the methods that it calls give nothing if the work is too much.
    fn compare(&mut self, written: &'a Value, read: &'a Value, path: &str) -> Option<Vec<String>> {
        let references = [written, read].into_iter().filter(|it| it.get("$ref").is_some());
        self.spend(references.map(weight).sum(), "")?;
        // A type that names itself in many places would otherwise be compared again for each order of those places.
        let (written, read) = (self.target(0, written), self.target(1, read));
        let was_in_union = self.is_in_union;
        let is_this = |&([one, other], is_in_union): &([&Value; 2], bool)| {
            ptr::eq(one, written) && ptr::eq(other, read) && (is_in_union || !was_in_union)
        };
        if self.open.iter().any(is_this) {
            return Some(Vec::new());
        }
        let (mut writes, mut reads) = (Vec::new(), Vec::new());
        self.list_cases(0, written, 0, &mut writes)?;
        self.list_cases(1, read, 0, &mut reads)?;
        (self.open.len() < DEPTH_MAX).then_some(())?;
        self.is_in_union |= self.demand == Demand::SameOrMoreFields
            && [&writes, &reads].iter().any(|it| outline::only_container(it).is_none());
        self.open.push(([written, read], self.is_in_union));
        let mut found = Vec::new();
        let constants: usize = reads.iter().map(|read| read.constant.map_or(1, whole_weight)).sum();
        for write in &writes {
            self.spend(constants / 8, "")?;
            let mut nearest = None::<Vec<String>>;
            for read in reads.iter().filter(|read| read.may_take(write)) {
                let unlike = self.compare_cases(*write, *read, path)?;
                if nearest.as_ref().is_none_or(|nearest| unlike.len() < nearest.len()) {
                    nearest = Some(unlike);
                }
                if nearest.as_ref().is_some_and(Vec::is_empty) {
                    break;
                }
            }
            found.extend(match nearest {
                Some(nearest) => nearest,
                None => {
                    let shown = writes.iter().take(SHOWN_MAX).chain(reads.iter().take(SHOWN_MAX));
                    self.spend(shown.map(Case::weight).sum(), path)?;
                    vec![self.change(path, &describe(&writes), &describe(&reads))]
                }
            });
        }
        self.open.pop();
        self.is_in_union = was_in_union;
        Some(found)
    }

    /// What a schema refers to, if it says nothing else, or the schema itself.
    fn target(&self, side: usize, schema: &'a Value) -> &'a Value {
        let reference = schema["$ref"].as_str().filter(|_| has_only(schema, "$ref"));
        reference.and_then(|it| self.roots[side].pointer(it.strip_prefix('#')?)).unwrap_or(schema)
    }

    /// Each step may copy the path, so a long one costs more.
    fn spend(&mut self, steps: usize, path: &str) -> Option<()> {
        self.steps_left = self.steps_left.checked_sub(steps * (1 + path.len() / 256))?;
        Some(())
    }

    fn compare_cases(
        &mut self,
        write: Case<'a>,
        read: Case<'a>,
        path: &str,
    ) -> Option<Vec<String>> {
        self.spend(write.weight() + read.weight(), path)?;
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
            Some("null")
                if self.reads_notes
                    && self.demand != Demand::NoWider
                    && notes::has_own_null(write.schema)
                    && !notes::has_own_null(read.schema) =>
            {
                found.push(self.change(path, "null or undefined", "only one of them"));
            }
            Some("object") => self.compare_objects(write.schema, read.schema, path, &mut found)?,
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
                    found.extend(self.compare(item(write, place), item(read, place), &path)?);
                }
            }
            _ => {}
        }
        Some(found)
    }

    fn compare_objects(
        &mut self,
        write: &'a Value,
        read: &'a Value,
        path: &str,
        found: &mut Vec<String>,
    ) -> Option<()> {
        let property = |schema: &'a Value, name: &str| schema["properties"].get(name);
        let required = [write, read].map(|it| {
            list(&it["required"]).iter().filter_map(Value::as_str).collect::<BTreeSet<_>>()
        });
        let requires = |schema: &Value, name: &str| {
            required[usize::from(ptr::eq(schema, read))].contains(name)
        };
        let presence = |schema, name| match (requires(schema, name), property(schema, name)) {
            (true, _) => "required",
            (false, Some(_)) => "optional",
            (false, None) => "absent",
        };
        let is_strict =
            matches!(self.demand, Demand::NoNarrower | Demand::Same | Demand::SameOrMoreFields);
        for keyword in [KEYS, "propertyNames"] {
            if let Some(keys) = read.get(keyword) {
                let written = write.get(keyword).unwrap_or(&ANYTHING);
                let inner = notes::key(written).zip(notes::key(keys)).filter(|_| self.reads_notes);
                let (written, keys) = inner.unwrap_or((written, keys));
                found.extend(self.compare(written, keys, &format!("{path}.<key>"))?);
            }
        }
        let [written_rest, read_rest] = [write, read].map(|it| it.get("additionalProperties"));
        let named = [write, read].into_iter().filter_map(|it| it["properties"].as_object());
        let names =
            named.flat_map(|it| it.keys().map(String::as_str)).chain(required[1].iter().copied());
        for name in names.collect::<BTreeSet<_>>() {
            let (path, written) = (format!("{path}.{name}"), property(write, name));
            let taken = property(read, name).or(read_rest);
            let is_unwanted = taken.map_or(is_strict, |taken| *taken == false);
            let [old, new] = if self.old_writes { [write, read] } else { [read, write] };
            if self.demand == Demand::SameOrMoreFields
                && [old, new].map(|it| presence(it, name)) == ["absent", "optional"]
                && outline::other_members(old).all(|it| *it == false)
            {
                let obstacle = self.obstacle_to_adding(old, &new["properties"][name])?;
                found.extend(
                    obstacle.map(|why| {
                        format!("{}: was absent, is now optional, but {why}", at(&path))
                    }),
                );
            } else if (requires(read, name) && !requires(write, name))
                || (written.is_some() && is_unwanted)
                || (written.is_none() && self.demand == Demand::NoWiderAndWhole)
            {
                found.push(self.change(&path, presence(write, name), presence(read, name)));
            } else if let (Some(written), Some(taken)) = (written.or(written_rest), taken) {
                found.extend(self.compare(written, taken, &path)?);
                if self.reads_notes
                    && matches!(self.demand, Demand::Same | Demand::SameOrMoreFields)
                    && !requires(write, name)
                    && let Some([meant, read]) =
                        notes::other_default(written, taken, self.old_writes)
                {
                    found.push(self.change(&path, &meant, &read));
                }
            }
        }
        let patterns = |it: &'a Value| it["patternProperties"].as_object().into_iter().flatten();
        let keys = |it| patterns(it).map(|(pattern, _)| pattern);
        if read.get("patternProperties").is_some() && !keys(write).eq(keys(read)) {
            found.push(format!("{}: its `patternProperties` cannot be shown to agree", at(path)));
        }
        for (pattern, written) in patterns(write) {
            if let Some(taken) = read["patternProperties"].get(pattern).or(read_rest) {
                found.extend(self.compare(written, taken, &format!("{path}.*"))?);
            }
        }
        let is_map = |it: &Value| it.get("patternProperties").is_some();
        match (written_rest.filter(|rest| **rest != false), read_rest) {
            (Some(written), Some(taken)) => {
                found.extend(self.compare(written, taken, &format!("{path}.*"))?)
            }
            (rest, None) if is_strict && (rest.is_some() || is_map(write)) && !is_map(read) => {
                found.push(self.change(path, "a map", "a record"));
            }
            _ => {}
        }
        Some(())
    }

    /// Why an old object cannot simply gain this field. To leave the field out must mean the same as to make it null.
    fn obstacle_to_adding(
        &mut self,
        old: &Value,
        field: &'a Value,
    ) -> Option<Option<&'static str>> {
        let mut cases = Vec::new();
        self.list_cases(usize::from(self.old_writes), field, 0, &mut cases)?;
        let takes_null = cases.iter().any(|it| it.kind.is_none_or(|kind| kind == "null"));
        Some(if !takes_null || !field["default"].is_null() {
            Some("its default is not null")
        } else if self.is_in_union {
            Some("it is inside an enum or a union")
        } else {
            outline::other_members(old).next().map(|_| "the old code denies unknown fields")
        })
    }

    /// Follows references, and spreads out unions, lists of types and enums.
    fn list_cases(
        &mut self,
        side: usize,
        schema: &'a Value,
        depth: usize,
        cases: &mut Vec<Case<'a>>,
    ) -> Option<()> {
        self.spend(weight(schema) + list(&schema["enum"]).len(), "")?;
        (depth < DEPTH_MAX).then_some(())?;
        let target = self.target(side, schema);
        if !ptr::eq(target, schema) {
            return self.list_cases(side, target, depth + 1, cases);
        }
        if let Some(union) = ["anyOf", "oneOf"].into_iter().find(|it| schema.get(it).is_some()) {
            // Keywords beside a union hold for each of its members, and have been spread over them if that could be done.
            has_only(schema, union).then_some(())?;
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

fn has_only(schema: &Value, keyword: &str) -> bool {
    let mut keywords = schema.as_object().into_iter().flat_map(|it| it.keys());
    keywords.all(|it| it == keyword || ANNOTATIONS.contains(&&**it))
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
mod rust_types;
#[cfg(test)]
mod tests;
