//! The [`Store`] of the actor that is running: some of its maps, and the kernel.

use std::ops::Range;

use crank_abi::{Address, Ask, branch_id, home_id};

use super::account::Account;
use super::message::Message;
use super::status::Status;
use super::store::{Heard, Held, Page, Store};
use crate::cbor::Integers;
use crate::encoding::{decode_stored, encode};
use crate::question::{self, Question, Tag};
use crate::schema::schema;
use crate::{Data, Scan, crank, host, key};

/// The method through which the parts of an actor talk.
pub const METHOD: &str = "escrow";
/// The map of accounts that own something, by asset. A view that reads them all pays for no other.
const ACCOUNTS: &str = "escrow";
/// The map of those that have only rights, holds or a recall. A row means nothing while the first map has the same asset.
const EMPTY_ACCOUNTS: &str = "escrow_empty";
/// A map whose only row is the status, under the key `false`.
const STATUS: &str = "escrow_status";
const STATUS_KEY: bool = false;
/// The map of a closing branch's pages, by number.
const PAGES: &str = "escrow_pages";
/// The map of what merges have moved, and that of the size of a branch's names. The kernel keeps both when the actor is destroyed.
const MOVED: &str = "escrow_moved";
const NAMES: &str = "escrow_names";
/// A map whose only row is what a branch has last heard, under the same key as the status.
const HEARD: &str = "escrow_heard";
/// The map of open holds, by the names that the kernel gives them.
const HOLDS: &str = "escrow_holds";

/// The running part of an actor of this type.
pub struct Rows(pub &'static str);

/// The maps' part of the manifest.
pub fn maps() -> [crank_abi::Map; 8] {
    let map = |name: &str, key_schema, value_schema| crank_abi::Map {
        name: name.into(),
        key_schema,
        value_schema,
    };
    [
        map(ACCOUNTS, schema::<String>(), schema::<Account>()),
        map(STATUS, schema::<bool>(), schema::<Status>()),
        map(PAGES, schema::<u32>(), schema::<Page>()),
        map(MOVED, schema::<(u64, String)>(), schema::<i64>()),
        map(HOLDS, schema::<String>(), schema::<Held>()),
        map(EMPTY_ACCOUNTS, schema::<String>(), schema::<Account>()),
        map(NAMES, schema::<u64>(), schema::<u32>()),
        map(HEARD, schema::<bool>(), schema::<Heard>()),
    ]
}

impl Store for Rows {
    fn status(&self) -> Option<Status> {
        question::get(STATUS, &STATUS_KEY, |row| {
            usual_status(row).unwrap_or_else(|| unusual(row, STATUS))
        })
    }

    fn set_status(&mut self, status: Option<&Status>) {
        question::put(STATUS, &STATUS_KEY, status);
    }

    fn account(&self, asset: &str) -> Account {
        let decode = |row: &[u8]| usual_account(row).unwrap_or_else(|| unusual(row, ACCOUNTS));
        question::get(ACCOUNTS, asset, decode).unwrap_or_else(|| empty_account(asset))
    }

    fn set_account(&mut self, asset: &str, account: &Account) {
        question::put(ACCOUNTS, asset, Some(account).filter(|it| it.owned != 0));
        if account.owned == 0 {
            set_empty_account(asset, account);
        }
    }

    fn accounts_from(&self, first: &str) -> impl Iterator<Item = (String, Account)> {
        let scan = |map| Scan::<String, Account>::new(map, Some(key::encode(first)), None);
        let (mut owning, mut empty) = (scan(ACCOUNTS).peekable(), scan(EMPTY_ACCOUNTS).peekable());
        std::iter::from_fn(move || {
            let Some((next, _)) = owning.peek() else { return empty.next() };
            let earlier = empty.next_if(|(asset, _)| asset <= next);
            earlier.filter(|(asset, _)| asset != next).or_else(|| owning.next())
        })
    }

    fn pages(&self) -> impl Iterator<Item = Page> {
        Scan::<u32, Page>::new(PAGES, Some(Vec::new()), None).map(|(_, page)| page)
    }

    fn set_page(&mut self, number: u32, page: Option<&Page>) {
        question::put(PAGES, &number, page);
    }

    fn moved(&self, ended: u64, asset: &str) -> i64 {
        question::get(MOVED, &(ended, asset.to_owned()), |row| unusual(row, MOVED)).unwrap_or(0)
    }

    fn set_moved(&mut self, ended: u64, asset: &str, amount: i64) {
        question::put(MOVED, &(ended, asset.to_owned()), Some(&amount).filter(|it| **it != 0));
    }

    fn moved_from(&self, ended: u64, first: &str) -> impl Iterator<Item = (String, i64)> {
        let (from, until) = (key::encode(&(ended, first.to_owned())), key::encode(&(ended + 1)));
        let rows = Scan::<(u64, String), i64>::new(MOVED, Some(from), Some(until));
        rows.map(|((_, asset), amount)| (asset, amount))
    }

    fn name_bytes(&self, ended: u64) -> u32 {
        question::get(NAMES, &ended, |row| unusual(row, NAMES)).unwrap_or(0)
    }

    fn set_name_bytes(&mut self, ended: u64, bytes: u32) {
        question::put(NAMES, &ended, Some(&bytes).filter(|it| **it != 0));
    }

    fn heard(&self) -> Heard {
        question::get(HEARD, &STATUS_KEY, |row| unusual(row, HEARD)).unwrap_or_default()
    }

    fn set_heard(&mut self, heard: Heard) {
        question::put(HEARD, &STATUS_KEY, Some(&heard));
    }

    fn holds_from(&self, first: &str) -> impl Iterator<Item = (String, Held)> {
        Scan::new(HOLDS, Some(key::encode(first)), None)
    }

    fn set_hold(&mut self, name: &str, held: Option<&Held>) {
        question::put(HOLDS, name, held);
    }

    fn send_home(&mut self, message: &Message) {
        self.send(home_id(crank::with(|crank| crank.id)), &encode(message));
    }

    fn send_branches(&mut self, branches: Range<u32>, message: &Message) {
        let (home, argument) = (home_id(crank::with(|crank| crank.id)), encode(message));
        branches.for_each(|number| self.send(&branch_id(home, number), &argument));
    }

    fn set_timer(&mut self, at_ms: u64, message: &Message) {
        host::tell(&Ask::SetTimer { at_ms, method: METHOD, argument: &encode(message) });
    }

    fn set_bookkeeping(&mut self, is_on: bool) {
        host::tell(&Ask::Bookkeeping(is_on));
    }

    fn now_ms(&self) -> u64 {
        crank::with(|crank| crank.now_ms)
    }

    fn kernels(&self) -> u32 {
        host::parse(&host::ask(&Ask::Kernels))
    }
}

impl Rows {
    /// The hold of this name, unless it has ended.
    pub fn hold(&self, name: &str) -> Option<Held> {
        question::get(HOLDS, name, |row| decode_stored(row, HOLDS))
    }

    fn send(&self, id: &str, argument: &[u8]) {
        let mut question = Question::new(Tag::Send);
        question.address(Address { actor_type: self.0, id });
        question.bytes(METHOD);
        question.bytes(argument);
        question.tell();
    }
}

#[inline(never)]
fn empty_account(asset: &str) -> Account {
    let decode = |row: &[u8]| usual_account(row).unwrap_or_else(|| unusual(row, EMPTY_ACCOUNTS));
    question::get(EMPTY_ACCOUNTS, asset, decode).unwrap_or_default()
}

#[inline(never)]
fn set_empty_account(asset: &str, account: &Account) {
    question::put(EMPTY_ACCOUNTS, asset, Some(account).filter(|it| **it != Account::default()));
}

/// Reads an account, unless it is recalled. Every change reads two or so, and the status.
#[inline(always)]
fn usual_account(row: &[u8]) -> Option<Account> {
    let mut members = Integers::new(row);
    let account = Account {
        owned: members.take("owned")?,
        outgoing: members.take("outgoing").unwrap_or(0),
        incoming: members.take("incoming").unwrap_or(0),
        ..Account::default()
    };
    members.is_done().then_some(account)
}

/// Reads a status, unless a probe, a count, a merge or a recovery is under way.
#[inline(always)]
fn usual_status(row: &[u8]) -> Option<Status> {
    let mut members = Integers::new(row);
    let status = Status {
        holds: members.take("holds").unwrap_or(0),
        changes: members.take("changes")?,
        since_ms: members.take("since_ms").unwrap_or(0),
        generation: members.take("generation").unwrap_or(0),
        branch_room: members.take("branch_room").unwrap_or(0),
        branches: members.take("branches").unwrap_or(0),
        recovery: members.take("recovery").unwrap_or(0),
        useful_share: members.take("useful_share").unwrap_or(0),
        ended: members.take("ended").unwrap_or(0),
        ..Status::default()
    };
    members.is_done().then_some(status)
}

#[cold]
#[inline(never)]
fn unusual<T: Data>(row: &[u8], map: &str) -> T {
    decode_stored(row, map)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::decode;

    /// The row is read by hand, and so is no damaged or shortened copy of it unless serde reads that the same.
    fn check<T: Data + PartialEq + std::fmt::Debug>(value: T, usual: fn(&[u8]) -> Option<T>) {
        let row = encode(&value);
        assert_eq!(usual(&row), Some(value));
        for (at, bit) in (0..row.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut damaged = row.clone();
            damaged[at] ^= 1 << bit;
            for bytes in [&damaged[..], &row[..at]] {
                assert!(usual(bytes).is_none() || usual(bytes) == decode(bytes).ok(), "{bytes:x?}");
            }
        }
    }

    #[test]
    fn usual_rows_are_read_as_serde_reads_them() {
        let sizes = [0, 1, 23, 24, 255, 256, 65_535, 65_536, u32::MAX.into(), 1 << 32, i64::MAX];
        for (size, other) in sizes.into_iter().flat_map(|size| sizes.map(|other| (size, other))) {
            check(
                Account { owned: size, outgoing: !other, incoming: other, recall: None },
                usual_account,
            );
            check(Account { owned: !size, incoming: !other, ..Account::default() }, usual_account);
            let (changes, generation) = (size.cast_unsigned(), other.cast_unsigned());
            let status = Status { changes, generation, branch_room: size, ..Status::default() };
            check(status, usual_status);
            let (since_ms, recovery, branches) = (generation, changes, other as u32);
            check(
                Status {
                    holds: !size,
                    since_ms,
                    recovery,
                    branches,
                    useful_share: other,
                    ended: changes,
                    ..status
                },
                usual_status,
            );
        }
    }
}
