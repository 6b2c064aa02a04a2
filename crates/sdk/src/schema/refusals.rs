//! Types that would not do what they say are refused as a module describes itself, and ordinary ones are not.

#![allow(dead_code, reason = "only the schemas matter")]

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV6};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::schema;
use crate::Data;

macro_rules! data {
    ($($item:item)*) => { $(#[crate::data] $item)* };
}

data! {
    #[serde(untagged)]
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Either<A, B> { First(A), Second(B) }
    #[serde(tag = "kind")]
    enum Tagged<T> { Empty, Open { name: String, inside: T } }
    #[serde(tag = "kind", content = "content")]
    enum Adjacent<T> { Empty, Open(T) }
    enum Mixed<T> { Unit, Named { qty: u64 }, #[serde(untagged)] Other(T) }
    #[serde(tag = "kind")]
    enum Legacy<T> { Buy(Qty<u64>), Sell(Qty<u64>), #[serde(untagged)] Plain(T) }
    #[serde(tag = "kind")]
    enum Cancel { Cancel(Qty<u64>) }
    enum External<T> { Limit(T), Market }
    enum Side { Buy, Sell }
    struct Flat<T> { address: IpAddr, #[serde(flatten)] rest: T }
    struct Qty<T> { qty: T }
    struct Limit<T> { qty: u64, price: T }
    struct Renamed { #[serde(rename = "qty")] count: u64 }
    #[serde(deny_unknown_fields)]
    struct Strict { qty: u64 }
    struct Tree { sum: i128, below: Vec<Tree> }
    struct Chain { sum: i128, next: Option<Box<Tagged<Chain>>> }
}

fn is_refused<T: Data>(words: &str) -> bool {
    let Err(panic) = std::panic::catch_unwind(schema::<T>) else { return false };
    assert!(panic.downcast_ref::<String>().unwrap().contains(words));
    true
}

macro_rules! check {
    ($is_refused:literal, $words:literal, $($of:ty),* $(,)?) => {
        $(assert_eq!(is_refused::<$of>($words), $is_refused, stringify!($of));)*
    };
}

#[test]
fn a_wide_integer_that_cannot_be_read_is_refused_wherever_it_hides() {
    check!(true, "128-bit",
        Tagged<i128>, Tagged<Qty<Option<u128>>>, Either<String, Vec<i128>>, Flat<Qty<i128>>,
        Flat<Adjacent<i128>>, Flat<BTreeMap<String, i128>>, (Qty<i128>, [Tagged<Qty<i128>>; 2]),
        BTreeMap<u64, Mixed<Tagged<i128>>>, Tagged<Adjacent<i128>>, Chain,
        Tagged<BTreeMap<i128, u8>>, Tagged<BTreeMap<u64, i128>>, Tagged<BTreeMap<Ipv4Addr, i128>>,
        Tagged<(SocketAddrV6, i128)>, Tagged<(BTreeMap<u64, u8>, BTreeMap<bool, u8>, i128)>,
    );
    check!(
        false,
        "",
        i128,
        Tree,
        Adjacent<i128>,
        Adjacent<Qty<Adjacent<u128>>>,
        (i128, Tagged<u64>),
        BTreeMap<u128, Tagged<BTreeMap<u64, u8>>>
    );
}

#[test]
fn a_variant_that_an_earlier_one_takes_is_refused_wherever_it_hides() {
    check!(true, "give the enum a `tag`",
        Either<Qty<u64>, Qty<u64>>, Either<Qty<u64>, Renamed>, Either<Qty<u32>, Qty<i64>>,
        Either<Qty<u64>, Limit<u64>>, Either<Limit<Option<u64>>, Qty<u64>>, Either<f64, u8>,
        Either<i64, u32>, Either<String, Side>, Either<Vec<u64>, (u64, u64)>,
        Either<BTreeMap<String, u64>, Qty<u64>>, Either<Qty<Side>, Qty<Side>>,
        Either<Flat<Qty<u64>>, Flat<Renamed>>, Vec<Qty<Either<bool, Either<String, String>>>>,
        Either<Qty<u64>, Cancel>, Either<Cancel, Flat<Cancel>>, Legacy<Either<Cancel, Cancel>>,
    );
    check!(false, "",
        Either<Limit<u64>, Qty<u64>>, Either<Strict, Limit<u64>>, Either<u64, i64>, Either<u8, u64>,
        Either<i64, f64>, Either<Side, String>, Either<IpAddr, String>, Either<Qty<u64>, Qty<String>>,
        Either<Qty<Ipv4Addr>, Qty<Ipv6Addr>>, Either<Vec<u64>, Vec<String>>, Either<(u8, u8), Vec<u8>>,
        Either<Qty<u64>, BTreeMap<String, u64>>, Either<BTreeMap<u64, u8>, BTreeMap<String, u8>>,
        Either<Tagged<u8>, Qty<u8>>, Either<u64, serde_json::Value>, Either<String, Vec<String>>,
        Mixed<String>, Option<Option<Qty<u8>>>, Option<Either<(), u8>>, Flat<Option<Tagged<u8>>>,
        Either<u64, Either<String, i64>>, Either<Qty<Option<u64>>, Qty<Option<String>>>,
        Legacy<Qty<u64>>, Legacy<Cancel>, Either<Cancel, Qty<u64>>, Either<Cancel, Legacy<String>>,
    );
}

#[test]
fn a_list_that_would_be_read_as_the_fields_of_an_earlier_struct_is_refused() {
    let read = crate::encoding::decode::<Either<Limit<u64>, Vec<u64>>>(&[0x82, 1, 2]);
    assert!(matches!(read, Ok(Either::First(Limit { qty: 1, price: 2 }))));
    check!(
        true,
        "give the enum a `tag`",
        Either<Limit<u64>, Vec<u64>>,
        Either<Limit<String>, (u64, String)>,
        Either<Vec<Qty<u8>>, Vec<Vec<u8>>>,
    );
    check!(
        false,
        "",
        Either<Vec<u64>, Limit<u64>>,
        Either<Qty<u64>, Vec<Qty<u64>>>,
        Either<Qty<u64>, (u64, u64)>,
        Either<Limit<String>, Vec<u64>>,
        Either<Limit<u64>, [u64; 1]>,
        Either<Tagged<u8>, Vec<Tagged<u8>>>,
    );
}

#[test]
fn so_is_a_map_whose_number_keys_would_be_read_as_the_places_of_an_earlier_structs_fields() {
    type Lots = BTreeMap<u64, u64>;
    let bytes = crate::encoding::encode(&serde_json::json!({"0": 5, "1": 7}));
    let read = crate::encoding::decode::<Either<Limit<u64>, Lots>>(&bytes);
    assert!(matches!(read, Ok(Either::First(Limit { qty: 5, price: 7 }))));
    check!(
        true,
        "give the enum a `tag`",
        Either<Limit<u64>, Lots>,
        Either<Qty<Qty<u8>>, Qty<BTreeMap<i16, u8>>>,
        Either<External<u64>, Lots>,
    );
    check!(
        false,
        "",
        Either<Lots, Limit<u64>>,
        Either<Limit<String>, Lots>,
        Either<Qty<u64>, BTreeMap<String, u64>>,
        Either<Tagged<u8>, Lots>,
        Either<Flat<Qty<u64>>, Lots>,
    );
}

#[derive(Serialize, Deserialize, JsonSchema, PartialEq, Eq, PartialOrd, Ord)]
#[serde(untagged)]
enum Plain<A, B> {
    First(A),
    Second(B),
}

#[test]
fn a_variant_of_an_enum_that_derives_serde_by_itself_comes_back_as_it_was_or_is_refused() {
    use crate::encoding::{Encoded, decode};
    type Note = Plain<Side, String>;
    let deploy_and_store = || {
        schema::<Note>();
        Encoded::of(&Note::Second("Buy".into())).checked("row")
    };
    let Ok(stored) = std::panic::catch_unwind(deploy_and_store) else { return };
    let read = decode::<Note>(&stored).unwrap();
    assert!(matches!(read, Plain::Second(_)), "it came back as another variant");
}

#[test]
fn such_an_enum_is_refused_only_if_its_variants_may_have_a_value_in_common() {
    check!(true, "put `#[crankworks::data]` on the enum",
        Plain<Side, String>, Plain<u8, u64>, Plain<u64, i64>, Plain<IpAddr, String>,
        Plain<Vec<u64>, Vec<String>>, Plain<(u8, u8), Vec<u8>>, Plain<Option<u8>, ()>,
        Plain<Qty<Option<u64>>, Qty<Option<String>>>, Plain<Qty<u64>, BTreeMap<String, u64>>,
        Plain<Side, BTreeMap<String, ()>>, Plain<u64, serde_json::Value>, Plain<Cancel, Vec<u64>>,
        Either<bool, Plain<Side, String>>, Plain<Side, Either<bool, String>>,
        BTreeMap<Plain<IpAddr, String>, u8>, Tagged<BTreeMap<Plain<u8, u64>, u8>>,
        BTreeMap<u8, Option<Plain<u8, u64>>>, Flat<Option<Plain<Qty<Side>, Qty<String>>>>,
    );
    check!(false, "",
        Plain<u64, String>, Plain<i64, f64>, Plain<String, Vec<String>>, Plain<Ipv4Addr, Ipv6Addr>,
        Plain<Qty<u64>, Vec<Qty<u64>>>, Plain<Limit<u64>, Qty<u64>>, Plain<Strict, Limit<u64>>,
        Plain<Qty<u64>, Qty<String>>, Plain<Side, Qty<u8>>,
        Plain<(u8, u8), (u8, String)>, Plain<bool, Either<Side, String>>, Option<Plain<(), u8>>,
        BTreeMap<Either<IpAddr, String>, u8>, Plain<u8, BTreeMap<String, Option<f64>>>,
        BTreeMap<String, Plain<u8, String>>, Plain<u8, BTreeMap<u64, serde_json::Value>>,
        Flat<Option<Plain<Limit<u64>, Qty<u64>>>>, Flat<Option<Either<Qty<Side>, Qty<String>>>>,
    );
    assert!(!schema::<Either<Side, String>>().contains("x-noted"));
}

#[derive(Serialize, Deserialize, JsonSchema)]
struct Loose<T> {
    #[serde(flatten)]
    rest: Option<T>,
}

data! {
    struct Bought { #[serde(alias = "qty")] bought: u64 }
    #[serde(tag = "kind")]
    enum Catching { Close, #[serde(other)] Unknown }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Aliased { #[doc = "An offer."] #[serde(alias = "Buy")] Bid }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Lot { #[doc = "Not a hundred."] Odd }
}

#[test]
fn names_do_not_keep_its_variants_apart_since_no_schema_shows_an_alias() {
    use crate::encoding::{decode, encode};
    let read = decode::<Plain<Bought, Qty<u64>>>(&encode(&Qty { qty: 1 }));
    assert!(matches!(read, Ok(Plain::First(_))));
    check!(true, "put `#[crankworks::data]` on the enum",
        Plain<Bought, Qty<u64>>, Plain<Aliased, Side>, Plain<Catching, Cancel>,
        Plain<Vec<Bought>, Vec<Qty<u64>>>, Plain<Tagged<u8>, Cancel>,
    );
    check!(false, "",
        Plain<Bought, Qty<String>>, Either<Bought, Limit<String>>, Either<Tagged<u8>, Cancel>,
        Loose<Tagged<u8>>, Loose<External<u8>>, Loose<Adjacent<u8>>, Option<Side>, Result<Side, Side>,
    );
}

macro_rules! accounts {
    ($($(#[$more:meta])* $name:ident)*) => {$(
        #[crate::data]
        #[derive(PartialEq, Eq, PartialOrd, Ord)]
        #[serde(try_from = "String")]
        $(#[$more])*
        struct $name(String);

        impl TryFrom<String> for $name {
            type Error = &'static str;

            fn try_from(id: String) -> Result<Self, Self::Error> {
                if id.starts_with("acct_") { Ok(Self(id)) } else { Err("that is no account") }
            }
        }
    )*};
}

accounts!(Account #[schemars(example = &"acct_1")] Shown);

#[test]
fn a_type_that_hides_a_string_or_a_map_from_the_deploy_check_is_asked_for_an_example() {
    check!(true, "an example that it takes",
        (Account, String), (Qty<Account>, BTreeMap<u64, u8>), BTreeMap<Account, String>,
        Tagged<(Account, String)>,
    );
    check!(false, "",
        Account, (Account, u64), (String, Account), BTreeMap<Account, u64>, Limit<Account>,
        Tagged<Account>, Flat<Tagged<Account>>, (Shown, String), BTreeMap<Shown, String>,
        (SocketAddrV6, SocketAddrV6, String),
    );
    assert!(schema::<BTreeMap<Shown, (Shown, SocketAddrV6)>>().contains("socket address"));
}

#[test]
fn so_is_one_that_hides_them_in_a_variant_that_is_shaped_like_another() {
    type Keyed<K> = Either<(Account, BTreeMap<K, bool>), (String, BTreeMap<u8, u8>)>;
    let both = std::panic::catch_unwind(|| [schema::<Keyed<u64>>(), schema::<Keyed<u16>>()]);
    assert!(!both.is_ok_and(|[wide, narrow]| wide == narrow), "the schemas are the same");
}

#[test]
fn variants_of_one_shape_are_refused_only_if_one_may_be_hidden() {
    check!(true, "an example that it takes",
        Either<(Account, String, bool), (String, String, u8)>,
        Either<BTreeMap<Account, Qty<String>>, BTreeMap<String, Limit<String>>>,
    );
    check!(true, "cannot be told apart", Either<BTreeMap<Lot, bool>, BTreeMap<Aliased, u8>>);
    check!(false, "",
        Either<(Shown, String), (String, String)>, Either<(IpAddr, String), (String, String)>,
        Either<Account, String>, Either<Limit<Account>, Limit<String>>, Either<Limit<Account>, Vec<Limit<Account>>>,
        Either<BTreeMap<Shown, Limit<String>>, BTreeMap<String, Qty<String>>>, Either<f64, Either<Shown, String>>,
        Either<(Either<IpAddr, String>, String), u8>, Flat<Either<Limit<Account>, Qty<String>>>,
        Either<BTreeMap<IpAddr, String>, Limit<String>>, Either<Vec<Account>, Qty<String>>,
    );
}

#[test]
fn a_check_that_panics_on_a_made_up_value_is_asked_for_an_example_too() {
    #[crate::data]
    #[serde(try_from = "String")]
    struct Isin(String);

    impl TryFrom<String> for Isin {
        type Error = &'static str;

        fn try_from(code: String) -> Result<Self, Self::Error> {
            if &code[..2] == "US" { Ok(Self(code)) } else { Err("that is not listed here") }
        }
    }
    schema::<Account>();
    assert_eq!(super::ADVICE.get(), "");
    assert!(std::panic::catch_unwind(schema::<Isin>).is_err());
    assert!(super::ADVICE.get().contains("an example that it takes"));
}
