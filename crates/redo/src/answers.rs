//! When two answers are the same.

use crank_abi::FailureKind;
use crank_kernel::Outcome;
use serde_json::Value;

pub fn is_revoked(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(why) if why.kind == FailureKind::Revoked)
}

/// Whether two answers of a kernel tell a client the same. The words of a failure may name times and places.
pub fn is_same(one: &Outcome, other: &Outcome) -> bool {
    match (one, other) {
        (
            Outcome::Failed(one) | Outcome::Compensated(one),
            Outcome::Failed(other) | Outcome::Compensated(other),
        )
        | (Outcome::Stalled(one), Outcome::Stalled(other)) => one.kind == other.kind,
        _ => one == other,
    }
}

/// Whether a client that was given an answer could have recorded it so. It has had JSON, and has written that in its own way.
pub fn is_recorded_as(given: &Outcome, recorded: &Outcome) -> bool {
    let (Outcome::Returned(given), Outcome::Returned(recorded)) = (given, recorded) else {
        return false;
    };
    given == recorded
        || as_json(given).zip(as_json(recorded)).is_some_and(|it| is_equal(&it.0, &it.1))
}

fn as_json(result: &[u8]) -> Option<Value> {
    let mut json = Vec::new();
    crank_json::write_json(&mut json, result).ok()?;
    serde_json::from_slice(&json).ok()
}

/// Numbers are compared by value, so 10.0 is 10. `other` is the client's record.
fn is_equal(one: &Value, other: &Value) -> bool {
    match (one, other) {
        (Value::Number(one), Value::Number(other)) => {
            // A client that has only floats prints a large integer with as few digits as will do.
            let is_rounded = |it: f64| it.to_string() == other.to_string();
            let is_inexact =
                one.is_f64() || other.is_f64() || other.as_f64().is_some_and(is_rounded);
            one == other || is_inexact && one.as_f64() == other.as_f64()
        }
        (Value::Array(one), Value::Array(other)) => {
            one.len() == other.len() && one.iter().zip(other).all(|it| is_equal(it.0, it.1))
        }
        (Value::Object(one), Value::Object(other)) => {
            one.len() == other.len()
                && one.iter().all(|(name, it)| other.get(name).is_some_and(|its| is_equal(it, its)))
        }
        _ => one == other,
    }
}

#[test]
fn a_record_is_compared_by_value() {
    let result =
        |json: &str| Outcome::Returned(crank_json::Argument::parse(json.as_bytes()).unwrap().0);
    let is_record = |given, recorded| is_recorded_as(&result(given), &result(recorded));
    assert!(is_record(r#"{"price":10.0,"legs":[-0.0,1e3]}"#, r#"{"legs":[0,1000],"price":10}"#));
    assert!(is_record("1152921504606846977", "1152921504606847000"));
    assert!(!is_record("1000000000000000001", "1000000000000000051"));
    assert!(!is_record("10.5", "10") && !is_record("10", "11") && !is_record("[1]", "[1,2]"));
    assert!(!is_record(r#"{"a":1}"#, r#"{"a":1,"b":2}"#));
}
