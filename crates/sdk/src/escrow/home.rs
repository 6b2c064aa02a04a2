//! The home: it keeps a reserve, hands rights out, recalls them, and alone may say no.

use super::account::{Account, Recall, Rights, recent_max};
use super::ending::is_predecessors;
use super::lifecycle::Lifecycle;
use super::message::{Action, Changes, Message, Refusal};
use super::recovery;
use super::status::{Stage, Status, branch_net_max};
use super::store::Store;

/// The least time for which a recalled asset stays at the home after it was last lacking. A recall and the
/// grants that follow it cost three messages for each kernel, so they must not alternate quickly.
const STAY_HOME_MS: u64 = 100;

/// A branch that lacks room gets no more than enough for so many such changes, or this much. Each of a burst of changes
/// asks for room, and larger grants would leave none for the other branches.
const TOP_UP_CHANGES: i64 = 1 << 10;
const TOP_UP_ROOM_MIN: i64 = 1 << 40;

/// The home, for the length of a crank.
pub struct Home<'a, S> {
    store: &'a mut S,
    status: Status,
    /// The actor splits when it is asked for more changes a second than this.
    split_above: u64,
}

/// Some changes that the home is to decide.
#[derive(Debug, Clone, Copy)]
pub struct Request<'a> {
    /// What to do with them.
    pub action: Action,
    /// The changes.
    pub changes: &'a Changes,
    /// The branch that asks, and the place of the change that it had no right to.
    pub lacking: Option<(u32, usize)>,
    /// The recovery under which a branch has asked.
    pub recovery: Option<u64>,
    /// The recovery under which the changes that these take back were made.
    pub reverts: Option<u64>,
    /// How long their recalled assets must stay at the home for the next try to find them, should they have to wait.
    pub stay_ms: u64,
}

/// What the home makes of a [`Request`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Decision {
    /// The changes are made, or held.
    Done,
    /// The actor as a whole cannot afford them.
    Refused(Refusal),
    /// Rights are on their way back from the branches, or a recovery is under way, so try again.
    Wait,
}

impl<'a, S: Store> Home<'a, S> {
    /// The home of an actor.
    pub fn load(store: &'a mut S, split_above: u64) -> Self {
        Self { status: store.status().unwrap_or_default(), store, split_above }
    }

    /// The number of its last recovery.
    pub fn recovery(&self) -> u64 {
        self.status.recovery
    }

    /// Applies or holds all of the changes, or none.
    pub fn attempt(mut self, request: Request<'_>) -> Decision {
        if request.reverts.is_some_and(|made| is_predecessors(made, self.status.ended)) {
            return Decision::Done;
        }
        if self.status.stage == Stage::Recovering {
            return Decision::Wait;
        }
        let Request { action, changes, lacking, .. } = request;
        let mut accounts: Vec<_> = changes.iter().map(|(asset, _)| self.account(asset)).collect();
        let mut pairs = changes.iter().zip(&accounts);
        if !pairs.all(|((_, change), account)| self.rights(account).allow(*change)) {
            self.store.set_bookkeeping(true);
            let decision = self.refuse_or_recall(request, &mut accounts);
            self.store.set_bookkeeping(false);
            return decision;
        }
        for (place, ((asset, change), account)) in changes.iter().zip(&mut accounts).enumerate() {
            account.hold(*change);
            if action == Action::Apply {
                account.end_hold(*change, true);
            }
            match lacking {
                _ if account.recall.is_some() => {
                    self.hand_out_if_plentiful(asset, account, *change)
                }
                Some((branch, at)) if at == place => self.top_up(branch, asset, account, *change),
                _ => {}
            }
            self.store.set_account(asset, account);
        }
        self.status.holds += i64::from(action == Action::Hold);
        self.lifecycle().count_change(changes);
        Decision::Done
    }

    /// Ends a hold that was set aside under the given recovery, wherever it was taken.
    pub fn end_hold(mut self, changes: &Changes, commits: bool, recovery: u64) {
        // Its actor was destroyed, so it has ended before, in batches that are lost.
        if is_predecessors(recovery, self.status.ended) {
            return;
        }
        let is_counted = recovery == self.status.recovery;
        for (asset, change) in changes {
            let mut account = self.account(asset);
            if !is_counted {
                account.hold(*change);
            }
            account.end_hold(*change, commits);
            self.store.set_account(asset, &account);
        }
        if is_counted {
            self.status.holds -= 1;
            self.store.set_status(Some(&self.status));
        } else if commits && self.status.stage != Stage::Recovering {
            // Nothing was set aside for this change, so only a recovery can put the rights in order.
            recovery::begin(self.store, self.status);
        }
    }

    /// Adds to assets out of the home's own room, or gives the place of one for which that is too little. It never waits.
    ///
    /// Only the last write counts as an effect, so a deposit that fails has none.
    pub fn deposit<N: AsRef<str>>(&mut self, amounts: &[(N, u64)]) -> Result<(), usize> {
        let last = amounts.len().saturating_sub(1);
        for (place, (asset, amount)) in amounts.iter().enumerate() {
            let mut account = self.account(asset.as_ref());
            let amount = i64::try_from(*amount).ok().filter(|amount| match self.status.stage {
                // Its rights mean nothing until the account is corrected.
                Stage::Recovering => account.owned.checked_add(*amount).is_some(),
                _ => self.rights(&account).allow(*amount),
            });
            let Some(amount) = amount else {
                // The handler may go on, so its crank's failure cannot be relied on to take these back.
                if place > 0 {
                    amounts[..place].iter().for_each(|it| self.take_back(it.0.as_ref(), it.1));
                    self.store.set_bookkeeping(false);
                }
                return Err(place);
            };
            if last > 0 && (place == 0 || place == last) {
                self.store.set_bookkeeping(place < last);
            }
            account.owned = account.owned.wrapping_add(amount);
            self.store.set_account(asset.as_ref(), &account);
        }
        Ok(())
    }

    fn take_back(&mut self, asset: &str, amount: u64) {
        let account = self.account(asset);
        let owned = account.owned.wrapping_sub_unsigned(amount);
        self.store.set_account(asset, &Account { owned, ..account });
    }

    /// Acts on a one-way message from a branch or a timer.
    pub fn receive(self, message: Message) {
        match message {
            // A recovery takes back all rights, and the branch will report what these accounts owned.
            Message::Return { .. } | Message::Absorb { .. }
                if self.status.stage == Stage::Recovering => {}
            // It was asked for in lost batches.
            Message::Absorb { .. } if self.status.stage == Stage::Steady => {
                recovery::begin(self.store, self.status)
            }
            Message::Return { generation, asset, rights } => {
                let mut account = self.account(&asset);
                account.receive(rights);
                if let Some(recall) =
                    account.recall.as_mut().filter(|it| it.generation == generation)
                {
                    recall.awaited = recall.awaited.saturating_sub(1);
                }
                self.store.set_account(&asset, &account);
            }
            Message::Absorb { accounts, holds } => {
                for (asset, theirs) in accounts {
                    let mut account = self.account(&asset);
                    account.absorb(&theirs);
                    // A recall that stayed would keep a row for an asset that the actor does not own, and views pay for each.
                    account.recall.take_if(|_| self.status.branches == 1);
                    self.store.set_account(&asset, &account);
                    self.store.add_moved(self.status.ended, &asset, theirs.owned);
                }
                self.lifecycle().absorbed(holds)
            }
            Message::Lost => recovery::hear_of_loss(self.store, self.status),
            Message::Recover => recovery::begin(self.store, self.status),
            Message::Report { recovery, moved, holds } => {
                recovery::reported(self.store, recovery, moved, holds)
            }
            Message::Surrendered { recovery } => recovery::surrendered(self.store, recovery),
            Message::Rebuild { recovery, step, from } => {
                recovery::rebuild_home(self.store, recovery, step, &from)
            }
            Message::Probe { probed_ms } => self.lifecycle().probe(probed_ms),
            Message::Ready { probed_ms } => self.lifecycle().ready(probed_ms),
            Message::HandOut { generation, from, left } => {
                self.lifecycle().hand_out(generation, &from, left)
            }
            Message::CheckLoad { generation } => self.lifecycle().check_load(generation),
            Message::Counted { generation, changes } => {
                self.lifecycle().counted(generation, changes)
            }
            other => panic!("the home was sent {other:?}"),
        }
    }

    /// Its splitting and merging.
    pub fn lifecycle(self) -> Lifecycle<'a, S> {
        Lifecycle::new(self.store, self.status, self.split_above)
    }

    /// An account, without a recall of an earlier split.
    fn account(&self, asset: &str) -> Account {
        let (account, Status { generation, branches, .. }) =
            (self.store.account(asset), self.status);
        let recall = account.recall.filter(|it| branches > 0 && it.generation == generation);
        Account { recall, ..account }
    }

    fn rights(&self, account: &Account) -> Rights {
        account.rights(self.status.home_room())
    }

    /// Whether all free rights to an asset are here, so that what the home lacks the actor lacks.
    ///
    /// This waits for no hold to end. Two actors could otherwise wait for each other's for ever.
    fn has_all_rights(&self, account: &Account) -> bool {
        let is_recalled = account.recall.is_some_and(|recall| recall.awaited == 0);
        self.status.branches == 0 || (is_recalled && self.status.stage != Stage::Moving)
    }

    #[inline(never)]
    fn refuse_or_recall(&mut self, request: Request<'_>, accounts: &mut [Account]) -> Decision {
        let changes = request.changes;
        let certain = changes.iter().zip(&*accounts).position(|((_, change), account)| {
            !self.rights(account).allow(*change) && self.has_all_rights(account)
        });
        let Some(certain) = certain else {
            for ((asset, change), account) in changes.iter().zip(accounts) {
                // An asset that has come stays too, or it could be handed out again before the others are here.
                if account.recall.is_some() || !self.rights(account).allow(*change) {
                    self.keep_at_home(asset, account, *change, request.stay_ms);
                }
            }
            return Decision::Wait;
        };
        let ((asset, change), account) = (&changes[certain], &mut accounts[certain]);
        if account.recall.is_some() {
            self.keep_at_home(asset, account, *change, 0);
        }
        Lifecycle::new(self.store, self.status, self.split_above).count_refusal();
        let refusal = if *change < 0 { Refusal::Short } else { Refusal::Overflow };
        Decision::Refused(refusal(asset.clone()))
    }

    /// Recalls an asset unless that is done, and keeps it here for the next try.
    fn keep_at_home(&mut self, asset: &str, account: &mut Account, change: i64, stay_ms: u64) {
        let Status { generation, branches, stage, .. } = self.status;
        // The last branch is sending all that it has, and a recall would only give it more to send.
        if (branches, stage) == (1, Stage::Moving) {
            return;
        }
        let recall = account.recall.get_or_insert_with(|| {
            let message = Message::Recall { generation, asset: asset.into() };
            self.store.send_branches(0..branches, &message);
            Recall { generation, awaited: branches, ..Recall::default() }
        });
        recall.until_ms = recall.until_ms.max(self.store.now_ms() + stay_ms + STAY_HOME_MS);
        recall.note(change);
        self.store.set_account(asset, account);
    }

    /// One branch's part of the half of the reserve that the home would hand out.
    fn share(&self, account: &Account) -> Option<Rights> {
        let Status { branches, stage, .. } = self.status;
        (branches > 0 && stage == Stage::Steady).then(|| {
            let (Rights { spend, room }, parts) = (self.rights(account), 2 * i64::from(branches));
            let spare = self.status.room_to_give(account.incoming) / i64::from(branches);
            Rights {
                spend: spend / parts,
                room: (room / parts).min(spare).min(branch_net_max(branches)),
            }
        })
    }

    /// Gives a branch more of what it lacked, unless that would not pay for one such change.
    #[inline(never)]
    fn top_up(&mut self, branch: u32, asset: &str, account: &mut Account, change: i64) {
        let Some(share) = self.share(account).filter(|share| share.allow(change)) else { return };
        let rights = match change < 0 {
            true => Rights { room: 0, ..share },
            false => {
                let ample = change.saturating_mul(TOP_UP_CHANGES).max(TOP_UP_ROOM_MIN);
                Rights { spend: 0, room: share.room.min(ample) }
            }
        };
        account.give(rights);
        self.store
            .send_branches(branch..branch + 1, &Message::Grant { asset: asset.into(), rights });
    }

    /// Ends a recall once every branch can have enough for a large change in either direction.
    #[inline(never)]
    fn hand_out_if_plentiful(&mut self, asset: &str, account: &mut Account, change: i64) {
        let (share, now_ms) = (self.share(account), self.store.now_ms());
        let (Some(recall), Some(rights)) = (&mut account.recall, share) else { return };
        recall.note(change);
        let is_plentiful = rights.spend.min(rights.room) >= recall.large_change;
        if is_plentiful && recall.awaited == 0 && now_ms >= recall.until_ms {
            account.recall = None;
            (0..self.status.branches).for_each(|_| account.give(rights));
            let message = Message::Grant { asset: asset.into(), rights };
            self.store.send_branches(0..self.status.branches, &message);
        }
    }
}

impl Recall {
    fn note(&mut self, change: i64) {
        self.large_change = recent_max(self.large_change, change.saturating_abs());
    }
}
