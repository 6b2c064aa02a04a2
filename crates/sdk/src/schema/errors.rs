//! Refuses a method's result that has a `Result` inside. Its `Err` would be a plain value, and keep the method's writes.

use serde_json::Value;

/// Gives back the schema of a method's result. Panics if that has a `Result` anywhere.
pub fn without_errors(method: &str, schema: String) -> String {
    assert!(
        !(schema.contains("\"Err\"") && has_result(&schema.parse().expect("a schema is JSON"))),
        "`{method}` returns a `Result` inside another type, where an `Err` would keep the method's \
         writes: put the `Result` outermost, or use an enum of your own for outcomes that are no failure"
    );
    schema
}

fn has_result(schema: &Value) -> bool {
    let is_variant = |nth: usize, name: &str| schema["oneOf"][nth]["required"][0] == name;
    match schema {
        Value::Object(_) if is_variant(0, "Ok") && is_variant(1, "Err") => true,
        Value::Object(members) => members.values().any(has_result),
        Value::Array(items) => items.iter().any(has_result),
        _ => false,
    }
}

#[test]
fn a_result_is_refused_wherever_it_hides() {
    #[crate::data]
    struct Receipt<T> {
        paid: T,
    }
    #[crate::data]
    enum Outcome {
        Paid(u64),
        Declined(String),
    }
    fn is_refused<T: crate::Data>() -> bool {
        let schema = super::schema::<T>();
        std::panic::catch_unwind(|| without_errors("pay", schema)).is_err()
    }
    type Paid = Result<u64, String>;
    assert!(is_refused::<Paid>() && is_refused::<(Paid, i64)>());
    assert!(is_refused::<Vec<Paid>>() && is_refused::<Option<Receipt<Result<(), ()>>>>());
    assert!(!is_refused::<Vec<Receipt<Outcome>>>());
}
