//! The members that tie an answer, good or bad, to a batch.

use crank_kernel::{BatchIndex, Hash, KernelId, RequestId};

use crank_json::{write_hex, write_integer};

/// Where in the history an answer comes from.
#[derive(Debug, Clone)]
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
        // As the ids print themselves, but without the cost of a formatter.
        if let Some(RequestId { kernel, batch, key }) = self.request {
            out.extend_from_slice(b"\"request\":\"");
            write_integer(out, kernel.0);
            out.push(b'-');
            write_integer(out, batch.0);
            out.push(b'-');
            write_hex(out, &key.0);
            out.extend_from_slice(b"\",");
        }
        out.extend_from_slice(b"\"kernel\":");
        write_integer(out, self.kernel.0);
        out.extend_from_slice(b",\"batch\":");
        write_integer(out, self.batch.0);
        if let Some(hash) = self.hash {
            out.extend_from_slice(b",\"hash\":\"");
            write_hex(out, &hash.0);
            out.push(b'"');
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
