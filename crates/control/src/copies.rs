//! Telling a copy that hangs from one that is long.
//!
//! A replica that joins says whether it is getting further. That is not proof either way: it is silent while it
//! loads a large checkpoint, and it may fetch for ever without catching up. So a copy has stalled if it has stood
//! still for some time, or has lasted many times as long, and each copy that replaces a stalled one gets twice
//! the time. A copy that can end is therefore given enough in the end.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Instant, NodeId};

use crate::role::Role;
use crate::{Map, Survey};

/// A copy that keeps getting further may last so many times as long as it may stand still.
const LONG_FACTOR: u32 = 16;

/// The replicas of one role that are joining, and are not ready yet.
#[derive(Default)]
pub struct Copies {
    copies: BTreeMap<(KernelId, NodeId), Transfer>,
    /// How many stalled copies of each moving kernel have been given up.
    given_up: BTreeMap<KernelId, u32>,
}

struct Transfer {
    began: Instant,
    /// What it last said of its progress, and since when.
    progress: (Option<u64>, Instant),
    has_stalled: bool,
}

impl Copies {
    /// Takes in a survey. The first copy of a move may stand still for as long as `patience`.
    pub fn note(
        &mut self,
        (map, role): (&Map, Role),
        survey: &Survey,
        now: Instant,
        patience: Duration,
    ) {
        let mut before = std::mem::take(&mut self.copies);
        self.given_up.retain(|&kernel, _| role.group(map, kernel).is_moving());
        for (&(kernel, node), copy) in &before {
            if copy.has_stalled && role.group(map, kernel).leaving.contains(&node) {
                *self.given_up.entry(kernel).or_default() += 1;
            }
        }
        // Without a leader no copy gets anywhere.
        for (kernel, group) in role.groups(map).filter(|&(it, _)| survey.leader(map, it).is_some())
        {
            let doublings = self.given_up.get(&kernel).copied().unwrap_or(0);
            let patience = patience.saturating_mul(2_u32.saturating_pow(doublings));
            for &node in &group.joining {
                if !survey.is_up(node) || survey.is_ready(node, kernel) {
                    continue;
                }
                let said = survey.of(node, kernel).map(|it| it.progress);
                let known = before.remove(&(kernel, node));
                let began = known.as_ref().map_or(now, |it| it.began);
                let progress = known.map(|it| it.progress).filter(|(last, _)| *last == said);
                let progress = progress.unwrap_or((said, now));
                let has_stalled = now - progress.1 > patience
                    || now - began > patience.saturating_mul(LONG_FACTOR);
                self.copies.insert((kernel, node), Transfer { began, progress, has_stalled });
            }
        }
    }

    pub fn stalled(&self) -> impl Iterator<Item = (KernelId, NodeId)> {
        self.copies.iter().filter(|(_, copy)| copy.has_stalled).map(|(&copy, _)| copy)
    }
}
