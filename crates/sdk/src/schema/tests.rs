//! What `schemars` leaves out is learned from the decoder.

#![allow(dead_code, reason = "only the schemas matter")]

use std::collections::BTreeMap;
use std::net::SocketAddr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{plain_schema, schema};

#[derive(Serialize, Deserialize, JsonSchema, PartialEq, Eq, PartialOrd, Ord)]
struct Id(u16);

type ById = BTreeMap<Id, bool>;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Tree {
    below: Vec<Tree>,
    marks: Option<ById>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
enum Shape {
    Empty,
    Pair(String, ById),
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind")]
enum Tagged {
    Peer { name: String, address: SocketAddr },
}

#[test]
fn the_range_of_a_maps_keys_is_found_wherever_the_map_is() {
    for schema in [
        schema::<ById>(),
        schema::<Tree>(),
        schema::<Vec<Shape>>(),
        schema::<(Shape, u8, ById)>(),
        schema::<BTreeMap<i64, BTreeMap<String, ById>>>(),
    ] {
        assert!(schema.contains(r#""x-keys":{"format":"uint16""#), "{schema}");
    }
}

#[crate::data]
#[serde(untagged)]
enum Untagged<T> {
    Number(u64),
    Record { name: String, inside: T },
    Bare(T),
}

#[test]
fn keys_and_strings_are_seen_inside_an_untagged_enum() {
    assert_ne!(schema::<Untagged<BTreeMap<u16, u8>>>(), schema::<Untagged<BTreeMap<u64, u8>>>());
    assert_ne!(schema::<Untagged<SocketAddr>>(), schema::<Untagged<String>>());
    type Plain = Untagged<(String, BTreeMap<String, String>)>;
    assert_eq!(schema::<Plain>(), plain_schema::<Plain>());
    assert_eq!(schema::<Untagged<String>>(), plain_schema::<Untagged<String>>());
}

#[test]
fn a_string_that_must_parse_is_told_from_any_other() {
    assert_eq!(schema::<Tagged>().matches(r#""format":"socket address""#).count(), 1);
    assert!(schema::<BTreeMap<SocketAddr, u8>>().contains("socket address"));
    type Plain = (String, BTreeMap<String, String>);
    assert_eq!(schema::<Plain>(), plain_schema::<Plain>());
}
