//! Whether a schema takes one given value. The value is made into the schema that allows nothing else, and the two are compared.

use serde_cbor_2::Value as Cbor;
use serde_json::{Map, Value, json};

use super::{Demand, differences};

/// Whether code with this schema reads the whole of a CBOR value, but for members that are null. In doubt, it does not.
pub(crate) fn takes_value(schema: &str, value: &[u8]) -> bool {
    let Ok(value) = serde_cbor_2::from_slice(value) else { return false };
    let mut forms = [true, false].into_iter().filter_map(|has_nulls| literal(&value, has_nulls));
    forms.any(|it| differences(&it.to_string(), schema, Demand::NoNarrower).next().is_none())
}

fn literal(value: &Cbor, has_nulls: bool) -> Option<Value> {
    Some(match value {
        Cbor::Null => json!({"type": "null"}),
        Cbor::Float(_) => json!({"type": "number"}),
        Cbor::Bool(it) => json!({"const": it}),
        Cbor::Integer(it) => json!({"const": i64::try_from(*it).ok()?}),
        Cbor::Text(it) => json!({"const": it}),
        Cbor::Array(items) => {
            let items: Vec<_> =
                items.iter().map(|it| literal(it, has_nulls)).collect::<Option<_>>()?;
            json!({"type": "array", "minItems": items.len(), "maxItems": items.len(), "prefixItems": items})
        }
        Cbor::Map(members) => {
            let mut named = Map::new();
            for (key, member) in members.iter().filter(|(_, it)| has_nulls || **it != Cbor::Null) {
                let Cbor::Text(name) = key else { return None };
                named.insert(name.clone(), literal(member, has_nulls)?);
            }
            json!({"type": "object", "required": Vec::from_iter(named.keys()), "properties": named})
        }
        _ => return None,
    })
}
