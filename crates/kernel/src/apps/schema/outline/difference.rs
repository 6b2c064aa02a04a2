//! What a step's own changes to a value come to. `runtime/snapshots.ts` asks the same of TypeScript's fields.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::Decoder;

use super::cbor::{items, members, name_in};
use super::{DEPTH_MAX, Outline, Part};
use crate::api::rules::{CONVERSION_FUEL, SCHEMA_BYTE_FUEL};

/// For each value that is looked at, and for each of its bytes.
const VALUE_FUEL: u64 = 500;
const VALUE_BYTE_FUEL: u64 = 16;

/// A part of a value before and after one stretch of a step. Whatever happened between two stretches is kept.
type Change<'v> = [Option<&'v [u8]>; 2];

/// Whether a step has changed something. The greatest of its parts' answers is its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Difference {
    None,
    /// Only the app's author could say: a record has another order, or changes around a kept one may have cancelled out.
    Doubtful,
    Certain,
}

impl Difference {
    /// What these changes to a row of this schema come to.
    pub fn of(schema: &str, changes: Vec<Change<'_>>, fuel: &mut u64) -> Self {
        match changes[..] {
            [[before, after]] if before == after => return Self::None,
            [[Some(before), Some(after)]] if super::cbor::may_be_equal(before, after) => {}
            [_] => return Self::Certain,
            _ => {}
        }
        *fuel += SCHEMA_BYTE_FUEL * schema.len() as u64;
        let own_nulls = crate::apps::schema::names_with_own_null(schema);
        Outline::of(schema, 2 * schema.len(), own_nulls).judge(Some(0), changes, false, 0, fuel)
    }

    /// What changes to a number, or to the length of a list, add up to. Any others may have cancelled out.
    fn of_sum(changes: &[Change<'_>]) -> Self {
        let whole = |value| Decoder::new(value).int().ok().map(i128::from);
        let size = |value| {
            let length = || items(value).map(|it| it.len() as f64);
            whole(value).map(|it| it as f64).or(Decoder::new(value).f64().ok()).or_else(length)
        };
        if let Some(wholes) = read_all(changes, whole) {
            let sum: i128 = wholes.iter().map(|[before, after]| after - before).sum();
            return if sum == 0 { Self::None } else { Self::Certain };
        }
        let sizes = read_all(changes, size).unwrap_or_default();
        let sum: f64 = sizes.iter().map(|[before, after]| after - before).sum();
        let rounding: f64 = sizes.iter().flatten().map(|it| it.abs() * 1e-12).sum();
        if sum.abs() > rounding { Self::Certain } else { Self::Doubtful }
    }
}

impl Outline {
    /// Changes that are pooled are those of all the items of a list, so one does not go on from another.
    fn judge(
        &self,
        part: Option<usize>,
        mut changes: Vec<Change<'_>>,
        is_pooled: bool,
        depth: usize,
        fuel: &mut u64,
    ) -> Difference {
        let sizes = changes.iter().flatten().map(|it| it.map_or(0, <[u8]>::len) as u64);
        *fuel += sizes.map(|bytes| VALUE_FUEL + VALUE_BYTE_FUEL * bytes).sum::<u64>();
        changes.retain(|[before, after]| before != after);
        let changes = if is_pooled { changes } else { joined(changes) };
        let (part, is_undivided) =
            (part.map(|it| &self.parts[it]), changes.len() == 1 && !is_pooled);
        if changes.is_empty() {
            return Difference::None;
        }
        // The crank fails once its fuel is spent, so the answer then does not matter.
        let mut inner =
            |part, changes, is_pooled| match *fuel <= CONVERSION_FUEL && depth < DEPTH_MAX {
                true => self.judge(part, changes, is_pooled, depth + 1, fuel),
                false => Difference::Certain,
            };
        if let Some(objects) = read_all(&changes, members) {
            let (named, others) = match part {
                Some(Part::Object { named, others, .. }) => (named, *others),
                _ => (&BTreeMap::new(), None),
            };
            // A struct's members come back in the order of its type, and a record's as they were stored.
            let is_turned = named.is_empty()
                && objects.iter().any(|[before, after]| {
                    before.iter().map(|it| it[0]).ne(after.iter().map(|it| it[0]))
                });
            let by_key = |all: Vec<[_; 2]>| BTreeMap::from_iter(all.into_iter().map(Into::into));
            let objects = Vec::from_iter(objects.into_iter().map(|it| it.map(by_key)));
            let keys = BTreeSet::from_iter(objects.iter().flatten().flat_map(BTreeMap::keys));
            let most = greatest(keys.into_iter().map(|key: &&[u8]| {
                let own = name_in(key).and_then(|name| named.get(name).copied());
                let member = |object: &BTreeMap<_, _>| {
                    object
                        .get(key)
                        .copied()
                        .filter(|it: &&[u8]| own.is_none() || !self.is_unset(key, it))
                };
                let members = objects.iter().map(|it| it.each_ref().map(member));
                inner(own.or(others), members.collect(), is_pooled)
            }));
            return if is_turned { most.max(Difference::Doubtful) } else { most };
        }
        let lists = read_all(&changes, items);
        let Some(lists) = lists.filter(|all| all.iter().all(|it| it[0].len() == it[1].len()))
        else {
            return if is_undivided { Difference::Certain } else { Difference::of_sum(&changes) };
        };
        let pairs = lists.iter().flat_map(|[before, after]| before.iter().zip(after));
        let pairs = pairs.map(|(&before, &after)| [Some(before), Some(after)]);
        if !is_undivided {
            // After a kept change to a list, nothing says which item is which. Only a sum over all of them can show a change.
            return inner(None, pairs.collect(), true).max(Difference::Doubtful);
        }
        greatest(pairs.enumerate().map(|(nth, change)| {
            let item = match part {
                Some(Part::Array { first, others }) => first.get(nth).copied().or(*others),
                _ => None,
            };
            inner(item, vec![change], false)
        }))
    }
}

/// Makes one of two changes that nothing came between, and leaves out those that change nothing.
fn joined(changes: Vec<Change<'_>>) -> Vec<Change<'_>> {
    let mut all = Vec::<Change<'_>>::new();
    for [before, after] in changes {
        let before = all.pop_if(|last| last[1] == before).map_or(before, |last| last[0]);
        all.extend((before != after).then_some([before, after]));
    }
    all
}

/// Nothing unless every value can be read so.
fn read_all<'v, T>(
    changes: &[Change<'v>],
    read: impl Fn(&'v [u8]) -> Option<T>,
) -> Option<Vec<[T; 2]>> {
    changes.iter().map(|&[before, after]| Some([read(before?)?, read(after?)?])).collect()
}

/// Looks no further than the first that is certain.
fn greatest(mut all: impl Iterator<Item = Difference>) -> Difference {
    let add = |most: Difference, it| (it != Difference::Certain).then(|| most.max(it));
    all.try_fold(Difference::None, add).unwrap_or(Difference::Certain)
}

#[test]
fn a_field_that_is_added_unset_is_no_change_but_a_new_key_is() {
    use serde_json::{Value, json};

    let keys = json!({"type": "object", "additionalProperties": {"type": "null"}});
    let fields = json!({"memo": {"type": ["string", "null"]}, "keys": keys});
    let schema = json!({"type": "object", "properties": fields}).to_string();
    let difference = |after: Value| {
        let [before, after] = [json!({"keys": {}}), after].map(|it| crate::parts::to_cbor(&it));

        Difference::of(&schema, vec![[Some(&before), Some(&after)]], &mut 0)
    };
    assert_eq!(difference(json!({"memo": null, "keys": {}})), Difference::None);
    assert_eq!(difference(json!({"memo": "paid", "keys": {}})), Difference::Certain);
    assert_eq!(difference(json!({"memo": null, "keys": {"memo": null}})), Difference::Certain);
}

#[test]
fn the_order_of_a_record_may_mean_something_but_not_that_of_a_flattened_map() {
    let turn: Change<'_> = [Some(b"\xa2\x61a\x01\x61b\x02"), Some(b"\xa2\x61b\x02\x61a\x01")];
    let difference = |fields: &str| {
        let schema = format!(r#"{{"type": "object", {fields} "additionalProperties": true}}"#);
        Difference::of(&schema, vec![turn], &mut 0)
    };
    assert_eq!(difference(""), Difference::Doubtful);
    assert_eq!(difference(r#""properties": {"paid": true},"#), Difference::None);
}
