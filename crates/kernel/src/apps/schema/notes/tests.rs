//! What the Rust SDK notes is what the check needs.

#![allow(dead_code, reason = "only the schemas matter")]

use std::collections::BTreeMap;

use crankworks::__private::schema;
use crankworks::{Data, data};
use serde_json::json;

use crate::apps::schema::{Demand, compare};

/// Whether state may go from one type to the other.
fn fits<Old: Data, New: Data>() -> bool {
    let (old, new) = (schema::<Old>(), schema::<New>());
    compare(&old, &new, Demand::SameOrMoreFields).count() == 0
}

macro_rules! keys {
    ($($item:item)*) => {$(#[data] #[derive(PartialEq, Eq, PartialOrd, Ord)] $item)*};
}

macro_rules! lots {
    ($($module:ident { $($fields:tt)* })*) => {$(
        mod $module {
            use super::*;

            keys! {
                pub struct Lot { symbol: String, $($fields)* }
                #[serde(tag = "kind")]
                pub enum Kind { Cash, Share(Lot) }
                pub struct Flat { venue_id: u8, #[serde(flatten)] lot: Lot }
                pub enum Asset { Cash, Share { symbol: String, $($fields)* } }
            }
        }
    )*};
}

lots! { first { year: u32 } same { year: u32 } more { year: u32, venue: Option<String> } less {} narrow { year: u8 } }

#[data]
#[serde(tag = "kind")]
enum Tagged<T> {
    Only { inner: T },
}

#[test]
fn a_change_inside_a_key_is_seen() {
    macro_rules! check {
        ($key:ident in $($of:ty),*) => {$({
            type Of<K> = $of;
            let why = schema::<Of<more::$key>>();
            assert!(fits::<Of<first::$key>, Of<same::$key>>(), "{why}");
            assert!(!fits::<Of<first::$key>, Of<less::$key>>(), "{why}");
            assert!(!fits::<Of<first::$key>, Of<narrow::$key>>(), "{why}");
            assert!(!fits::<Of<more::$key>, Of<first::$key>>(), "{why}");
        })*};
    }
    check!(Lot in BTreeMap<K, u64>, Vec<BTreeMap<(bool, K, K), u8>>, BTreeMap<Option<K>, u8>, BTreeMap<Vec<K>, u8>, Tagged<BTreeMap<K, u8>>);
    check!(Kind in BTreeMap<K, u64>);
    check!(Flat in BTreeMap<K, u64>);
    check!(Asset in BTreeMap<K, u64>, BTreeMap<(first::Asset, K), u8>, Tagged<BTreeMap<K, u8>>);
    assert!(!fits::<BTreeMap<(String, u64), u8>, BTreeMap<(String, u16), u8>>());
    assert!(fits::<BTreeMap<first::Lot, u8>, BTreeMap<more::Lot, u8>>());
}

macro_rules! cards {
    ($($module:ident: $type:ty = $first:expr, $(#[$skip:meta])?;)*) => {$(
        mod $module {
            #[crankworks::data]
            #[serde(default)]
            pub struct Card {
                $(#[$skip])?
                limit: $type,
            }

            impl Default for Card {
                fn default() -> Self {
                    Self { limit: $first }
                }
            }

            fn is_usual(limit: &$type) -> bool {
                *limit == Card::default().limit
            }
        }
    )*};
}

cards! {
    unlimited: Option<u64> = None, #[serde(skip_serializing_if = "Option::is_none")];
    limited: Option<u64> = Some(100), #[serde(skip_serializing_if = "Option::is_none")];
    written_none: Option<u64> = None,;
    written_some: Option<u64> = Some(100),;
    five: u64 = 5, #[serde(skip_serializing_if = "is_usual")];
    six: u64 = 6, #[serde(skip_serializing_if = "is_usual")];
    written_five: u64 = 5,;
    written_six: u64 = 6,;
}

#[test]
fn a_default_may_change_only_if_no_stored_value_relies_on_it() {
    assert!(!fits::<unlimited::Card, limited::Card>());
    assert!(!fits::<written_none::Card, written_some::Card>(), "it may be new");
    assert!(!fits::<five::Card, six::Card>());
    assert!(!fits::<five::Card, written_six::Card>());
    assert!(!fits::<written_five::Card, six::Card>(), "a rollback would change it");
    assert!(fits::<five::Card, written_five::Card>());
    assert!(fits::<written_five::Card, written_six::Card>());
}

#[test]
fn a_null_counts_only_where_code_can_tell_it_from_nothing() {
    let fits = |members: [serde_json::Value; 2]| {
        let [old, new] =
            members.map(|it| json!({"type": "object", "properties": {"it": it}}).to_string());
        compare(&old, &new, Demand::SameOrMoreFields).count() == 0
    };
    assert!(fits(
        ["{}", r#"{"language":null}"#].map(|it| json!({"$comment": format!("If left out: {it}")}))
    ));
    assert!(!fits(
        ["undefined", "null or undefined"].map(|it| json!({"type": "null", "title": it}))
    ));
}
