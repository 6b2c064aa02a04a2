//! Lists of deliveries: those that changed an actor, and those of a kernel.
//!
//! There is no index, so they are found by replay. It begins at the end of the period that is wanted
//! first, and takes in twice as many legs each time, until the page is full.

use std::collections::VecDeque;

use crank_abi::{branch_id, parse_branch_id};
use crank_kernel::{ActorId, BatchIndex, Delivery, Glimpse, KernelId, Observer, Time};
use serde::Serialize;

use crate::legend::Legend;
use crate::sweep::Stint;
use crate::{AuditError, Auditor, DeliveryView, Finding, Period};

/// Which part of a long list is wanted.
#[derive(Debug, Clone, Copy)]
pub struct Paging {
    /// The batches to look in.
    pub period: Period,
    /// No batch that is later than this, either.
    pub until_time: Option<Time>,
    /// A page ends with the batch that brings it to this many, so that no batch is ever split.
    pub limit: usize,
    /// The last deliveries of the period, instead of the first.
    pub latest: bool,
}

/// Every delivery of the kind that was asked for, in some batches of one kernel.
#[derive(Debug, Clone, Serialize)]
pub struct Page {
    /// The kernel.
    pub kernel: KernelId,
    /// The page covers the batches after this one. The page before is the latest `until` here.
    pub after: BatchIndex,
    /// It covers them up to this one. The next page is the first `after` here.
    pub until: BatchIndex,
    /// The kernel's last batch.
    pub end: BatchIndex,
    /// If the actor had split by then: its branches, each of which has changes of its own.
    pub branches: Vec<String>,
    /// Oldest first.
    pub deliveries: Vec<DeliveryView>,
}

/// Keeps one page's worth of the deliveries that pass.
#[derive(Clone)]
struct Sieve<'a> {
    paging: Paging,
    changing: Option<&'a ActorId>,
    kept: VecDeque<Delivery>,
}

/// What one stint has kept, and how things stood at its end.
struct Sifted {
    kept: VecDeque<Delivery>,
    legend: Legend,
    has_split: bool,
}

impl Auditor<'_> {
    /// The deliveries that changed an actor's state.
    pub fn changes(&self, actor: &ActorId, paging: Paging) -> Result<Page, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        self.page(kernel, Sieve { paging, changing: Some(actor), kept: VecDeque::new() })
    }

    /// A kernel's deliveries.
    pub fn deliveries(&self, kernel: KernelId, paging: Paging) -> Result<Page, AuditError> {
        self.page(kernel, Sieve { paging, changing: None, kept: VecDeque::new() })
    }

    fn page(&self, kernel: KernelId, empty: Sieve<'_>) -> Result<Page, AuditError> {
        let Paging { mut period, until_time, latest, .. } = empty.paging;
        let outline = self.outline_holding(kernel, BatchIndex(0))?;
        if let Some(until) = period.until.filter(|it| (BatchIndex(1)..=outline.seam).contains(it)) {
            return Err(AuditError::Earlier(kernel, until));
        }
        if let Some(time) = until_time {
            let batch = self.batch_at(kernel, time)?;
            if batch == outline.seam && batch > BatchIndex(0) {
                let words =
                    format!("that time is before the upgrade; ask for batches up to {batch}");
                return Err(self.absent(words));
            }
            period.until = Some(period.until.map_or(batch, |until| until.min(batch)));
        }
        let end = outline.end();
        period.after = period.after.max(outline.seam);
        let legs = self.legs(kernel, period)?;
        let (mut all, mut left, mut wave) = (empty.clone(), &legs[..], 1);
        let (mut legend, mut has_split) = (None, false);
        while !left.is_empty() && !all.is_full() {
            let count = left.len().min(wave);
            let part =
                if latest { left.split_off(left.len() - count..) } else { left.split_off(..count) };
            let earlier_waves = std::mem::take(&mut all.kept);
            let (before, after) = match latest {
                true => (VecDeque::new(), earlier_waves),
                false => (earlier_waves, VecDeque::new()),
            };
            all.extend(before);
            for sifted in self.sweep(part.expect("so many are left"), |it| self.sift(it, &empty)) {
                let Sifted { kept, legend: newest, has_split: has_split_by_then } = sifted?;
                has_split |= has_split_by_then;
                all.extend(kept);
                legend = legend.filter(|_| latest && wave > 1).or(Some(newest));
            }
            all.extend(after);
            wave *= 2;
        }

        let until = period.until.map_or(end, |until| until.min(end));
        let (after, until) = match (all.is_full(), all.kept.front(), all.kept.back()) {
            (true, Some(first), _) if latest => (BatchIndex(first.id.batch.0 - 1), until),
            (true, _, Some(last)) => (period.after, last.id.batch),
            _ => (period.after.min(until), until),
        };
        let legend = legend.unwrap_or_default();
        let deliveries = all.kept.into_iter().map(|it| DeliveryView::of(it, &legend)).collect();
        let branches = empty.changing.filter(|_| has_split).into_iter().flat_map(|actor| {
            let branch = |it: KernelId| ActorId::new(&actor.actor_type, branch_id(&actor.id, it.0));
            self.kernels(None).into_iter().map(move |it| branch(it).to_string())
        });
        Ok(Page { kernel, after, until, end, branches: branches.collect(), deliveries })
    }

    fn sift(&self, stint: &mut Stint<'_>, empty: &Sieve<'_>) -> Result<Sifted, Finding> {
        let mut cursor = self.cursor(stint.start.kernel, stint.start.from)?;
        let mut sieve = empty.clone();
        for leg in stint {
            while cursor.batch() < leg.until && (sieve.paging.latest || !sieve.is_full()) {
                cursor.step(Some(&mut sieve))?;
            }
        }
        let home = empty.changing.filter(|it| parse_branch_id(&it.id).is_none());
        let escrow = home.map(|it| cursor.kernel.holdings(it)).transpose();
        let has_split =
            escrow.map_err(|it| cursor.fault(it))?.flatten().is_some_and(|it| it.has_split());
        Ok(Sifted { kept: sieve.kept, legend: Legend::of(&cursor.kernel), has_split })
    }
}

impl Sieve<'_> {
    fn is_full(&self) -> bool {
        self.kept.len() >= self.paging.limit.max(1)
    }

    /// Takes later deliveries.
    fn extend(&mut self, deliveries: impl IntoIterator<Item = Delivery>) {
        for delivery in deliveries {
            let same_batch = self.kept.back().is_some_and(|it| it.id.batch == delivery.id.batch);
            if self.paging.latest || same_batch || !self.is_full() {
                self.kept.push_back(delivery);
            }
            let surplus = self.kept.len().saturating_sub(self.paging.limit.max(1));
            if self.paging.latest {
                let needed = self.kept[surplus].id.batch;
                while self.kept.pop_front_if(|oldest| oldest.id.batch < needed).is_some() {}
            }
        }
    }
}

impl Observer for Sieve<'_> {
    fn wants(&mut self, crank: &Glimpse<'_>) -> bool {
        crank.id.batch > self.paging.period.after
    }

    fn delivery(&mut self, delivery: Delivery) {
        if self.changing.is_none_or(|actor| delivery.writes.iter().any(|it| it.actor == *actor)) {
            self.extend([delivery]);
        }
    }
}
