//! A branch: it makes the changes that it has the rights to, and never says no.

use smallvec::SmallVec;

use super::account::{Account, Balance, Rights};
use super::message::{Action, Change, Message};
use super::status::{Stage, Status, branch_net_max};
use super::store::{Heard, Store};
use super::sums::Page;

/// What the results of all branches may have in one read, and what one result may have.
const READ_BYTES_MAX: (u32, u32) = (14 << 20, 1 << 20);
/// The most that an amount takes in a result, apart from its name.
const AMOUNT_BYTES: u32 = 13;

type Accounts = SmallVec<[Account; 2]>;

/// One branch, for the length of one step. It need not be open: messages may come after it has closed.
pub(crate) struct Branch<'a, S> {
    store: &'a mut S,
    number: u32,
    status: Option<Status>,
}

/// A branch leaves some changes to the home.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct AskHome {
    /// The places of the changes for whose assets it wants rights, if it is open and lacks some.
    pub wants: Option<Vec<usize>>,
}

impl<'a, S: Store> Branch<'a, S> {
    /// The branch on this kernel.
    pub fn load(store: &'a mut S, number: u32) -> Self {
        Self { status: store.status(), store, number }
    }

    /// The number of the last recovery before it opened.
    pub fn recovery(&self) -> u64 {
        self.status.map_or(0, |status| status.recovery)
    }

    /// Applies or holds all of the changes, or none.
    pub fn attempt(self, action: Action, changes: &[Change<'_>]) -> Result<(), AskHome> {
        let mut status = self.open_status()?;
        let mut accounts: Accounts = changes.iter().map(|it| self.account(it.0)).collect();
        if !changes
            .iter()
            .zip(&accounts)
            .all(|(it, account)| account.branch_rights(&status).allow(it.1))
        {
            return Err(self.ask_for_rights(changes, &mut accounts, &status));
        }
        if action == Action::Reserve && !self.could_make(&status, changes, &accounts) {
            return Err(AskHome::default());
        }
        for ((_, change), account) in changes.iter().zip(&mut accounts) {
            match action {
                Action::Apply => account.add(*change),
                Action::Hold | Action::Reserve => account.hold(*change),
            }
            if action == Action::Apply && *change > 0 {
                account.note_credit(self.store.decided_ms());
            }
        }
        status.changes = status.changes.saturating_add(1);
        status.holds += i64::from(action == Action::Hold);
        self.save(&status, changes, &accounts, action == Action::Apply)
    }

    /// Leaves some changes to the home, even if it has the rights.
    pub fn decline(self, changes: &[Change<'_>]) -> AskHome {
        let Ok(status) = self.open_status() else { return AskHome::default() };
        let mut accounts: Accounts = changes.iter().map(|it| self.account(it.0)).collect();
        self.ask_for_rights(changes, &mut accounts, &status)
    }

    /// Ends a hold that was set aside under the given recovery, wherever it was taken, or writes nothing.
    ///
    /// That frees rights, which only a borrower may gain: the home would not know of them, and could refuse a change
    /// that the actor can afford.
    pub fn end_hold(
        self,
        changes: &[Change<'_>],
        commits: bool,
        recovery: u64,
    ) -> Result<(), AskHome> {
        let mut status = self.open_status()?;
        let mut accounts: Accounts = changes.iter().map(|it| self.account(it.0)).collect();
        if status.recovery != recovery || !accounts.iter().all(|it| it.is_borrower(&status)) {
            return Err(AskHome::default());
        }
        for (&(_, change), account) in changes.iter().zip(&mut accounts) {
            account.end_hold(change, commits);
            if commits == (change > 0) {
                account.note_credit(self.store.decided_ms());
            }
        }
        status.holds -= 1;
        self.save(&status, changes, &accounts, commits)
    }

    /// Frees what a transaction has reserved of an asset, and makes a change that lies within that.
    ///
    /// A recall and a merge wait for that transaction. So this branch is still open, and still a borrower.
    pub fn settle(mut self, asset: &str, reserved: [i64; 2], change: i64) {
        let mut account = self.account(asset);
        account.settle(reserved, change);
        if change > 0 {
            account.note_credit(self.store.decided_ms());
        }
        if change != 0 && (account.owned() == 0 || account.owned() == change) {
            let ended = self.status.unwrap_or_default().ended;
            let bytes = self.name_bytes_after(ended, &[(asset, change)], &[account]);
            self.store.set_name_bytes(ended, bytes);
        }
        self.set_account(asset, &account);
    }

    /// Notes that it has asked for rights to these assets.
    pub fn note_asked(self, assets: &[String]) {
        for asset in assets.iter().filter(|_| self.status.is_some()) {
            let mut account = self.store.account(asset).at_branch(|| self.store.share(asset));
            account.ask_for_rights(self.store.now_ms());
            self.store.set_account(asset, &account.to_store_at_branch());
        }
    }

    /// Whether it could make these changes later, as far as its limits go.
    fn could_make(&self, status: &Status, changes: &[Change<'_>], accounts: &[Account]) -> bool {
        let limit = branch_net_max(self.store.kernels());
        let pairs = || changes.iter().zip(accounts);
        let new_names =
            pairs().filter(|it| it.1.owned() == 0).map(|it| it.0.0.len() as u32 + AMOUNT_BYTES);
        let new_bytes: u32 = new_names.sum();
        pairs()
            .all(|(it, account)| (-limit..=limit).contains(&account.owned().saturating_add(it.1)))
            && (new_bytes == 0
                || self.store.name_bytes(status.ended).saturating_add(new_bytes)
                    <= self.name_bytes_max())
    }

    /// Counts a costly crank as [so many further changes](super::extra_changes).
    pub fn count_extra(self, changes: u64) {
        if let Ok(status) = self.open_status() {
            let changes = status.changes.saturating_add(changes);
            self.store.set_status(Some(&Status { changes, ..status }));
        }
    }

    /// Acts on a one-way message from the home.
    pub fn receive(mut self, message: Message) {
        match message {
            Message::Open { generation, shares, room, is_wide, recovery, ended } => {
                let status = Status { generation, recovery, ended, ..Status::default() };
                self.open(Status { branch_room: room, is_wide, ..status });
                self.store.set_shares(Some(&shares));
            }
            Message::OpenAsInFormat5 { generation, shares, room, recalled, recovery, ended } => {
                self.open(Status {
                    generation,
                    recovery,
                    ended,
                    branch_room: room,
                    ..Status::default()
                });
                shares.into_iter().for_each(|(asset, rights)| self.borrow(&asset, rights));
                recalled.iter().for_each(|asset| _ = self.give_back(asset));
            }
            Message::Grant { shares } => {
                shares.into_iter().for_each(|(asset, rights)| self.borrow(&asset, rights));
            }
            Message::Recall { generation, asset } => {
                let (rights, credited_ms) = self.give_back(&asset).unwrap_or_default();
                self.store.send_home(&Message::Return { generation, asset, rights, credited_ms });
            }
            Message::Count { generation } => {
                let Some(status) = self.status else { return };
                self.store.set_status(Some(&Status { changes: 0, ..status }));
                self.store.send_home(&Message::Counted { generation, changes: status.changes });
            }
            Message::Close => self.close(),
            Message::Absorbed { page } => self.store.set_page(page, None),
            other => debug_assert!(false, "a branch was sent {other:?}"),
        }
    }

    fn open(&mut self, status: Status) {
        self.store.set_heard(Heard { split: status.generation, ended: status.ended });
        self.store.set_status(Some(&status));
        self.status = Some(status);
    }

    #[inline]
    fn account(&self, asset: &str) -> Account {
        self.store.account(asset).at_branch(|| self.store.share(asset))
    }

    #[inline]
    fn set_account(&mut self, asset: &str, account: &Account) {
        self.store.set_account(asset, &account.to_store_at_branch());
    }

    fn borrow(&mut self, asset: &str, rights: Rights) {
        let mut account = self.account(asset);
        account.borrow(rights);
        self.set_account(asset, &account);
    }

    /// Takes all free rights to an asset out of this branch, and gives them with the time of its latest credit. One that is gone has none.
    fn give_back(&mut self, asset: &str) -> Option<(Rights, u64)> {
        let (status, mut account) = (&self.status?, self.account(asset));
        // Its share has gone home with its account, or will with the last page.
        if status.stage == Stage::Moving && account.to_store_at_branch() == Account::default() {
            return None;
        }
        let rights = account.is_borrower(status).then(|| account.give_back(status))?;
        self.set_account(asset, &account);
        Some((rights, account.credited_ms()))
    }

    fn open_status(&self) -> Result<Status, AskHome> {
        self.status.filter(|status| status.stage == Stage::Steady).ok_or_else(AskHome::default)
    }

    #[inline(never)]
    fn ask_for_rights(
        mut self,
        changes: &[Change<'_>],
        accounts: &mut [Account],
        status: &Status,
    ) -> AskHome {
        let (mut wants, now_ms) = (Vec::new(), self.store.now_ms());
        for (place, (&(asset, change), account)) in changes.iter().zip(accounts).enumerate() {
            if !account.branch_rights(status).allow(change) && account.ask_for_rights(now_ms) {
                self.set_account(asset, account);
                wants.push(place);
            }
        }
        AskHome { wants: Some(wants) }
    }

    /// Counts the assets that these changes have given it or left it without. It takes on no more than a read can carry.
    /// Those that it has moved in earlier splits still count, since a recount reads them.
    #[inline(never)]
    fn count_names(
        &mut self,
        ended: u64,
        changes: &[Change<'_>],
        accounts: &[Account],
    ) -> Result<(), AskHome> {
        let (before, after) =
            (self.store.name_bytes(ended), self.name_bytes_after(ended, changes, accounts));
        if after > before && after > self.name_bytes_max() {
            return Err(AskHome::default());
        }
        self.store.set_name_bytes(ended, after);
        Ok(())
    }

    fn name_bytes_after(&self, ended: u64, changes: &[Change<'_>], accounts: &[Account]) -> u32 {
        let (mut added, mut removed) = (0, 0);
        for ((asset, change), account) in changes.iter().zip(accounts) {
            let count = match account.owned() {
                0 => &mut removed,
                owned if owned == *change => &mut added,
                _ => continue,
            };
            if self.store.moved(ended, asset) == 0 {
                *count += asset.len() as u32 + AMOUNT_BYTES;
            }
        }
        self.store.name_bytes(ended).saturating_add(added).saturating_sub(removed)
    }

    /// A sixty-fourth is left for the rest of the result.
    fn name_bytes_max(&self) -> u32 {
        (READ_BYTES_MAX.0 / self.store.kernels()).min(READ_BYTES_MAX.1) / 64 * 63
    }

    /// Writes the accounts, in which the changes were made or only held, or writes nothing.
    fn save(
        mut self,
        status: &Status,
        changes: &[Change<'_>],
        accounts: &[Account],
        are_made: bool,
    ) -> Result<(), AskHome> {
        let limit = branch_net_max(self.store.kernels());
        if !accounts.iter().all(|account| (-limit..=limit).contains(&account.owned())) {
            return Err(AskHome::default());
        }
        let mut pairs = changes.iter().zip(accounts);
        if are_made && pairs.any(|((_, change), it)| it.owned() == 0 || it.owned() == *change) {
            self.count_names(status.ended, changes, accounts)?;
        }
        for ((asset, _), account) in changes.iter().zip(accounts) {
            self.set_account(asset, account);
        }
        self.store.set_status(Some(status));
        Ok(())
    }

    /// Holds that are still open go to the home with the accounts, so this waits for nothing.
    fn close(self) {
        let Some(status) = self.status else { return };
        let (mut accounts, is_last) = self.first_page();
        for (asset, balance) in &accounts {
            hand_over(self.store, status.ended, asset, balance.owned);
        }
        accounts.retain(|(_, balance)| *balance != Balance::default());
        let holds = is_last.then_some(status.holds);
        let owned = accounts.iter().map(|(asset, balance)| (asset.clone(), balance.owned));
        let owned = owned.filter(|(_, amount)| *amount != 0).collect();
        let Status { generation, pages: number, .. } = status;
        let page = Page { generation, number, holds: holds.unwrap_or(0), owned };
        self.store.set_page(number, Some(&page));
        self.store.send_home(&Message::Absorb { accounts, holds });
        if is_last {
            self.store.set_status(None);
            self.store.set_shares(None);
        } else {
            let status = Status { stage: Stage::Moving, pages: number + 1, ..status };
            self.store.set_status(Some(&status));
            self.store.send_branches(self.number..self.number + 1, &Message::Close);
        }
    }

    /// As many of its first accounts as fit in one message, and whether those are all.
    fn first_page(&self) -> (Vec<(String, Balance)>, bool) {
        let (mut page, mut bytes) = (Vec::new(), 0);
        for (asset, account) in self.store.accounts_from("") {
            if bytes >= S::PAGE_BYTES {
                return (page, false);
            }
            bytes += asset.len() + Account::BYTES_USUAL;
            page.push((asset, account.balance()));
        }
        (page, true)
    }
}

/// Drops a branch's account, and counts what that owned as moved to the home.
pub(super) fn hand_over(store: &mut impl Store, ended: u64, asset: &str, owned: i64) {
    store.set_account(asset, &Account::default());
    if store.add_moved(ended, asset, owned) {
        let bytes = store.name_bytes(ended).saturating_sub(asset.len() as u32 + AMOUNT_BYTES);
        store.set_name_bytes(ended, bytes);
    }
}
