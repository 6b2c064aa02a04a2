//! The protocol's [`Store`], for the part that a crank runs. All that it writes and sends is provisional, like a guest's.

use std::cell::Cell;
use std::ops::Range;

use crank_abi::{Address, CallId, Envelope, branch_id, home_id};
use serde::{Deserialize, Serialize};

use crate::actors::Cursor;
use crate::api::id::{InVat, TaskId};
use crate::api::rules::{ASK_FUEL, BYTE_FUEL, EFFECT_FUEL};
use crate::collections::name::are_equal_inline;
use crate::crank::Crank;
use crate::crank::transfers::transaction::transaction_of;
use crate::crank::writer::Writer;
use crate::escrow::{
    Account, Birth, Change, Heard, HistoryKey, HistoryTable, Message, Page, Share, Shares, Status,
    Store, Subtotal, Ticket, Turn,
};
use crate::messages::message::{self, Body, Lane, Letter, Manner, Sender};
use crate::messages::txn::{TxnMessage, side_vat};
use crate::parts::rows::{
    ACCOUNTS, DUE, EMPTY_ACCOUNTS, HEARD, Key, LINES, MOVED, NAMES, ONLY_KEY, PAGES, Rows, SHARES,
    STATUS, WAITERS, damaged, key_of, read_account, read_value, text_of,
};
use crate::parts::{ESCROW, to_cbor, wire};
use crate::streams::parcel::Frame;
use crate::txn::locks::Item;
use crate::{ActorId, DeliveryId, Fault, KernelId, Source, TURN_FUEL, Time};

/// In a ticket, this stands in a call's place if it is a transaction that waits.
pub(in crate::crank) const FOR_TRANSACTION: CallId = CallId(u32::MAX);

/// The first byte of a subtotal's key. No asset's name has it.
const SUBTOTAL: u8 = 0xff;
/// Nor has any this or a higher one. The tables of the history count from it.
const HISTORY: u8 = 0xf8;

/// How the keys of the waits for the end of a merge or a recovery begin. No asset's name begins so.
const FOR_WHOLE: u8 = 0xff;
/// A checksum takes one unit of fuel for so many bytes.
const CHECKED_BYTES_PER_FUEL: usize = 2;
const TICKET_BYTES: usize = 12;

/// The row of a place in a line.
#[derive(Serialize, Deserialize)]
struct Place {
    need: u64,
    /// While it is asleep: the crank in which it began to be. A place of format 6 has none, and needs no wake.
    asleep_since: Option<DeliveryId>,
    /// When funds made it due, if that was in format 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    funded_ms: Option<u64>,
}

/// The protocol's steps cannot fail, so a damaged row reads as an empty one here, and [`Self::finish`] reports it.
pub(in crate::crank) struct PartStore<'w, 'a, 'k> {
    writer: &'w mut Writer<'a, 'k>,
    fuel: Cell<u64>,
    fault: Cell<Option<Box<Fault>>>,
    /// Where the status and the last two accounts were read. Most changes write just those.
    status: Cell<Cursor>,
    accounts: [Cell<Cursor>; 2],
}

impl<'w, 'a, 'k> PartStore<'w, 'a, 'k> {
    #[inline(always)]
    pub fn new(writer: &'w mut Writer<'a, 'k>) -> Self {
        let (fuel, fault, status, accounts) = Default::default();
        Self { writer, fuel, fault, status, accounts }
    }

    /// Gives the fuel that its rows and messages have taken.
    pub fn finish(self) -> Result<u64, Fault> {
        self.fault.take().map_or(Ok(self.fuel.get()), |fault| Err(*fault))
    }

    pub fn writer(&mut self) -> &mut Writer<'a, 'k> {
        self.writer
    }

    pub fn charge(&self, fuel: u64) {
        self.fuel.set(self.fuel.get() + fuel);
    }

    pub fn charge_message(&self, argument: &[u8]) {
        self.charge(EFFECT_FUEL + BYTE_FUEL * argument.len() as u64);
    }

    /// Has a call of the running task ended when the change can be decided or, with none, when a merge or a recovery has moved on.
    pub fn add_waiter(&mut self, change: Option<Change<'_>>, call: CallId) {
        let key = waiter_key(change, (self.writer.task.id.0, call.0));
        self.put_value(WAITERS, &key, Some(&{ self.writer.crank.id }));
    }

    /// Ends a wait of the running task as soon as it has begun.
    pub fn wake_at_once(&mut self, call: CallId) {
        self.post_wake((self.writer.task.id.0, call.0), self.writer.crank.id);
    }

    /// Wakes all changes that wait for funds, as their actor is destroyed.
    pub fn wake_lines(&mut self) {
        let places =
            self.scan((LINES, &[], 0), |key, row| Ok((birth_in(key)?, read_value::<Place>(row)?)));
        Vec::from_iter(places)
            .into_iter()
            .for_each(|(birth, place)| self.wake_sleeper(birth, place));
    }

    fn wake_sleeper(&mut self, birth: Birth, place: Place) {
        if let Some(began) = place.asleep_since {
            let txn = transaction_of(birth);
            self.writer.crank.send_at_commit(began, txn.vat, &TxnMessage::Wake(txn));
        }
    }

    pub fn put_value(&mut self, map: &str, key: &[u8], value: Option<&impl Serialize>) {
        let row = value.map(to_cbor);
        self.charge(BYTE_FUEL * row.as_ref().map_or(0, Vec::len) as u64);
        self.put(map, key, row.as_deref());
    }

    #[inline]
    fn put(&mut self, map: &str, key: &[u8], row: Option<&[u8]>) {
        self.charge(ASK_FUEL + BYTE_FUEL * key.len() as u64);
        self.writer.crank.state.actors.write_row(self.writer.name, (map, key), row);
    }

    /// Writes a row with a key of this length, if it is still at the cursor and of the same size. Says whether it has.
    #[inline(always)]
    fn overwrite(&mut self, cursor: Cursor, key_bytes: usize, row: &[u8]) -> bool {
        let is_done = self.writer.crank.state.actors.overwrite(self.writer.name, cursor, row);
        self.charge(if is_done { ASK_FUEL + BYTE_FUEL * key_bytes as u64 } else { 0 });
        is_done
    }

    #[inline(always)]
    fn is_account_at(&self, cursor: Cursor, asset: &str) -> bool {
        let Some((_, [name @ .., _, _])) = self.writer.crank.state.actors.row_at(cursor) else {
            return false;
        };
        are_equal_inline(name, asset.as_bytes())
    }

    #[inline(never)]
    fn put_account(&mut self, asset: &str, account: &Account, row: &[u8]) {
        let key = key_of(&[], asset);
        self.put(ACCOUNTS, &key, (account.owned() != 0).then_some(row));
        if account.owned() == 0 {
            self.put(EMPTY_ACCOUNTS, &key, (*account != Account::default()).then_some(row));
        }
    }

    #[inline]
    fn rows(&self) -> Rows<'_> {
        Rows::new(&self.writer.crank.state.actors, self.writer.name)
    }

    /// Pays for one row that was read.
    #[inline]
    fn checked<T>(&self, read: Result<T, Fault>) -> Option<T> {
        self.charge(ASK_FUEL);
        read.map_err(|fault| self.note_fault(fault)).ok()
    }

    #[cold]
    fn note_fault(&self, fault: Fault) {
        self.fault.set(Some(Box::new(fault)));
    }

    fn scan<T, R: Fn(&[u8], &[u8]) -> Result<T, Fault>>(
        &self,
        (map, first, prefix_bytes): (&'static str, &[u8], usize),
        read: R,
    ) -> impl Iterator<Item = T> + use<'_, 'w, 'a, 'k, T, R> {
        let rows = self.rows().scan(map, first, prefix_bytes);
        rows.map_while(move |row| self.checked(row.and_then(|(key, row)| read(key, row))))
    }

    fn send(&mut self, id: &str, argument: &[u8]) {
        self.charge_message(argument);
        let to = Address { id, ..self.writer.actor };
        self.writer.send(Envelope { to, method: ESCROW, argument }, Manner::OneWay);
        self.use_own_lane();
    }

    /// Moves the message that was sent last into the lane between two parts. In the app's, it could wait behind a transaction that waits for it.
    pub fn use_own_lane(&mut self) {
        let Crank { work, vat, .. } = self.writer.crank;
        let message = work.effects.messages.last_mut().expect("one was just sent");
        message.lane.from = Sender::Vat(side_vat(*vat));
    }

    fn end_wait(&mut self, key: &[u8], ticket: Ticket) {
        let waiter = self.checked(self.rows().value(WAITERS, key)).flatten();
        self.put(WAITERS, key, None);
        waiter.into_iter().for_each(|waiter| self.post_wake(ticket, waiter));
    }

    /// The wake comes from the crank that began to wait, as a sleep's does. So it is part of that request's trace.
    fn post_wake(&mut self, (task, call): Ticket, waiter: DeliveryId) {
        if CallId(call) == FOR_TRANSACTION {
            let vat = self.writer.crank.vat;
            return self.writer.crank.send_at_commit(waiter, vat, &TxnMessage::Rights(task));
        }
        let Crank { work, vat, .. } = self.writer.crank;
        let body = Body::Wake(TaskId(task), CallId(call));
        let letter = Letter { source: Source::Delivery(waiter), body };
        // The rights are there now. In the clock's lane it could wait behind the app's timers.
        let lane = Lane { to: *vat, from: Sender::Vat(*vat) };
        let mut wake = message::Message::new(lane, &letter, &mut work.scratch);
        wake.is_urgent = true;
        work.effects.messages.push(wake);
    }
}

impl Store for PartStore<'_, '_, '_> {
    #[inline]
    fn status(&self) -> Option<Status> {
        let mut cursor = Cursor::default();
        let row = self.checked(self.rows().find_status(&mut cursor))??;
        self.status.set(cursor);
        let status = Status::read(row);
        if status.is_none() {
            self.note_fault(damaged());
        }
        status
    }

    #[inline]
    fn set_status(&mut self, status: Option<&Status>) {
        let mut row = [0; _];
        let (row, cursor) = (status.map(|status| status.write(&mut row)), self.status.get());
        if !row.is_some_and(|row| self.overwrite(cursor, ONLY_KEY.len(), row)) {
            self.put(STATUS, ONLY_KEY, row);
        }
    }

    #[inline]
    fn account(&self, asset: &str) -> Account {
        let mut cursor = Cursor::default();
        let row = self.checked(self.rows().find_account(asset, &mut cursor));
        self.accounts[0].set(self.accounts[1].replace(cursor));
        let Some(Some(row)) = row else { return Account::default() };
        Account::read(row).unwrap_or_else(|| {
            self.note_fault(damaged());
            Account::default()
        })
    }

    #[inline]
    fn set_account(&mut self, asset: &str, account: &Account) {
        let mut row = [0; _];
        let row = account.write(&mut row);
        let (older, newer) = (self.accounts[0].get(), self.accounts[1].get());
        let cursor = match () {
            _ if account.owned() == 0 => None,
            _ if self.is_account_at(older, asset) => Some(older),
            _ => self.is_account_at(newer, asset).then_some(newer),
        };
        if !cursor.is_some_and(|cursor| self.overwrite(cursor, asset.len() + 2, row)) {
            self.put_account(asset, account, row);
        }
    }

    fn accounts_from(&self, first: &str) -> impl Iterator<Item = (String, Account)> {
        let read = |key: &[u8], row: &[u8]| Ok((text_of(key)?, read_account(row)?));
        let scan = |map| self.scan((map, &key_of(&[], first), 0), read).peekable();
        let (mut owning, mut empty) = (scan(ACCOUNTS), scan(EMPTY_ACCOUNTS));
        std::iter::from_fn(move || {
            let Some((next, _)) = owning.peek() else { return empty.next() };
            let earlier = empty.next_if(|(asset, _)| asset <= next);
            earlier.filter(|(asset, _)| asset != next).or_else(|| owning.next())
        })
    }

    #[inline(never)]
    fn share(&self, asset: &str) -> Share {
        let Some(table) = self.checked(self.rows().shares()).flatten() else {
            return Share::UNLISTED;
        };
        self.charge((table.len() / CHECKED_BYTES_PER_FUEL) as u64);
        self.checked(Shares::find(table, asset).ok_or_else(damaged)).unwrap_or(Share::WITHHELD)
    }

    fn set_shares(&mut self, shares: Option<&Shares>) {
        let table = shares.and_then(|it| self.checked(it.checked_bytes().ok_or_else(damaged)));
        self.charge(BYTE_FUEL * table.map_or(0, <[u8]>::len) as u64);
        self.put(SHARES, ONLY_KEY, table);
    }

    fn set_page(&mut self, number: u32, page: Option<&Page>) {
        self.put_value(PAGES, &number.to_be_bytes(), page);
    }

    fn moved(&self, ended: u64, asset: &str) -> i64 {
        let key = key_of(&ended.to_be_bytes(), asset);
        self.checked(self.rows().value(MOVED, &key)).flatten().unwrap_or(0)
    }

    fn set_moved(&mut self, ended: u64, asset: &str, amount: i64) {
        let key = key_of(&ended.to_be_bytes(), asset);
        self.put_value(MOVED, &key, Some(&amount).filter(|it| **it != 0));
    }

    fn name_bytes(&self, ended: u64) -> u32 {
        self.checked(self.rows().value(NAMES, &ended.to_be_bytes())).flatten().unwrap_or(0)
    }

    fn set_name_bytes(&mut self, ended: u64, bytes: u32) {
        self.put_value(NAMES, &ended.to_be_bytes(), Some(&bytes).filter(|it| **it != 0));
    }

    fn heard(&self) -> Heard {
        self.checked(self.rows().heard()).unwrap_or_default()
    }

    fn set_heard(&mut self, heard: Heard) {
        self.put_value(HEARD, ONLY_KEY, Some(&heard));
    }

    fn first_waiter(&self, asset: &str, adds: bool) -> Option<(i64, Ticket)> {
        let mut prefix = key_of(&[], asset);
        prefix.push(adds.into());
        let read = |key: &[u8], _: &[u8]| {
            let size = u64::from_be_bytes(*key[prefix.len()..].first_chunk().ok_or_else(damaged)?);
            let change = if adds { size } else { size.wrapping_neg() }.cast_signed();
            Ok((change, ticket_of(key)?))
        };
        self.scan((WAITERS, &prefix, prefix.len()), read).next()
    }

    fn waiter_for(&self, asset: &str, change: i64) -> Option<Ticket> {
        let first = waiter_key(Some((asset, change)), Ticket::default());
        self.scan((WAITERS, &first, first.len() - TICKET_BYTES), |key, _| ticket_of(key)).next()
    }

    fn wake(&mut self, asset: &str, change: i64, ticket: Ticket) -> bool {
        self.end_wait(&waiter_key(Some((asset, change)), ticket), ticket);
        if CallId(ticket.1) == FOR_TRANSACTION {
            return self.writer.crank.state.txns.awaiting_rights(ticket.0).is_some();
        }
        let task =
            self.writer.crank.state.tasks.get(&InVat(TaskId(ticket.0), self.writer.crank.vat));
        task.is_some_and(|task| task.find_call(CallId(ticket.1)).is_some())
    }

    fn wake_all(&mut self) {
        let read = |key: &[u8], _: &[u8]| Ok((ticket_of(key)?, Key::from(key)));
        let mut waiters = Vec::from_iter(self.scan((WAITERS, &[], 0), read));
        // The oldest first.
        waiters.sort_unstable();
        waiters.into_iter().for_each(|(ticket, key)| self.end_wait(&key, ticket));
    }

    fn places(&self, asset: &str, turn: Turn, from: Birth) -> impl Iterator<Item = (Birth, u64)> {
        let first = place_key(asset, turn, from);
        let prefix_bytes = first.len() - size_of::<Birth>();
        self.scan((LINES, &first, prefix_bytes), |key, row| {
            Ok((birth_in(key)?, read_value::<Place>(row)?.need))
        })
    }

    fn set_place(&mut self, asset: &str, turn: Turn, birth: Birth, need: Option<u64>) {
        let asleep_since = (turn == Turn::Asleep).then_some(self.writer.crank.id);
        let has_ended = turn == Turn::Due && need == Some(0);
        let funded_ms = has_ended.then(|| self.funded_ms(asset, birth)).flatten();
        let place = need.map(|need| Place { need, asleep_since, funded_ms });
        self.put_value(LINES, &place_key(asset, turn, birth), place.as_ref());
    }

    fn wake_place(&mut self, asset: &str, birth: Birth) {
        let place = self.rows().value::<Place>(LINES, &place_key(asset, Turn::Asleep, birth));
        self.checked(place).flatten().into_iter().for_each(|it| self.wake_sleeper(birth, it));
    }

    fn review_later(&mut self, asset: &str) {
        let Writer { crank, actor, name, .. } = self.writer;
        let home = ActorId::new(actor.actor_type, actor.id);
        crank.send_at_commit(crank.id, name.vat(), &TxnMessage::ResumeLine(home, asset.into()));
    }

    fn history(
        &self,
        asset: &str,
        table: HistoryTable,
        from: HistoryKey,
    ) -> impl Iterator<Item = (HistoryKey, i128)> {
        let first = history_key(asset, table, from);
        self.scan((DUE, &first, first.len() - size_of::<HistoryKey>()), |key, row| {
            let (high, low) = read_value::<(i64, u64)>(row)?;
            Ok((last_words(key)?, i128::from(high) << 64 | i128::from(low)))
        })
    }

    fn set_history(
        &mut self,
        asset: &str,
        table: HistoryTable,
        key: HistoryKey,
        amount: Option<i128>,
    ) {
        let halves = amount.map(|it| ((it >> 64) as i64, it as u64));
        self.put_value(DUE, &history_key(asset, table, key), halves.as_ref());
    }

    fn reserved(&mut self, asset: &str) -> u64 {
        self.writer.crank.set_aside_by_others(self.writer.name, (asset, -1))
    }

    fn funded_ms(&self, asset: &str, birth: Birth) -> Option<u64> {
        self.checked(self.rows().value::<Place>(LINES, &place_key(asset, Turn::Due, birth)))??
            .funded_ms
    }

    fn total_due(&self, asset: &str) -> u128 {
        let total = self.checked(self.rows().value::<[u64; 2]>(DUE, &key_of(&[], asset)));
        total.flatten().map_or(0, |[high, low]| u128::from(high) << 64 | u128::from(low))
    }

    fn set_total_due(&mut self, asset: &str, total: u128) {
        let halves = [(total >> 64) as u64, total as u64];
        self.put_value(DUE, &key_of(&[], asset), Some(&halves).filter(|_| total > 0));
    }

    fn subtotal(&self, asset: &str) -> Option<Subtotal> {
        let row = self.checked(self.rows().value::<[u64; 5]>(DUE, &key_of(&[SUBTOTAL], asset)));
        let [at_ms, task, vat, high, low] = row.flatten()?;
        Some((Birth { at_ms, task, vat }, u128::from(high) << 64 | u128::from(low)))
    }

    fn set_subtotal(&mut self, asset: &str, subtotal: Option<Subtotal>) {
        let row =
            subtotal.map(|(it, sum)| [it.at_ms, it.task, it.vat, (sum >> 64) as u64, sum as u64]);
        self.put_value(DUE, &key_of(&[SUBTOTAL], asset), row.as_ref());
    }

    fn send_home(&mut self, message: &Message) {
        self.send(home_id(self.writer.actor.id), &wire::write(message));
    }

    fn send_branches(&mut self, branches: Range<u32>, message: &Message) {
        let (home, argument) = (home_id(self.writer.actor.id), wire::write(message));
        branches.for_each(|number| self.send(&branch_id(home, number), &argument));
    }

    fn set_timer(&mut self, at_ms: u64, message: &Message) {
        let argument = &wire::write(message);
        let envelope = Envelope { to: self.writer.actor, method: ESCROW, argument };
        let timer = self.writer.set_timer(Time(at_ms), envelope);
        self.checked(timer);
    }

    /// Only a crank with no guest does this, and none of those is taken back.
    fn ping(&mut self, kernel: u32) -> u64 {
        let (state, peer) = (&mut *self.writer.crank.state, KernelId(kernel));
        if peer != state.id && state.mail.streams.unacknowledged_by(peer) == 0 {
            state.mail.streams.send(peer, Frame::Ping);
        }
        u64::from(peer != state.id) + self.heard_from(kernel)
    }

    fn heard_from(&self, kernel: u32) -> u64 {
        let streams = &self.writer.crank.state.mail.streams;
        let position = (kernel < self.kernels()).then(|| streams.position_with(KernelId(kernel)));
        position.map_or(0, |it| it.acked + it.received)
    }

    fn note_refusal(&mut self, asset: &str) {
        if !self.writer.crank.work.scope.run.refuses_at_once {
            self.writer.crank.flush_holders(self.writer.name, Item::Asset(asset));
        }
    }

    #[inline]
    fn now_ms(&self) -> u64 {
        self.writer.crank.state.head.time.0
    }

    fn decided_ms(&self) -> u64 {
        let decided = self.writer.crank.work.scope.run.decided;
        decided.map_or(u64::MAX, |it| it.0).min(self.now_ms())
    }

    #[inline]
    fn kernels(&self) -> u32 {
        self.writer.crank.state.mail.slots.kernels
    }

    fn backlog(&self) -> u64 {
        let Crank { state, vat, .. } = &*self.writer.crank;
        state.mail.backlog(*vat) + state.mail.backlog(side_vat(*vat))
    }

    fn is_costly(&self) -> bool {
        let work = &self.writer.crank.work;
        let frame = &work.scope.run.frame;
        let spent = work.fuel_used + frame.fuel_given.saturating_sub(frame.fuel_left);
        spent > TURN_FUEL * (work.deliveries + 1)
    }
}

/// The waits for one asset lie together, and those in one direction in the order of their sizes.
fn waiter_key(change: Option<Change<'_>>, (task, call): Ticket) -> Key {
    let mut key = change.map_or(Key::from(&[FOR_WHOLE][..]), |(asset, _)| key_of(&[], asset));
    if let Some((_, change)) = change {
        key.push((change > 0).into());
        key.extend(change.unsigned_abs().to_be_bytes());
    }
    key.extend(task.to_be_bytes().into_iter().chain(call.to_be_bytes()));
    key
}

fn place_key(asset: &str, turn: Turn, Birth { at_ms, task, vat }: Birth) -> Key {
    let mut key = key_of(&[], asset);
    key.push(turn as u8);
    key.extend_from_slice([at_ms, task, vat].map(u64::to_be_bytes).as_flattened());
    key
}

fn history_key(asset: &str, table: HistoryTable, words: HistoryKey) -> Key {
    let mut key = key_of(&[HISTORY + table as u8], asset);
    key.extend_from_slice(words.map(u64::to_be_bytes).as_flattened());
    key
}

fn birth_in(place_key: &[u8]) -> Result<Birth, Fault> {
    let [at_ms, task, vat] = last_words(place_key)?;
    Ok(Birth { at_ms, task, vat })
}

fn last_words<const N: usize>(key: &[u8]) -> Result<[u64; N], Fault> {
    let (_, words) = key.as_rchunks();
    Ok(words.last_chunk().ok_or_else(damaged)?.map(u64::from_be_bytes))
}

fn ticket_of(key: &[u8]) -> Result<Ticket, Fault> {
    let [task @ .., a, b, c, d] = *key.last_chunk::<TICKET_BYTES>().ok_or_else(damaged)?;
    Ok((u64::from_be_bytes(task), u32::from_be_bytes([a, b, c, d])))
}
