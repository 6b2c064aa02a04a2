//! Reading what one part of a split actor owns.
//!
//! After lost batches, the parts may disagree on what merges have moved. So until the actor has recovered, a read *recounts*:
//! it adds up the changes that were made at each part, on every kernel. No step of a recovery alters those sums.
//!
//! The protocol bounds what is read here. An account that owns nothing is in another map, and a branch changes only as many
//! assets as a read can carry.

use crank_abi::{Address, Failure, FailureKind};

use crate::Fault;
use crate::actors::ActorName;
use crate::api::rules::{ASK_FUEL, BYTE_FUEL};
use crate::escrow::{Page, Part, Split, Status};
use crate::guest::Halt;
use crate::parts::rows::{ACCOUNTS, Key, PAGES, Rows, key_of, read_account, read_value, text_of};
use crate::state::State;

/// The rows of one part, and the fuel that may yet be spent on them.
pub(crate) struct Books<'a> {
    state: &'a State,
    name: ActorName,
    status: Status,
    fuel: u64,
}

impl<'a> Books<'a> {
    pub fn open(state: &'a State, part: Address<'_>, fuel: u64) -> Result<Self, Halt> {
        let vat =
            state.apps.vat_of(part).ok_or_else(|| Halt::violation("there is no such type"))?;
        let status = state.escrow_status(part)?.unwrap_or_default();
        Ok(Self { state, name: ActorName::new(vat, part), status, fuel })
    }

    pub fn status(&self) -> Status {
        self.status
    }

    pub fn fuel_left(&self) -> u64 {
        self.fuel
    }

    pub fn owns_any(&self) -> Result<bool, Fault> {
        let first = Rows::new(&self.state.actors, &self.name).scan(ACCOUNTS, &[], 0).next();
        Ok(first.transpose()?.is_some())
    }

    /// What it owns of one asset, or of all.
    pub fn owned(&mut self, only: Option<&str>) -> Result<Part, Halt> {
        let sent = self.scan(PAGES, &[], |_, row| {
            let mut page: Page = read_value(row)?;
            page.owned.retain(|(asset, _)| only.is_none_or(|only| only == asset));
            Ok(page)
        })?;
        let (Split { generation, pages, .. }, holds) = (self.status.split(), self.status.holds());
        Ok(Part { generation, pages, sent, holds, owned: self.accounts(only)? })
    }

    fn accounts(&mut self, only: Option<&str>) -> Result<Vec<(String, i64)>, Halt> {
        let read = |key: &[u8], row: &[u8]| Ok((text_of(key)?, read_account(row)?.owned()));
        self.scan(ACCOUNTS, &prefix_of(&[], only), read)
    }

    /// Reads each row whose key begins so.
    fn scan<T>(
        &mut self,
        map: &'static str,
        prefix: &[u8],
        read: impl Fn(&[u8], &[u8]) -> Result<T, Fault>,
    ) -> Result<Vec<T>, Halt> {
        let mut all = Vec::new();
        for row in Rows::new(&self.state.actors, &self.name).scan(map, prefix, prefix.len()) {
            let (key, row) = row?;
            let cost = ASK_FUEL.max(BYTE_FUEL * row.len() as u64);
            self.fuel = self.fuel.checked_sub(cost).ok_or_else(too_many)?;
            all.push(read(key, row)?);
        }
        Ok(all)
    }
}

fn too_many() -> Halt {
    Halt::failure(Failure::new(FailureKind::OutOfFuel, "the actor has too many assets to add up"))
}

/// The key of an asset, or the start of all keys.
fn prefix_of(prefix: &[u8], only: Option<&str>) -> Key {
    only.map_or_else(|| prefix.into(), |asset| key_of(prefix, asset))
}
