//! Random types, with the schemas that the SDKs give them and the way that the SDKs read them.

use rand::{Rng, RngExt};
use serde::{Serialize, Serializer};
use serde_json::json;

#[derive(Debug, Clone, PartialEq)]
pub enum Value {
    Null,
    Number(u64),
    List(Vec<Value>),
    /// In their order.
    Members(Vec<(Value, Value)>),
    Name(String),
}

#[derive(Debug, Clone)]
pub enum Type {
    Number { most: u64 },
    List(Box<Type>),
    Map(Box<[Type; 2]>),
    Record(Vec<(String, Presence, Type)>),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Presence {
    Required,
    /// Rust's `Option`, and TypeScript's `T | null`.
    Nullable,
    /// TypeScript's `name?: T | null`.
    NullOrAbsent,
    /// A number that serde skips while it has this default.
    SkippedAt(u64),
}

impl Type {
    pub fn record(random: &mut impl Rng, depth: u32) -> Self {
        Self::Record((0..random.random_range(1..4)).map(|it| field(random, it, depth)).collect())
    }

    fn any(random: &mut impl Rng, depth: u32) -> Self {
        match random.random_range(0..if depth == 0 { 1 } else { 4 }) {
            0 => Self::Number { most: 3 },
            1 => Self::List(Self::any(random, depth - 1).into()),
            2 => {
                let key =
                    if random.random() { Self::any(random, 0) } else { Self::record(random, 0) };
                Self::Map([key, Self::any(random, depth - 1)].into())
            }
            _ => Self::record(random, depth - 1),
        }
    }

    /// Makes one change somewhere, which may or may not be allowed.
    pub fn change(&mut self, random: &mut impl Rng) {
        match self {
            Self::Number { most } => *most = 1,
            Self::List(item) => item.change(random),
            Self::Map(parts) => parts[random.random_range(0..2)].change(random),
            Self::Record(fields) => {
                let place = random.random_range(0..fields.len());
                match (random.random_range(0..10), &mut fields[place]) {
                    (0..5, (_, Presence::SkippedAt(default), _)) => *default += 1,
                    (0..5, (_, _, inner)) => inner.change(random),
                    (5, _) => _ = fields.remove(place),
                    _ => fields.insert(place, field(random, 9, 0)),
                }
            }
        }
    }

    pub fn schema(&self) -> serde_json::Value {
        match self {
            Self::Number { most } => json!({"type": "integer", "minimum": 0, "maximum": most}),
            Self::List(item) => json!({"type": "array", "items": item.schema()}),
            Self::Map(parts) => {
                let keys = json!({"type": "string", "format": "a key", "$defs": {"key": parts[0].schema()}});
                json!({"type": "object", "x-keys": keys, "additionalProperties": parts[1].schema()})
            }
            Self::Record(fields) => {
                let member = |(name, presence, inner): &(String, Presence, Self)| {
                    let mut schema = inner.schema();
                    match presence {
                        Presence::Required => {}
                        Presence::Nullable => schema = json!({"anyOf": [schema, {"type": "null"}]}),
                        Presence::NullOrAbsent => {
                            schema = json!({"anyOf": [schema, {"type": "null", "title": "null or undefined"}]})
                        }
                        Presence::SkippedAt(it) => {
                            schema["$comment"] = format!("If left out: {it}").into()
                        }
                    }
                    (name.clone(), schema)
                };
                let required =
                    fields.iter().filter(|it| it.1 == Presence::Required).map(|it| &it.0);
                let properties = serde_json::Map::from_iter(fields.iter().map(member));
                json!({"type": "object", "properties": properties, "required": Vec::from_iter(required)})
            }
        }
    }

    /// A value as its code would write it.
    pub fn sample(&self, random: &mut impl Rng) -> Value {
        let length = 0..random.random_range(0..4);
        match self {
            Self::Number { most } => Value::Number(random.random_range(0..=*most)),
            Self::List(item) => Value::List(length.map(|_| item.sample(random)).collect()),
            Self::Map(parts) => distinct(
                length.map(|_| (parts[0].sample(random), parts[1].sample(random))).collect(),
            ),
            Self::Record(fields) => {
                let member = |(name, presence, inner): &(String, Presence, Self)| {
                    let value = match (presence, random.random_range(0..3), inner.sample(random)) {
                        (Presence::Nullable | Presence::NullOrAbsent, 0, _) => Value::Null,
                        (Presence::NullOrAbsent, 1, _) => return None,
                        (Presence::SkippedAt(it), _, value) if value == Value::Number(*it) => {
                            return None;
                        }
                        (_, _, value) => value,
                    };
                    Some((Value::Name(name.clone()), value))
                };
                Value::Members(fields.iter().filter_map(member).collect())
            }
        }
    }

    /// What its code makes of a stored value, if it can read that.
    pub fn read(&self, value: &Value) -> Option<Value> {
        Some(match (self, value) {
            (Self::Number { most }, Value::Number(it)) if it <= most => value.clone(),
            (Self::List(item), Value::List(all)) => {
                Value::List(all.iter().map(|it| item.read(it)).collect::<Option<_>>()?)
            }
            (Self::Map(parts), Value::Members(all)) => {
                let entry = |(key, value): &_| parts[0].read(key).zip(parts[1].read(value));
                distinct(all.iter().map(entry).collect::<Option<_>>()?)
            }
            (Self::Record(fields), Value::Members(_)) => {
                let mut members = Vec::new();
                for (name, presence, inner) in fields {
                    let member = match (value.member(name), presence) {
                        (None, Presence::NullOrAbsent) => continue,
                        (None, Presence::SkippedAt(it)) => Value::Number(*it),
                        (None | Some(Value::Null), Presence::Nullable | Presence::NullOrAbsent) => {
                            Value::Null
                        }
                        (member, _) => inner.read(member?)?,
                    };
                    members.push((Value::Name(name.clone()), member));
                }
                Value::Members(members)
            }
            _ => return None,
        })
    }
}

fn field(random: &mut impl Rng, number: u32, depth: u32) -> (String, Presence, Type) {
    let inner = Type::any(random, depth);
    let presence = match (random.random_range(0..5), &inner) {
        (0, Type::Number { .. }) => Presence::SkippedAt(0),
        (1, _) => Presence::Nullable,
        (2, _) => Presence::NullOrAbsent,
        _ => Presence::Required,
    };
    let mark = if presence == Presence::NullOrAbsent { "?" } else { "" };
    (format!("field{depth}{number}{mark}"), presence, inner)
}

/// Whether a field differs from one that was left out.
pub fn is_set(name: &Value, value: &Value) -> bool {
    *value != Value::Null || matches!(name, Value::Name(it) if it.ends_with('?'))
}

/// Of the entries that have one key, only one stays.
fn distinct(entries: Vec<(Value, Value)>) -> Value {
    let mut kept = Vec::<(Value, Value)>::new();
    for entry in entries {
        kept.retain(|it| it.0 != entry.0);
        kept.push(entry);
    }
    Value::Members(kept)
}

impl Value {
    pub fn decode(from: &mut minicbor::Decoder<'_>) -> Self {
        use minicbor::data::Type::{Array, Map, Null, String};
        match from.datatype().unwrap() {
            Null => from.null().map(|()| Self::Null).unwrap(),
            String => Self::Name(from.str().unwrap().into()),
            Array => Self::List(
                (0..from.array().unwrap().unwrap()).map(|_| Self::decode(from)).collect(),
            ),
            Map => Self::Members(
                (0..from.map().unwrap().unwrap())
                    .map(|_| (Self::decode(from), Self::decode(from)))
                    .collect(),
            ),
            _ => Self::Number(from.u64().unwrap()),
        }
    }

    pub fn member(&self, name: &str) -> Option<&Self> {
        let Self::Members(all) = self else { return None };
        all.iter().find(|it| it.0 == Self::Name(name.into())).map(|it| &it.1)
    }

    pub fn with_member(&self, name: &str, value: Option<&Self>) -> Self {
        let (Self::Members(all), name) = (self, Self::Name(name.into())) else {
            panic!("not a record")
        };
        let others = all.iter().filter(|it| it.0 != name).cloned();
        Self::Members(others.chain(value.map(|it| (name.clone(), it.clone()))).collect())
    }

    /// With every map in the opposite order.
    pub fn reversed(&self) -> Self {
        match self {
            Self::List(all) => Self::List(all.iter().map(Self::reversed).collect()),
            Self::Members(all) => Self::Members(
                all.iter().rev().map(|(key, it)| (key.clone(), it.reversed())).collect(),
            ),
            other => other.clone(),
        }
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => to.serialize_none(),
            Self::Number(it) => it.serialize(to),
            Self::Name(it) => it.serialize(to),
            Self::List(all) => all.serialize(to),
            Self::Members(all) => to.collect_map(all.iter().map(|(key, value)| (key, value))),
        }
    }
}
