//! What has happened to an asset and its [line](super::line) since the deadlines of its places.
//!
//! An event counts for the time at which it was decided, whenever word of it arrives. It is added to the *period* that begins at the
//! latest deadline up to then. So nothing is kept until a place is overdue, and places that share a deadline share one row of funds.

use super::line::{Birth, STEP_ROWS_MAX, Turn};
use super::store::Store;

/// The tables of one asset's history.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Table {
    /// Each deadline with its place, the latest first. A transaction that waits twice has two.
    Deadlines,
    /// The same by place.
    Places,
    /// By period: how much the funds have grown, and what all places that have ended needed.
    Totals,
    /// By period and place: what it needed.
    Departures,
    /// A time after which no credit has come. Then that of the latest credit whose amount is unknown.
    LastCredit,
    /// By place whose change has been let through: until when that may commit, if that is after its deadline.
    Granted,
}

pub(crate) type Key = [u64; 4];

/// The second word of a key in [`Table::Totals`].
const FUNDS: u64 = 0;
const DEPARTED: u64 = 1;

/// The second row of [`Table::LastCredit`].
const UNKNOWN_CREDIT: Key = [1, 0, 0, 0];

/// The row of a deadline: whether its period has every credit since.
const COMPLETE: i128 = 0;
const INCOMPLETE: i128 = 1;

/// What a line has gained since some deadline.
#[derive(Default)]
pub(super) struct Gains {
    /// Credits less debits. What a transaction only reserves is neither.
    pub funds: i128,
    /// What the places that have ended needed, whether they were paid or not.
    pub departed: i128,
}

/// One asset's history, for the length of one step.
pub(super) struct History<'a, S> {
    store: &'a mut S,
    asset: &'a str,
}

impl<'a, S: Store> History<'a, S> {
    pub fn new(store: &'a mut S, asset: &'a str) -> Self {
        Self { store, asset }
    }

    pub fn add_deadline(&mut self, birth: Birth, deadline_ms: u64) {
        let row = if self.reaches(deadline_ms) { COMPLETE } else { INCOMPLETE };
        self.set_deadline(birth, deadline_ms, Some(row));
    }

    pub fn has_deadline(&self, birth: Birth, deadline_ms: u64) -> bool {
        self.deadlines_of(birth).any(|it| it == deadline_ms)
    }

    /// Whether [`Self::gains_since`] misses no credit: the line has heard of this deadline in time, or nothing has come since.
    pub fn reaches(&self, deadline_ms: u64) -> bool {
        let rows = self.store.history(self.asset, Table::Deadlines, [!deadline_ms, 0, 0, 0]);
        let mut same = rows.take_while(|it| it.0[0] == !deadline_ms).take(STEP_ROWS_MAX);
        let has_all_of_home = self.last_credit_ms() < deadline_ms
            || same.any(|it| it.1 == COMPLETE)
            || self.lacks_deadlines();
        has_all_of_home && self.get(Table::LastCredit, UNKNOWN_CREDIT) < deadline_ms.max(1).into()
    }

    /// Notes that rights have come back from a branch which has taken a credit at this time.
    pub fn note_unknown_credit(&mut self, at_ms: u64) {
        if i128::from(at_ms) > self.get(Table::LastCredit, UNKNOWN_CREDIT) {
            self.store.set_history(
                self.asset,
                Table::LastCredit,
                UNKNOWN_CREDIT,
                Some(at_ms.into()),
            );
        }
    }

    /// Follows the beginning or the end of the line. Any credit may have come just before it began, unless the account has dated
    /// them all. Those of format 7 and those that a merge brings have no date.
    pub fn note_line(&mut self, exists: bool) {
        let row = exists.then(|| {
            let has_split = self.store.status().is_some_and(|it| it.has_split());
            let credited_ms = self.store.account(self.asset).credited_ms();
            if has_split || credited_ms == 0 { self.store.now_ms() } else { credited_ms }.into()
        });
        self.store.set_history(self.asset, Table::LastCredit, Key::default(), row);
        if !exists && self.get(Table::LastCredit, UNKNOWN_CREDIT) != 0 {
            self.store.set_history(self.asset, Table::LastCredit, UNKNOWN_CREDIT, None);
        }
    }

    /// Notes that the change of a place has been let through, and may commit until this time.
    pub fn note_grant(&mut self, birth: Birth, until_ms: u64) {
        if self.latest_commit(birth).is_some_and(|it| it < until_ms) {
            self.store.set_history(
                self.asset,
                Table::Granted,
                key_of(birth),
                Some(until_ms.into()),
            );
        }
    }

    /// After this time a place's change has not been made. Nothing is known of a place of format 7.
    pub fn latest_commit(&self, birth: Birth) -> Option<u64> {
        Some(self.last_deadline(birth)?.max(self.get(Table::Granted, key_of(birth)) as u64))
    }

    /// A place of format 7 has none.
    pub fn last_deadline(&self, birth: Birth) -> Option<u64> {
        self.deadlines_of(birth).last()
    }

    /// The deadlines up to this time, the latest first.
    pub fn overdue(&self, at_ms: u64) -> impl Iterator<Item = (u64, Birth)> {
        let rows = self.store.history(self.asset, Table::Deadlines, [!at_ms, 0, 0, 0]);
        rows.map(|([ms, at_ms, task, vat], _)| (!ms, Birth { at_ms, task, vat }))
    }

    /// Notes a credit or a debit of the running step.
    pub fn note_funds(&mut self, change: i64) {
        let at_ms = self.store.decided_ms();
        if change > 0 && at_ms > self.last_credit_ms() {
            self.store.set_history(
                self.asset,
                Table::LastCredit,
                Key::default(),
                Some(at_ms.into()),
            );
        }
        if let Some(period) = self.period_of(at_ms) {
            self.add(Table::Totals, [period, FUNDS, 0, 0], change.into());
        }
    }

    /// Precedes the end of a place's claim, which counts for this time.
    pub fn note_departure(&mut self, birth: Birth, need: u64, at_ms: u64) {
        let Some(period) = self.period_of(at_ms) else { return };
        let mut overdue = self.overdue(at_ms).enumerate();
        let may_matter = overdue.any(|(nth, it)| it.1 > birth || nth == STEP_ROWS_MAX);
        drop(overdue);
        if may_matter || self.lacks_deadlines() {
            self.add(Table::Totals, [period, DEPARTED, 0, 0], need.into());
            self.add(Table::Departures, [period, birth.at_ms, birth.task, birth.vat], need.into());
        }
    }

    pub fn gains_since(&self, deadline_ms: u64) -> Gains {
        let mut gains = Gains::default();
        for (key, amount) in self.store.history(self.asset, Table::Totals, [deadline_ms, 0, 0, 0]) {
            *(if key[1] == FUNDS { &mut gains.funds } else { &mut gains.departed }) += amount;
        }
        gains
    }

    /// What the places before this one needed that have ended since. It stops counting beyond the limit.
    pub fn departed_since(&self, deadline_ms: u64, birth: Birth, limit: i128) -> i128 {
        let (mut from, mut sum) = (Some(deadline_ms), 0);
        while let Some(period) = from.take() {
            let rows = self.store.history(self.asset, Table::Departures, [period, 0, 0, 0]);
            for ([period, at_ms, task, vat], need) in rows {
                if (Birth { at_ms, task, vat }) >= birth {
                    from = period.checked_add(1);
                    break;
                }
                sum += need;
                if sum > limit {
                    return sum;
                }
            }
        }
        sum
    }

    /// Drops a place's deadlines.
    pub fn forget(&mut self, birth: Birth) {
        for deadline_ms in Vec::from_iter(self.deadlines_of(birth)) {
            self.set_deadline(birth, deadline_ms, None);
        }
        if self.get(Table::Granted, key_of(birth)) != 0 {
            self.store.set_history(self.asset, Table::Granted, key_of(birth), None);
        }
    }

    /// Drops the periods before the earliest deadline.
    pub fn sweep(&mut self) {
        for table in [Table::Totals, Table::Departures] {
            let keys = self.store.history(self.asset, table, Key::default()).map(|it| it.0);
            let unused = keys.take(STEP_ROWS_MAX).take_while(|it| self.period_of(it[0]).is_none());
            let unused = Vec::from_iter(unused);
            unused.iter().for_each(|key| self.store.set_history(self.asset, table, *key, None));
            if unused.len() == STEP_ROWS_MAX {
                return self.store.review_later(self.asset);
            }
        }
    }

    fn last_credit_ms(&self) -> u64 {
        self.get(Table::LastCredit, Key::default()) as u64
    }

    fn period_of(&self, at_ms: u64) -> Option<u64> {
        if self.lacks_deadlines() { Some(at_ms) } else { Some(self.overdue(at_ms).next()?.0) }
    }

    /// Whether there are places of format 7, for which any time may be a deadline. They are older than all others.
    fn lacks_deadlines(&self) -> bool {
        let first = |turn| Some(self.store.places(self.asset, turn, Birth::default()).next()?.0);
        let oldest = [Turn::Asleep, Turn::Due].into_iter().filter_map(first).min();
        oldest.is_some_and(|it| self.deadlines_of(it).next().is_none())
    }

    fn deadlines_of(&self, Birth { at_ms, task, vat }: Birth) -> impl Iterator<Item = u64> {
        let rows = self.store.history(self.asset, Table::Places, [at_ms, task, vat, 0]);
        rows.take_while(move |it| it.0[..3] == [at_ms, task, vat]).map(|it| it.0[3])
    }

    fn set_deadline(&mut self, Birth { at_ms, task, vat }: Birth, ms: u64, row: Option<i128>) {
        self.store.set_history(self.asset, Table::Deadlines, [!ms, at_ms, task, vat], row);
        self.store.set_history(self.asset, Table::Places, [at_ms, task, vat, ms], row);
    }

    fn get(&self, table: Table, key: Key) -> i128 {
        let row = self.store.history(self.asset, table, key).next();
        row.filter(|it| it.0 == key).map_or(0, |it| it.1)
    }

    fn add(&mut self, table: Table, key: Key, amount: i128) {
        let sum = self.get(table, key) + amount;
        self.store.set_history(self.asset, table, key, Some(sum).filter(|it| *it != 0));
    }
}

fn key_of(Birth { at_ms, task, vat }: Birth) -> Key {
    [at_ms, task, vat, 0]
}
