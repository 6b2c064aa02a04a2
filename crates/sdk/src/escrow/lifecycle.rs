//! When and how an actor splits and merges.
//!
//! The rule uses only counts of changes and batch time, so it is the same on every replica and in a replay.
//! An actor splits within half a second of passing its rate. It merges after ten seconds at an eighth of that
//! rate, so one whose load hovers near either limit stays as it is.
//!
//! A split actor needs every kernel for its reads and its large changes. So before it splits by itself it *probes* them,
//! and stays whole until all have answered.

use super::account::{Account, Recall, Rights, recent_max};
use super::message::{Changes, Message};
use super::status::{Stage, Status, branch_net_max};
use super::store::Store;

/// A whole actor's changes are counted over this long.
const HOT_WINDOW_MS: u64 = 500;
/// A split actor's are counted over this long.
const COOL_WINDOW_MS: u64 = 10_000;
/// It merges when its rate is this many times lower than the one that splits it.
const COOL_RATIO: u64 = 8;
/// If the answers to a probe take longer, a kernel that answered early may have gone down since.
const PROBE_MS_MAX: u64 = 5_000;
/// The pause between two pages of a split, which makes a second for 2,000 assets.
const PAGE_PAUSE_MS: u64 = 25;
/// How many assets a split keeps at the home for being nearly full, and how many for being nearly gone. After an upgrade
/// their names may reach TypeScript, which has the fuel for no more.
const RECALLED_MAX: usize = 512;

/// The home's part in splitting and merging. Each method that changes the status ends by storing it.
pub struct Lifecycle<'a, S> {
    store: &'a mut S,
    status: Status,
    split_above: u64,
}

impl<'a, S: Store> Lifecycle<'a, S> {
    pub(super) fn new(store: &'a mut S, status: Status, split_above: u64) -> Self {
        Self { store, status, split_above }
    }

    /// Splits the actor until [`merge`](Self::merge) is called, or says why not.
    pub fn split(mut self) -> Result<(), &'static str> {
        match self.status {
            Status { branches: 0, .. } => self.open_branches(),
            Status { stage: Stage::Steady, .. } => return Err("is already split"),
            _ => return Err("is in the middle of a merge; wait until that has ended"),
        }
        self.save();
        Ok(())
    }

    /// Begins a merge, or says why not.
    pub fn merge(mut self) -> Result<(), &'static str> {
        match self.status {
            Status { branches: 0, .. } => return Err("is not split"),
            Status { stage: Stage::Steady, .. } => self.close_highest_branch(),
            _ => return Err("is already in the middle of a merge"),
        }
        self.save();
        Ok(())
    }

    /// Counts a change, and begins a probe if the actor is hot.
    pub(super) fn count_change(mut self, changes: &Changes) {
        self.count();
        let rate = self.status.changes * (1000 / HOT_WINDOW_MS);
        if self.status.branches == 0 && rate > self.split_above / 2 {
            // Assets have different units, so only the smallest amount of a change says anything of them all.
            let least = changes.iter().map(|(_, change)| change.saturating_abs()).min();
            self.status.useful_share = recent_max(self.status.useful_share, least.unwrap_or(0));
            if rate > self.split_above && !self.status.is_probing() && self.store.kernels() > 1 {
                let probed_ms = self.store.now_ms();
                (self.status.probed_ms, self.status.awaited_counts) =
                    (probed_ms, self.store.kernels());
                // A request is refused if its first crank sends to a kernel that is swamped, so this one does not.
                self.store.send_home(&Message::Probe { probed_ms });
            }
        }
        self.save();
    }

    pub(super) fn probe(self, probed_ms: u64) {
        if self.status.is_probing() && self.status.probed_ms == probed_ms {
            self.store.send_branches(0..self.status.awaited_counts, &Message::Probe { probed_ms });
        }
    }

    /// One more kernel has answered a probe. With the last the actor splits, unless that has taken too long.
    pub(super) fn ready(mut self, probed_ms: u64) {
        if !self.status.is_probing() || self.status.probed_ms != probed_ms {
            return;
        }
        self.status.awaited_counts -= 1;
        if self.status.awaited_counts == 0 {
            self.status.probed_ms = 0;
            if self.store.now_ms() - probed_ms <= PROBE_MS_MAX {
                self.open_branches();
                self.check_later();
            }
        }
        self.save();
    }

    /// A refusal is work too, but alone it is no reason to split: only the home can refuse.
    pub(super) fn count_refusal(mut self) {
        if self.status.branches > 0 {
            self.count();
            self.save();
        }
    }

    /// Hands out the next page of a split, unless a merge or a recovery has begun. Nothing but speed depends on
    /// it, since a branch asks for the rights that it lacks.
    pub(super) fn hand_out(mut self, generation: u64, from: &str, left: usize) {
        if !self.is_steady_in(generation) {
            return;
        }
        let accounts = self.store.accounts_from(from).take(left.min(S::PAGE_SHARES + 1)).collect();
        let spend = self.give_shares(accounts, left);
        if !spend.is_empty() {
            self.store.send_branches(0..self.status.branches, &Message::Shares { spend });
        }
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
        self.status.changes += changes;
        self.status.awaited_counts = self.status.awaited_counts.saturating_sub(1);
        if self.status.awaited_counts == 0 {
            let elapsed_ms = self.store.now_ms() - self.status.since_ms;
            let cool = self.split_above.saturating_mul(elapsed_ms) / (1000 * COOL_RATIO);
            if self.status.changes <= cool {
                self.close_highest_branch()
            } else {
                self.check_later()
            }
        }
        self.save();
    }

    /// The highest branch has sent some of its accounts or, if its holds come too, the last of them.
    pub(super) fn absorbed(mut self, holds: Option<i64>) {
        let Status { branches, pages: page, .. } = self.status;
        self.store.send_branches(branches - 1..branches, &Message::Absorbed { page });
        (self.status.stage, self.status.pages) = (Stage::Moving, page + 1);
        if let Some(holds) = holds {
            self.status.pages = 0;
            self.status.holds += holds;
            self.status.branches -= 1;
            if self.status.branches > 0 {
                self.close_highest_branch();
            } else {
                let Status { holds, generation, recovery, ended, .. } = self.status;
                self.status = Status { holds, generation, recovery, ended, ..Status::default() };
            }
        }
        self.save();
    }

    fn count(&mut self) {
        let now_ms = self.store.now_ms();
        if self.status.branches == 0 && now_ms - self.status.since_ms >= HOT_WINDOW_MS {
            let useful_share = if self.status.is_probing() { self.status.useful_share } else { 0 };
            self.status = Status { since_ms: now_ms, changes: 0, useful_share, ..self.status };
        }
        self.status.changes += 1;
    }

    fn is_steady_in(&self, generation: u64) -> bool {
        let status = &self.status;
        status.branches > 0 && status.stage == Stage::Steady && status.generation == generation
    }

    #[inline(never)]
    fn check_later(&mut self) {
        let (now_ms, generation) = (self.store.now_ms(), self.status.generation);
        (self.status.since_ms, self.status.changes) = (now_ms, 0);
        self.store.set_timer(now_ms + COOL_WINDOW_MS, &Message::CheckLoad { generation });
    }

    /// Opens a branch on every kernel, and begins to hand out half of every asset, evenly. An asset that is nearly
    /// gone or nearly full stays at the home, since it would soon have to be recalled.
    ///
    /// Every branch also gets room for the assets that the actor does not own yet. That is safe only if all
    /// accounts were looked at. An actor with too many gives room only when a branch asks for it.
    #[inline(never)]
    fn open_branches(&mut self) {
        let (branches, generation) = (self.store.kernels(), self.status.generation + 1);
        let (accounts, is_all) = self.store.first_page(S::PAGE_BYTES, branches);
        let (count, room) = (i64::from(branches), branch_net_max(branches));
        let full = accounts.iter().filter(|(_, it)| it.rights(i64::MAX).room < count * room);
        let room = if is_all && full.count() <= RECALLED_MAX { room } else { 0 };
        let Status { useful_share, recovery, ended, .. } = self.status;
        let status = self.status.without_probe();
        self.status = Status { generation, branches, branch_room: room, useful_share: 0, ..status };
        let (left, mut page, mut recalled) = (accounts.len(), Vec::new(), Vec::new());
        for (asset, mut account) in accounts {
            let rights = account.rights(i64::MAX);
            let is_scarce = rights.spend / (2 * count) < useful_share;
            if rights.room < count * room || (is_scarce && recalled.len() < RECALLED_MAX) {
                // It is as if the branches had been given their room, and had returned it.
                account.receive(Rights { spend: 0, room: count * room });
                account.recall = Some(Recall { generation, ..Recall::default() });
                self.store.set_account(&asset, &account);
                recalled.push(asset.clone());
            }
            if page.len() <= S::PAGE_SHARES {
                page.push((asset, account));
            }
        }
        let spend = self.give_shares(page, left);
        let message = Message::Open { generation, room, spend, recalled, recovery, ended };
        self.store.send_branches(0..branches, &message);
    }

    /// Gives up the branches' shares of one page of the `left` accounts, and says what each branch gets.
    /// If there is an account after that page, it sets a timer to go on from there.
    fn give_shares(
        &mut self,
        mut accounts: Vec<(String, Account)>,
        left: usize,
    ) -> Vec<(String, i64)> {
        let (generation, count) = (self.status.generation, i64::from(self.status.branches));
        if let Some((from, _)) = accounts.drain(accounts.len().min(S::PAGE_SHARES)..).next() {
            let message = Message::HandOut { generation, from, left: left - S::PAGE_SHARES };
            self.store.set_timer(self.store.now_ms() + PAGE_PAUSE_MS, &message);
        }
        let mut shares = Vec::new();
        for (asset, mut account) in accounts {
            let share = account.rights(0).spend / (2 * count);
            if share > 0 && account.recall.is_none_or(|recall| recall.generation != generation) {
                account.give(Rights { spend: count * share, room: 0 });
                self.store.set_account(&asset, &account);
                shares.push((asset, share));
            }
        }
        shares
    }

    /// One at a time, so that the home's kernel has time for other work in between.
    fn close_highest_branch(&mut self) {
        self.status.stage = Stage::Merging;
        self.store.send_branches(self.status.branches - 1..self.status.branches, &Message::Close);
    }

    fn save(self) {
        self.store.set_status(Some(&self.status));
    }
}
