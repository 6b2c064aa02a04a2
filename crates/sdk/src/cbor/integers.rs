//! Reads a map of integers whose members come in a known order, at a fraction of serde's cost.

use super::major;
use crate::bytes::equal_name;

/// What is left of a map. Nothing here fails: a caller that is not [done](Self::is_done) in the end gives
/// the bytes to the full decoder, which knows every form and can say what is wrong.
pub struct Integers<'a> {
    rest: &'a [u8],
    /// Over 23 if the bytes are not a short map.
    members: u8,
}

impl<'a> Integers<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        let (head, rest) = bytes.split_first().unwrap_or((&0, &[]));
        Self { rest, members: head ^ major::MAP }
    }

    /// Takes the next member, if it has this name and an integer that fits. The name has 4 to 16 bytes.
    #[inline(always)]
    pub fn take<T: TryFrom<i64>>(&mut self, name: &str) -> Option<T> {
        let (&head, rest) = self.rest.split_first()?;
        let (found, rest) = rest.split_at_checked(name.len())?;
        if head != major::TEXT | name.len() as u8 || !equal_name(found, name.as_bytes()) {
            return None;
        }
        let (&head, rest) = rest.split_first()?;
        let (number, rest) = match head & !major::NEGATIVE {
            small @ ..24 => (small.into(), rest),
            24 => rest.split_first().map(|(it, rest)| ((*it).into(), rest))?,
            25 => {
                rest.split_first_chunk().map(|(it, rest)| (u16::from_be_bytes(*it).into(), rest))?
            }
            26 => {
                rest.split_first_chunk().map(|(it, rest)| (u32::from_be_bytes(*it).into(), rest))?
            }
            27 => rest.split_first_chunk().map(|(it, rest)| (i64::from_be_bytes(*it), rest))?,
            _ => return None,
        };
        let signed = if head & major::NEGATIVE == 0 { number } else { !number };
        let value =
            T::try_from(signed).ok().filter(|_| number >= 0 && (1..24).contains(&self.members))?;
        (self.rest, self.members) = (rest, self.members.wrapping_sub(1));
        Some(value)
    }

    /// Whether every member was taken, and nothing follows.
    #[inline(always)]
    pub fn is_done(&self) -> bool {
        self.members == 0 && self.rest.is_empty()
    }
}
