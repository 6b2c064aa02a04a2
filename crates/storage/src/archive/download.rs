//! Fetching one file, a window of chunks at a time, from whichever peer has it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use crank_node::NodeId;

use super::message::{Chunk, File, Message};
use super::{Handled, Remark};
use crate::packing::UNPACKED_BYTES_MAX;

/// How many chunks answer one request. Most files fit, and cost one round trip.
pub(super) const WINDOW_CHUNKS: usize = 8;

/// A peer that sends nothing new for this many ticks is passed over.
const PATIENCE_TICKS: u32 = 3;

/// No piece or segment is larger, whatever a peer says. Input that does not compress grows a little.
const FILE_BYTES_MAX: usize = UNPACKED_BYTES_MAX + UNPACKED_BYTES_MAX / 64;

pub(super) struct Download {
    file: File,
    /// Those still to try. The first is being asked.
    peers: VecDeque<NodeId>,
    /// Whether every peer that was passed over said that it has no intact copy.
    all_denied: bool,
    attempt: Attempt,
}

/// What has come from one peer. Another's copy of a segment need not be the same bytes.
#[derive(Default)]
struct Attempt {
    received: Vec<u8>,
    /// Chunks that overtook others, by offset. At most a window.
    early: BTreeMap<u64, Bytes>,
    silent_ticks: u32,
}

pub(super) enum Step {
    Waiting,
    /// The file, which `is_intact` accepted, and who sent it.
    Done(Bytes, NodeId),
    /// No peer supplied it.
    Failed {
        all_denied: bool,
    },
}

impl Download {
    /// Asks `first`, and then the other peers in turn.
    pub fn start(file: File, peers: &[NodeId], first: Option<NodeId>, out: &mut Handled) -> Self {
        let mut peers = VecDeque::from(peers.to_vec());
        peers.rotate_left(peers.iter().position(|&peer| Some(peer) == first).unwrap_or(0));
        let download = Self { file, peers, all_denied: true, attempt: Attempt::default() };
        download.ask(out);
        download
    }

    pub fn file(&self) -> File {
        self.file
    }

    pub fn receive(
        &mut self,
        peer: NodeId,
        file: File,
        chunk: Option<&Chunk>,
        is_intact: impl FnOnce(&[u8]) -> bool,
        out: &mut Handled,
    ) -> Step {
        if file != self.file || self.peers.front() != Some(&peer) {
            return Step::Waiting;
        }
        let Some(chunk) = chunk else { return self.pass_over(out) };
        if !self.attempt.add(chunk) {
            return Step::Waiting;
        }
        let received = self.attempt.received.len();
        if received as u64 >= chunk.file_bytes || received > FILE_BYTES_MAX {
            let bytes = Bytes::from(std::mem::take(&mut self.attempt.received));
            if is_intact(&bytes) {
                return Step::Done(bytes, peer);
            }
            out.remarks.push(Remark::Garbled(peer));
            self.all_denied = false;
            return self.pass_over(out);
        }
        if received as u64 >= chunk.window_end {
            self.ask(out);
        }
        Step::Waiting
    }

    pub fn tick(&mut self, out: &mut Handled) -> Step {
        self.attempt.silent_ticks += 1;
        match self.attempt.silent_ticks {
            // Part of a tick only: the answer may well be on its way.
            1 => {}
            ..=PATIENCE_TICKS => self.ask(out),
            _ => {
                out.remarks.extend(self.peers.front().copied().map(Remark::PeerSilent));
                self.all_denied = false;
                return self.pass_over(out);
            }
        }
        Step::Waiting
    }

    fn pass_over(&mut self, out: &mut Handled) -> Step {
        self.peers.pop_front();
        self.attempt = Attempt::default();
        self.ask(out);
        if self.peers.is_empty() {
            Step::Failed { all_denied: self.all_denied }
        } else {
            Step::Waiting
        }
    }

    fn ask(&self, out: &mut Handled) {
        if let Some(&peer) = self.peers.front() {
            let offset = self.attempt.received.len() as u64;
            out.send(peer, &Message::Want { file: self.file, offset });
        }
    }
}

impl Attempt {
    /// Says whether the received part grew.
    fn add(&mut self, chunk: &Chunk) -> bool {
        let before = self.received.len();
        if chunk.offset >= before as u64 {
            self.early.insert(chunk.offset, chunk.bytes.clone());
        }
        while let Some(bytes) = self.early.remove(&(self.received.len() as u64)) {
            self.received.extend_from_slice(&bytes);
        }
        if self.early.len() > WINDOW_CHUNKS {
            self.early.pop_last();
        }
        let grew = self.received.len() > before;
        if grew {
            self.silent_ticks = 0;
        }
        grew
    }
}
