//! Reads the keys of rows.
//!
//! Values describe themselves, but a key is bytes that sort well (see the SDK's `key.rs`) and says
//! nothing of its type. The app's manifest does.

use std::collections::BTreeMap;

use crank_abi::Manifest;
use crank_kernel::{Delivery, Kernel, Write};
use serde_json::Value;

use crate::Json;

/// The schema of each map's keys, by actor type and map.
#[derive(Default)]
pub(crate) struct Legend(BTreeMap<String, BTreeMap<String, Value>>);

impl Legend {
    /// For every map that a kernel has had, retired ones too. No upgrade can change a map's keys.
    pub fn of(kernel: &Kernel) -> Self {
        let mut legend = Self::default();
        kernel.manifests().for_each(|manifest| legend.read(manifest));
        legend
    }

    /// Adds the maps that a module declares, unless they are known.
    pub fn read(&mut self, manifest: &Manifest) {
        for actor_type in &manifest.types {
            let maps = self.0.entry(actor_type.name.clone()).or_default();
            for map in &actor_type.maps {
                let schema = || serde_json::from_str(&map.key_schema).unwrap_or_default();
                maps.entry(map.name.clone()).or_insert_with(schema);
            }
        }
    }

    /// Learns the maps that a delivery wrote to, if they are new, from the kernel that ran it.
    pub fn learn(&mut self, delivery: &Delivery, kernel: &Kernel) {
        let knows = |write: &Write| {
            let maps = self.0.get(&*write.actor.actor_type);
            write.row.as_ref().is_none_or(|(map, _)| maps.is_some_and(|it| it.contains_key(map)))
        };
        if !delivery.writes.iter().all(knows) {
            self.add(Self::of(kernel));
        }
    }

    /// Adds the maps that another knows.
    pub fn add(&mut self, other: Self) {
        for (actor_type, maps) in other.0 {
            self.0.entry(actor_type).or_default().extend(maps);
        }
    }

    /// A key as JSON, or in hex if it is not what the manifest says.
    pub fn key(&self, actor_type: &str, map: &str, key: &[u8]) -> Json {
        let schema = self.0.get(actor_type).and_then(|maps| maps.get(map));
        read_key(schema.unwrap_or(&Value::Null), key)
    }
}

/// A row's key as JSON, or in hex if it is not what its schema says.
pub fn read_key(schema: &Value, key: &[u8]) -> Json {
    let mut rest = key;
    read(schema, &mut rest).filter(|_| rest.is_empty()).unwrap_or_else(|| Json::hex(key))
}

fn read(schema: &Value, rest: &mut &[u8]) -> Option<Json> {
    Some(match (schema["type"].as_str()?, schema["prefixItems"].as_array()) {
        ("array", Some(parts)) => {
            let parts = parts.iter().map(|part| read(part, rest));
            Json::plain(&parts.collect::<Option<Vec<_>>>()?)
        }
        ("array", None) => Json::plain(&terminated(rest)?),
        ("string", _) => Json::plain(&String::from_utf8(terminated(rest)?).ok()?),
        ("boolean", _) => Json::plain(&(*rest.split_off_first()? != 0)),
        ("integer", _) => {
            let (sign, bits) = schema["format"].as_str()?.split_once("int")?;
            let bits: u32 = bits.parse().ok().filter(|bits| (8..=128).contains(bits))?;
            let digits = rest.split_off(..bits as usize / 8)?.iter();
            let number = digits.fold(0, |number, &digit| number << 8 | u128::from(digit));
            match sign {
                "u" => Json::plain(&number),
                _ => Json::plain(&number.wrapping_sub(1 << (bits - 1)).cast_signed()),
            }
        }
        _ => return None,
    })
}

/// Bytes in which `00` is written `00 01`, up to `00 00`.
fn terminated(rest: &mut &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        match *rest.split_off_first()? {
            0 if *rest.split_off_first()? == 0 => return Some(bytes),
            byte => bytes.push(byte),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn keys_read_as_their_schema_says_or_else_as_hex() {
        let parts = [json!({"type": "string"}), json!({"type": "integer", "format": "int16"})];
        let maps = [("m".to_owned(), json!({"type": "array", "prefixItems": parts}))];
        let legend = Legend([("t".to_owned(), maps.into())].into());
        let read = |map, key: &[u8]| legend.key("t", map, key).to_string();
        assert_eq!(read("m", b"a\0\x01b\0\0\x7f\xfe"), r#"["a\u0000b",-2]"#);
        assert_eq!(read("m", b"a\0\0\x80"), r#"{"$hex":"61000080"}"#);
        assert_eq!(read("other", b"a"), r#"{"$hex":"61"}"#);
    }
}
