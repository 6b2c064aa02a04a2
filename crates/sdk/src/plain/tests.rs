//! Plain code and serde must give the same bytes, values and errors, for generated values and for damaged bytes.

use std::any::type_name;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;

use fastrand::Rng;
use serde_json::Value;

use crate::Data;
use crate::codec::{Codec, CodecOf, NotPlain};
use crate::encoding::{Encoded, decode, decode_sent, encode};

/// Declares types, and how to make a value of each.
macro_rules! samples {
    ($($(#[$attribute:meta])* $keyword:ident $name:ident $body:tt $(;)? => |$rng:pat_param| $value:expr;)*) => {$(
        samples!(@item $(#[$attribute])* $keyword $name $body);
        samples!(@impl [] $name => |$rng| $value);
    )*};
    (@item $(#[$attribute:meta])* $keyword:ident $name:ident {$($body:tt)*}) => {
        #[crate::data]
        #[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
        $(#[$attribute])*
        $keyword $name {$($body)*}
    };
    (@item $(#[$attribute:meta])* struct $name:ident $body:tt) => {
        #[crate::data]
        #[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
        $(#[$attribute])*
        struct $name $body;
    };
    ($(@impl [$($parameter:tt)*] $kind:ty => |$rng:pat_param| $value:expr);* $(;)?) => {$(
        impl<$($parameter)*> Sample for $kind {
            fn sample($rng: &mut Rng) -> Self {
                $value
            }
        }
    )*};
}

trait Sample: Sized {
    fn sample(rng: &mut Rng) -> Self;
}

fn any<T: Sample>(rng: &mut Rng) -> T {
    T::sample(rng)
}

/// Mostly a few, and at times enough for a length of two or three bytes.
fn several<T: Sample, C: FromIterator<T>>(rng: &mut Rng) -> C {
    let most = if rng.u8(..) == 0 && size_of::<T>() <= 8 {
        300
    } else {
        [3, 3, 3, 3, 3, 30][rng.usize(..6)]
    };
    (0..rng.usize(..most)).map(|_| any(rng)).collect()
}

/// A number of any width, which is often at the edge of one.
fn wide(rng: &mut Rng) -> i128 {
    let edges = [0, 24, 1 << 8, 1 << 16, 1 << 32, 1 << 63, 1 << 64];
    let number = match rng.bool() {
        true => edges[rng.usize(..edges.len())] + rng.i128(-1..=1),
        false => rng.i128(0..) >> rng.u8(50..127),
    };
    if rng.u8(..3) == 0 { -number } else { number }
}

macro_rules! integers {
    ($($kind:ty)*) => {samples! { $(@impl [] $kind => |rng| wide(rng) as $kind;)* }};
}

integers!(u8 u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize);

samples! {
    @impl [] () => |_| ();
    @impl [] bool => |rng| rng.bool();
    @impl [] char => |rng| if rng.u8(..20) == 0 { rng.char(..) } else { rng.alphanumeric() };
    @impl [] f64 => |rng| rng.choice([0.1, -0.0, 1e300, f64::INFINITY, f64::NAN]).unwrap();
    @impl [] String => |rng| several::<char, _>(rng);
    @impl [T: Sample] Option<T> => |rng| rng.bool().then(|| any(rng));
    @impl [T: Sample] Box<T> => |rng| Box::new(any(rng));
    @impl [T: Sample] Vec<T> => |rng| several::<T, _>(rng);
    @impl [T: Sample] VecDeque<T> => |rng| several::<T, _>(rng);
    @impl [T: Sample] [T; 2] => |rng| [any(rng), any(rng)];
    @impl [T: Sample + Ord] BTreeSet<T> => |rng| several::<T, _>(rng);
    @impl [K: Sample + Ord, V: Sample] BTreeMap<K, V> => |rng| several::<(K, V), _>(rng);
    @impl [A: Sample, B: Sample] (A, B) => |rng| (any(rng), any(rng));
    @impl [A: Sample, B: Sample, C: Sample] (A, B, C) => |rng| (any(rng), any(rng), any(rng));
}

fn seven() -> u8 {
    7
}

fn is_odd(number: &u8) -> bool {
    number % 2 == 1
}

samples! {
    struct Leg { symbol: String, cash: i64, r#type: Option<u16> }
        => |rng| Self { symbol: any(rng), cash: any(rng), r#type: any(rng) };
    struct Empty {} => |_| Self {};
    struct Pair(u8, String) => |rng| Self(any(rng), any(rng));
    struct Wrapper(Option<u8>) => |rng| Self(any(rng));
    #[serde(transparent)]
    struct Transparent { inner: Option<Leg> } => |rng| Self { inner: any(rng) };
    #[serde(try_from = "u8")]
    struct Percent(u8) => |rng| Self(any(rng));
    #[serde(try_from = "String")]
    struct Lowered(String) => |rng| Self(any(rng));
    #[serde(rename_all = "camelCase", deny_unknown_fields)]
    struct Sparse {
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        first_asks: bool,
        #[serde(skip_serializing_if = "Option::is_none", rename = "a name of more than thirty-two bytes")]
        note: Option<String>,
        #[serde(default = "seven", skip_serializing_if = "is_odd")]
        lot_2_size: u8,
        #[serde(skip)]
        cache: u8,
        #[cfg(false)]
        absent: Absent,
    } => |rng| Self { first_asks: any(rng), note: any(rng), lot_2_size: any(rng), cache: any(rng) };
    struct Unreadable {
        #[serde(skip_serializing_if = "is_odd")]
        required: u8,
        #[serde(default, skip_serializing_if = "is_odd")]
        changed: u8,
    } => |rng| Self { required: any(rng), changed: any(rng) };
    #[serde(default)]
    struct Settings { limit: Option<u8>, #[serde(default)] own: u8, #[serde(skip)] cache: u8 }
        => |rng| Self { limit: any(rng), own: any(rng), cache: any(rng) };
    #[serde(rename_all = "SCREAMING-KEBAB-CASE")]
    enum Side { Buy, SellShort, #[serde(rename = "x")] HTTPCross }
        => |rng| [Self::Buy, Self::SellShort, Self::HTTPCross][rng.usize(..3)].clone();
}

impl Default for Settings {
    fn default() -> Self {
        Self { limit: Some(3), own: 4, cache: 5 }
    }
}

impl TryFrom<u8> for Percent {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        if number <= 100 { Ok(Self(number)) } else { Err("too much") }
    }
}

#[allow(clippy::infallible_try_from)]
impl TryFrom<String> for Lowered {
    type Error = std::convert::Infallible;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self(text.to_ascii_lowercase()))
    }
}

/// Checks the same variants under each kind of tag.
macro_rules! enums {
    ($($name:ident [$($options:tt)*] { $($variant:ident($($part:ty),*)),* })*) => {samples! {$(
        #[serde($($options)*)]
        enum $name {
            NoFields,
            Braces {},
            WithFields { one_leg: Leg, side: Option<Side>, pairs: Vec<Pair> },
            #[serde(rename_all = "UPPERCASE")]
            OwnCase { wrapped_one: Wrapper, nothing: (), percent: Percent },
            $($variant($($part),*)),*
        } => |rng| {
            let all = [
                Self::NoFields,
                Self::Braces {},
                Self::WithFields { one_leg: any(rng), side: any(rng), pairs: any(rng) },
                Self::OwnCase { wrapped_one: any(rng), nothing: (), percent: any(rng) },
                $(Self::$variant($(any::<$part>(rng)),*)),*
            ];
            rng.choice(all).unwrap()
        };
    )*}};
}

enums! {
    External [rename_all = "camelCase"] { Newtype(Option<u64>), Tuple(i8, Leg) }
    Adjacent [tag = "kind", content = "of", rename_all = "kebab-case"] { Newtype(Option<u64>), Tuple(i8, Leg) }
    Internal [tag = "status", rename_all = "snake_case", rename_all_fields = "PascalCase"] {}
}

samples! {
    #[serde(tag = "kind")]
    enum Nested { All { external: External, adjacent: Adjacent, internal: Internal } }
        => |rng| Self::All { external: any(rng), adjacent: any(rng), internal: any(rng) };
}

/// Bytes that are nearly a value's: another order of members, one of them missing, or a few bytes changed.
fn damage(bytes: &[u8], rng: &mut Rng) -> Vec<u8> {
    fn drop_one(value: &mut Value, rng: &mut Rng) {
        if let Value::Object(members) = value {
            members.retain(|_, _| rng.u8(..4) > 0);
            members.values_mut().for_each(|it| drop_one(it, rng));
        }
    }
    let (mut damaged, at) = (bytes.to_vec(), rng.usize(..bytes.len()));
    match (rng.u8(..7), decode::<Value>(bytes)) {
        // JSON's members are sorted by name.
        (0, Ok(json)) => damaged = encode(&json),
        (1, Ok(mut json)) => {
            drop_one(&mut json, rng);
            damaged = encode(&json);
        }
        (2, _) => damaged.truncate(at),
        (3, _) => damaged.insert(at, rng.choice([0x18, 0x38, 0x78, 0xc6, 0xf6, 0]).unwrap()),
        (4, _) => damaged[at] ^= 1 << rng.u8(..8),
        (5, _) => damaged.extend_from_within(at..),
        _ => damaged[at] = rng.u8(..),
    }
    damaged
}

fn check<T: Sample + Data + Debug>(codec: Codec<T>) {
    let name = type_name::<T>();
    assert!(codec.is_all_plain(), "{name}");
    let show =
        |read: Result<T, crate::cbor::Error>| format!("{:?}", read.map_err(|it| it.to_string()));
    let (mut rng, mut plain_reads) = (Rng::with_seed(1), 0);
    for _ in 0..1000 {
        let value: T = any(&mut rng);
        let (bytes, mut written) = (encode(&value), Vec::new());
        if codec.write_plain(&value, &mut written) {
            assert_eq!(written, bytes, "{value:?}");
            assert!(bytes.len() as u64 <= codec.bytes_max(&value), "{value:?}");
            assert_eq!(Encoded::of(&value).read_back(), Ok(()), "{value:?}");
            assert!(codec.read_plain(&bytes).is_some(), "{value:?}");
            plain_reads += 1;
        } else {
            assert!(written.is_empty());
        }
        for bytes in (0..10).map(|_| damage(&bytes, &mut rng)).chain([bytes.clone()]) {
            assert_eq!(show(codec.receive(&bytes)), show(decode_sent(&bytes)), "{name} {bytes:x?}");
            if let Some(value) = codec.read_plain(&bytes) {
                assert_eq!(encode(&value), bytes, "{name}");
            }
        }
    }
    assert!(plain_reads > 50, "{name}");
}

macro_rules! check {
    ($($kind:ty),* $(,)?) => {$(check(CodecOf::<$kind>::CODEC);)*};
}

#[test]
fn standard_types_agree_with_serde() {
    check!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, bool, (), f64, String);
    check!(Option<String>, Box<(u8, (), f64)>, Vec<u32>, VecDeque<Option<i64>>, [Vec<u8>; 2]);
    check!(BTreeSet<String>, BTreeMap<i16, String>, BTreeMap<(u8, bool), BTreeMap<String, u8>>);
}

#[test]
fn structs_agree_with_serde() {
    check!(Leg, Empty, Pair, Wrapper, Transparent, Percent, Lowered, Sparse, Unreadable, Settings);
    check!(BTreeMap<Percent, Leg>, BTreeSet<Leg>, Option<Pair>);
}

#[test]
fn enums_agree_with_serde() {
    check!(Side, External, Adjacent, Internal, Nested, BTreeMap<Side, Option<Internal>>);
}

#[test]
fn members_may_come_in_any_order() {
    let sorted = encode(&serde_json::json!({"cash": -5, "symbol": "S"}));
    let leg = Leg { symbol: "S".into(), cash: -5, r#type: None };
    assert_eq!(CodecOf::<Leg>::CODEC.receive(&sorted).unwrap(), leg);

    let whole = encode(&serde_json::json!({"cash": -5, "symbol": "S", "type": null}));
    assert_eq!(super::Reader::whole(&whole, <Leg as super::Plain>::read_sent), Some(leg));
}

#[test]
#[allow(dead_code, reason = "only their definitions matter")]
fn a_state_with_a_member_that_is_not_stored_is_not_whole_unless_that_is_a_map() {
    #[crate::data]
    struct Counted {
        #[serde(skip)]
        looks: Cell<u8>,
    }
    #[crate::state]
    struct Hiding {
        all: Vec<Counted>,
    }
    #[crate::state]
    struct Mapped {
        rows: crate::Map<u8, u8>,
    }
    let (hiding, mapped) = (CodecOf::<Hiding>::CODEC, CodecOf::<Mapped>::CODEC);
    assert!(hiding.is_all_plain() && !hiding.is_plain(super::Place::WHOLE));
    assert!(mapped.is_plain(super::Place::WHOLE));
}

#[test]
#[allow(dead_code, reason = "only their definitions matter")]
fn what_is_not_certain_is_left_to_serde() {
    macro_rules! are_not_plain {
        ($($kind:ty),*; $($name:ident: $item:item)*) => {
            $(#[crate::data] $item)*
            $(assert!(!CodecOf::<$kind>::CODEC.is_all_plain(), stringify!($kind));)*
            $(assert!(!CodecOf::<$name>::CODEC.is_all_plain(), stringify!($name));)*
        };
    }
    are_not_plain! {
        f32, Option<Option<u8>>, Option<()>, Option<Wrapper>, BTreeSet<u128>, BTreeSet<Sparse>, Vec<Cell<u8>>;
        Tree: struct Tree { forest: Forest }
        Forest: struct Forest(Vec<Tree>);
        Foreign: struct Foreign { address: std::net::IpAddr }
        Aliased: struct Aliased { #[serde(alias = "b")] a: u8 }
        Flattened: struct Flattened { #[serde(flatten)] leg: Leg }
        OneWay: struct OneWay { #[serde(rename(serialize = "b"))] a: u8 }
        Unwritten: struct Unwritten { #[serde(skip_serializing)] a: u8 }
        Numbered: struct Numbered { #[serde(rename = "7")] a: u8 }
        Tagged: #[serde(tag = "kind")] struct Tagged { a: u8 }
        Untagged: #[serde(untagged)] enum Untagged { A(u8), B(String) }
        Inner: #[serde(tag = "kind")] enum Inner { A(Leg) }
        WithMap: #[serde(tag = "kind")] enum WithMap { A { by_price: BTreeMap<u8, u8> } }
        Open: enum Open { A, #[serde(other)] B }
    }
}

/// An exchange may well have a type of its own by this name.
#[forbid(unsafe_code)]
mod own_names {
    #[crate::data]
    #[derive(Debug, PartialEq)]
    pub enum Option {
        Call { strike: u64 },
        Put { strike: u64 },
    }

    #[crate::data]
    #[derive(Debug, PartialEq)]
    pub struct Position {
        pub options: Vec<Option>,
    }
}

#[test]
fn a_type_may_be_named_option() {
    use own_names::{Option, Position};
    let position =
        Position { options: vec![Option::Call { strike: 5 }, Option::Put { strike: 7 }] };
    let (codec, mut bytes) = (CodecOf::<Position>::CODEC, Vec::new());
    assert!(codec.write_plain(&position, &mut bytes));
    assert_eq!(bytes, encode(&position));
    assert_eq!(codec.read_plain(&bytes), Some(position));
}
