//! Whether a reader takes one given value, though it does not take all that the value's writer might produce.

use serde_cbor_2::Value as Cbor;
use serde_json::{Value, json};

use super::case::{Case, kind_of};
use super::notes::has_own_null;
use super::outline::other_members;
use super::spread::spread;
use super::{ANYTHING, Demand, KEYS, STEPS_PER_BYTE, Search, is_known, list};

/// Whether code with the second schema reads the whole of a CBOR value of the first, but for optional fields that are unset.
/// In doubt, it does not.
pub(crate) fn takes_value(schemas: [&str; 2], bytes: &[u8]) -> bool {
    let roots =
        schemas.map(|text| serde_json::from_str(text).map(|root| spread(&root, text.len())));
    let ([Ok(written), Ok(read)], Ok(value)) = (&roots, serde_cbor_2::from_slice(bytes)) else {
        return false;
    };
    let steps = STEPS_PER_BYTE * (schemas[0].len() + schemas[1].len() + bytes.len());
    let search = Search::new([written, read], true, Demand::NoNarrower, steps);
    Search { reads_notes: true, ..search }.takes([written, read], &value)
}

impl<'a> Search<'a> {
    /// Each alternative that the writer may have meant must be taken.
    fn takes(&mut self, [written, read]: [&'a Value; 2], value: &Cbor) -> bool {
        let (mut writes, mut reads) = (Vec::new(), Vec::new());
        let listed = self
            .list_cases(0, written, 0, &mut writes)
            .and(self.list_cases(1, read, 0, &mut reads));
        writes.retain(|it| may_be_meant(it, value));
        listed.is_some()
            && !writes.is_empty()
            && writes.iter().all(|&write| {
                reads.iter().any(|&read| {
                    let agrees = |it: &mut Self| {
                        it.compare_cases(write, read, "").is_some_and(|it| it.is_empty())
                    };
                    read.may_take(&write) && agrees(self) || self.case_takes([write, read], value)
                })
            })
    }

    fn case_takes(&mut self, cases @ [write, read]: [Case<'a>; 2], value: &Cbor) -> bool {
        let mut keywords = read.schema.as_object().into_iter().flatten();
        let [least, most] = read.bounds();
        may_be_meant(&read, value)
            && keywords.all(|(keyword, it)| is_known(keyword) || write.schema[keyword] == *it)
            && match value {
                Cbor::Array(items) => {
                    (least..=most).contains(&(items.len() as i128))
                        && items.iter().enumerate().all(|(place, item)| {
                            let schema = |Case { schema, .. }: Case<'a>| {
                                schema["prefixItems"]
                                    .get(place)
                                    .or(schema.get("items"))
                                    .unwrap_or(&ANYTHING)
                            };
                            self.takes(cases.map(schema), item)
                        })
                }
                Cbor::Map(members) => {
                    members.iter().all(|it| self.takes_member([write.schema, read.schema], it))
                }
                Cbor::Null => has_own_null(read.schema) || !has_own_null(write.schema),
                Cbor::Float(it) => read.schema["format"] != "float" || f64::from(*it as f32) == *it,
                _ => constant(value).is_some_and(|it| {
                    let own = Case {
                        schema: write.schema,
                        kind: Some(kind_of(&it)),
                        constant: Some(&it),
                    };
                    least <= own.bounds()[0] && own.bounds()[1] <= most && read.has_format_for(&own)
                }),
            }
    }

    fn takes_member(&mut self, objects: [&'a Value; 2], (key, value): (&Cbor, &Cbor)) -> bool {
        let named = objects
            .map(|it| if let Cbor::Text(name) = key { it["properties"].get(name) } else { None });
        let [written, read] =
            [0, 1].map(|side| named[side].or(other_members(objects[side]).next()));
        match read {
            Some(read) => {
                (named[1].is_some()
                    || self.takes(objects.map(|it| it.get(KEYS).unwrap_or(&ANYTHING)), key))
                    && self.takes([written.unwrap_or(&ANYTHING), read], value)
            }
            None => {
                *value == Cbor::Null
                    && named[0].is_some_and(|it| !has_own_null(it) && it["default"].is_null())
            }
        }
    }
}

/// Whether a value has an alternative's kind, tags and required members.
fn may_be_meant(case: &Case<'_>, value: &Cbor) -> bool {
    match (case.kind, value) {
        (None, _) | (Some("array"), Cbor::Array(_) | Cbor::Bytes(_)) => true,
        (Some("object"), Cbor::Map(members)) => {
            let member = |name: &str| members.get(&Cbor::Text(name.into()));
            let mut named = case.schema["properties"].as_object().into_iter().flatten();
            list(&case.schema["required"])
                .iter()
                .filter_map(Value::as_str)
                .all(|it| member(it).is_some())
                && named.all(|(name, it)| {
                    let tags = it.get("const").map_or(list(&it["enum"]), std::slice::from_ref);
                    tags.is_empty()
                        || member(name).and_then(constant).is_none_or(|it| tags.contains(&it))
                })
        }
        _ => constant(value).is_some_and(|it| {
            case.may_take(&Case {
                schema: &ANYTHING,
                kind: Some(kind_of(&it)),
                constant: Some(&it),
            })
        }),
    }
}

fn constant(value: &Cbor) -> Option<Value> {
    Some(match value {
        Cbor::Null => Value::Null,
        Cbor::Bool(it) => json!(it),
        Cbor::Integer(it) => serde_json::Number::from_i128(*it)?.into(),
        Cbor::Float(it) => serde_json::Number::from_f64(*it)?.into(),
        Cbor::Text(it) => json!(it),
        _ => return None,
    })
}

#[test]
fn a_value_is_judged_only_where_the_schemas_differ() {
    use std::collections::{BTreeMap, BTreeSet};

    use crankworks::__private::schema;

    type Round<N> = (N, u64, BTreeSet<N>, BTreeMap<N, Option<N>>, f32, char);
    let (wide, narrow) = (schema::<Round<u64>>(), schema::<Round<u8>>());
    let takes = |[number, item, key]: [u64; 3]| {
        let round: Round<u64> = (number, u64::MAX, [item].into(), [(key, None)].into(), 0.1, 'a');
        takes_value([&wide, &narrow], &serde_cbor_2::to_vec(&round).unwrap())
    };
    assert_eq!(
        [[1, 1, 1], [256, 1, 1], [1, 256, 1], [1, 1, 256]].map(takes),
        [true, false, false, false]
    );

    let lifted = serde_cbor_2::to_vec(&json!({"limit": null})).unwrap();
    let takes = |written: Value, read: &str| takes_value([&written.to_string(), read], &lifted);
    let with = |title| json!({"type": "object", "properties": {"limit": {"type": "null", "title": title}}});
    let empty = r#"{"type": "object"}"#;
    assert!(takes(with("null"), empty) && !takes(with("null or undefined"), empty));
    assert!(!takes(
        with("null"),
        r#"{"type": "object", "properties": {"limit": {"type": "number"}}}"#
    ));
    let maps = [schema::<BTreeMap<String, Option<u8>>>(), schema::<BTreeMap<String, u8>>()];
    assert!(!takes_value([&maps[0], &maps[1]], &lifted));
}
