//! Undos of amounts, netted into one transfer.
//!
//! Each of several undos may lack what another would bring. Their sum only restores what there was, so it is refused only if
//! somebody else has spent that.

use std::collections::BTreeMap;

use crank_abi::Envelope;

use crate::escrow::{Message, Party, Transfer};
use crate::parts::{ESCROW, wire};
use crate::{Invocation, VALUE_BYTES_MAX};

#[derive(Default)]
pub(crate) struct JointUndo {
    /// By actor type and id.
    shares: BTreeMap<(String, String), Share>,
    count: usize,
}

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
            let share = self.shares.entry((actor_type, id)).or_default();
            share.known_by = share.known_by.into_iter().chain(known_by).min();
            for (asset, change) in changes {
                *share.sums.entry(asset).or_default() += i128::from(change);
            }
        }
        self.count += 1;
        true
    }

    /// How many undos it has, and the argument of the call that makes them, if there are several and their sum is not too large.
    pub fn finish(self) -> Option<(usize, Vec<u8>)> {
        (self.count > 1).then_some(())?;
        let mut parties = Vec::new();
        for ((actor_type, id), Share { sums, known_by }) in self.shares {
            let fit =
                |(asset, sum)| Some((asset, i64::try_from(sum).ok().filter(|it| *it > i64::MIN)?));
            let changes =
                sums.into_iter().filter(|it| it.1 != 0).map(fit).collect::<Option<_>>()?;
            parties.push(Party { actor_type, id, changes, known_by });
        }
        let argument = wire::write(&Message::Transfer(Transfer::undo(parties).into()));
        (argument.len() <= VALUE_BYTES_MAX).then_some((self.count, argument))
    }

    /// The next call of a retry of these undos, and how many of them it makes.
    pub fn next_of(undos: &[Invocation]) -> Option<(usize, Invocation)> {
        let (newest, mut sum) = (undos.first()?, Self::default());
        for undo in undos {
            if !sum.add(Envelope { argument: &undo.sent_argument(), ..undo.envelope() }) {
                break;
            }
        }
        Some(match &sum.finish() {
            Some((count, argument)) => (*count, Envelope { argument, ..newest.envelope() }.into()),
            None => (1, newest.clone()),
        })
    }
}
