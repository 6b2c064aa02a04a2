//! A branch: it makes the changes that it has the rights to, and never says no.

use super::account::{Account, Recall, Rights};
use super::message::{Action, Changes, Message};
use super::recovery;
use super::status::{Stage, Status, branch_net_max};
use super::store::{Heard, Page, Store};

/// What the results of all branches may have in one read, and what one result may have.
const READ_BYTES_MAX: (u32, u32) = (14 << 20, 1 << 20);
/// The most that an amount takes in a result, apart from its name.
const AMOUNT_BYTES: u32 = 13;
/// What one page of a merge may have. After an upgrade it may reach TypeScript, which has the fuel for no more.
const MERGE_PAGE_BYTES: usize = 32 << 10;
/// The longest name that fits the key of what was moved. A zero byte counts twice.
const NAME_BYTES_MAX: usize = 1014;

/// One branch, for the length of a crank. It need not be open: messages may come after it has closed.
pub struct Branch<'a, S> {
    store: &'a mut S,
    number: u32,
    status: Option<Status>,
}

/// A branch leaves some changes to the home.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AskHome {
    /// The place of a change that it had no right to, if that is why.
    pub lacking: Option<usize>,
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

    /// Applies or holds all of the changes, or writes nothing.
    pub fn attempt(self, action: Action, changes: &Changes) -> Result<(), AskHome> {
        let mut status = self.open_status().ok_or(AskHome { lacking: None })?;
        let mut accounts = Vec::with_capacity(changes.len());
        for (place, (asset, change)) in changes.iter().enumerate() {
            let mut account = self.store.account(asset);
            if !account.rights(status.branch_room).allow(*change) {
                return Err(AskHome { lacking: Some(place) });
            }
            account.hold(*change);
            if action == Action::Apply {
                account.end_hold(*change, true);
            }
            accounts.push(account);
        }
        status.changes += 1;
        status.holds += i64::from(action == Action::Hold);
        self.save(&status, changes, &accounts, action == Action::Apply)
    }

    /// Ends a hold, wherever it was taken, or writes nothing.
    ///
    /// That frees rights, which a branch may not gain to an asset that was recalled: the home would not
    /// know of them, and could refuse a change that the actor can afford.
    pub fn end_hold(self, changes: &Changes, commits: bool) -> Result<(), AskHome> {
        let mut status = self.open_status().ok_or(AskHome { lacking: None })?;
        let mut accounts = Vec::with_capacity(changes.len());
        for (asset, change) in changes {
            let mut account = self.store.account(asset);
            if account.recall.is_some() {
                return Err(AskHome { lacking: None });
            }
            account.end_hold(*change, commits);
            accounts.push(account);
        }
        status.holds -= 1;
        self.save(&status, changes, &accounts, commits)
    }

    /// Acts on a one-way message from the home.
    pub fn receive(mut self, message: Message) {
        match message {
            Message::Lost => recovery::stop(self.store),
            // Only lost batches can have an open branch opened again.
            Message::Open { .. } if self.status.is_some() => recovery::stop(self.store),
            Message::Surrender { recovery, ended } => {
                recovery::surrender(self.store, self.number, recovery, ended)
            }
            Message::Rebuild { recovery, step, from } => {
                recovery::rebuild_branch(self.store, self.number, recovery, step, &from)
            }
            Message::Open { generation, room, spend, recalled, recovery, ended } => {
                let status =
                    Status { generation, recovery, ended, branch_room: room, ..Status::default() };
                self.store.set_heard(Heard { split: generation, ended });
                self.store.set_status(Some(&status));
                self.take_shares(spend);
                let recall = Some(Recall::default());
                for asset in recalled {
                    let account = Account { incoming: room, recall, ..Account::default() };
                    self.store.set_account(&asset, &account);
                }
            }
            Message::Probe { probed_ms } => self.store.send_home(&Message::Ready { probed_ms }),
            Message::Shares { spend } => self.take_shares(spend),
            Message::Grant { asset, rights } => {
                let mut account = Account { recall: None, ..self.store.account(&asset) };
                account.receive(rights);
                self.store.set_account(&asset, &account);
            }
            Message::Recall { generation, asset } => {
                let rights = self.give_up(&asset).unwrap_or_default();
                self.store.send_home(&Message::Return { generation, asset, rights });
            }
            Message::Count { generation } => {
                let Some(status) = self.status else { return };
                self.store.set_status(Some(&Status { changes: 0, ..status }));
                self.store.send_home(&Message::Counted { generation, changes: status.changes });
            }
            Message::Close => self.close(),
            Message::Absorbed { page } => self.store.set_page(page, None),
            other => panic!("a branch was sent {other:?}"),
        }
    }

    fn take_shares(&mut self, shares: Vec<(String, i64)>) {
        for (asset, spend) in shares {
            let mut account = self.store.account(&asset);
            account.receive(Rights { spend, room: 0 });
            self.store.set_account(&asset, &account);
        }
    }

    fn open_status(&self) -> Option<Status> {
        self.status.filter(|status| status.stage == Stage::Steady)
    }

    /// Counts the assets that these changes have given it or left it without. It takes on no more than a read can carry.
    /// Those that it has moved in earlier splits still count, since a recount reads them.
    #[inline(never)]
    fn count_names(
        &mut self,
        ended: u64,
        changes: &Changes,
        accounts: &[Account],
    ) -> Result<(), AskHome> {
        let (mut added, mut removed) = (0, 0);
        for ((asset, change), account) in changes.iter().zip(accounts) {
            let count = match account.owned {
                0 => &mut removed,
                owned if owned == *change => &mut added,
                _ => continue,
            };
            if asset.len() + asset.bytes().filter(|byte| *byte == 0).count() > NAME_BYTES_MAX {
                return Err(AskHome { lacking: None });
            }
            if self.store.moved(ended, asset) == 0 {
                *count += asset.len() as u32 + AMOUNT_BYTES;
            }
        }
        if added != removed {
            let bytes = (self.store.name_bytes(ended) + added).saturating_sub(removed);
            // A sixty-fourth is left for the rest of the result.
            let limit = (READ_BYTES_MAX.0 / self.store.kernels()).min(READ_BYTES_MAX.1) / 64 * 63;
            if added > removed && bytes > limit {
                return Err(AskHome { lacking: None });
            }
            self.store.set_name_bytes(ended, bytes);
        }
        Ok(())
    }

    /// Writes the accounts, in which the changes were made or only held, or writes nothing.
    fn save(
        mut self,
        status: &Status,
        changes: &Changes,
        accounts: &[Account],
        are_made: bool,
    ) -> Result<(), AskHome> {
        // Nearly every sum is within the limit of the largest cluster, which saves asking for this one's.
        let is_within = |kernels: u32| {
            let limit = branch_net_max(kernels);
            accounts.iter().all(|account| (-limit..=limit).contains(&account.owned))
        };
        if !is_within(crank_abi::SLOTS) && !is_within(self.store.kernels()) {
            return Err(AskHome { lacking: None });
        }
        let mut pairs = changes.iter().zip(accounts);
        if are_made && pairs.any(|((_, change), it)| it.owned == 0 || it.owned == *change) {
            self.count_names(status.ended, changes, accounts)?;
        }
        for ((asset, _), account) in changes.iter().zip(accounts) {
            self.store.set_account(asset, account);
        }
        self.store.set_status(Some(status));
        Ok(())
    }

    /// Takes all free rights to an asset out of this branch. One that is gone has none.
    fn give_up(&mut self, asset: &str) -> Option<Rights> {
        let room = self.status?.branch_room;
        let mut account = Account { recall: Some(Recall::default()), ..self.store.account(asset) };
        let rights = account.rights(room);
        account.give(rights);
        self.store.set_account(asset, &account);
        Some(rights)
    }

    /// Holds that are still open go to the home with the accounts, so this waits for nothing.
    fn close(self) {
        let Some(status) = self.status.filter(|it| it.stage != Stage::Recovering) else { return };
        let (mut accounts, is_last) = self.store.first_page(S::PAGE_BYTES.min(MERGE_PAGE_BYTES), 1);
        for (asset, account) in &mut accounts {
            hand_over(self.store, status.ended, asset, account.owned);
            account.recall = None;
        }
        let holds = is_last.then_some(status.holds);
        let owned = accounts.iter().map(|(asset, account)| (asset.clone(), account.owned));
        let owned = owned.filter(|(_, amount)| *amount != 0).collect();
        let Status { generation, pages: number, .. } = status;
        let page = Page { generation, number, holds: holds.unwrap_or(0), owned };
        self.store.set_page(number, Some(&page));
        self.store.send_home(&Message::Absorb { accounts, holds });
        if is_last {
            self.store.set_status(None);
        } else {
            self.store.set_status(Some(&Status {
                stage: Stage::Moving,
                pages: number + 1,
                ..status
            }));
            self.store.send_branches(self.number..self.number + 1, &Message::Close);
        }
    }
}

/// Drops a branch's account, and counts what that owned as moved to the home.
pub fn hand_over(store: &mut impl Store, ended: u64, asset: &str, owned: i64) {
    store.set_account(asset, &Account::default());
    if store.add_moved(ended, asset, owned) {
        let bytes = store.name_bytes(ended).saturating_sub(asset.len() as u32 + AMOUNT_BYTES);
        store.set_name_bytes(ended, bytes);
    }
}
