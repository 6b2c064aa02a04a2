//! Reading what one part of a split actor owns, from the rows that the escrow library keeps.
//!
//! After lost batches, the parts may disagree on what merges have moved. So until the actor has recovered, a read *recounts*:
//! it adds up the changes that were made at each part, on every kernel. No step of a recovery alters those sums.
//!
//! The library bounds what is read here. An account that owns nothing is in another map, and a branch changes only as many
//! assets as a read can carry.

use crank_abi::{Address, Failure, FailureKind, home_id};
use minicbor::Decoder;

use crate::actors::{ActorName, Span};
use crate::api::rules::{ASK_FUEL, BYTE_FUEL};
use crate::apps::shape::unmark;
use crate::crank::reader::Halt;
use crate::escrow::branches::{MOVED, Status};
use crate::escrow::holds::HOLDS;
use crate::escrow::sums::{Page, Part, Sums};
use crate::state::State;

pub(crate) const ACCOUNTS: &str = "escrow";
const PAGES: &str = "escrow_pages";

/// The rows of one part, and the fuel that may yet be spent on them.
pub(crate) struct Books<'a> {
    state: &'a State,
    name: ActorName,
    is_home: bool,
    pub status: Status,
    pub fuel: u64,
}

impl<'a> Books<'a> {
    pub fn open(state: &'a State, part: Address<'_>, fuel: u64) -> Result<Self, Halt> {
        let vat =
            state.apps.vat_of(part).ok_or_else(|| Halt::violation("there is no such type"))?;
        let status = state.escrow_status(part)?.unwrap_or_default();
        let is_home = home_id(part.id) == part.id;
        Ok(Self { state, name: ActorName::new(vat, part), is_home, status, fuel })
    }

    pub fn owns_any(&self) -> Result<bool, Halt> {
        let first = Span { map: ACCOUNTS, from: &[], until: None, reverse: false, limit: 1 };
        Ok(!self.state.actors.range(&self.name, &first)?.rows.is_empty())
    }

    /// What it owns of one asset, or of all.
    pub fn owned(&mut self, only: Option<&str>) -> Result<Part, Halt> {
        let mut sent = Vec::new();
        self.scan(PAGES, &[], |_, row| {
            let mut page = read_page(row)?;
            page.owned.retain(|(asset, _)| only.is_none_or(|only| only == asset));
            sent.push(page);
            Some(())
        })?;
        let Status { generation, pages, holds, .. } = self.status;
        Ok(Part { generation, pages, sent, holds, owned: self.accounts(only)? })
    }

    /// What the changes that were made here add up to, and the holds of its own tasks. They are those of the actor that
    /// came after the `destroy` with this number.
    pub fn made(&mut self, ended: u64, only: Option<&str>) -> Result<Part, Halt> {
        let mut sums = Sums::default();
        if self.status.ended == ended {
            sums.add(0, &self.accounts(only)?);
        }
        let sign = if self.is_home { -1 } else { 1 };
        self.scan(MOVED, &[&ended.to_be_bytes()[..], &key_of(only)].concat(), |key, row| {
            let moved = Decoder::new(row).i64().ok()?.wrapping_mul(sign);
            sums.add(0, &[(asset_of(key.get(size_of::<u64>()..)?)?, moved)]);
            Some(())
        })?;
        if only.is_none() {
            self.scan(HOLDS, &[], |_, row| {
                let recovery = member(row, "recovery")?.u64().ok()?;
                sums.holds += i64::from(ended == 0 || recovery > ended);
                Some(())
            })?;
        }
        let owned = sums.amounts.into_iter().filter(|(_, amount)| *amount != 0).collect();
        Ok(Part { holds: sums.holds, owned, ..Part::default() })
    }

    fn accounts(&mut self, only: Option<&str>) -> Result<Vec<(String, i64)>, Halt> {
        let mut owned = Vec::new();
        self.scan(ACCOUNTS, &key_of(only), |key, row| {
            owned.push((asset_of(key)?, member(row, "owned")?.i64().ok()?));
            Some(())
        })?;
        Ok(owned)
    }

    /// Reads each row whose key begins so.
    fn scan(
        &mut self,
        map: &str,
        prefix: &[u8],
        mut read: impl FnMut(&[u8], &[u8]) -> Option<()>,
    ) -> Result<(), Halt> {
        // Neither a name nor the number of a page begins with this byte.
        let (mut from, until) = (prefix.to_vec(), [prefix, &[u8::MAX]].concat());
        loop {
            let until = Some(&until[..]);
            let span = Span { map, from: &from, until, reverse: false, limit: u32::MAX };
            let found = self.state.actors.range(&self.name, &span)?;
            for (key, row) in &found.rows {
                let row = unmark(row).1;
                let cost = ASK_FUEL.max(BYTE_FUEL * row.len() as u64);
                self.fuel = self.fuel.checked_sub(cost).ok_or_else(too_many)?;
                read(key, row).ok_or_else(|| {
                    Halt::violation(format!("a row of `{map}` is not the escrow's"))
                })?;
            }
            match found.rows.last() {
                Some((last, _)) if found.more => from = [last, &[0][..]].concat(),
                _ => return Ok(()),
            }
        }
    }
}

fn too_many() -> Halt {
    Halt::Failure(Failure::new(FailureKind::OutOfFuel, "the actor has too many assets to add up"))
}

/// The key of an asset, or the empty start of all keys. A zero in a text is followed by a one, and two zeros end it.
fn key_of(only: Option<&str>) -> Vec<u8> {
    only.map_or_else(Vec::new, |asset| (asset.replace('\0', "\0\u{1}") + "\0\0").into_bytes())
}

fn asset_of(key: &[u8]) -> Option<String> {
    Some(str::from_utf8(key).ok()?.strip_suffix("\0\0")?.replace("\0\u{1}", "\0"))
}

/// A decoder that stands at one member of a CBOR map.
pub(crate) fn member<'a>(row: &'a [u8], name: &str) -> Option<Decoder<'a>> {
    let mut row = Decoder::new(row);
    for _ in 0..row.map().ok()?? {
        if row.str().ok()? == name {
            return Some(row);
        }
        row.skip().ok()?;
    }
    None
}

fn read_page(row: &[u8]) -> Option<Page> {
    let mut list = member(row, "owned")?;
    let amounts = list.array_iter::<(&str, i64)>().ok()?;
    let owned = amounts.map(|it| it.ok().map(|(asset, amount)| (asset.into(), amount)));
    Some(Page {
        generation: member(row, "generation")?.u64().ok()?,
        number: member(row, "number")?.u32().ok()?,
        holds: member(row, "holds")?.i64().ok()?,
        owned: owned.collect::<Option<_>>()?,
    })
}
