//! What the decoder expects of a string or a key, going by its complaints about a wrong one.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::{Attempt, NEXT_READING, NO_VALUE, NO_VARIANT, Paths, Probe, Rivals};
use crate::encoding::encode;

/// What serde expects where it reads the name of a field, and where an untagged enum's variant reads another enum.
const FIELD: &str = "field identifier";
const ENUM: &str = "string or map";
/// What an untagged enum's variants may expect in some place, other than a string or a key.
const NO_STRINGS: [&str; 7] =
    ["a boolean", "a map", "a sequence", "a tuple", "an array", "struct ", "any valid JSON"];

/// A string or a key.
pub struct Place<'a> {
    pub pointer: &'a str,
    pub rivals: &'a Rivals<'a>,
    pub is_key: bool,
    /// Puts some bytes in it.
    pub with: &'a dyn Fn(&[u8]) -> Trial,
}

/// The ways to a part of a value, and that part.
type Trial = (Paths, Vec<u8>);

impl Probe<'_> {
    /// The schema of a map's keys, unless any string will do.
    pub(super) fn keys(&self, place: &Place<'_>, may_be_variants: bool) -> Option<Value> {
        let (paths, end) = (place.with)(&encode(NO_VARIANT));
        // `schemars` leaves out the variants if they have descriptions.
        let lists = paths.iter().filter(|_| may_be_variants).find_map(|path| {
            let overheard = self.attempt(path, &end).overheard;
            let lists = overheard.iter().filter_map(|it| it.split_once(NO_VARIANT));
            let lists: BTreeSet<_> = lists.map(|it| it.1.to_owned()).collect();
            (!lists.is_empty()).then_some(lists)
        });
        let (expected, is_alone) = (self.expected(place), place.rivals.complaints() == [0, 0]);
        let is_enum = expected.as_ref().map_or(is_alone, |it| it.contains(ENUM));
        let Some(lists) = lists.filter(|_| is_enum) else { return Some(key_schema(&expected?)) };
        let names: Vec<_> = lists.iter().flat_map(|it| it.split('`').skip(2).step_by(2)).collect();
        let mixed = expected.filter(|it| it != ENUM);
        if !is_alone && (mixed.is_some() || lists.len() > 1) {
            self.hidden.set(Some(format!(
                "upgrades of `{}` could not be checked at `#{}`, since the keys of two variants of an untagged \
                 enum cannot be told apart: give the enum a `tag`",
                self.root["title"].as_str().unwrap_or_default(),
                place.pointer
            )));
        }
        Some(match mixed {
            None => json!({"type": "string", "enum": names}),
            Some(it) => {
                json!({"type": "string", "format": format!("{it} of {names:?}"), "examples": names})
            }
        })
    }

    /// What the decoder wants in a place, if it says so and any string will not do.
    pub(super) fn expected(&self, place: &Place<'_>) -> Option<String> {
        let ([earlier, later], is_key) = (place.rivals.complaints(), place.is_key);
        let may_be_meant = |it: &&String| {
            let is_number = key_schema(it)["type"] == "integer"
                || it.ends_with("size")
                || ["f32", "f64"].contains(&it.as_str());
            (is_key || !is_number && *it != ENUM) && !NO_STRINGS.iter().any(|no| it.contains(no))
        };
        let (mut heard, mut objected) = (Vec::new(), Vec::new());
        // An earlier variant may take the fraction.
        let wrong = [encode(&0.5), NO_VALUE.into()].map(|it| (place.with)(&it));
        for (is_fraction, (paths, end)) in [true, false].into_iter().zip(wrong) {
            for path in &paths {
                let Attempt { complaint, overheard, objections, .. } = self.attempt(path, &end);
                // The keys of a flattened map are first read as names of fields.
                let is_field = |it: &str| is_key && it.contains(FIELD);
                if let Some(it) = complaint.filter(|it| it.contains("floating") && !is_field(it)) {
                    let (_, rest) = it.rsplit_once("expected ")?;
                    let expected = rest.split_once(", found").map_or(rest, |it| it.0);
                    return (!is_plain(expected)).then(|| expected.to_owned());
                }
                for reading in overheard.split(|it| it == NEXT_READING) {
                    let all = reading.iter().filter(|it| !is_field(it) && !it.starts_with("unit"));
                    let all: Vec<_> = all.collect();
                    if all.len() == earlier + 1 + later {
                        let own = Some(all[earlier]).filter(|it| may_be_meant(it) && !is_plain(it));
                        return own.cloned();
                    }
                    let meant: Vec<_> = all.into_iter().filter(may_be_meant).cloned().collect();
                    if !meant.is_empty() && !heard.contains(&meant) {
                        heard.push(meant);
                    }
                }
                if is_fraction {
                    objected.push((objections, path.has_samples));
                } else if objected.iter().all(|it| it.0.is_empty()) {
                    // A type that takes bytes too has its own words for these.
                    heard.push(objections);
                }
            }
        }
        let heard = heard.concat();
        // What is said against a way that has no samples is said by another variant.
        let is_foreign = matches!(&objected[..], [(one, false), (other, _)] if one == other);
        let obstacle = objected.iter().rev().find_map(|it| it.0.last());
        // What was heard may all have come from other variants.
        if let Some(obstacle) =
            obstacle.filter(|_| heard.is_empty() || earlier + later > 0 && !is_foreign)
        {
            self.hidden.set(Some(format!(
                "upgrades of `{}` could not be checked at `#{}`, since a made-up value before it is refused \
                 ({obstacle}): give the type or the field that says so an example that it takes, as in \
                 `#[schemars(example = &\"USD\")]`. A map's key needs `#[crankworks::data]` and `try_from` for that. \
                 If two variants of an untagged enum take no example in common, give the enum a `tag`",
                self.root["title"].as_str().unwrap_or_default(),
                place.pointer
            )));
            return None;
        }
        let heard: Vec<_> = heard.iter().map(|it| if is_plain(it) { PLAIN } else { it }).collect();
        if heard.iter().all(|it| *it == heard[0]) {
            return heard.first().filter(|it| **it != PLAIN).map(|it| (*it).to_owned());
        }
        // One of them is its own. An upgrade is refused unless they all stay as they are, and in their places.
        Some(format!("{} in place {earlier}", heard.join(" or ")))
    }
}

const PLAIN: &str = "a string";

/// The names of an author's own types must make no difference.
fn is_plain(expected: &str) -> bool {
    expected == PLAIN || expected.starts_with("enum ") || expected.ends_with(" identifier")
}

pub fn key_schema(expected: &str) -> Value {
    match expected.split_at_checked(1).filter(|(_, bits)| bits.parse::<u8>().is_ok()) {
        Some(("u", bits)) => {
            json!({"type": "integer", "format": format!("uint{bits}"), "minimum": 0})
        }
        Some(("i", bits)) => json!({"type": "integer", "format": format!("int{bits}")}),
        _ => json!({"type": "string", "format": expected}),
    }
}
