//! The schemas that the Rust SDK gives ordinary types can be compared.

#![allow(dead_code, reason = "only the schemas matter")]

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use crankworks::__private::schema;
use crankworks::{Data, data};

use super::Demand::*;
use super::compare;

#[data]
struct Old {
    qty: u32,
}

/// A copy under another name, as a migration needs.
#[data]
struct Copy {
    qty: u32,
}

#[data]
struct Wider {
    qty: u64,
}

#[data]
#[serde(tag = "kind")]
enum Tagged<T> {
    Buy(T),
    Sell(T),
    Nothing,
}

#[data]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    /// With a description, each variant has a schema of its own.
    Buy,
    Sell,
}

#[data]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Id(String);

#[data]
enum External<T> {
    Limit(T),
    Market(u8),
}

#[data]
struct Flat<T> {
    id: u64,
    #[serde(flatten)]
    rest: T,
}

#[data]
struct TwiceFlat<T> {
    #[serde(flatten)]
    one: Tagged<Old>,
    #[serde(flatten)]
    other: T,
}

#[data]
#[serde(untagged)]
enum Untagged<T> {
    Record(T),
    Named { name: String },
}

#[data]
struct Tree<T> {
    inner: T,
    below: BTreeMap<u8, Tagged<Tree<T>>>,
}

/// Each type is given with `T` in it.
macro_rules! misjudged {
    ($($of:ty),* $(,)?) => {
        [$({
            type Of<T> = $of;
            let old = schema::<Of<Old>>();
            let (copy, wider) = (schema::<Of<Copy>>(), schema::<Of<Wider>>());
            let fits = |old, new, demand| compare(old, new, demand).next().is_none();
            let verdicts = [
                fits(&old, &copy, Same),
                fits(&old, &wider, NoNarrower),
                fits(&wider, &old, NoWiderAndWhole),
                !fits(&old, &wider, Same),
                !fits(&old, &wider, NoWider),
                !fits(&wider, &old, NoNarrower),
            ];
            let why: Vec<_> = compare(&old, &copy, Same).collect();
            verdicts.contains(&false).then(|| format!("{}: {verdicts:?} {why:?} {old}", stringify!($of)))
        }),*]
    };
}

#[test]
fn a_type_fits_its_copy_and_a_wider_argument_wherever_it_is() {
    let misjudged = misjudged!(
        Vec<Option<T>>,
        (T, [T; 2], BTreeSet<Id>),
        Result<T, Side>,
        BTreeMap<String, T>,
        BTreeMap<u64, T>,
        BTreeMap<i8, Vec<T>>,
        BTreeMap<Id, T>,
        BTreeMap<Side, T>,
        BTreeMap<char, T>,
        BTreeMap<std::net::IpAddr, T>,
        Tagged<T>,
        Tagged<External<T>>,
        Tagged<BTreeMap<String, T>>,
        Flat<T>,
        Flat<Option<T>>,
        Flat<BTreeMap<String, T>>,
        Flat<External<T>>,
        Flat<Tagged<T>>,
        Flat<Option<Tagged<T>>>,
        Flat<Untagged<T>>,
        Flat<Option<Untagged<T>>>,
        Flat<Option<External<T>>>,
        TwiceFlat<Option<Holder<T>>>,
        TwiceFlat<External<T>>,
        Untagged<T>,
        Tree<T>,
    );
    let misjudged: Vec<_> = misjudged.into_iter().flatten().collect();
    assert!(misjudged.is_empty(), "{}", misjudged.join("\n"));
}

#[data]
struct Holder<T> {
    held: T,
}

#[data]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum OneSide {
    /// As above.
    Buy,
}

fn takes<Old: Data, New: Data>() -> bool {
    compare(&schema::<Old>(), &schema::<New>(), NoNarrower).next().is_none()
}

/// Each type is given with `T` in it.
macro_rules! blind {
    ($($of:ty),* $(,)?) => {
        [$({
            type Outer<T> = $of;
            type Of<T> = Outer<Holder<T>>;
            type Keyed<K> = Of<BTreeMap<K, u8>>;
            let verdicts = [
                takes::<Keyed<u16>, Keyed<u64>>() && !takes::<Keyed<u64>, Keyed<u16>>(),
                takes::<Keyed<OneSide>, Keyed<Side>>() && !takes::<Keyed<Side>, Keyed<OneSide>>(),
                takes::<Keyed<Side>, Keyed<String>>() && !takes::<Keyed<String>, Keyed<Side>>(),
                takes::<Of<SocketAddr>, Of<String>>() && !takes::<Of<String>, Of<SocketAddr>>(),
            ];
            verdicts.contains(&false).then(|| format!("{}: {verdicts:?}", stringify!($of)))
        }),*]
    };
}

#[test]
fn narrower_keys_and_strings_are_seen_wherever_they_are() {
    let blind = blind!(
        T,
        BTreeMap<Side, T>,
        BTreeMap<std::net::IpAddr, T>,
        Tagged<T>,
        Tagged<External<T>>,
        Untagged<T>,
        Flat<T>,
        Flat<Option<T>>,
        Flat<Tagged<T>>,
        Flat<Option<External<T>>>,
        Flat<BTreeMap<u8, T>>,
        TwiceFlat<T>,
        TwiceFlat<External<T>>,
    );
    let blind: Vec<_> = blind.into_iter().flatten().collect();
    assert!(blind.is_empty(), "{}", blind.join("\n"));
    assert!(!takes::<Flat<BTreeMap<u64, u8>>, Flat<BTreeMap<u16, u8>>>());
}

#[data]
struct Priced {
    qty: u32,
    price: u32,
}

#[data]
struct Empty {}

#[data]
struct MaybePriced {
    qty: u32,
    price: Option<u32>,
}

#[test]
fn a_flattened_option_may_not_gain_a_field_that_it_needs() {
    let is_taken = takes::<Flat<Option<Old>>, Flat<Option<Priced>>>();
    assert!(!is_taken, "what old clients send is read as `None`");
    assert!(takes::<Flat<Option<Old>>, Flat<Option<MaybePriced>>>());
    assert!(takes::<Flat<Old>, Flat<Option<Old>>>() && !takes::<Flat<Option<Old>>, Flat<Old>>());
    assert!(takes::<Flat<Empty>, Flat<Option<Old>>>());
}

#[data]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
#[serde(try_from = "String")]
struct Currency(String);

impl TryFrom<String> for Currency {
    type Error = &'static str;

    fn try_from(code: String) -> Result<Self, Self::Error> {
        if code.len() == 3 { Ok(Self(code)) } else { Err("a currency has three letters") }
    }
}

#[data]
struct InCurrency<T> {
    currency: Currency,
    #[serde(flatten)]
    rest: T,
}

#[test]
fn narrower_keys_and_strings_are_seen_behind_a_value_that_checks_itself() {
    type Keyed<K> = Holder<BTreeMap<K, u8>>;
    let taken = [
        takes::<InCurrency<Keyed<u64>>, InCurrency<Keyed<u16>>>(),
        takes::<InCurrency<Holder<String>>, InCurrency<Holder<SocketAddr>>>(),
        takes::<(Currency, Keyed<u64>), (Currency, Keyed<u16>)>(),
        takes::<(Currency, String), (Currency, SocketAddr)>(),
    ];
    assert!(!taken.contains(&true), "the check takes {taken:?}");
    let blind = blind!(
        (Currency, Currency, T),
        (SocketAddr, T),
        BTreeMap<Currency, T>,
        InCurrency<Flat<T>>,
        Tagged<InCurrency<T>>,
        Untagged<(Currency, T)>,
        Flat<Option<InCurrency<T>>>,
    );
    let blind: Vec<_> = blind.into_iter().flatten().collect();
    assert!(blind.is_empty(), "{}", blind.join("\n"));
}

#[data]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
#[serde(untagged)]
enum Either<A, B> {
    First(A),
    Second(B),
}

#[test]
fn another_variant_of_the_same_shape_does_not_stand_in_for_one_that_is_narrowed() {
    type Keyed<K> = BTreeMap<K, u8>;
    type Beside<T, Other> = Either<(T, bool), (Other, u8)>;
    type Swapped<T, Other> = Either<(Other, u8), (T, bool)>;
    // The last variant stops short of the place, so the complaints cannot be counted off.
    type Third<T> = Either<(u8, T, bool), Either<(u8, String, u8), (bool, String)>>;
    let taken = [
        takes::<Beside<String, String>, Beside<SocketAddr, String>>(),
        takes::<Beside<Keyed<u64>, Keyed<u16>>, Beside<Keyed<u16>, Keyed<u64>>>(),
        takes::<Beside<Keyed<u64>, Keyed<u16>>, Swapped<Keyed<u16>, Keyed<u64>>>(),
        takes::<
            Beside<Keyed<String>, Keyed<SocketAddr>>,
            Beside<Keyed<SocketAddr>, Keyed<SocketAddr>>,
        >(),
        takes::<Beside<Keyed<String>, Keyed<Side>>, Beside<Keyed<Side>, Keyed<Side>>>(),
        takes::<Keyed<Either<Side, String>>, Keyed<Side>>(),
        takes::<Either<f64, String>, Either<f64, SocketAddr>>(),
        takes::<
            Either<Flat<Holder<String>>, Holder<String>>,
            Either<Flat<Holder<SocketAddr>>, Holder<String>>,
        >(),
        takes::<Third<String>, Third<SocketAddr>>(),
    ];
    assert!(!taken.contains(&true), "the check takes {taken:?}");
    let taken = [
        takes::<Beside<SocketAddr, String>, Beside<String, String>>(),
        takes::<Beside<Keyed<u16>, Keyed<u8>>, Beside<Keyed<u64>, Keyed<u8>>>(),
        takes::<Either<f64, SocketAddr>, Either<f64, String>>(),
        takes::<String, Either<SocketAddr, String>>(),
        takes::<String, Either<Side, Either<f64, String>>>(),
        takes::<Third<SocketAddr>, Third<String>>(),
        takes::<(Old, Third<SocketAddr>), (Wider, Third<SocketAddr>)>(),
    ];
    assert!(!taken.contains(&false), "the check takes {taken:?}");
}
