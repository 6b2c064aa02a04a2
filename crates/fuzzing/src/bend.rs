//! Ways to make something almost right.

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_128;

/// A longer array is taken for a hash or a payload, whose bytes would crowd out the fields.
const FIELDS_MAX: usize = 12;

/// Changes, inserts, removes or cuts off a few bytes.
pub fn bytes(original: &[u8], choices: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let mut bytes = original.to_vec();
    for _ in 0..choices.int_in_range(1..=3)? {
        let at = choices.int_in_range(0..=bytes.len())?;
        let until = bytes.len().min(at + choices.int_in_range(1..=10)?);
        match choices.int_in_range(0..=6)? {
            0..=2 if at < until => bytes[at] = choices.arbitrary()?,
            3 => bytes[at..until].fill(*choices.choose(&[0, 0xff])?),
            4 => {
                drop(bytes.splice(at..until, postcard::to_allocvec(&number(0, choices)?).unwrap()))
            }
            5 => bytes.truncate(at),
            _ => drop(bytes.splice(at..at, choices.arbitrary::<[u8; 2]>()?)),
        }
    }
    Ok(bytes)
}

/// Bends what is inside one of storage's envelopes, and gives it a checksum that fits.
pub fn sealed(original: &[u8], choices: &mut Unstructured<'_>) -> Result<Bytes> {
    let mut bent = bytes(&original[..original.len().saturating_sub(16)], choices)?;
    bent.extend(xxh3_128(&bent).to_le_bytes());
    Ok(bent.into())
}

/// Changes one field of a value or, now and then, its encoding. Gives the value itself if that no
/// longer decodes.
pub fn value<T: Serialize + DeserializeOwned>(
    value: T,
    choices: &mut Unstructured<'_>,
) -> Result<T> {
    if choices.ratio(1, 4)? {
        let bent = bytes(&postcard::to_allocvec(&value).unwrap(), choices)?;
        return Ok(postcard::from_bytes(&bent).unwrap_or(value));
    }
    let mut tree = serde_json::to_value(&value).unwrap();
    field(&mut tree, choices)?;
    Ok(serde_json::from_value(tree).unwrap_or(value))
}

/// Changes one number, flag or option.
pub fn field(tree: &mut Value, choices: &mut Unstructured<'_>) -> Result<()> {
    let mut leaves = Vec::new();
    gather(tree, &mut leaves);
    let leaf = leaves.swap_remove(choices.choose_index(leaves.len())?);
    match leaf {
        Value::Bool(flag) => *flag = !*flag,
        Value::Array(items) => drop(items.pop()),
        _ => *leaf = number(leaf.as_u64().unwrap_or(0), choices)?.into(),
    }
    Ok(())
}

fn gather<'a>(tree: &'a mut Value, leaves: &mut Vec<&'a mut Value>) {
    let is_opened = tree.as_array().is_some_and(|items| (1..=FIELDS_MAX).contains(&items.len()));
    match (is_opened, tree) {
        (true, Value::Array(items)) => items.iter_mut().for_each(|item| gather(item, leaves)),
        (_, Value::Object(members)) => members.values_mut().for_each(|item| gather(item, leaves)),
        (_, leaf) => leaves.push(leaf),
    }
}

/// One that is near the given number, or near an edge.
fn number(near: u64, choices: &mut Unstructured<'_>) -> Result<u64> {
    let base = *choices.choose(&[near, near, 0, 1 << 24, u32::MAX.into(), 1 << 62, u64::MAX])?;
    Ok(base.wrapping_add_signed(choices.int_in_range(-4..=4)?))
}
