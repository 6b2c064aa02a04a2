use proptest::prelude::*;
use serde_json::Value;

use super::*;

fn cbor_of(json: &str) -> String {
    let Argument(cbor) = Argument::parse(json.as_bytes()).unwrap();
    cbor.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn json_of(hex: &str) -> Option<String> {
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    let cbor: Vec<u8> = (0..hex.len()).step_by(2).map(byte).collect();
    let mut out = Vec::new();
    let written = write_json(&mut out, &cbor);
    assert_eq!(written.is_err(), out.is_empty(), "a failure leaves nothing behind");
    written.ok().map(|()| String::from_utf8(out).unwrap())
}

#[test]
fn only_the_value_that_json_cannot_hold_is_shown_in_hex() {
    let shown = |field: &[u8]| {
        let (cbor, mut out) = ([b"\xa2\x61a", field, b"\x61b\x20"].concat(), Vec::new());
        write_json_with_hex(&mut out, &cbor).map(|()| String::from_utf8(out).unwrap()).ok()
    };
    let infinity = r#"{"a":[1,{"$hex":"f97c00"}],"b":-1}"#;
    assert_eq!(shown(b"\x82\x01\xf9\x7c\x00").unwrap(), infinity);
    let pair_as_key = r#"{"a":{"$hex":"a182010203"},"b":-1}"#;
    assert_eq!(shown(b"\xa1\x82\x01\x02\x03").unwrap(), pair_as_key);
    let too_deep = [[0x81; 100].as_slice(), &[0]].concat();
    assert!(shown(&too_deep).unwrap().ends_with(r#"]],"b":-1}"#));
    assert_eq!(shown(b"\x85"), None);
}

#[test]
fn values_take_their_shortest_form_and_come_back_exactly() {
    for (json, cbor) in [
        ("23", "17"),
        ("24", "1818"),
        ("256", "190100"),
        ("65536", "1a00010000"),
        ("9007199254740993", "1b0020000000000001"),
        ("18446744073709551615", "1bffffffffffffffff"),
        ("-1", "20"),
        ("-9223372036854775808", "3b7fffffffffffffff"),
        ("1.1", "fb3ff199999999999a"),
        (r#""ü\n""#, "63c3bc0a"),
        ("[null,true,[false]]", "83f6f581f4"),
        (r#"{"b":1,"aa":{}}"#, "a2616201626161a0"),
    ] {
        assert_eq!(cbor_of(json), cbor);
        assert_eq!(json_of(cbor).unwrap(), json);
    }
}

#[test]
fn equal_values_are_equal_bytes() {
    let plain = cbor_of(r#"{"qty":2,"price":{"a":1,"b":2}}"#);
    assert_eq!(cbor_of(r#" { "price" : {"b":2, "\u0061":1}, "qty" : 2 } "#), plain);
    assert_eq!(cbor_of(" \n"), cbor_of("null"));
}

#[test]
fn an_integer_that_is_too_large_does_not_pass_for_another() {
    assert!(cbor_of("18446744073709551616").starts_with("fb"));
    for json in ["89014103211118510720", r#"["\\", -9223372036854775809]"#] {
        assert!(Argument::parse(json.as_bytes()).is_err(), "{json}");
        assert!(Argument::parse_lossy(json.as_bytes()).is_ok(), "{json}");
    }
    cbor_of(r#"[123456789012345670000, 0.89014103211118510720, -0, "\"89014103211118510720"]"#);
}

#[test]
fn a_float_that_is_not_finite_does_not_pass_for_null() {
    assert_eq!(["f97e00", "81f97c00", "f9fc00"].map(json_of), [None, None, None]);
    let mut lossy = Vec::new();
    write_lossy_json(&mut lossy, &[0xf9, 0x7e, 0]).unwrap();
    assert_eq!(lossy, b"null");
}

#[test]
fn what_is_not_one_plain_value_is_refused() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    for json in ["{", "1 2", "NaN", "1e999", r#"{"a":1,"b":2,"a":1}"#, &nested(DEPTH_MAX + 1)] {
        assert!(Argument::parse(json.as_bytes()).is_err(), "{json}");
    }
    assert_eq!(json_of(&cbor_of(&nested(DEPTH_MAX))), Some(nested(DEPTH_MAX)));
}

#[test]
fn what_json_lacks_is_spelled_out() {
    for (cbor, json) in [
        ("9f0102ff", "[1,2]"),
        ("bf01f5ff", r#"{"1":true}"#),
        ("7f61616162ff", r#""ab""#),
        ("420102", "[1,2]"),
        ("f93e00", "1.5"),
        ("c249010000000000000000", "18446744073709551616"),
        ("c349010000000000000000", "-18446744073709551617"),
        ("c101", "1"),
    ] {
        assert_eq!(json_of(cbor).unwrap(), json);
    }
}

#[test]
fn bad_cbor_is_an_error() {
    let deep = "81".repeat(100_000);
    for cbor in ["", "0101", "8201", "9bffffffffffffffff", "61ff", "ff", "a18001", &deep] {
        assert_eq!(json_of(cbor), None);
    }
}

fn any_json() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        any::<u64>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        any::<String>().prop_map(Value::from),
    ];
    leaf.prop_recursive(3, 200, 40, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..40).prop_map(Value::from),
            prop::collection::btree_map(".{0,30}", inner, 0..40).prop_map(Value::from_iter),
        ]
    })
}

proptest! {
    #[test]
    fn any_value_comes_back(value in any_json()) {
        let json = json_of(&cbor_of(&value.to_string())).unwrap();
        prop_assert_eq!(serde_json::from_str::<Value>(&json).unwrap(), value);
    }

    #[test]
    fn any_bytes_give_json_or_an_error(cbor in prop::collection::vec(any::<u8>(), 0..8)) {
        let mut out = Vec::new();
        if write_json(&mut out, &cbor).is_ok() {
            serde_json::from_slice::<Value>(&out).unwrap();
        }
    }
}
