//! Refuses a struct with a [`Map`](crate::Map) anywhere but as an actor's whole state.
//!
//! A map's rows are stored under its field's name, and are no part of its struct's value. So they cannot be stored in, or
//! sent with, another value.

use std::cell::Cell;

use schemars::Schema;

thread_local! {
    /// The first struct with maps whose schema was made. A nested one is finished before the one around it.
    static INNERMOST: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Hears from `#[state]` that the schema of a struct with maps has been made.
pub fn note_maps<T>(_: &mut Schema) {
    INNERMOST.set(INNERMOST.get().or(Some(std::any::type_name::<T>())));
}

/// Makes a schema, and panics if any struct in it has maps, other than the `state` at its top.
pub fn refuse(state: Option<&str>, make: fn() -> String) -> String {
    INNERMOST.set(None);
    let schema = make();
    let holds_itself = schema.contains(r##""$ref":"#""##);
    if let Some(name) = INNERMOST.take().filter(|name| state != Some(name) || holds_itself) {
        panic!(
            "`{name}` has a `Map`, so it can only be an actor's whole state: move the map into the \
             actor's own struct, with a tuple as its key if there are several"
        );
    }
    schema
}

#[cfg(test)]
#[allow(dead_code, reason = "only the schemas matter")]
mod tests {
    use std::panic::catch_unwind;

    use crate::Map;
    use crate::schema::{schema, state_schema};

    macro_rules! state {
        ($($item:item)*) => { $(#[crate::state] $item)* };
    }

    state! {
        struct Side { levels: Map<u64, u64> }
        struct Book { bids: Side, asks: Side }
        struct Flat { own: Map<u64, u64>, #[serde(flatten)] side: Side }
        struct Tree { leaves: Map<u64, u64>, below: Vec<Tree> }
    }

    #[test]
    fn only_an_actors_whole_state_may_have_maps() {
        state_schema::<Side>();
        for make in
            [state_schema::<Book>, state_schema::<Flat>, state_schema::<Tree>, schema::<Side>]
        {
            let refusal = catch_unwind(make).unwrap_err().downcast::<String>().unwrap();
            assert!(refusal.contains("has a `Map`"), "{refusal}");
        }
    }
}
