//! When and how an actor splits and merges.
//!
//! The rule uses only counts, fuel and batch time, so it is the same on every replica and in a replay. An actor splits
//! within half a second of passing its rate, and sooner if its messages pile up. A change that takes much fuel counts as
//! several. It merges after ten seconds at an eighth of that rate, so one whose load hovers near either limit stays as it is.
//!
//! A change to an asset that is too scarce to lend counts against a split. A branch could only pass it on, which takes more hops
//! than a call to the home. Such an actor splits only if its messages pile up and its code is costly, since branches would at least run that.
//! Otherwise one stall would split it for good, and its home would be left with just as much to do.
//!
//! A split actor needs every kernel for its reads. So it splits by itself only once every kernel has been heard from since the
//! actor became hot. Any frame will do, since at an overloaded home the answer to a ping waits behind all earlier packets.

use super::account::{Account, Rights};
use super::message::{Change, Message};
use super::shares::{Share, Shares};
use super::status::{BRANCHES_NET_MAX, Stage, Status, branch_net_max};
use super::store::Store;

/// A whole actor's changes are counted over this long.
const HOT_WINDOW_MS: u64 = 500;
/// With no more than so many in that time, it is calm.
const CALM_CHANGES_MAX: u64 = 8;
/// With half a second's worth of messages waiting, this many times fewer changes are enough. It may get no more turns.
const BACKLOG_RATIO: u64 = 16;
/// An actor of the usual rate is hot if its changes take this much fuel a second, which is about a fifth of a core.
const HOT_FUEL_PER_SECOND: u64 = 500_000_000;
const USUAL_RATE: u64 = 1000;
/// A split actor's changes are counted over this long.
const COOL_WINDOW_MS: u64 = 10_000;
/// It merges when its rate is this many times lower than the one that splits it.
const COOL_RATIO: u64 = 8;
/// Such a merge brings back about so many accounts a millisecond, which takes the home a fiftieth of a core.
const MERGED_ACCOUNTS_PER_MS: usize = 10;
/// If that takes longer, a kernel that was heard early may have gone down since.
const ACKS_MS_MAX: u64 = 5_000;
/// The shortest and the longest pause between two looks at the streams.
const ACKS_PAUSE_MS: (u64, u64) = (1, 100);
/// The table of shares is made from at most so many assets.
const TABLE_ASSETS_MAX: usize = 1 << 15;
/// What all its copies together may have, and what one may. A part checks the whole of it for each asset that it looks up.
const TABLE_BYTES_MAX: (u64, u64) = (8 << 20, 64 << 10);

impl Status {
    /// Whether the actor is whole, and changes so seldom that hardly any would meet a lock which is held for a round trip.
    pub fn is_calm(&self, now_ms: u64) -> bool {
        let is_over = now_ms.saturating_sub(self.since_ms) >= 2 * HOT_WINDOW_MS;
        self.branches == 0 && (is_over || self.changes <= CALM_CHANGES_MAX)
    }
}

/// The home's part in splitting and merging. Each method that changes the status ends by storing it.
pub(crate) struct Lifecycle<'a, S> {
    store: &'a mut S,
    status: Status,
    split_above: u64,
}

/// How many further changes a crank counts as, if it has asked for one and has taken so much fuel. No single crank makes an
/// actor hot.
#[inline]
pub(crate) fn extra_changes(fuel: u64, split_above: u64) -> u64 {
    (fuel.saturating_mul(split_above.min(USUAL_RATE)) / HOT_FUEL_PER_SECOND).min(split_above / 8)
}

/// One branch's part of the half of the home's reserve that it would lend.
pub(super) fn share_of(account: &Account, status: &Status) -> Rights {
    let (Rights { spend, room }, branches) = (account.home_rights(status), status.branches);
    let at_first = account.first_rights(status).room.wrapping_mul(branches.into());
    let (lent, parts) = (at_first.wrapping_add(account.set_aside().room), 2 * i64::from(branches));
    // The home keeps all other room, since a deposit cannot wait for a recall.
    let spare = BRANCHES_NET_MAX.saturating_sub(lent).max(0);
    Rights { spend: spend / parts, room: (room.min(spare) / parts).min(branch_net_max(branches)) }
}

impl<'a, S: Store> Lifecycle<'a, S> {
    pub(super) fn new(store: &'a mut S, status: Status, split_above: u64) -> Self {
        Self { store, status, split_above }
    }

    /// Splits the actor until [`merge`](Self::merge) is called, or says why not.
    pub fn split(mut self) -> Result<(), &'static str> {
        match self.status {
            Status { branches: 0, .. } if self.is_wide() => {
                self.open_branches(self.usual_change().max(S::SHARE_BY_HAND_MIN))
            }
            Status { branches: 0, .. } => self.open_branches(0),
            Status { stage: Stage::Steady, .. } => return Err("is already split"),
            _ => return Err("is in the middle of a merge; wait until that has ended"),
        }
        self.save();
        Ok(())
    }

    /// Begins a merge, or says why not. All that wait are woken when it ends, if not before.
    pub fn merge(mut self) -> Result<(), &'static str> {
        match self.status {
            Status { branches: 0, .. } => return Err("is not split"),
            Status { stage: Stage::Steady, .. } => self.close_highest_branch(),
            _ => return Err("is already in the middle of a merge"),
        }
        self.save();
        Ok(())
    }

    /// Counts a costly crank as [so many further changes](extra_changes).
    pub fn count_extra(mut self, changes: u64) {
        self.count(changes);
        self.save();
    }

    /// Counts a change, and prepares a split if the actor is hot.
    #[inline]
    pub(super) fn count_change(mut self, changes: &[Change<'_>], accounts: &[Account]) {
        self.count(1);
        let with_backlog = self.split_above / (1000 / HOT_WINDOW_MS) / BACKLOG_RATIO + 1;
        let busy = with_backlog.min(CALM_CHANGES_MAX + 1);
        if self.status.branches == 0
            && self.status.changes > busy
            && self.are_scarce(changes, accounts)
        {
            let least = if self.store.is_costly() { with_backlog } else { busy };
            self.status.changes = (self.status.changes - 2).max(least.min(self.status.changes));
        }
        self.note_size(changes);
        if self.status.branches == 0 && self.status.hot_ms.is_none() && self.is_hot() {
            let hot_ms = self.store.now_ms();
            self.status.hot_ms = Some(hot_ms);
            // This crank may yet be taken back, and a request is refused if it sends to a kernel that is swamped.
            self.store.send_home(&Message::Hot { hot_ms, pings: None });
        }
        self.save();
    }

    /// A refusal is work too, but alone it is no reason to split: only the home can refuse.
    pub(super) fn count_refusal(self) {
        if self.status.branches > 0 {
            self.count_extra(1);
        }
    }

    /// Splits once every kernel has been heard from, unless that takes too long.
    pub(super) fn prepare(mut self, hot_ms: u64, pings: Option<Vec<(u32, u64)>>) {
        if self.status.hot_ms != Some(hot_ms) {
            return;
        }
        let (now_ms, store) = (self.store.now_ms(), &mut *self.store);
        let mut pings =
            pings.unwrap_or_else(|| (0..store.kernels()).map(|it| (it, store.ping(it))).collect());
        pings.retain(|&(kernel, number)| store.heard_from(kernel) < number);
        let waited_ms = now_ms.saturating_sub(hot_ms);
        if waited_ms > ACKS_MS_MAX {
            self.status.hot_ms = None;
        } else if pings.is_empty() {
            self.open_branches(self.usual_change());
            self.check_later();
        } else {
            let at_ms = now_ms + (waited_ms / 2).clamp(ACKS_PAUSE_MS.0, ACKS_PAUSE_MS.1);
            store.set_timer(at_ms, &Message::Hot { hot_ms, pings: Some(pings) });
        }
        self.save();
    }

    pub(super) fn check_load(mut self, generation: u64) {
        if self.is_steady_in(generation) {
            self.status.awaited_counts = self.status.branches;
            self.store.send_branches(0..self.status.branches, &Message::Count { generation });
            self.save();
        }
    }

    /// While a kernel is down its count does not come, so no merge begins that could not end.
    pub(super) fn counted(mut self, generation: u64, changes: u64) {
        if !self.is_steady_in(generation) {
            return;
        }
        self.count(changes);
        self.status.awaited_counts = self.status.awaited_counts.saturating_sub(1);
        if self.status.awaited_counts == 0 {
            let elapsed_ms = self.store.now_ms().saturating_sub(self.status.since_ms);
            let cool = self.split_above.saturating_mul(elapsed_ms) / (1000 * COOL_RATIO);
            if self.status.changes <= cool {
                self.status.has_cooled = true;
                self.close_highest_branch()
            } else {
                self.check_later()
            }
        }
        self.save();
    }

    /// The highest branch has sent so many of its accounts. They are the last if its holds come too.
    pub(super) fn absorbed(mut self, accounts: usize, holds: Option<i64>) {
        let Status { branches, pages: page, .. } = self.status;
        self.store.send_branches(branches - 1..branches, &Message::Absorbed { page });
        (self.status.stage, self.status.pages) = (Stage::Moving, page + 1);
        if let Some(holds) = holds {
            self.status.pages = 0;
            self.status.holds += holds;
            self.status.branches -= 1;
            // The shares that it has not used have come with this page.
            self.store.wake_all();
            if self.status.branches > 0 {
                let page_accounts = S::PAGE_BYTES.div_ceil(Account::BYTES_USUAL);
                self.pause_or_go_on(page as usize * page_accounts + accounts);
            } else {
                self.store.set_shares(None);
                self.status = self.status.whole();
            }
        }
        self.save();
    }

    pub(super) fn merge_next(mut self, generation: u64) {
        if self.status.stage == Stage::Merging && self.status.generation == generation {
            self.close_highest_branch();
            self.save();
        }
    }

    /// Follows the merge of a branch that had so many accounts. An actor that has warmed up again hurries, since it cannot
    /// split before it is whole.
    fn pause_or_go_on(&mut self, accounts: usize) {
        let (now_ms, generation) = (self.store.now_ms(), self.status.generation);
        self.count(0);
        let is_warm = self.status.changes > self.split_above / COOL_RATIO;
        if !self.status.has_cooled || is_warm || accounts <= S::NARROW_ASSETS_MAX {
            return self.close_highest_branch();
        }
        self.status.stage = Stage::Merging;
        let at_ms = now_ms + accounts.div_ceil(MERGED_ACCOUNTS_PER_MS) as u64;
        self.store.set_timer(at_ms, &Message::MergeNext { generation });
    }

    #[inline]
    fn count(&mut self, changes: u64) {
        let now_ms = self.store.now_ms();
        let may_warm_up = self.status.branches == 0 || self.status.has_cooled;
        if may_warm_up && now_ms.saturating_sub(self.status.since_ms) >= HOT_WINDOW_MS {
            (self.status.since_ms, self.status.changes) = (now_ms, 0);
        }
        self.status.changes = self.status.changes.saturating_add(changes);
    }

    /// Moves the usual size one step towards that of these changes, so that it stays near the median. Assets have different
    /// units, so only the smallest amount of a change says anything of the others.
    #[inline]
    fn note_size(&mut self, changes: &[Change<'_>]) {
        let Some(least) = changes.iter().map(|it| it.1.unsigned_abs()).min() else { return };
        let bits = (u64::BITS - least.leading_zeros()) as u8;
        self.status.usual_bits = match self.status.usual_bits {
            0 => bits,
            usual => bits.clamp(usual - 1, usual.saturating_add(1)),
        };
    }

    #[inline]
    fn is_hot(&self) -> bool {
        let (changes, most) = (self.status.changes, self.split_above / (1000 / HOT_WINDOW_MS));
        let is_behind = || changes > most / BACKLOG_RATIO && self.store.backlog() > most;
        (changes > most || is_behind()) && self.store.kernels() > 1
    }

    /// Whether a branch's share would not pay for one of the changes, which were made to these accounts.
    #[inline(never)]
    fn are_scarce(&self, changes: &[Change<'_>], accounts: &[Account]) -> bool {
        let parts = 2 * i64::from(self.store.kernels());
        changes
            .iter()
            .zip(accounts)
            .any(|(it, account)| account.owned() / parts < it.1.saturating_abs())
    }

    fn is_wide(&self) -> bool {
        self.store.accounts_from("").nth(S::NARROW_ASSETS_MAX).is_some()
    }

    /// Rounded up to a power of two.
    fn usual_change(&self) -> i64 {
        1 << self.status.usual_bits.min(62)
    }

    fn is_steady_in(&self, generation: u64) -> bool {
        let status = &self.status;
        status.branches > 0 && status.stage == Stage::Steady && status.generation == generation
    }

    fn check_later(&mut self) {
        let (now_ms, generation) = (self.store.now_ms(), self.status.generation);
        (self.status.since_ms, self.status.changes) = (now_ms, 0);
        self.store.set_timer(now_ms + COOL_WINDOW_MS, &Message::CheckLoad { generation });
    }

    /// Opens a branch on every kernel. The same message brings its shares, so no branch is used without them.
    fn open_branches(&mut self, least_share: i64) {
        let (branches, generation) = (self.store.kernels(), self.status.generation + 1);
        let is_wide = self.is_wide();
        let (room, shares) =
            (branch_net_max(branches), self.shares(branches, is_wide, least_share));
        self.store.set_shares(Some(&shares));
        let Status { recovery, ended, .. } = self.status;
        let open = Message::Open { generation, shares, room, is_wide, recovery, ended };
        self.store.send_branches(0..branches, &open);
        self.status = Status {
            generation,
            branches,
            branch_room: room,
            is_wide,
            hot_ms: None,
            ..self.status
        };
    }

    /// Half of each asset, evenly. An asset stays here if it is nearly full, if its share would be too small, if changes wait
    /// for it, or if the table has no room for it. A branch asks for those as it uses them.
    fn shares(&self, branches: u32, is_wide: bool, least_share: i64) -> Shares {
        let all_room = branch_net_max(branches) * i64::from(branches);
        let share = |(asset, account): (String, Account)| {
            let Rights { spend, room } = account.rights(Rights { spend: 0, room: i64::MAX });
            let spend = spend / (2 * i64::from(branches));
            match room > all_room && spend >= least_share && !account.has_line() {
                true => Some((asset, Share::lent(spend))),
                false => (!is_wide).then_some((asset, Share::WITHHELD)),
            }
        };
        let bytes_max = (TABLE_BYTES_MAX.0 / u64::from(branches)).min(TABLE_BYTES_MAX.1);
        let shares = self.store.accounts_from("").take(TABLE_ASSETS_MAX).filter_map(share);
        Shares::new(shares, if is_wide { bytes_max } else { u64::MAX })
    }

    /// One at a time, so that the home's kernel has time for other work in between.
    fn close_highest_branch(&mut self) {
        self.status.stage = Stage::Merging;
        self.store.send_branches(self.status.branches - 1..self.status.branches, &Message::Close);
    }

    #[inline]
    fn save(self) {
        self.store.set_status(Some(&self.status));
    }
}
