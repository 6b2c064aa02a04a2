//! A generated value of each kind of type comes back from storage as it was, or is not stored.

#![allow(clippy::disallowed_types, reason = "an app may keep a hash map")]

use std::any::type_name;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Debug;

use fastrand::Rng;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Data, Encoded, decode, decode_sent, encode};

trait Sample: Data + PartialEq + Debug {
    fn sample(rng: &mut Rng) -> Self;
}

macro_rules! samples {
    ($([$($parameter:tt)*] $kind:ty = |$rng:pat_param| $value:expr;)*) => {$(
        impl<$($parameter)*> Sample for $kind {
            fn sample($rng: &mut Rng) -> Self {
                $value
            }
        }
    )*};
}

fn any<T: Sample>(rng: &mut Rng) -> T {
    T::sample(rng)
}

fn several<T: Sample, C: FromIterator<T>>(rng: &mut Rng) -> C {
    (0..rng.u8(..4)).map(|_| any(rng)).collect()
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
enum External<T> {
    Unit,
    Newtype(T),
    Tuple(T, bool),
    Struct { inner: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind")]
enum Internal<T> {
    Struct { inner: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind", content = "content")]
enum Adjacent<T> {
    Newtype(T),
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Untagged<T> {
    Flag(bool),
    Struct { inner: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
struct Flattened<T> {
    #[serde(flatten)]
    rest: BTreeMap<String, T>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
struct Newtype<T>(T);

samples! {
    [] () = |_| ();
    [] bool = |rng| rng.bool();
    [] char = |rng| rng.char(..);
    [] u8 = |rng| rng.u8(..);
    [] u64 = |rng| rng.u64(..) >> rng.u8(..64);
    [] i64 = |rng| rng.i64(..) >> rng.u8(..64);
    [] u128 = |rng| rng.u128(..) >> rng.u8(..128);
    [] i128 = |rng| rng.i128(..) >> rng.u8(..128);
    [] f32 = |rng| rng.f32();
    [] f64 = |rng| rng.choice([0.1, -5.0, 1e300, f64::INFINITY]).unwrap();
    [] String = |rng| several::<char, _>(rng);
    [] Cell<u64> = |rng| Cell::new(any(rng));
    [] BTreeSet<i64> = |rng| several::<i64, _>(rng);
    [T: Sample] Option<T> = |rng| rng.bool().then(|| any(rng));
    [T: Sample] Result<T, String> = |rng| if rng.bool() { Ok(any(rng)) } else { Err(any(rng)) };
    [T: Sample] Vec<T> = |rng| several::<T, _>(rng);
    [A: Sample, B: Sample] (A, B) = |rng| (any(rng), any(rng));
    [K: Sample + Ord, T: Sample] BTreeMap<K, T> = |rng| several::<(K, T), _>(rng);
    [T: Sample] HashMap<String, T> = |rng| several::<(String, T), _>(rng);
    [T: Sample] Newtype<T> = |rng| Self(any(rng));
    [T: Sample] Internal<T> = |rng| Self::Struct { inner: any(rng) };
    [T: Sample] Adjacent<T> = |rng| Self::Newtype(any(rng));
    [T: Sample] Untagged<T> = |rng| if rng.bool() { Self::Flag(true) } else { Self::Struct { inner: any(rng) } };
    [T: Sample] Flattened<T> = |rng| Self { rest: any(rng) };
    [T: Sample] External<T> = |rng| match rng.u8(..4) {
        0 => Self::Unit,
        1 => Self::Newtype(any(rng)),
        2 => Self::Tuple(any(rng), true),
        _ => Self::Struct { inner: any(rng) },
    };
}

/// Requires that what is stored comes back, and says whether everything was stored.
fn is_stored<T: Sample>() -> bool {
    let mut rng = Rng::with_seed(1);
    let stored = (0..100).filter(|_| {
        let value: T = any(&mut rng);
        let bytes = encode(&value);
        let comes_back =
            |()| assert_eq!(decode::<T>(&bytes).unwrap(), value, "{}", type_name::<T>());
        Encoded::of(&value).read_back().map(comes_back).is_ok()
    });
    stored.count() == 100
}

/// `is_buffered` says whether a `T` can be stored where serde reads a value into a buffer of its own first.
fn check_within_everything<T: Sample>(is_buffered: bool) {
    let direct = [
        is_stored::<Newtype<T>>(),
        is_stored::<Option<Option<T>>>(),
        is_stored::<Result<T, String>>(),
        is_stored::<Vec<(T, u8)>>(),
        is_stored::<BTreeMap<i64, T>>(),
        is_stored::<HashMap<String, T>>(),
        is_stored::<External<T>>(),
        is_stored::<Adjacent<T>>(),
    ];
    let buffered =
        [is_stored::<Internal<T>>(), is_stored::<Untagged<T>>(), is_stored::<Flattened<T>>()];
    assert_eq!((direct, buffered), ([true; 8], [is_buffered; 3]), "{}", type_name::<T>());
}

#[test]
fn what_is_stored_comes_back_as_it_was() {
    check_within_everything::<()>(true);
    check_within_everything::<Option<()>>(true);
    check_within_everything::<Option<Newtype<Option<u64>>>>(true);
    check_within_everything::<((bool, char), (String, Cell<u64>))>(true);
    check_within_everything::<((u64, i64), (f32, f64))>(true);
    check_within_everything::<BTreeMap<(u8, bool), BTreeSet<i64>>>(true);
    check_within_everything::<External<BTreeMap<u64, Option<Option<u8>>>>>(true);
    check_within_everything::<(u128, i128)>(false);
}

#[test]
fn a_variant_that_would_be_read_as_a_smaller_one_is_not_stored() {
    #[derive(Serialize, Deserialize, JsonSchema)]
    #[serde(untagged)]
    enum Order {
        Market { qty: u64 },
        Limit { qty: u64, price: u64 },
    }
    assert!(Encoded::of(&Order::Market { qty: 1 }).read_back().is_ok());
    assert!(Encoded::of(&Order::Limit { qty: 1, price: 2 }).read_back().is_err());
}

#[test]
fn a_type_with_the_same_schema_reads_a_nested_option() {
    let bytes = encode(&(Some(None::<u64>), Some(Some(5)), Some(())));
    assert_eq!(decode::<(Option<u64>, Option<u64>, ())>(&bytes).unwrap(), (None, Some(5), ()));
    assert_eq!(decode::<serde_json::Value>(&bytes).unwrap(), serde_json::json!([null, 5, null]));
}

#[test]
fn a_value_that_would_be_read_as_another_of_the_same_length_is_not_stored() {
    #[derive(Serialize, Deserialize, JsonSchema)]
    struct Fee {
        #[serde(rename(serialize = "pence"), default)]
        cents: u64,
    }
    assert!(Encoded::of(&Fee { cents: 0 }).read_back().is_ok());
    assert!(Encoded::of(&Fee { cents: 5 }).read_back().is_err());
}

/// JSON has only strings for keys.
#[test]
fn a_client_can_send_a_map_with_number_keys_wherever_it_is() {
    let bytes = encode(&serde_json::json!({"kind": "Struct", "inner": {"7": true}}));
    let inner = BTreeMap::from([(7, true)]);
    assert_eq!(
        decode::<Internal<BTreeMap<u64, bool>>>(&bytes).unwrap(),
        Internal::Struct { inner }
    );
    let inner = BTreeMap::from([("7".into(), true)]);
    assert_eq!(
        decode::<Internal<BTreeMap<String, bool>>>(&bytes).unwrap(),
        Internal::Struct { inner }
    );
    let bytes = encode(&BTreeMap::from([(u128::MAX.to_string(), true)]));
    assert_eq!(
        decode::<BTreeMap<u128, bool>>(&bytes).unwrap(),
        BTreeMap::from([(u128::MAX, true)])
    );
}

/// An upgrade may change an argument so.
#[test]
fn number_keys_can_be_read_as_strings_inside_a_tagged_enum() {
    let bytes = encode(&Internal::Struct { inner: BTreeMap::from([(-7, true)]) });
    let inner = BTreeMap::from([("-7".to_owned(), true)]);
    assert_eq!(decode::<Internal<_>>(&bytes).unwrap(), Internal::Struct { inner });
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
struct Lots {
    firm: Fee,
    #[serde(flatten)]
    by_price: BTreeMap<u64, bool>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
struct Fee {
    cents: u64,
}

#[test]
fn such_a_map_can_be_sent_and_stored_if_it_is_flattened() {
    let lots = Lots { firm: Fee { cents: 1 }, by_price: BTreeMap::from([(0, true), (70, false)]) };
    assert_eq!(decode::<Lots>(&encode(&serde_json::json!(lots))).unwrap(), lots);
    assert_eq!(decode::<Lots>(&Encoded::of(&lots).checked("row")).unwrap(), lots);
    // Serde would take a number for the place of a field.
    assert!(decode::<Fee>(&encode(&serde_json::json!({"0": 1}))).is_err());
}

#[test]
fn a_client_can_send_number_keys_beside_string_keys_that_spell_numbers() {
    type Both = Internal<(BTreeMap<u64, bool>, BTreeMap<String, bool>)>;
    let json = serde_json::json!({"kind": "Struct", "inner": [{"7": true}, {"7": true}]});
    let inner = (BTreeMap::from([(7, true)]), BTreeMap::from([("7".to_owned(), true)]));
    assert_eq!(decode_sent::<Both>(&encode(&json)).unwrap(), Internal::Struct { inner });
    let json = serde_json::json!({"kind": "Struct", "inner": [{"x": true}, {"7": true}]});
    assert!(decode_sent::<Both>(&encode(&json)).is_err());
}

#[test]
fn so_it_can_if_the_number_keys_are_flattened() {
    let lots = Lots { firm: Fee { cents: 1 }, by_price: BTreeMap::from([(70, false)]) };
    let both = (lots, Internal::Struct { inner: BTreeMap::from([("007".to_owned(), 1_u8)]) });
    assert_eq!(both, decode_sent(&encode(&serde_json::json!(both))).unwrap());
    assert_eq!(both, decode(&Encoded::of(&both).checked("row")).unwrap());
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
struct Ladder<K: Ord> {
    steps: BTreeMap<K, u8>,
}

#[crate::data]
#[derive(Debug, PartialEq)]
struct Offer<T> {
    firm: bool,
    #[serde(flatten)]
    terms: Option<T>,
}

#[crate::data]
#[derive(Debug, PartialEq)]
#[serde(untagged)]
enum Priced {
    Limit { qty: u8, steps: BTreeMap<u64, u8> },
    Market { qty: u8 },
    ByPrice(BTreeMap<u64, bool>),
    ByFirm(BTreeMap<String, bool>),
}

/// As a client sends it, and as a Rust actor does.
fn assert_arrives<T: Data + PartialEq + Debug>(value: T) {
    assert_eq!(decode_sent::<T>(&encode(&serde_json::json!(value))).unwrap(), value);
    assert_eq!(decode_sent::<T>(&encode(&value)).unwrap(), value);
}

#[test]
fn number_keys_do_not_make_a_flattened_option_or_an_untagged_variant_vanish() {
    let steps = || BTreeMap::from([(7_u64, 1_u8)]);
    assert_arrives(Offer { firm: true, terms: Some(Ladder { steps: steps() }) });
    assert_arrives(Offer { firm: true, terms: Some(steps()) });
    assert_arrives(Priced::Limit { qty: 1, steps: steps() });
    let terms = Some(Ladder { steps: BTreeMap::from([("7".to_owned(), 1)]) });
    assert_arrives(Internal::Struct { inner: (steps(), Offer { firm: true, terms }) });
    let firms = Priced::ByFirm(BTreeMap::from([("007".into(), true), ("7".into(), false)]));
    assert_arrives(Internal::Struct { inner: (steps(), firms) });
}

#[test]
fn a_reading_that_drops_no_key_stands() {
    assert_arrives(Priced::ByFirm(BTreeMap::from([("7".into(), true)])));
    assert_arrives(Priced::Market { qty: 1 });
    assert_arrives(Offer::<Ladder<u64>> { firm: true, terms: None });
}

/// An upgrade may change an argument so.
#[test]
fn number_keys_can_be_read_as_strings_inside_a_flattened_option() {
    let sent = Offer { firm: true, terms: Some(Ladder { steps: BTreeMap::from([(7, 1)]) }) };
    let read = decode_sent::<Offer<Ladder<String>>>(&encode(&sent)).unwrap();
    assert_eq!(read.terms.unwrap().steps["7"], 1);
}

/// To copy `of` for each variant in turn would never end.
#[test]
fn a_deep_value_is_read_by_its_schema_even_if_its_tags_come_last() {
    #[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
    #[serde(tag = "rule")]
    enum Rule {
        Half { of: Box<Rule> },
        Twice { of: Box<Rule> },
        Table { by_price: BTreeMap<u64, u8>, by_firm: BTreeMap<String, u8> },
    }
    let table = serde_json::json!({"by_firm": {"7": 1}, "by_price": {"7": 1}, "rule": "Table"});
    let json = (0..50).fold(table, |of, _| serde_json::json!({"of": of, "rule": "Twice"}));
    assert_eq!(serde_json::json!(decode_sent::<Rule>(&encode(&json)).unwrap()), json);
}
