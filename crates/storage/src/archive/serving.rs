//! Answering peers. Only what is kept is offered, and only what is intact is supplied.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_node::NodeId;

use super::download::WINDOW_CHUNKS;
use super::message::{Chunk, File, Message};
use super::{Archive, Remark, Result};
use crate::checkpoint::PieceId;

/// Long enough for the peer to check what it has already, or to wait out a silent donor.
const LEASE_TICKS: u64 = 30;

/// Keeps the pieces that were offered to a peer from being collected. Without it, a transfer that takes
/// longer than the time between two merges would never end.
pub(super) struct Lease {
    pub pieces: Vec<PieceId>,
    renewed_at: u64,
}

/// Holds transfers to [`supply_bytes_per_tick`](super::Tuning), give or take a window for each.
#[derive(Default)]
pub(super) struct Ration {
    spent_bytes: usize,
    /// What is wanted beyond that: the last piece and the last segment that each peer asked for.
    deferred: BTreeMap<(NodeId, bool), (File, u64)>,
}

impl Archive {
    pub(super) fn offer(&mut self, peer: NodeId, at_least: BatchIndex) {
        // Even with a damaged piece, since the peer may have that one or find it elsewhere.
        if self.kept.checkpoint.batch >= at_least.max(BatchIndex(1)) && self.erasure.is_none() {
            let lease = Lease { pieces: self.kept.pieces().collect(), renewed_at: self.ticks };
            self.leases.insert(peer, lease);
            self.handled.send(peer, &Message::Offer(Box::new(self.kept.clone())));
        }
    }

    pub(super) fn supply(&mut self, peer: NodeId, file: File, offset: u64) -> Result {
        if self.ration.spent_bytes < self.config.tuning.supply_bytes_per_tick {
            return self.send_window(peer, file, offset);
        }
        self.remark(Remark::Throttled(peer));
        self.ration.deferred.insert((peer, matches!(file, File::Piece(_))), (file, offset));
        Ok(())
    }

    /// All who waited are served, so that none takes this archive for dead.
    pub(super) fn renew_ration(&mut self) -> Result {
        let deferred = std::mem::take(&mut self.ration).deferred;
        deferred
            .into_iter()
            .try_for_each(|((peer, _), (file, at))| self.send_window(peer, file, at))
    }

    fn send_window(&mut self, peer: NodeId, file: File, offset: u64) -> Result {
        let found = match file {
            File::Piece(id) => {
                self.leases.entry(peer).and_modify(|lease| lease.renewed_at = self.ticks);
                self.read_piece(id)?
            }
            File::Segment(batch) if let Some(stretch) = self.history.stored().holding(batch) => {
                self.handled.send(peer, &Message::Stored(stretch));
                return Ok(());
            }
            File::Segment(batch) => match self.history.holding(batch) {
                // A forced recovery may have given up a later one.
                Some(span) if span.last <= self.kept.checkpoint.batch => {
                    self.read_segment(span)?.map(|(file, _)| file)
                }
                _ => None,
            },
        };
        let chunk_bytes = self.config.tuning.chunk_bytes;
        match found.filter(|bytes| offset < bytes.len() as u64) {
            Some(bytes) => window(&bytes, offset as usize, chunk_bytes).for_each(|chunk| {
                self.ration.spent_bytes += chunk.bytes.len();
                self.handled.send(peer, &Message::Supply { file, chunk });
            }),
            None => {
                let next = match file {
                    File::Piece(_) => None,
                    File::Segment(_) if self.erasure.is_some() => None,
                    File::Segment(batch) if batch > self.kept.checkpoint.batch => Some(batch),
                    File::Segment(batch) => self.history.resumes_after(batch),
                };
                let lost_before = self.mending.lost_before(file);
                self.handled.send(peer, &Message::Deny { file, next, lost_before });
            }
        }
        Ok(())
    }

    pub(super) fn expire_leases(&mut self) -> Result {
        let before = self.leases.len();
        self.leases.retain(|_, lease| self.ticks < lease.renewed_at + LEASE_TICKS);
        if self.leases.len() < before { self.collect_garbage() } else { Ok(()) }
    }
}

fn window(file: &Bytes, start: usize, chunk_bytes: usize) -> impl Iterator<Item = Chunk> {
    let end = file.len().min(start + WINDOW_CHUNKS * chunk_bytes);
    (start..end).step_by(chunk_bytes).map(move |offset| Chunk {
        offset: offset as u64,
        bytes: file.slice(offset..end.min(offset + chunk_bytes)),
        window_end: end as u64,
        file_bytes: file.len() as u64,
    })
}
