//! Whether two values are the same to the code that reads them.

use std::collections::BTreeMap;

use super::cbor::{items, may_be_equal, members, name_in};
use super::{DEPTH_MAX, Outline, Part};
use crate::api::rules::{CONVERSION_FUEL, SCHEMA_BYTE_FUEL};

/// For each value that is looked at, and for each of its bytes.
const VALUE_FUEL: u64 = 500;
const VALUE_BYTE_FUEL: u64 = 16;

/// Whether two rows of this schema differ only in the order of their maps, and in fields that are unset in one and absent in the other.
pub(crate) fn are_equal(schema: &str, rows: [&[u8]; 2], fuel: &mut u64) -> bool {
    let [one, other] = rows;
    if one == other || !may_be_equal(one, other) {
        return one == other;
    }
    *fuel += SCHEMA_BYTE_FUEL * schema.len() as u64;
    let own_nulls = crate::apps::schema::names_with_own_null(schema);
    Outline::of(schema, 2 * schema.len(), own_nulls).are_equal(Some(0), rows, 0, fuel)
}

impl Outline {
    fn are_equal(
        &self,
        part: Option<usize>,
        values @ [one, other]: [&[u8]; 2],
        depth: usize,
        fuel: &mut u64,
    ) -> bool {
        *fuel += 2 * VALUE_FUEL + VALUE_BYTE_FUEL * (one.len() + other.len()) as u64;
        // The crank fails once its fuel is spent, so the answer then does not matter.
        if one == other || *fuel > CONVERSION_FUEL || depth >= DEPTH_MAX {
            return one == other;
        }
        let part = part.map(|it| &self.parts[it]);
        if let [Some(one), Some(other)] = values.map(members) {
            let (named, others) = match part {
                Some(Part::Object { named, others, .. }) => (named, *others),
                _ => (&BTreeMap::new(), None),
            };
            let field = |key| name_in(key).and_then(|name| named.get(name).copied());
            let [one, other] = [one, other].map(|mut all| {
                all.retain(|[key, value]| field(key).is_none() || !self.is_unset(key, value));
                all.sort_unstable();
                all
            });
            return one.len() == other.len()
                && one.iter().zip(&other).all(|(&[key, one], &[other_key, other])| {
                    key == other_key
                        && self.are_equal(field(key).or(others), [one, other], depth + 1, fuel)
                });
        }
        let [Some(one), Some(other)] = values.map(items) else { return false };
        let item = |nth| match part {
            Some(Part::Array { first, others }) => first.get(nth).copied().or(*others),
            _ => None,
        };
        one.len() == other.len()
            && (0..one.len())
                .all(|nth| self.are_equal(item(nth), [one[nth], other[nth]], depth + 1, fuel))
    }
}

#[test]
fn a_field_that_is_added_unset_is_no_change_but_a_new_key_is() {
    use serde_json::{Value, json};

    let keys = json!({"type": "object", "additionalProperties": {"type": "null"}});
    let fields = json!({"memo": {"type": ["string", "null"]}, "keys": keys});
    let schema = json!({"type": "object", "properties": fields}).to_string();
    let is_unchanged = |after: Value| {
        let [before, after] = [json!({"keys": {}}), after].map(|it| crate::parts::to_cbor(&it));
        are_equal(&schema, [&before, &after], &mut 0)
    };
    assert!(is_unchanged(json!({"memo": null, "keys": {}})));
    assert!(!is_unchanged(json!({"memo": "paid", "keys": {}})));
    assert!(!is_unchanged(json!({"memo": null, "keys": {"memo": null}})));
}

#[test]
fn the_order_of_a_map_means_nothing_but_that_of_a_list_does() {
    let same = |rows| are_equal("true", rows, &mut 0);
    assert!(same([b"\xa2\x61a\x01\x61b\x02", b"\xa2\x61b\x02\x61a\x01"]));
    assert!(!same([b"\xa2\x61a\x01\x61b\x02", b"\xa2\x61b\x01\x61a\x02"]));
    assert!(!same([b"\x82\x01\x02", b"\x82\x02\x01"]));
}
