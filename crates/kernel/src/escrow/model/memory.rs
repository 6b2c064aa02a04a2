//! A [`Store`] in memory, for one part and one crank.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::escrow::account::Account;
use crate::escrow::history::{Key, Table};
use crate::escrow::line::{Birth, Subtotal, Turn};
use crate::escrow::message::Message;
use crate::escrow::shares::{Share, Shares};
use crate::escrow::status::Status;
use crate::escrow::store::{Heard, Store, Ticket};
use crate::escrow::sums::Page;

/// The parts are the branches, by their numbers, and then the home.
pub const BRANCHES: usize = 2;
pub const HOME: usize = BRANCHES;
pub const ASSETS: [&str; 2] = ["a", "b"];

pub fn place_of(asset: &str) -> usize {
    usize::from(asset != ASSETS[0])
}

/// What one part has stored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Rows {
    pub status: Option<Status>,
    pub accounts: [Account; 2],
    pub shares: Option<[Share; 2]>,
    /// By number: the generation, holds and amounts of each page that is kept.
    pub pages: [Option<(u8, i8, [i64; 2])>; 4],
}

impl Rows {
    pub fn share(&self, asset: usize) -> Share {
        self.shares.unwrap_or_default()[asset]
    }
}

/// The rows of a home's lines.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Lines {
    places: BTreeMap<(usize, Turn, u8), u64>,
    due: [u64; 2],
}

/// That of the nth change.
pub fn birth(number: u8) -> Birth {
    Birth { task: number.into(), ..Birth::default() }
}

pub fn unpack(shares: &Shares) -> [Share; 2] {
    ASSETS.map(|asset| Shares::find(shares.checked_bytes().unwrap(), asset).unwrap())
}

#[derive(Default)]
pub struct Memory<const PAGE_BYTES: usize> {
    pub rows: Rows,
    pub lines: Lines,
    /// The changes in those that it has woken.
    pub woken: Vec<u8>,
    pub now_ms: u64,
    /// Each message with the part that it is for.
    pub sent: Vec<(usize, Message)>,
    pub timers: Vec<(u64, Message)>,
    /// The asset, the change and the ticket of each task that has not been woken.
    pub waiters: Vec<(usize, i64, Ticket)>,
    pub pings: [bool; BRANCHES],
}

impl<const PAGE_BYTES: usize> Store for Memory<PAGE_BYTES> {
    const PAGE_BYTES: usize = PAGE_BYTES;
    const SHARE_BY_HAND_MIN: i64 = 8;
    const NARROW_ASSETS_MAX: usize = if PAGE_BYTES < super::LARGE_PAGE { 1 } else { ASSETS.len() };

    fn status(&self) -> Option<Status> {
        self.rows.status
    }

    fn set_status(&mut self, status: Option<&Status>) {
        self.rows.status = status.copied();
    }

    fn account(&self, asset: &str) -> Account {
        self.rows.accounts[place_of(asset)]
    }

    fn set_account(&mut self, asset: &str, account: &Account) {
        self.rows.accounts[place_of(asset)] = *account;
    }

    fn accounts_from(&self, first: &str) -> impl Iterator<Item = (String, Account)> {
        let all = ASSETS.into_iter().zip(self.rows.accounts).filter(move |(it, _)| *it >= first);
        all.filter(|(_, it)| *it != Account::default()).map(|(asset, it)| (asset.into(), it))
    }

    fn share(&self, asset: &str) -> Share {
        self.rows.share(place_of(asset))
    }

    fn set_shares(&mut self, shares: Option<&Shares>) {
        self.rows.shares = shares.map(unpack);
    }

    fn set_page(&mut self, number: u32, page: Option<&Page>) {
        self.rows.pages[number as usize] = page.map(|page| {
            let mut amounts = [0; 2];
            page.owned.iter().for_each(|(asset, amount)| amounts[place_of(asset)] = *amount);
            (page.generation as u8, page.holds as i8, amounts)
        });
    }

    // The next kinds of row matter only after a loss or a `destroy`, or with very many assets. None of those comes up here.
    fn moved(&self, _: u64, _: &str) -> i64 {
        0
    }

    fn set_moved(&mut self, _: u64, _: &str, _: i64) {}

    fn name_bytes(&self, _: u64) -> u32 {
        0
    }

    fn set_name_bytes(&mut self, _: u64, _: u32) {}

    fn heard(&self) -> Heard {
        Heard::default()
    }

    fn set_heard(&mut self, _: Heard) {}

    fn first_waiter(&self, asset: &str, adds: bool) -> Option<(i64, Ticket)> {
        let is_its =
            |it: &&(usize, i64, Ticket)| it.0 == place_of(asset) && it.1 != 0 && (it.1 > 0) == adds;
        let first = self.waiters.iter().filter(is_its).min_by_key(|it| it.1.unsigned_abs());
        first.map(|&(_, change, ticket)| (change, ticket))
    }

    fn waiter_for(&self, asset: &str, change: i64) -> Option<Ticket> {
        self.waiters.iter().find(|it| (it.0, it.1) == (place_of(asset), change)).map(|it| it.2)
    }

    fn wake(&mut self, _: &str, _: i64, ticket: Ticket) -> bool {
        self.waiters.retain(|it| it.2 != ticket);
        true
    }

    fn wake_all(&mut self) {
        self.waiters.clear();
    }

    fn places(&self, asset: &str, turn: Turn, from: Birth) -> impl Iterator<Item = (Birth, u64)> {
        let key = |number| (place_of(asset), turn, number);
        let places = self.lines.places.range(key(from.task as u8)..=key(u8::MAX));
        places.map(|(key, need)| (birth(key.2), *need))
    }

    fn set_place(&mut self, asset: &str, turn: Turn, birth: Birth, need: Option<u64>) {
        let key = (place_of(asset), turn, birth.task as u8);
        self.lines.places.remove(&key);
        self.lines.places.extend(need.map(|need| (key, need)));
    }

    fn wake_place(&mut self, _: &str, birth: Birth) {
        self.woken.push(birth.task as u8);
    }

    fn review_later(&mut self, _: &str) {
        unreachable!("its lines are short");
    }

    /// Its changes have no last try.
    fn history(&self, _: &str, _: Table, _: Key) -> impl Iterator<Item = (Key, i128)> {
        std::iter::empty()
    }

    fn set_history(&mut self, _: &str, _: Table, _: Key, _: Option<i128>) {}

    fn total_due(&self, asset: &str) -> u128 {
        self.lines.due[place_of(asset)].into()
    }

    fn set_total_due(&mut self, asset: &str, total: u128) {
        self.lines.due[place_of(asset)] = total.try_into().unwrap();
    }

    /// Its lines are too short for one.
    fn subtotal(&self, _: &str) -> Option<Subtotal> {
        None
    }

    fn set_subtotal(&mut self, _: &str, _: Option<Subtotal>) {}

    fn send_home(&mut self, message: &Message) {
        self.send_branches(HOME as u32..HOME as u32 + 1, message);
    }

    fn send_branches(&mut self, branches: Range<u32>, message: &Message) {
        self.sent.extend(branches.map(|number| (number as usize, message.clone())));
    }

    fn set_timer(&mut self, at_ms: u64, message: &Message) {
        self.timers.push((at_ms, message.clone()));
    }

    fn ping(&mut self, kernel: u32) -> u64 {
        // One is enough: the home's own kernel is not asked either.
        self.pings[kernel as usize] = kernel > 0;
        1
    }

    fn heard_from(&self, kernel: u32) -> u64 {
        (!self.pings[kernel as usize]).into()
    }

    fn backlog(&self) -> u64 {
        0
    }

    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// The model has no deadlines, so the times of credits would only multiply its states.
    fn decided_ms(&self) -> u64 {
        0
    }

    fn kernels(&self) -> u32 {
        BRANCHES as u32
    }
}

impl<const PAGE_BYTES: usize> Memory<PAGE_BYTES> {
    /// The pages that a closing branch has sent.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        (0..).zip(self.rows.pages).filter_map(|(number, page)| {
            let (generation, holds, amounts) = page?;
            let owned = ASSETS.into_iter().zip(amounts).filter(|(_, amount)| *amount != 0);
            let owned = owned.map(|(asset, amount)| (asset.into(), amount)).collect();
            Some(Page { generation: generation.into(), number, holds: holds.into(), owned })
        })
    }
}
