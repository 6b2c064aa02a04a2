//! Refuses an integer that would lose digits. `serde_json` hands one of more than 64 bits over as a float.

use serde::de::Error as _;

/// Fails if this valid JSON has an integer that is neither within 64 bits nor a spelling of a float.
pub fn check(mut json: &[u8]) -> serde_json::Result<()> {
    let mut is_in_string = false;
    while let Some(&first) = json.first() {
        let mut length = 1;
        match first {
            b'"' => is_in_string = !is_in_string,
            b'\\' => length = 2,
            b'-' | b'0'..=b'9' if !is_in_string => {
                length = json.iter().take_while(|it| b"0123456789+-.eE".contains(it)).count();
                if str::from_utf8(&json[..length]).is_ok_and(is_rounded) {
                    return Err(serde_json::Error::custom(
                        "an integer of more than 64 bits would be rounded; send it as a string",
                    ));
                }
            }
            _ => {}
        }
        json = json.get(length..).unwrap_or_default();
    }
    Ok(())
}

/// JavaScript writes floats below 10^21 with no exponent, as their shortest digits and then zeros. Those come back as they went.
fn is_rounded(number: &str) -> bool {
    let fits = number.parse::<u64>().is_ok() || number.parse::<i64>().is_ok();
    let spells = |float: f64| float.to_string() == number || format!("{float:.0}") == number;
    !fits && !number.contains(['.', 'e', 'E']) && !number.parse().is_ok_and(spells)
}
