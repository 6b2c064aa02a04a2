use serde_json::{Value, json};

use super::Demand::{self, *};

fn found(old: &Value, new: &Value, demand: Demand) -> Vec<String> {
    super::compare(&old.to_string(), &new.to_string(), demand).collect()
}

fn record(properties: Value, required: &[&str]) -> Value {
    json!({"type": "object", "properties": properties, "required": required})
}

#[test]
fn what_is_wider_may_be_an_argument_but_neither_a_result_nor_state() {
    let integer = |format| json!({"type": "integer", "format": format});
    let (text, number) = (json!({"type": "string"}), json!({"type": "number"}));
    let tagged = |tag| record(json!({"status": {"const": tag}}), &["status"]);
    let pair = |second| json!({"type": "array", "prefixItems": [text, second], "maxItems": 2});
    for (narrow, wide) in [
        (integer("uint32"), integer("uint64")),
        (integer("uint32"), integer("int64")),
        (integer("int32"), number.clone()),
        (json!({"type": "string", "format": "uuid"}), text.clone()),
        (
            json!({"type": "object", "x-keys": integer("uint16")}),
            json!({"type": "object", "x-keys": integer("uint64")}),
        ),
        (json!({"type": "number", "format": "float"}), number.clone()),
        (text.clone(), json!({"type": ["string", "null"]})),
        (text.clone(), json!(true)),
        (json!({"enum": ["a"]}), json!({"type": "string", "enum": ["a", "b"]})),
        (json!({"enum": ["a", "b"]}), text.clone()),
        (json!({"type": "string", "pattern": "^a"}), text.clone()),
        (json!({"oneOf": [tagged("a")]}), json!({"oneOf": [tagged("b"), tagged("a")]})),
        (record(json!({"a": text}), &["a"]), record(json!({"a": text}), &[])),
        (pair(integer("int8")), pair(integer("int16"))),
        (json!({"type": "array", "items": text}), json!({"type": "array"})),
        (
            json!({"type": "object", "additionalProperties": integer("int8")}),
            json!({"type": "object", "additionalProperties": number}),
        ),
    ] {
        let fits = |old, new, demand| found(old, new, demand).is_empty();
        let widened = [NoNarrower, NoWider, Same].map(|demand| fits(&narrow, &wide, demand));
        let narrowed = [NoNarrower, NoWider, Same].map(|demand| fits(&wide, &narrow, demand));
        assert_eq!(
            [widened, narrowed],
            [[true, false, false], [false, true, false]],
            "{narrow} {wide}"
        );
    }
}

#[test]
fn an_argument_may_lose_neither_a_property_nor_digits() {
    let integer = |format| json!({"type": "integer", "format": format});
    let (fee, empty) = (json!({"fee": integer("int8")}), record(json!({}), &[]));
    let numbered = json!({"type": "object", "patternProperties": {"^1$": true}});
    for (old, new) in [
        (record(fee.clone(), &["fee"]), empty.clone()),
        (record(fee, &[]), empty.clone()),
        (json!({"type": "object", "additionalProperties": true}), empty.clone()),
        (numbered, empty),
        (integer("int64"), json!({"type": "number"})),
        (json!({"type": "integer", "format": "uint128", "minimum": 0}), integer("int128")),
    ] {
        assert!(!found(&old, &new, NoNarrower).is_empty(), "{old} {new}");
    }
}

/// A later version could bring it back as something else, which an old caller could not read.
#[test]
fn a_result_that_has_lost_a_property_is_not_whole() {
    let (old, new) = (record(json!({"fee": {"type": "string"}}), &[]), record(json!({}), &[]));
    assert!(found(&old, &new, NoWider).is_empty() && found(&new, &old, NoWiderAndWhole).is_empty());
    assert_eq!(found(&old, &new, NoWiderAndWhole), [" at .fee: was optional, is now absent"]);
}

#[test]
fn a_new_optional_property_suits_messages_but_not_state_nor_a_reader_that_denies_it() {
    let (mut old, new) = (record(json!({}), &[]), record(json!({"fee": {"type": "string"}}), &[]));
    assert!(found(&old, &new, NoNarrower).is_empty() && found(&old, &new, NoWider).is_empty());
    assert_eq!(found(&old, &new, Same), [" at .fee: was absent, is now optional"]);
    old["additionalProperties"] = false.into();
    assert!(found(&old, &new, NoNarrower).is_empty() && !found(&old, &new, NoWider).is_empty());
}

#[test]
fn names_and_descriptions_make_no_difference_even_in_a_type_that_holds_itself() {
    let tree = |name: &str, leaf: &str| {
        let reference = json!({"$ref": format!("#/$defs/{name}"), "description": name});
        let below = json!({"type": "array", "items": reference});
        let node = record(json!({"below": below, "leaf": {"type": leaf}}), &["below"]);
        json!({"title": name, "anyOf": [reference, {"type": "null"}], "$defs": {name: node}})
    };
    assert!(found(&tree("Old", "string"), &tree("New", "string"), Same).is_empty());
    let changed = found(&tree("Old", "string"), &tree("New", "boolean"), Same);
    assert!(changed.contains(&" at .leaf: was string, is now boolean".to_owned()), "{changed:?}");
}

#[test]
fn an_enum_that_holds_itself_in_many_variants_may_gain_one() {
    let steps = |count: u32| {
        let variant = |number| {
            let (name, steps) = (format!("v{number}"), json!({"$ref": "#/$defs/Step"}));
            record(json!({&name: {"type": "array", "items": steps}}), &[&name])
        };
        let variants = Vec::from_iter((0..count).map(variant));
        json!({"$ref": "#/$defs/Step", "$defs": {"Step": {"oneOf": variants}}})
    };
    assert_eq!(found(&steps(10), &steps(11), NoNarrower), [""; 0]);
    let lost = found(&steps(11), &steps(10), NoNarrower);
    assert!(lost.iter().any(|it| it.contains("v10")), "{lost:?}");
}

#[test]
fn a_schema_that_would_take_for_ever_is_refused() {
    let bomb = |title| {
        let level = |depth: u32| {
            let next = json!({"$ref": format!("#/$defs/{}", depth + 1)});
            (depth.to_string(), record(json!({"a": next, "b": next}), &[]))
        };
        let levels = (0..45).map(level).chain([("45".into(), json!(true))]);
        json!({"title": title, "$ref": "#/$defs/0", "$defs": levels.collect::<Value>()})
    };
    let circle = |title| json!({"title": title, "$ref": "#"});
    for schema in [bomb, circle] {
        assert!(
            found(&schema("old"), &schema("new"), Same).iter().any(|it| it.contains("intricate"))
        );
    }
}

/// Each of these lists few alternatives, but has millions of pairs of them, or much to do for each pair.
#[test]
fn the_work_on_pairs_of_alternatives_is_bounded() {
    let names = || (0..2000).map(|number| format!("p{number}"));
    let many = |last: &str| {
        let all = names().chain([last.into()]);
        json!({"type": "object", "properties": all.map(|it| (it, json!({}))).collect::<Value>()})
    };
    let required = |last: &str| json!({"required": names().chain([last.into()]).collect::<Value>(), "type": "object"});
    let unknown = |last: &str| json!({"type": "string", "x": names().chain([last.into()]).collect::<Value>()});
    let constant = |last: &str| json!({"const": "c".repeat(100_000) + last});
    let leaves: [&dyn Fn(&str) -> Value; 4] = [&many, &required, &unknown, &constant];
    for leaf in leaves {
        let bomb = |last| {
            let level = |depth: u32| {
                let next = json!({"$ref": format!("#/$defs/{}", depth + 1)});
                (depth.to_string(), json!({"anyOf": [next, next]}))
            };
            let levels = (0..13).map(level).chain([("13".into(), leaf(last))]);
            json!({"$ref": "#/$defs/0", "$defs": levels.collect::<Value>()})
        };
        let found = found(&bomb("old"), &bomb("new"), Same);
        assert_eq!(found, [": the schemas are too intricate to compare"]);
    }
}

#[test]
fn an_enum_of_many_variants_may_gain_one() {
    let variants = |count: u32| {
        let variant = |number| {
            let fields =
                record(json!({"amount": {"type": "integer", "format": "uint64"}}), &["amount"]);
            let name = format!("Variant{number}");
            json!({"type": "object", "properties": {&name: fields}, "required": [name], "additionalProperties": false})
        };
        let plain = json!({"type": "string", "enum": (0..count).map(|it| it.to_string()).collect::<Value>()});
        let all = json!({"oneOf": (0..count).map(variant).chain([plain]).collect::<Value>()});
        let it = json!({"$ref": "#/$defs/all"});
        let mut schema = record(json!({"one": it, "other": it}), &[]);
        schema["$defs"] = json!({"all": all});
        schema
    };
    assert!(found(&variants(300), &variants(301), NoNarrower).is_empty());
}

/// The Rust SDK describes a `BTreeMap<u32, _>` by a pattern, and a `BTreeMap<String, _>` without one.
#[test]
fn values_under_a_pattern_are_compared_too() {
    let numbered = |kind: &str| {
        let values = json!({"^\\d+$": {"type": kind}});
        json!({"type": "object", "patternProperties": values, "additionalProperties": false})
    };
    let named = |kind: &str| json!({"type": "object", "additionalProperties": {"type": kind}});
    assert!(found(&numbered("string"), &named("string"), NoNarrower).is_empty());
    assert!(!found(&numbered("string"), &named("integer"), NoNarrower).is_empty());
    assert!(!found(&named("integer"), &numbered("string"), NoWider).is_empty());
}

#[test]
fn the_work_on_keywords_beside_unions_is_bounded() {
    let bomb = |title| {
        let level = |depth: u32| {
            let next = json!({"$ref": format!("#/$defs/{}", depth + 1)});
            (
                depth.to_string(),
                json!({"type": "object", "anyOf": [next, next], "oneOf": [next, next]}),
            )
        };
        let levels = (0..45).map(level).chain([("45".into(), json!({"type": "object"}))]);
        json!({"title": title, "$ref": "#/$defs/0", "$defs": levels.collect::<Value>()})
    };
    let circle = |title| {
        let inner = json!({"type": "object", "$ref": "#"});
        json!({"title": title, "properties": {"a": inner, "b": inner}, "type": "object"})
    };
    for schema in [bomb, circle] {
        let found = found(&schema("old"), &schema("new"), Same);
        assert_eq!(found, [": the schemas are too intricate to compare"]);
    }
}

#[test]
fn so_is_the_memory_that_it_takes() {
    let deep = (0..100).fold(json!(1), |inner, _| json!({"": inner}));
    let uses = vec![json!({"$ref": "#/$defs/deep", "x": 1}); 10_000];
    let schema = json!({"$defs": {"deep": {"y": deep}}, "prefixItems": uses});
    let spread = super::spread(&schema, schema.to_string().len());
    assert!(super::whole_weight(&spread) < 200_000);
}

#[test]
fn state_may_gain_an_optional_field_wherever_an_outline_of_the_old_schema_finds_it() {
    let (text, optional) = (json!({"type": "string"}), json!({"type": ["string", "null"]}));
    let (old, new) =
        (record(json!({"a": text}), &["a"]), record(json!({"a": text, "b": optional}), &["a"]));
    let cbor = |value: Value| serde_cbor_2::to_vec(&value).unwrap();
    type Wrap = fn(&Value) -> Value;
    let places: [(Wrap, Wrap); 7] = [
        (Value::clone, Value::clone),
        (|it| record(json!({"x": it}), &[]), |it| json!({"x": it})),
        (|it| json!({"anyOf": [it, {"type": "null"}]}), Value::clone),
        (|it| json!({"type": "array", "items": it}), |it| json!([{"a": ""}, it])),
        (|it| json!({"type": "array", "prefixItems": [true, it]}), |it| json!([{"z": 1}, it])),
        (|it| json!({"type": "object", "additionalProperties": it}), |it| json!({"b": it})),
        (
            |it| record(json!({"x": it, "next": {"$ref": "#"}}), &[]),
            |it| json!({"next": {"next": {"x": it}}}),
        ),
    ];
    for (schema, value) in places {
        let (old, new) = (schema(&old), schema(&new));
        assert_eq!(found(&old, &new, SameOrMoreFields), [""; 0]);
        assert!(!found(&new, &old, SameOrMoreFields).is_empty(), "{old}");
        let unknown = |schema: &Value, b: Value| {
            let outline =
                super::Outline::of(&schema.to_string(), 2 * old.to_string().len(), [].into());
            outline.unknown_in(&cbor(value(&json!({"a": "", "b": b})))).len()
        };
        assert_eq!(
            [unknown(&old, json!("")), unknown(&old, json!(null)), unknown(&new, json!(""))],
            [1, 0, 0],
            "{old}"
        );
    }
}

#[test]
fn any_other_new_field_needs_a_migration() {
    let (empty, optional) = (record(json!({}), &[]), json!({"type": ["string", "null"]}));
    let with = |field: &Value| record(json!({"b": field}), &[]);
    let union = |it: &Value| json!({"anyOf": [it, record(json!({"c": true}), &["c"])]});
    let through_itself = |mut it: Value| {
        it["properties"]["next"] = union(&json!({"$ref": "#"}));
        it
    };
    for (old, new, why) in [
        (empty.clone(), record(json!({"b": optional}), &["b"]), "is now required"),
        (empty.clone(), with(&json!({"type": "integer", "default": 0})), "default is not null"),
        (
            empty.clone(),
            with(&json!({"type": ["integer", "null"], "default": 5})),
            "default is not null",
        ),
        (
            json!({"type": "object", "additionalProperties": false}),
            with(&optional),
            "denies unknown",
        ),
        (union(&empty), union(&with(&optional)), "inside an enum"),
        (through_itself(empty.clone()), through_itself(with(&optional)), "inside an enum"),
    ] {
        let found = found(&old, &new, SameOrMoreFields);
        assert!(found.concat().contains(why), "{why}: {found:?}");
    }
}
