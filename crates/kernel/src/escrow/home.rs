//! The home: it keeps a reserve, lends rights, recalls them, and alone may say no.

use smallvec::SmallVec;

use super::account::{Account, Rights};
use super::ending::is_predecessors;
use super::history::History;
use super::lifecycle::{Lifecycle, share_of};
use super::line::Line;
use super::message::{Action, Change, Message, Refusal};
use super::status::{Stage, Status};
use super::store::Store;

/// A branch that lacks room gets no more than enough for so many such changes, or this much. All branches together
/// can have only so much, however often they ask.
const TOP_UP_CHANGES: i64 = 1 << 10;
const TOP_UP_ROOM_MIN: i64 = 1 << 40;
/// A change that waits keeps its assets at the home for as long again as it has waited, up to this. The first of them
/// could otherwise be lent out each time before the last has come.
const STAY_MS_MAX: u64 = 30_000;

/// What a change waits for that the home could make, were it not for the asset's line.
pub(super) const ALL_RIGHTS: i64 = -i64::MAX;

/// The home, for the length of one step.
pub(crate) struct Home<'a, S> {
    store: &'a mut S,
    status: Status,
    /// The actor splits when it is asked for more changes a second than this.
    split_above: u64,
}

/// Some changes that the home is to decide.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Request<'a, 'n> {
    pub action: Action,
    pub changes: &'a [Change<'n>],
    /// The branch that asks, and the places of the changes for whose assets it wants rights.
    pub wants: Option<(u32, &'a [usize])>,
    /// How long they have waited so far.
    pub waited_ms: u64,
}

/// What the home makes of a [`Request`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Decision<'a> {
    /// The changes are made, or held.
    Done,
    /// The actor as a whole cannot afford them.
    Refused(Refusal<&'a str>),
    /// Rights to this change are on their way back or, with none, a merge or a recovery is under way. The caller must add it to
    /// the store's waiters, and try again when that is woken.
    Wait(Option<Change<'a>>),
}

/// How far the home's free rights fall short of a change.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Lack {
    pub missing: u64,
    /// What holds have set aside of those rights. The account of a split actor cannot tell that from what it has lent or got back.
    pub set_aside: Option<u64>,
}

impl<'a, S: Store> Home<'a, S> {
    pub fn load(store: &'a mut S, split_above: u64) -> Self {
        Self { status: store.status().unwrap_or_default(), store, split_above }
    }

    /// The number of its last recovery.
    pub fn recovery(&self) -> u64 {
        self.status.recovery
    }

    /// Applies or holds all of the changes, or none.
    pub fn attempt<'r>(mut self, request: Request<'_, 'r>) -> Decision<'r> {
        let Request { action, changes, wants, .. } = request;
        let (mut accounts, mut has_rights) = (SmallVec::<[_; 2]>::new(), true);
        for &(asset, change) in changes {
            let account = self.account(asset);
            has_rights &= account.home_rights(&self.status).allow(change);
            accounts.push(account);
        }
        let accounts = &mut accounts[..];
        if !has_rights {
            return self.refuse_or_recall(request, accounts);
        }
        for (&(asset, change), account) in changes.iter().zip(&mut *accounts) {
            match action {
                Action::Apply => account.add(change),
                Action::Hold | Action::Reserve => account.hold(change),
            }
            account.note_size(change);
            let gain = match action {
                Action::Apply => change,
                Action::Hold => change.min(0),
                Action::Reserve => 0,
            };
            self.save(asset, account, gain);
        }
        if let Some((branch, places @ [_, ..])) = wants {
            self.top_up(branch, places, changes, accounts);
        }
        self.status.holds += i64::from(action == Action::Hold);
        self.lifecycle().count_change(changes, accounts);
        Decision::Done
    }

    /// Gives nothing if the home has the rights to the change.
    pub fn lack(&self, (asset, change): Change<'_>) -> Option<Lack> {
        let account = self.account(asset);
        let rights = [account.home_rights(&self.status), account.set_aside()];
        let [free, aside] = rights.map(|it| if change < 0 { it.spend } else { it.room });
        let missing = u64::try_from(i128::from(change).abs() - i128::from(free)).ok();
        let set_aside = (!self.status.has_split()).then(|| aside.max(0).cast_unsigned());
        Some(Lack { missing: missing.filter(|it| *it > 0)?, set_aside })
    }

    /// Decides one change as [`Self::attempt`] would, but does not make it.
    pub(super) fn probe<'r>(self, change: Change<'r>, waited_ms: u64) -> Decision<'r> {
        let account = self.account(change.0);
        if account.home_rights(&self.status).allow(change.1) {
            return Decision::Done;
        }
        let request = Request { action: Action::Hold, changes: &[change], wants: None, waited_ms };
        self.refuse_or_recall(request, &mut [account])
    }

    /// Ends a hold that was set aside under the given recovery, wherever it was taken.
    pub fn end_hold(mut self, changes: &[Change<'_>], commits: bool, recovery: u64) {
        // Its actor was destroyed, so it has ended before, in batches that are lost.
        if is_predecessors(recovery, self.status.ended) {
            return;
        }
        let is_counted = recovery == self.status.recovery;
        for &(asset, change) in changes {
            let mut account = self.account(asset);
            let before = self.free(&account);
            if !is_counted {
                account.hold(change);
            }
            account.end_hold(change, commits);
            let gain = self.free(&account).wrapping_sub(before);
            self.save(asset, &mut account, gain);
        }
        if is_counted {
            self.status.holds -= 1;
            self.store.set_status(Some(&self.status));
        }
    }

    /// Frees what a transaction has reserved of an asset, and makes a change that lies within that.
    pub fn settle(&mut self, asset: &str, reserved: [i64; 2], change: i64) {
        let mut account = self.account(asset);
        account.settle(reserved, change);
        // What was only reserved has been there all along.
        self.save(asset, &mut account, change);
    }

    /// Reserves so much more of an asset, or less. It wakes nobody, since the same step takes that back.
    pub fn shift_reserved(&mut self, asset: &str, amount: i64) {
        let mut account = self.account(asset);
        if amount > 0 {
            account.hold(-amount)
        } else {
            account.end_hold(amount, false)
        }
        self.store.set_account(asset, &account.to_store(&self.status));
    }

    /// Counts what a transaction has reserved as an open hold, which a workflow is to end.
    pub fn open_hold(&mut self) {
        self.status.holds += 1;
        self.store.set_status(Some(&self.status));
    }

    /// Follows the commit of such a transaction, for each asset that it holds.
    pub fn keep_hold(&mut self, (asset, change): Change<'_>) {
        if self.store.account(asset).has_line() {
            History::new(self.store, asset).note_funds(change);
        }
    }

    /// Adds to assets out of the home's own room, or names one for which that is too little. It never waits.
    pub fn deposit<'r>(mut self, amounts: &[Change<'r>]) -> Result<(), &'r str> {
        let mut accounts = std::collections::BTreeMap::new();
        for &(asset, amount) in amounts {
            let (account, gain) = accounts.entry(asset).or_insert_with(|| (self.account(asset), 0));
            let fits = account.home_rights(&self.status).allow(amount);
            if amount < 0 || !fits {
                return Err(asset);
            }
            account.add(amount);
            *gain += amount;
        }
        accounts.iter_mut().for_each(|(asset, (account, gain))| self.save(asset, account, *gain));
        Ok(())
    }

    /// Acts on a one-way message from a branch or a timer.
    pub fn receive(mut self, message: Message) {
        match message {
            Message::Return { generation, asset, rights, credited_ms } => {
                self.take_back(generation, &asset, rights, credited_ms)
            }
            Message::ReturnAsInFormat7 { generation, asset, rights } => {
                self.take_back(generation, &asset, rights, 0)
            }
            Message::Absorb { accounts, holds } => {
                let count = accounts.len();
                for (asset, theirs) in accounts {
                    let mut account = self.account(&asset);
                    account.absorb(theirs);
                    if holds.is_none() {
                        account.note_absorbed(&self.status);
                    }
                    self.save(&asset, &mut account, 0);
                    self.store.add_moved(self.status.ended, &asset, theirs.owned);
                }
                self.lifecycle().absorbed(count, holds)
            }
            Message::Hot { hot_ms, pings } => self.lifecycle().prepare(hot_ms, pings),
            Message::Split => _ = self.lifecycle().split(),
            Message::CheckLoad { generation } => self.lifecycle().check_load(generation),
            Message::MergeNext { generation } => self.lifecycle().merge_next(generation),
            Message::Counted { generation, changes } => {
                self.lifecycle().counted(generation, changes)
            }
            other => debug_assert!(false, "the home was sent {other:?}"),
        }
    }

    /// Any of these rights may be from a credit that their branch took at that time.
    fn take_back(&mut self, generation: u64, asset: &str, rights: Rights, credited_ms: u64) {
        let mut account = self.account(asset);
        account.take_back(generation, rights);
        if rights.spend > 0 {
            // The branch's clock may be ahead.
            let credited_ms = credited_ms.min(self.store.now_ms());
            account.note_credit(credited_ms);
            if account.has_line() {
                History::new(self.store, asset).note_unknown_credit(credited_ms);
            }
        }
        self.save(asset, &mut account, 0);
    }

    /// Its splitting and merging.
    pub fn lifecycle(self) -> Lifecycle<'a, S> {
        Lifecycle::new(self.store, self.status, self.split_above)
    }

    /// How much is free of an asset that has a line, if that is known.
    pub(super) fn free_for_line(&self, asset: &str) -> Option<i64> {
        self.funds_of_line(asset).filter(|it| it.1).map(|it| it.0)
    }

    /// How much of such an asset is free here, and whether no branch can have more.
    pub(super) fn funds_of_line(&self, asset: &str) -> Option<(i64, bool)> {
        let account = self.account(asset);
        account.has_line().then(|| (self.free(&account), account.has_all_rights()))
    }

    /// How much of an asset is free here, whatever branches have.
    pub fn free_here(&self, asset: &str) -> i64 {
        self.free(&self.account(asset))
    }

    /// Goes on where an earlier step has stopped waking a line, or sweeping its history.
    pub fn resume_line(&mut self, asset: &str) {
        if self.store.account(asset).has_line() {
            self.review_line(asset);
        }
        History::new(self.store, asset).sweep();
    }

    /// Follows a write of an asset's account by the library of format 5, which knows of no lines. So much was free before.
    pub fn restore_line(&mut self, asset: &str, before: i64) {
        if !Line::new(self.store, asset).is_empty() {
            let mut account = self.account(asset);
            account.set_has_line(true);
            let gain = self.free(&account).wrapping_sub(before);
            self.save(asset, &mut account, gain);
        }
    }

    /// Follows any change to an asset's line.
    pub(super) fn review_line(&mut self, asset: &str) {
        let mut account = self.account(asset);
        let has_line = !Line::new(self.store, asset).is_empty();
        if has_line != account.has_line() {
            History::new(self.store, asset).note_line(has_line);
        }
        if !has_line && account.has_waiters() {
            self.wake_those_behind(asset);
        }
        account.set_has_line(has_line);
        self.save(asset, &mut account, 0);
    }

    #[inline]
    fn account(&self, asset: &str) -> Account {
        self.store.account(asset).at_home(&self.status, || self.store.share(asset))
    }

    fn free(&self, account: &Account) -> i64 {
        account.home_rights(&self.status).spend
    }

    /// Every account is written by this, so no change goes on waiting for rights or funds that are here.
    /// The actor as a whole has gained so much to spend, and for good.
    #[inline]
    fn save(&mut self, asset: &str, account: &mut Account, gain: i64) {
        if gain > 0 {
            account.note_credit(self.store.decided_ms());
        }
        if account.has_waiters() {
            self.wake(asset, account);
        }
        if account.has_line() {
            self.wake_line(asset, account, gain);
        }
        self.store.set_account(asset, &account.to_store(&self.status));
    }

    #[inline(never)]
    fn wake_line(&mut self, asset: &str, account: &Account, gain: i64) {
        if gain != 0 {
            History::new(self.store, asset).note_funds(gain);
        }
        let free = self.free(account);
        let mut line = Line::new(self.store, asset);
        if account.has_all_rights() {
            line.settle_doubts(free);
        }
        line.wake(free);
        if account.has_waiters() && line.covers_oldest(free) {
            self.wake_those_behind(asset);
        }
    }

    /// Wakes those that wait for [all rights](ALL_RIGHTS). To wait again writes nothing by [`Self::save`], so they do not wake each other.
    fn wake_those_behind(&mut self, asset: &str) {
        while let Some(ticket) = self.store.waiter_for(asset, ALL_RIGHTS) {
            self.store.wake(asset, ALL_RIGHTS, ticket);
        }
    }

    /// Wakes as many changes as the rights suffice for, or all once no more rights can come.
    #[inline(never)]
    fn wake(&mut self, asset: &str, account: &mut Account) {
        let (mut rights, mut has_waiters) = (account.home_rights(&self.status), false);
        for adds in [false, true] {
            while let Some((change, ticket)) = self.store.first_waiter(asset, adds) {
                if !rights.allow(change) && !account.has_all_rights() {
                    has_waiters = true;
                    break;
                }
                if self.store.wake(asset, change, ticket) && rights.allow(change) {
                    rights = rights.less(change);
                }
            }
        }
        account.set_has_waiters(has_waiters);
        account.stay_from(self.store.now_ms());
    }

    #[inline(never)]
    fn refuse_or_recall<'r>(
        mut self,
        Request { changes, waited_ms, .. }: Request<'_, 'r>,
        accounts: &mut [Account],
    ) -> Decision<'r> {
        let status @ Status { generation, branches, .. } = self.status;
        let lacks = |change: i64, account: &Account| !account.home_rights(&status).allow(change);
        // A share that a closing branch has not used comes with its last page.
        let is_owed = |change: i64, account: &Account| {
            status.stage == Stage::Moving
                && !account.is_absorbed(&status)
                && account.first_rights(&status).allow(change.signum())
        };
        let certain = |accounts: &[Account]| {
            changes.iter().zip(accounts).position(|(&(_, change), account)| {
                lacks(change, account) && account.has_all_rights() && !is_owed(change, account)
            })
        };
        let from_ms = self.store.now_ms() + waited_ms.min(STAY_MS_MAX);
        if certain(accounts).is_none() {
            for (&(asset, change), account) in changes.iter().zip(&mut *accounts) {
                if lacks(change, account) {
                    self.recall(asset, account);
                }
                if lacks(change, account) || account.is_scarce() {
                    account.keep_at_home(generation, change, from_ms);
                }
            }
        }
        // The recalls may have found that all borrowers are merged.
        let certain = certain(accounts);
        let first = changes.iter().zip(&*accounts).position(|(it, account)| lacks(it.1, account));
        let place = certain.or(first).expect("some right is lacking");
        let awaits_recall = !accounts[place].has_all_rights();
        if branches > 0 {
            for (at, (&(asset, change), account)) in changes.iter().zip(accounts).enumerate() {
                // A refusal for an asset that the actor has never had leaves no row.
                if Some(at) == certain && account.to_store(&status) != Account::default() {
                    account.keep_at_home(generation, change, self.store.now_ms());
                }
                if account.has_waiters() {
                    self.wake(asset, account);
                }
                account.set_has_waiters(account.has_waiters() || (at == place && awaits_recall));
                self.store.set_account(asset, &account.to_store(&self.status));
            }
        }
        if certain.is_none() {
            return Decision::Wait(awaits_recall.then_some(changes[place]));
        }
        self.store.note_refusal(changes[place].0);
        self.lifecycle().count_refusal();
        Decision::Refused(match changes[place] {
            (asset, ..0) => Refusal::Short(asset),
            (asset, _) => Refusal::Overflow(asset),
        })
    }

    fn recall(&mut self, asset: &str, account: &mut Account) {
        let message = Message::Recall { generation: self.status.generation, asset: asset.into() };
        for branch in account.recall(self.status.branches) {
            self.store.send_branches(branch..branch + 1, &message);
        }
    }

    /// Lends a branch more of what it has lacked at these places of the changes. It gets nothing if one of their assets is
    /// to stay here, since such changes would come here all the same.
    #[inline(never)]
    fn top_up(
        &mut self,
        branch: u32,
        places: &[usize],
        changes: &[Change<'_>],
        accounts: &mut [Account],
    ) {
        let (status, now_ms) = (self.status, self.store.now_ms());
        let stays = |account: &Account| !account.may_lend(share_of(account, &status), now_ms);
        if branch >= status.branches || status.stage != Stage::Steady || accounts.iter().any(stays)
        {
            return;
        }
        let mut shares = Vec::new();
        for &place in places.iter().filter(|place| **place < changes.len()) {
            let ((asset, change), account) = (changes[place], &mut accounts[place]);
            let share = share_of(account, &status);
            if !share.allow(change) {
                continue;
            }
            let ample = change.saturating_abs().saturating_mul(TOP_UP_CHANGES).max(TOP_UP_ROOM_MIN);
            // An asset that is taken out at a branch is usually put in there too.
            let is_first = !account.has_lent_to(branch);
            let rights = Rights {
                spend: if is_first || change < 0 { share.spend } else { 0 },
                room: if is_first || change > 0 { share.room.min(ample) } else { 0 },
            };
            account.lend(status.generation, branch, rights);
            self.save(asset, account, 0);
            shares.push((asset.to_owned(), rights));
        }
        if !shares.is_empty() {
            self.store.send_branches(branch..branch + 1, &Message::Grant { shares });
        }
    }
}
