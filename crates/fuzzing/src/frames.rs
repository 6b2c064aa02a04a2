//! Bytes from a peer's socket. Whatever decodes must encode to something that decodes alike.

use arbitrary::{Result, Unstructured};
use xxhash_rust::xxh3::xxh3_64;

pub fn decode(choices: &mut Unstructured<'_>) -> Result<()> {
    let (has_header, payload): (bool, _) = (choices.arbitrary()?, choices.bytes(choices.len())?);
    let length = payload.len() as u32;
    let header =
        [&length.to_le_bytes()[..], &(!length).to_le_bytes(), &xxh3_64(payload).to_le_bytes()];
    let header = if has_header { header.concat() } else { Vec::new() };
    if let Some(again) = crank_server::reframe(&[&header, payload].concat()) {
        assert_eq!(crank_server::reframe(&again), Some(again));
    }
    Ok(())
}
