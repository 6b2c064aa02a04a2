//! Nodes, folders, stores and exports, as the replicas of one origin.

use std::io;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, KernelId, Time};
use crank_node::{NodeId, Remnant};
use crank_storage::Inventory;
use rayon::prelude::*;

use super::RecoveryError;
use crate::origin::STORE;
use crate::source::Source;
use crate::sweep::in_turns;
use crate::{ExportError, Live, Origin};

/// How many places are asked at once what they have of one kernel.
const QUESTIONS_AT_ONCE: usize = 8;

/// Every place that holds some of a cluster's history. Each was asked once, and none that failed is left out in silence.
pub struct Sources {
    origins: Vec<(String, Box<dyn Origin>)>,
    /// By kernel. A copy's place in its list is its number as a replica, from 1.
    copies: Vec<Vec<Copy>>,
    /// No batch of their cluster can have had a later time, not even a lost one.
    pub latest_time: Time,
}

/// What one source has of one kernel.
pub(super) struct Copy {
    pub origin: usize,
    pub node: NodeId,
    pub inventory: Bytes,
    log: Remnant,
}

/// The copies of one source alone.
struct Only<'a>(&'a Sources, usize);

impl Copy {
    /// An intact log that is empty still vouches that no batch is lost.
    fn has_any(&self) -> bool {
        let is_empty = |it: Inventory| {
            it.manifest.is_none()
                && it.tail.is_none()
                && it.store_error.is_none()
                && !it.has_lost_tail
                && it.spans.len() + it.spares.len() + it.landmarks.len() == 0
        };
        self.log.is_intact
            || !self.log.entries.is_empty()
            || !Inventory::decode(&self.inventory).is_ok_and(is_empty)
    }

    /// How far its log alone holds the history, from the first batch on.
    fn logged_from_start(&self) -> BatchIndex {
        let entries = self.log.entries.iter().zip(1..);
        let whole = entries
            .take_while(|(it, nth)| it.position.index.0 == *nth && Batch::is_intact(&it.batch));
        BatchIndex(whole.count() as u64)
    }
}

/// Until a kernel's first checkpoint is kept, nothing shows that its segments are history, and its logs still have their batches.
/// Such segments are left out. One that no log covers stays, so that its batches are not lost in silence.
fn prefer_logs_to_unconfirmed_segments(copies: &mut [Copy]) {
    let unconfirmed = |copy: &Copy| {
        let inventory = Inventory::decode(&copy.inventory).ok();
        inventory.filter(|it| it.manifest.is_none() && it.tail.is_none() && it.spans.is_empty())
    };
    let Some(inventories) = copies.iter().map(unconfirmed).collect::<Option<Vec<_>>>() else {
        return;
    };
    let logged = copies.iter().map(Copy::logged_from_start).max().unwrap_or_default();
    for (copy, mut inventory) in copies.iter_mut().zip(inventories) {
        inventory.spares.retain(|it| it.last > logged);
        copy.inventory = inventory.encode();
    }
}

impl Sources {
    /// Asks each named source what it has.
    pub fn gather(origins: Vec<(String, Box<dyn Origin>)>) -> Result<Self, RecoveryError> {
        let kernels = origins.first().map_or(0, |(_, origin)| origin.kernels());
        if let Some((name, other)) = origins.iter().find(|(_, it)| it.kernels() != kernels) {
            let words =
                format!("it has {} kernels, and the cluster has {kernels}", other.kernels());
            return Err(RecoveryError::Source(name.clone(), words));
        }
        let copies_of = |kernel| {
            let places = origins.iter().enumerate();
            let places = places
                .flat_map(|(nth, it)| it.1.replicas(kernel).into_iter().map(move |it| (nth, it)));
            let read = |&(origin, node): &(usize, NodeId)| {
                let (name, source) = &origins[origin];
                let failed = |error| {
                    RecoveryError::Source(name.clone(), format!("kernel {kernel}: {error}"))
                };
                let (inventory, log) = source.holding(node, kernel).map_err(failed)?;
                Ok::<_, RecoveryError>(Copy { origin, node, inventory, log })
            };
            let copies = in_turns(&Vec::from_iter(places), QUESTIONS_AT_ONCE, read);
            let mut copies = copies.into_iter().collect::<Result<Vec<_>, _>>()?;
            // Most nodes of a large cluster have nothing of it, and each would be asked for every file. One must give the settings.
            let first = copies.iter().position(Copy::has_any).unwrap_or(0);
            let mut places = 0..;
            copies.retain(|it| places.next() == Some(first) || it.has_any());
            prefer_logs_to_unconfirmed_segments(&mut copies);
            Ok(copies)
        };
        let copies = (0..kernels)
            .into_par_iter()
            .map(KernelId)
            .map(copies_of)
            .collect::<Result<_, RecoveryError>>()?;
        Ok(Self { origins, copies, latest_time: Time(u64::MAX) })
    }

    /// Names each store whose last batches of some kernel cannot be read.
    pub fn damage(&self) -> Vec<String> {
        let is_damaged = |copy: &&Copy| {
            copy.node == STORE
                && Inventory::decode(&copy.inventory).is_ok_and(|it| it.has_lost_tail)
        };
        let of_kernel = |(kernel, copies): (usize, &Vec<Copy>)| {
            let words = |copy: &Copy| {
                let name = &self.origins[copy.origin].0;
                format!(
                    "the tail of kernel {kernel} in {name} is damaged or missing, and may have had later batches"
                )
            };
            Vec::from_iter(copies.iter().filter(is_damaged).map(words))
        };
        self.copies.iter().enumerate().flat_map(of_kernel).collect()
    }

    pub(super) fn may_grow(&self) -> bool {
        self.origins.iter().any(|it| it.1.may_grow())
    }

    pub(super) fn copies(&self, kernel: KernelId) -> impl Iterator<Item = &Copy> {
        self.copies[kernel.0 as usize].iter()
    }

    /// A file of one copy, unless that says that it has none.
    pub(super) fn read(
        &self,
        copy: &Copy,
        kernel: KernelId,
        name: &str,
    ) -> io::Result<Option<Bytes>> {
        match self.origins[copy.origin].1.file(copy.node, kernel, name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        }
    }

    pub(super) fn logs(&self, kernel: KernelId) -> impl Iterator<Item = &Remnant> {
        self.copies(kernel).map(|copy| &copy.log)
    }

    /// Whether they hold every batch that a kernel has committed.
    pub(super) fn are_whole(&self, kernel: KernelId) -> bool {
        Remnant::are_whole(self.copies[kernel.0 as usize].iter().map(|it| (it.node, &it.log)))
    }

    /// Fails if a source is of another cluster or generation than the history that was put together.
    pub(super) fn check_against(&self, history: &Live<'_>) -> Result<(), RecoveryError> {
        (0..self.kernels()).into_par_iter().map(KernelId).try_for_each(|kernel| {
            let whole = history.source(kernel)?;
            for (place, (name, _)) in self.origins.iter().enumerate() {
                let only = Only(self, place);
                let Ok(own) = Source::survey(&only, kernel, BatchIndex(0)) else { continue };
                let ours = match whole.digest(own.end().min(whole.end())) {
                    Err(ExportError::Missing(..)) => continue,
                    ours => ours?,
                };
                if own.digest(own.end())? != ours {
                    let words = format!(
                        "its history of kernel {kernel} is not that of the other sources; leave out \
                         whatever is of another cluster, or from before an earlier recovery"
                    );
                    return Err(RecoveryError::Source(name.clone(), words));
                }
            }
            Ok(())
        })
    }

    fn copy(&self, NodeId(number): NodeId, kernel: KernelId) -> &Copy {
        &self.copies[kernel.0 as usize][number as usize - 1]
    }
}

impl Origin for Sources {
    fn kernels(&self) -> u32 {
        self.copies.len() as u32
    }

    fn replicas(&self, kernel: KernelId) -> Vec<NodeId> {
        (1..=self.copies[kernel.0 as usize].len() as u64).map(NodeId).collect()
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        Ok(self.copy(node, kernel).inventory.clone())
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        let copy = self.copy(node, kernel);
        self.origins[copy.origin].1.file(copy.node, kernel, name)
    }
}

impl Origin for Only<'_> {
    fn kernels(&self) -> u32 {
        self.0.kernels()
    }

    fn replicas(&self, kernel: KernelId) -> Vec<NodeId> {
        let all = self.0.replicas(kernel).into_iter();
        all.filter(|&node| self.0.copy(node, kernel).origin == self.1).collect()
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        self.0.inventory(node, kernel)
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        self.0.file(node, kernel, name)
    }
}
