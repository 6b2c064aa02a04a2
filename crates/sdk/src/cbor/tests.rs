//! `ciborium` judges the bytes, and `serde_json` the shapes.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::Ipv4Addr;

use fastrand::Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Error, MAX_DEPTH, decode, decode_sent, encode_onto};

fn encode(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    encode_onto(&mut bytes, value).map(|()| bytes)
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Shape {
    Unit,
    Newtype(i8),
    Tuple(u8, String),
    Struct { wide: bool },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged {
    Plain,
    Full { shape: Shape, count: u64 },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Nothing;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Everything {
    shapes: Vec<Shape>,
    tagged: (Tagged, Tagged),
    nothing: ((), Nothing, Option<u8>),
    #[serde(skip_serializing_if = "Option::is_none")]
    absent: Option<char>,
    address: Ipv4Addr,
    ends: (u64, i64, f64, char),
    #[serde(flatten)]
    rest: BTreeMap<String, i32>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Order {
    qty: u64,
    #[serde(default)]
    fills: Vec<(u8, f64)>,
}

fn everything() -> Everything {
    use Shape::{Newtype, Struct, Tuple, Unit};
    Everything {
        shapes: vec![Unit, Newtype(-128), Tuple(255, "é\0".into()), Struct { wide: true }],
        tagged: (Tagged::Plain, Tagged::Full { shape: Newtype(1), count: u64::MAX }),
        nothing: ((), Nothing, Some(0)),
        absent: None,
        address: Ipv4Addr::LOCALHOST,
        ends: (u64::MAX, i64::MIN, 0.1, '√'),
        rest: (0..30).map(|number| (format!("k{number}"), -number)).collect(),
    }
}

fn reference(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).unwrap();
    bytes
}

fn from_json<T: DeserializeOwned>(json: &Value) -> Result<T, String> {
    decode(&reference(json)).map_err(|error| error.to_string())
}

/// Any JSON but floats, which the reference shortens. Numbers and lengths crowd at each width's end.
fn random_json(rng: &mut Rng, depth: u32) -> Value {
    let edge = rng.choice([0, 24, 1 << 8, 1 << 16, 1 << 32, 1 << 63]).unwrap();
    let number = u64::wrapping_add_signed(edge, rng.i64(-2..=2));
    let length = rng.choice([0, 1, 2, 23, 24, 25, 257]).unwrap() >> (2 * depth);
    match rng.u8(..if depth < 3 { 8 } else { 5 }) {
        0 => Value::Null,
        1 => rng.bool().into(),
        2 => number.into(),
        3 => (!number.cast_signed()).into(),
        4 => (0..length).map(|_| rng.char('\0'..'ÿ')).collect::<String>().into(),
        5 | 6 => (0..length).map(|_| random_json(rng, depth + 1)).collect(),
        _ => (0..length).map(|key| (format!("{key}"), random_json(rng, depth + 1))).collect(),
    }
}

#[test]
fn the_bytes_are_the_references() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..2000 {
        let value = random_json(&mut rng, 0);
        assert_eq!(encode(&value).unwrap(), reference(&value), "{value}");
        assert_eq!(from_json(&value), Ok(value));
    }
}

#[test]
fn every_serde_form_has_the_shape_of_its_json() {
    let (value, json) = (everything(), serde_json::to_value(everything()).unwrap());
    let bytes = encode(&value).unwrap();
    assert_eq!(ciborium::from_reader::<Value, _>(&bytes[..]).unwrap(), json);
    assert_eq!(decode::<Everything>(&bytes).unwrap(), value);
    assert_eq!(from_json(&json), Ok(value));
}

#[test]
fn wide_integers_and_narrow_floats() {
    fn agrees<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: T) {
        assert_eq!(decode::<T>(&reference(&value)).unwrap(), value);
        assert_eq!(ciborium::from_reader::<T, _>(&encode(&value).unwrap()[..]).unwrap(), value);
    }
    [0, 1 << 64, u64::MAX.into(), u128::MAX].into_iter().for_each(agrees::<u128>);
    [-1, -(1 << 64), -(1 << 64) - 1, i128::MIN, i128::MAX].into_iter().for_each(agrees::<i128>);
    let least_half = 1.0 / f64::from(1 << 24);
    [0.0, -1.5, 65504.0, least_half, 1e5, 0.1, f64::INFINITY].into_iter().for_each(agrees::<f64>);
}

#[test]
fn json_has_one_kind_of_number_and_only_strings_for_keys() {
    assert_eq!(from_json(&json!([10, -3])), Ok([10.0, -3.0]));
    assert_eq!(from_json(&json!({"-7": 1})), Ok(BTreeMap::from([(-7_i32, 1_u8)])));
    assert!(from_json::<BTreeMap<u8, u8>>(&json!({"7": "1"})).is_err());
}

#[test]
fn an_integer_key_has_one_spelling() {
    for key in ["01", "+1", "-0", "00", "-01"] {
        let members = json!({"0": 1, "1": 2, "-1": 3, key: 4});
        assert!(from_json::<BTreeMap<i32, u8>>(&members).unwrap_err().contains(key));
        assert!(from_json::<BTreeMap<i128, u8>>(&members).is_err());
    }
}

#[test]
fn a_float_does_not_become_infinite() {
    #[derive(Debug, PartialEq, Serialize, Deserialize, schemars::JsonSchema)]
    #[serde(tag = "kind")]
    enum Rate {
        Narrow { rate: f32 },
        Wide { rate: f64 },
    }
    let rate = |kind| decode_sent(&encode(&json!({"kind": kind, "rate": -1e300})).unwrap()).ok();
    assert_eq!([rate("Narrow"), rate("Wide")], [None, Some(Rate::Wide { rate: -1e300 })]);
    let narrow = |number: f64| decode_sent::<f32>(&encode(&number).unwrap()).ok();
    let read = [1e300, 3.4028235e38, f64::INFINITY].map(narrow);
    assert_eq!(read, [None, Some(f32::MAX), Some(f32::INFINITY)]);
}

#[test]
fn what_does_not_fit_is_named_by_its_place() {
    for (json, complaint) in [
        (json!([1, []]), "expected struct Order, found an array"),
        (json!(null), "expected struct Order, found null"),
        (json!({}), "missing field `qty`"),
        (json!({"qty": "2"}), "at `qty`: expected u64, found a string"),
        (json!({"qty": 2.5}), "at `qty`: expected u64, found a floating-point number"),
        (json!({"qty": -1}), "at `qty`: invalid value: integer `-1`, expected u64"),
        (json!({"fills": [[1, 2], [1, 2, 3]]}), "at `fills.1`: there are too many elements"),
        (json!({"fills": [[256, 2]]}), "at `fills.0.0`: invalid value: integer `256`, expected u8"),
    ] {
        assert_eq!(from_json::<Order>(&json), Err(complaint.to_owned()));
    }
    assert!(from_json::<Shape>(&json!({"Newtype": 1, "Unit": null})).is_err());
}

#[test]
fn nesting_is_bounded_alike_in_both_directions() {
    let nest = |depth| (0..depth).fold(Value::Null, |inner, _| json!([inner]));
    assert_eq!(decode::<Value>(&encode(&nest(MAX_DEPTH)).unwrap()).unwrap(), nest(MAX_DEPTH));
    assert!(encode(&nest(MAX_DEPTH + 1)).is_err());
    assert!(from_json::<Value>(&nest(MAX_DEPTH + 1)).is_err());

    let in_an_unknown_member = [b"\xa2\x63qty\x01\x61x".as_slice(), &[0x81; 1 << 20]].concat();
    let error = decode::<Order>(&in_an_unknown_member).unwrap_err().to_string();
    assert!(error.ends_with("nested more than 64 deep"), "{error}");
}

#[test]
fn malformed_bytes_are_errors() {
    let whole = encode(&everything()).unwrap();
    for length in 0..whole.len() {
        assert!(decode::<Everything>(&whole[..length]).is_err(), "cut to {length}");
    }
    assert!(decode::<Everything>(&[&whole[..], &[0]].concat()).is_err());
    assert!(decode::<String>(b"\x62a\xff").is_err());
    assert!(decode::<Vec<u8>>(b"\x9b\xff\xff\xff\xff\xff\xff\xff\xff").is_err());
}

#[test]
fn garbled_bytes_never_panic_and_are_read_as_the_reference_reads_them() {
    let mut rng = Rng::with_seed(2);
    let whole = encode(&everything()).unwrap();
    for _ in 0..50_000 {
        let mut bytes = whole.clone();
        for _ in 0..rng.u8(1..4) {
            bytes[rng.usize(..whole.len())] = rng.u8(..);
        }
        let _ = decode::<Everything>(&bytes);
        if let Ok(value) = decode::<Value>(&bytes) {
            let mut reference: ciborium::Value = ciborium::from_reader(&bytes[..]).unwrap();
            quote_integer_keys(&mut reference);
            assert_eq!(reference.deserialized::<Value>().ok(), Some(value));
        }
    }
}

/// Makes strings of integer keys, which is all that the decoder may accept and the reference not.
fn quote_integer_keys(value: &mut ciborium::Value) {
    match value {
        ciborium::Value::Array(items) => items.iter_mut().for_each(quote_integer_keys),
        ciborium::Value::Map(members) => {
            for (key, member) in members {
                if let Some(number) = key.as_integer() {
                    *key = i128::from(number).to_string().into();
                }
                quote_integer_keys(member);
            }
        }
        _ => {}
    }
}

#[test]
fn an_integer_key_can_be_read_as_the_string_that_json_would_make_of_it() {
    let numbered = BTreeMap::from([(-1, true), (300, false)]);
    assert_eq!(decode::<Value>(&encode(&numbered).unwrap()).unwrap(), json!(numbered));
    assert!(decode::<String>(&encode(&1).unwrap()).is_err());
}
