//! The members that tie an answer, good or bad, to a batch.

use std::io::Write;

use crank_kernel::{BatchIndex, Hash, KernelId, RequestId};

use crank_json::write_integer;

/// Where in the history an answer comes from.
#[derive(Debug)]
pub struct Receipt {
    pub request: Option<RequestId>,
    pub kernel: KernelId,
    pub batch: BatchIndex,
    pub hash: Option<Hash>,
    /// For a combined read: every kernel that was read, and the batch that it reflects of each.
    pub batches: Vec<(KernelId, BatchIndex)>,
}

impl Receipt {
    /// Appends its members of a JSON object.
    pub fn write_members(&self, out: &mut Vec<u8>) {
        if let Some(request) = self.request {
            let _ = write!(out, "\"request\":\"{request}\",");
        }
        out.extend_from_slice(b"\"kernel\":");
        write_integer(out, self.kernel.0);
        out.extend_from_slice(b",\"batch\":");
        write_integer(out, self.batch.0);
        if let Some(hash) = self.hash {
            let _ = write!(out, ",\"hash\":\"{hash}\"");
        }
        for (place, (kernel, batch)) in self.batches.iter().enumerate() {
            out.extend_from_slice(if place == 0 { b",\"batches\":[" } else { b"," });
            out.extend_from_slice(b"{\"kernel\":");
            write_integer(out, kernel.0);
            out.extend_from_slice(b",\"batch\":");
            write_integer(out, batch.0);
            out.extend_from_slice(if place + 1 == self.batches.len() { b"}]" } else { b"}" });
        }
    }
}
