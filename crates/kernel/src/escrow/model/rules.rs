//! What must hold, judged from the model's own record of the changes and in numbers that cannot wrap.

use super::memory::{ASSETS, BRANCHES, HOME, Rows, place_of, unpack};
use super::world::{Amounts, Task, World, amounts_of};
use crate::escrow::account::{Account, Rights};
use crate::escrow::message::{Message, Refusal};
use crate::escrow::status::{Stage, Status};

const MAX: i128 = i64::MAX as i128;

/// A rule that was broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Broken {
    Panic,
    /// An amount, or a part's right, is negative or too large.
    Range,
    /// The parts and the messages do not own what the changes add up to.
    Ownership,
    /// Rights were made or lost.
    Rights,
    /// The count of holds is not the number that are open.
    Holds,
    /// A closed branch has an account, or a merge has stopped halfway.
    LeftOver,
    WrongRefusal,
    /// A branch has free rights, and the home would not ask for them.
    UnknownBorrower,
    /// An actor has split by itself before every kernel had acknowledged.
    EarlySplit,
    /// A change that nothing has woken waits for nothing, or for a branch whose rights it does not need.
    NeedlessWait,
    WrongRead,
}

pub fn require(holds: bool, otherwise: Broken) -> Result<(), Broken> {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// The right to spend, and room.
fn total(rights: impl Iterator<Item = Rights>) -> (i128, i128) {
    rights.fold((0, 0), |sum, it| (sum.0 + i128::from(it.spend), sum.1 + i128::from(it.room)))
}

fn needed(change: i64) -> Rights {
    Rights { spend: -change.min(0), room: change.max(0) }
}

fn suffices((spend, room): (i128, i128), change: i64) -> bool {
    change == 0 || if change < 0 { spend >= -i128::from(change) } else { room >= change.into() }
}

impl World {
    /// A hold is open until the part that ends it has done so.
    pub fn holds(&self) -> impl Iterator<Item = Amounts> {
        let held = self.tasks.iter().filter_map(|task| match task {
            Task::Held { amounts, .. } => Some(*amounts),
            Task::Waiting { .. } | Task::Patient { .. } => None,
        });
        held.chain(self.messages().filter_map(|message| match message {
            Message::EndHold { changes, .. } => Some(amounts_of(changes)),
            _ => None,
        }))
    }

    pub fn check_sums(&self) -> Result<(), Broken> {
        let home = self.parts[HOME].status.unwrap_or_default();
        for asset in 0..ASSETS.len() {
            let (spend, room) = self.free(asset);
            require(spend >= 0 && room >= 0, Broken::Range)?;

            let moving = self.messages().flat_map(|message| match message {
                Message::Absorb { accounts, .. } => &accounts[..],
                _ => &[],
            });
            let moving = moving.filter(|(name, _)| place_of(name) == asset).map(|(_, it)| it.owned);
            let owned = self.parts.iter().map(|part| part.accounts[asset].owned()).chain(moving);
            let owned = i128::from(owned.fold(0, i64::wrapping_add));
            require(owned == self.truth[asset], Broken::Ownership)?;

            let at_parts = (0..=HOME).map(|part| self.rights_at(part, asset));
            let in_mail = self.messages().map(|message| self.rights_in(message, asset));
            require(total(at_parts.chain(in_mail)) == (spend, room), Broken::Rights)?;
            for part in 0..=HOME {
                let rights = self.rights_at(part, asset);
                require(rights.spend >= 0 && rights.room >= 0, Broken::Range)?;
                let status = &self.parts[part].status.unwrap_or_default();
                let is_known = part == HOME || self.account(part, asset).is_borrower(status);
                require(is_known || rights == Rights::default(), Broken::UnknownBorrower)?;
            }
        }
        let moving = self.messages().map(|message| match message {
            Message::Absorb { holds, .. } => holds.unwrap_or(0),
            _ => 0,
        });
        let counted = self.parts.iter().map(|part| part.status.unwrap_or_default().holds);
        require(counted.chain(moving).sum::<i64>() == self.holds().count() as i64, Broken::Holds)?;

        let mut closed = self.parts[..BRANCHES].iter().filter(|part| part.status.is_none());
        require(closed.all(|part| part.accounts == [Default::default(); 2]), Broken::LeftOver)?;
        let is_split = |part: &Rows| part.status.is_some_and(|it| it.branch_room > 0);
        require(self.parts.iter().all(|it| it.shares.is_some() == is_split(it)), Broken::LeftOver)?;
        let has_pages = self.parts.iter().any(|part| part.pages.iter().any(Option::is_some));
        require(!self.mail.is_empty() || !has_pages, Broken::LeftOver)?;
        let is_paused =
            self.timers.iter().any(|it| it.1 == Message::MergeNext { generation: home.generation });
        require(!self.mail.is_empty() || is_paused || home.stage == Stage::Steady, Broken::LeftOver)
    }

    pub fn check_refusal(&self, refusal: &Refusal, amounts: Amounts) -> Result<(), Broken> {
        let (Refusal::Short(asset) | Refusal::Overflow(asset)) = refusal;
        let (free, change) = (self.free(place_of(asset)), amounts[place_of(asset)]);
        let has_right_kind = matches!(refusal, Refusal::Short(_)) == (change < 0);
        require(has_right_kind && !suffices(free, change), Broken::WrongRefusal)
    }

    /// Judges a change that waits for this asset or, with a size of 0, for a merge, and has not been woken. Only the rights that the woken ones need are left out.
    pub fn check_wait(&self, asset: usize, change: i64) -> Result<(), Broken> {
        require(!self.mail.is_empty(), Broken::NeedlessWait)?;
        if change == 0 {
            return Ok(());
        }
        let woken = self.tasks.iter().filter_map(|task| match task {
            Task::Waiting { lacks: None, amounts, .. }
            | Task::Patient { lacks: None, sleeps_for: None, amounts, .. } => {
                Some(needed(amounts[asset]))
            }
            _ => None,
        });
        let taken = total(woken);
        let is_enough =
            |(spend, room): (i128, i128)| suffices((spend - taken.0, room - taken.1), change);
        let at_home = total([self.rights_at(HOME, asset)].into_iter());
        require(!is_enough(at_home), Broken::NeedlessWait)?;
        for silent in 0..BRANCHES {
            if self.mail.iter().all(|(from, to, _)| *from == silent || *to == silent) {
                let others = (0..=HOME).filter(|it| *it != silent);
                let rights = total(others.map(|it| self.rights_at(it, asset)));
                require(!is_enough(rights), Broken::NeedlessWait)?;
            }
        }
        Ok(())
    }

    /// Judges the nth change, which sleeps in this asset's line. Only older ones may keep it from what the actor has.
    pub fn check_sleep(&self, nth: u8, asset: usize) -> Result<(), Broken> {
        let needs = self.tasks.iter().filter_map(|task| match task {
            Task::Patient { number, amounts, .. } if *number <= nth => Some(needed(amounts[asset])),
            _ => None,
        });
        require(total(needs).0 > self.free(asset).0, Broken::NeedlessWait)
    }

    /// Whether the closing branch has sent its account of an asset, in another page than its last.
    pub fn has_handed_over(&self, asset: usize) -> bool {
        let is_in = |message: &Message| match message {
            Message::Absorb { accounts, holds: None } => {
                accounts.iter().any(|it| place_of(&it.0) == asset)
            }
            _ => false,
        };
        let home = &self.parts[HOME].status.unwrap_or_default();
        self.messages().any(is_in)
            || home.branches > 0 && self.account(HOME, asset).is_absorbed(home)
    }

    /// What the actor as a whole may spend and take in, counting open holds.
    fn free(&self, asset: usize) -> (i128, i128) {
        let (spend, room) = total(self.holds().map(|it| needed(it[asset])));
        (self.truth[asset] - spend, MAX - self.truth[asset] - room)
    }

    fn account(&self, part: usize, asset: usize) -> Account {
        let rows = &self.parts[part];
        match part {
            HOME => {
                rows.accounts[asset].at_home(&rows.status.unwrap_or_default(), || rows.share(asset))
            }
            _ => rows.accounts[asset].at_branch(|| rows.share(asset)),
        }
    }

    /// What the home takes each branch to have begun with.
    fn first_rights(&self, asset: usize) -> Rights {
        self.account(HOME, asset).first_rights(&self.parts[HOME].status.unwrap_or_default())
    }

    pub fn rights_at(&self, part: usize, asset: usize) -> Rights {
        let (status, account) =
            (&self.parts[part].status.unwrap_or_default(), self.account(part, asset));
        match part {
            HOME => account.home_rights(status),
            _ if status.stage == Stage::Moving && self.has_handed_over(asset) => {
                account.rights(Rights::default())
            }
            _ => account.branch_rights(status),
        }
    }

    fn rights_in(&self, message: &Message, asset: usize) -> Rights {
        match message {
            &Message::Open { ref shares, room, is_wide, .. } => {
                let status = Status { branch_room: room, is_wide, ..Status::default() };
                Account::default().at_branch(|| unpack(shares)[asset]).first_rights(&status)
            }
            Message::Grant { shares } => {
                shares.iter().find(|it| place_of(&it.0) == asset).map(|it| it.1).unwrap_or_default()
            }
            Message::Return { asset: name, rights, .. } if place_of(name) == asset => *rights,
            Message::Absorb { accounts, holds } => {
                let mut account = Account::default();
                accounts
                    .iter()
                    .filter(|it| place_of(&it.0) == asset)
                    .for_each(|it| account.absorb(it.1));
                let brings_share = match holds {
                    Some(_) => !self.has_handed_over(asset),
                    None => account != Account::default(),
                };
                account.rights(if brings_share {
                    self.first_rights(asset)
                } else {
                    Rights::default()
                })
            }
            _ => Rights::default(),
        }
    }

    fn messages(&self) -> impl Iterator<Item = &Message> {
        self.mail.iter().map(|(.., message)| message)
    }
}
