//! The schema of a flattened field.
//!
//! `schemars` says that each field of a flattened `Option` may be left out alone, but serde then reads all of it as `None`.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

/// Stands for the type of a flattened field. An `Option` has its content whole, or none of it.
pub struct Flattened<T>(Whole<T>);

#[derive(JsonSchema)]
struct Whole<T> {
    #[schemars(flatten, required)]
    _content: T,
}

impl<T: JsonSchema> JsonSchema for Flattened<T> {
    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        let whole = Whole::<T>::json_schema(generator);
        let has_needs = ["required", "oneOf", "anyOf"].iter().any(|it| whole.get(*it).is_some());
        match has_needs && T::schema_id().starts_with("Option<") {
            true => json_schema!({"anyOf": [whole, {}]}),
            false => whole,
        }
    }
}
