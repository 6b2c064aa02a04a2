//! Where an actor's end falls among the batches of another kernel.
//!
//! An event and its recipient's [end](crate::Event::is_end) may be published on different kernels, whose clocks may differ. So a
//! kernel tells all others of each batch with an end, and each answers with its own time. If that lies between the end and the
//! answer's arrival, the two clocks agree as far as anybody can tell, and readers go by them. If not, the kernel publishes the answer
//! as a hidden event, and readers take the batch that has heard of the end for the border. Nobody waits for an answer but those readers.

use serde::{Deserialize, Serialize};

use crate::collections::encoding::decode;
use crate::{ActorId, BatchIndex, KernelId, Time};

/// The batch in which one kernel has heard of the ends in a batch of another. Each has its time in feeds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Border {
    /// The batch with the ends.
    pub ended: (Time, BatchIndex),
    /// The first of the other kernel whose events follow them.
    pub heard: (Time, BatchIndex),
}

impl Border {
    /// A kernel publishes its borders with a peer as ends of this name. No actor has an empty type.
    pub fn name(peer: KernelId) -> ActorId {
        ActorId::new("", peer.to_string())
    }

    /// The one in the data of such an end.
    pub fn decode(data: &[u8]) -> Option<Self> {
        decode(data)
    }
}
