//! The statuses and messages of format 5, in today's terms.
//!
//! The amounts and the rights are the same, so a split, a recall or a merge goes on from wherever it was. The old home did not
//! record who had borrowed an asset, so [every branch counts as a borrower](Account::from_old) until the next recall.

use crank_format_5::escrow as old;

use super::account::{Account, Rights};
use super::message::{Action, Message};
use super::status::{Stage, Status};

impl Status {
    /// A split that was only being prepared is forgotten. If the actor is still hot, it begins another.
    pub fn from_old(old: old::Status) -> Self {
        let old::Status {
            holds,
            changes,
            since_ms,
            generation,
            branch_room,
            branches,
            pages,
            recovery,
            ended,
            ..
        } = old;
        let stage = match old.stage {
            old::Stage::Steady => Stage::Steady,
            old::Stage::Merging => Stage::Merging,
            old::Stage::Moving => Stage::Moving,
            old::Stage::Recovering => Stage::Steady,
        };
        let awaited_counts = if branches > 0 { old.awaited_counts } else { 0 };
        Self {
            holds,
            changes,
            since_ms,
            generation,
            branch_room,
            branches,
            stage,
            pages,
            awaited_counts,
            recovery,
            ended,
            ..Self::default()
        }
    }

    /// What the library of a whole actor needs of it.
    pub fn to_old(self) -> old::Status {
        let Self { holds, generation, recovery, ended, .. } = self;
        old::Status { holds, generation, recovery, ended, ..old::Status::default() }
    }

    /// The same, after that library has taken or ended a hold.
    pub fn with_holds(self, holds: i64) -> Self {
        Self { holds, ..self }
    }
}

impl Message {
    /// Gives nothing for the probe before a split, and for its answer.
    pub fn from_old(old: old::Message) -> Option<Self> {
        use old::Message as Old;
        let shares = |all: old::Changes| {
            all.into_iter().map(|(asset, spend)| (asset, Rights { spend, room: 0 })).collect()
        };
        Some(match old {
            Old::Probe { .. } | Old::Ready { .. } => return None,
            // Branches ask for what was still to be handed out. The timer must ring to be spent, and no split has this number.
            Old::HandOut { .. } => Self::CheckLoad { generation: 0 },
            Old::Change { action, changes, lacking, recovery, split } => {
                let action = match action {
                    old::Action::Apply => Action::Apply,
                    old::Action::Hold => Action::Hold,
                };
                Self::Change { action, changes, wants: lacking.map(|it| vec![it]), recovery, split }
            }
            Old::Open { generation, room, spend, recalled, recovery, ended } => {
                Self::OpenAsInFormat5 {
                    generation,
                    shares: shares(spend),
                    room,
                    recalled,
                    recovery,
                    ended,
                }
            }
            Old::Shares { spend } => Self::Grant { shares: shares(spend) },
            Old::Grant { asset, rights: old::Rights { spend, room } } => {
                Self::Grant { shares: vec![(asset, Rights { spend, room })] }
            }
            Old::Return { generation, asset, rights: old::Rights { spend, room } } => {
                Self::Return { generation, asset, rights: Rights { spend, room } }
            }
            Old::Absorb { accounts, holds } => {
                let accounts = accounts
                    .into_iter()
                    .map(|(asset, it)| (asset, Account::from_old(it, None).balance()));
                Self::Absorb { accounts: accounts.collect(), holds }
            }
            Old::Revert { changes, recovery } => Self::Revert { changes, recovery },
            Old::EndHold { changes, commits, recovery } => {
                Self::EndHold { changes, commits, recovery }
            }
            Old::Abandon { name, commits } => Self::Abandon { name, commits },
            Old::Recall { generation, asset } => Self::Recall { generation, asset },
            Old::CheckLoad { generation } => Self::CheckLoad { generation },
            Old::Count { generation } => Self::Count { generation },
            Old::Counted { generation, changes } => Self::Counted { generation, changes },
            Old::Close => Self::Close,
            Old::Absorbed { page } => Self::Absorbed { page },
            Old::Destroyed { ended } => Self::Destroyed { ended },
            _ => Self::Unused1,
        })
    }
}

/// The change that began it may have ended with an earlier branch's answer.
#[test]
fn a_recall_that_is_in_transit_brings_every_right_home() {
    for branch_room in [0, 1 << 50] {
        let status = old::Status { generation: 3, branch_room, ..Default::default() };
        let at_home = Status::from_old(old::Status { branches: 1, ..status });
        let at_branch = Status::from_old(status);
        let recall = Some(old::Recall { generation: 3, awaited: 1, until_ms: 0, large_change: 5 });
        // Of 100, the home has lent 40, and the branch has spent 10.
        let home = old::Account { owned: 100, outgoing: 40, incoming: 0, recall };
        let branch = old::Account { owned: -10, outgoing: -40, ..Default::default() };
        let mut home = Account::from_old(home, Some(&at_home)).at_home(&at_home, Default::default);
        let mut branch = Account::from_old(branch, None);
        assert!(!home.has_all_rights() && home.recall(1).is_empty());
        assert!(branch.is_borrower(&at_branch));

        home.take_back(3, branch.give_back(&at_branch));
        assert!(home.has_all_rights());
        assert_eq!(home.home_rights(&at_home), Rights { spend: 90, room: i64::MAX - 90 });
    }
}
