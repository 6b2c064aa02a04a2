//! Undos of amounts, netted into one transfer.
//!
//! Each of several undos may lack what another would bring. Their sum only restores what there was, so it is refused only if
//! somebody else has spent that.

use std::collections::BTreeMap;

use crank_abi::{Address, Envelope};

use crate::escrow::{Aim, Message, Party, Transfer};
use crate::parts::{ESCROW, wire};
use crate::{Invocation, VALUE_BYTES_MAX};

/// By actor type and id.
#[derive(Default)]
pub(crate) struct JointUndo(BTreeMap<(String, String), Share>);

#[derive(Default)]
struct Share {
    sums: BTreeMap<String, i128>,
    /// The earliest, so that no undo reaches a successor.
    known_by: Option<u64>,
}

impl JointUndo {
    /// Adds an undo, if it changes amounts and nothing else. Says whether it does.
    pub fn add(&mut self, Envelope { to, method, argument }: Envelope<'_>) -> bool {
        let parties = match Some(argument).filter(|_| method == ESCROW).and_then(wire::read) {
            Some(Message::Transfer(transfer)) => transfer.parties,
            Some(Message::Revert { changes, recovery }) => {
                let (actor_type, id) = (to.actor_type.into(), to.id.into());
                vec![Party { actor_type, id, changes, known_by: Some(recovery) }]
            }
            _ => return false,
        };
        for Party { actor_type, id, changes, known_by } in parties {
            let share = self.0.entry((actor_type, id)).or_default();
            share.known_by = share.known_by.into_iter().chain(known_by).min();
            for (asset, change) in changes {
                *share.sums.entry(asset).or_default() += i128::from(change);
            }
        }
        true
    }

    /// The same for one that an incident lists.
    pub fn add_listed(&mut self, undo: &Invocation) -> bool {
        self.add(Envelope { argument: &undo.sent_argument(), ..undo.envelope() })
    }

    /// Each actor's change to each asset.
    pub fn changes(&self) -> impl Iterator<Item = (Address<'_>, &str, i128)> {
        self.0.iter().flat_map(|((actor_type, id), share)| {
            share.sums.iter().map(|(asset, sum)| (Address { actor_type, id }, &**asset, *sum))
        })
    }

    /// By how much it changes each asset's total.
    pub fn totals(&self) -> impl Iterator<Item = i128> {
        let mut totals = BTreeMap::new();
        for (asset, sum) in self.0.values().flat_map(|it| &it.sums) {
            *totals.entry(asset).or_default() += sum;
        }
        totals.into_values()
    }

    /// The argument of the call that makes it, unless that is too large.
    pub fn into_argument(self) -> Option<Vec<u8>> {
        let mut parties = Vec::new();
        for ((actor_type, id), Share { sums, known_by }) in self.0 {
            let fit =
                |(asset, sum)| Some((asset, i64::try_from(sum).ok().filter(|it| *it > i64::MIN)?));
            let changes =
                sums.into_iter().filter(|it| it.1 != 0).map(fit).collect::<Option<_>>()?;
            parties.push(Party { actor_type, id, changes, known_by });
        }
        let transfer = Transfer { aim: Aim::Undo, birth: None, deadline_ms: None, parties };
        Some(wire::write(&Message::Transfer(transfer.into())))
            .filter(|it| it.len() <= VALUE_BYTES_MAX)
    }

    /// The call for all such undos in an incident's list, if it has several.
    pub fn of_listed(undos: &[Invocation]) -> Option<Invocation> {
        let mut joint = Self::default();
        let parts = Vec::from_iter(undos.iter().filter(|it| joint.add_listed(it)));
        let [first, _, ..] = parts[..] else { return None };
        Some(Envelope { argument: &joint.into_argument()?, ..first.envelope() }.into())
    }
}
