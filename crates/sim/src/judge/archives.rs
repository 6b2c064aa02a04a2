//! What archives are told and what they report, and that no history is deleted before enough others hold it.

use std::sync::Arc;
use std::time::Duration;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::archive::{Order, Report};
use crank_node::{Members, NodeId};

use super::replay::{Claim, Statement};
use super::{Docket, Judge, ledger};

impl Judge {
    /// A node has given its archive an order.
    pub fn ordered(&mut self, at: Duration, by: NodeId, kernel: KernelId, order: &Order) {
        if self.adjourned {
            return;
        }
        let docket = self.docket(kernel);
        match order {
            Order::Seal { batches, .. } => {
                for recorded in batches {
                    let statement = Statement::Recorded(recorded.clone());
                    docket.claim(recorded.index, Claim { at, by, statement });
                }
            }
            Order::Keep(batch) => {
                let root = docket.sealed.get(&(by, *batch));
                let statement = Statement::Root(*root.expect("only what was sealed is kept"));
                docket.claim(*batch, Claim { at, by, statement });
            }
            Order::Load { .. }
            | Order::LookBeyond(_)
            | Order::Halt(_)
            | Order::Repair
            | Order::Stored { .. }
            | Order::Preserve(_)
            | Order::Peer(..)
            | Order::Peers { .. }
            | Order::Erase
            | Order::Tick => {}
        }
    }

    /// An archive has made a report.
    pub fn reported(&mut self, at: Duration, by: NodeId, kernel: KernelId, report: &Report) {
        if self.adjourned {
            return;
        }
        if let Report::Loaded { .. } = report {
            self.memory.loaded(by, kernel);
        }
        let docket = self.docket(kernel);
        match report {
            Report::Sealed(checkpoint) => {
                docket.sealed.insert((by, checkpoint.batch), checkpoint.root);
            }
            Report::Loaded { kernel, checkpoint } => {
                for statement in [Statement::Root(checkpoint.root), Statement::Hash(kernel.hash())]
                {
                    docket.claim(checkpoint.batch, Claim { at, by, statement });
                }
            }
            Report::History(through) => {
                let most = docket.histories.entry(by).or_default();
                *most = (*most).max(*through);
            }
            _ => {}
        }
    }

    /// A replica is about to delete its data. A group without it must hold all that it ever has, and all
    /// that came before that group.
    pub fn retired(&mut self, node: NodeId, kernel: KernelId) {
        self.replicas.may_unhalt(node, kernel);
        if self.adjourned {
            return;
        }
        let docket = self.docket(kernel);
        let held = docket.histories.get(&node).copied().unwrap_or_default();
        let has_taken_over =
            |members: &Members| ledger::is_quorum(members, |peer| docket.has(peer, members.since));
        assert!(
            docket.holders(held).any(|members| !members.contains(node) && has_taken_over(members)),
            "n{node} deletes kernel {kernel}'s history up to {held}, with others up to {:?}",
            docket.histories,
        );
    }
}

impl Docket {
    /// The groups, from that of a batch on, in which a majority has had it in its history.
    pub(super) fn holders(&self, batch: BatchIndex) -> impl Iterator<Item = &Arc<Members>> {
        let pinned = self.ledger.pinned().get((batch.0 as usize).saturating_sub(1));
        let since = pinned.map(|proposal| proposal.members.since);
        let holds = move |node| self.has(node, batch);
        self.ledger.named().iter().filter(move |it| {
            Some(it.since) >= since && ledger::is_quorum(&self.ledger.counted(it), holds)
        })
    }

    fn has(&self, node: NodeId, batch: BatchIndex) -> bool {
        self.histories.get(&node).copied().unwrap_or_default() >= batch
    }
}
