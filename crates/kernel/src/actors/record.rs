//! The key under which a checkpoint holds one of an actor's values.
//!
//! ```text
//! key = slot (2), the rest of the vat (6), slice (1), type, id, place
//! ```
//!
//! All are in one section, so the records of an actor lie together, and so do those of a slice, a vat and a slot. Whatever
//! may one day move to another kernel, or be read from disk on its own, is thus one range of keys.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use super::place::{ActorName, Place, Slice};
use crate::NAME_BYTES_MAX;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RecordKey(pub ActorName, pub Place);

impl Serialize for RecordKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (vat, actor_type, id) = self.0.parts().expect("it was made of these");
        (vat, Slice::of(id).0, Bytes::new(actor_type), Bytes::new(id), &self.1)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RecordKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (vat, slice, actor_type, id, place) =
            <([u8; 8], u8, &[u8], &[u8], Place)>::deserialize(deserializer)?;
        if Slice(slice) != Slice::of(id) || actor_type.len() > NAME_BYTES_MAX {
            return Err(D::Error::custom("not the name of an actor"));
        }
        Ok(Self(ActorName::from_parts(vat, actor_type, id), place))
    }
}

#[test]
fn keys_are_in_the_order_of_slot_vat_slice_and_actor_whatever_their_places() {
    use crank_abi::{Address, TimerId, VatId};

    use crate::collections::encoding::{decode, encode};

    let places =
        [Place::Root, Place::Row(super::RowName::new("m", b"k")), Place::Timer(TimerId(1))];
    let mut keys = Vec::new();
    for vat in [0x0001_0100, 0x0002_0001, 0x0100_0001, 0x0001_0001].map(VatId) {
        for (actor_type, id) in
            (10..99).flat_map(|id| [("b", id.to_string()), ("a", id.to_string())])
        {
            for place in &places {
                let key =
                    RecordKey(ActorName::new(vat, Address { actor_type, id: &id }), place.clone());
                let bytes = encode(&mut Vec::new(), &key).to_vec();
                assert_eq!(decode(&bytes), Some(key));
                keys.push((
                    bytes,
                    (vat.slot(), vat, Slice::of(id.as_bytes()).0, actor_type, id.clone()),
                ));
            }
        }
    }
    keys.sort();
    assert!(keys.is_sorted_by_key(|(_, owner)| owner));
}
