//! What a packet says beside its messages.

use crate::Release;
use crate::limits::Limits;
use crate::message::Message;
use crate::roll_call::Roll;

/// What a peer tells of itself.
#[derive(Default)]
pub(crate) struct News {
    pub has_lost_batches: bool,
    /// Its messages from those batches that still wait here.
    pub orphans: Vec<Message>,
    pub rolls: Vec<Roll>,
    /// The packet's own messages, with their numbers, if they were asked for.
    pub messages: Vec<(u64, Message)>,
    pub limits: Option<Limits>,
    pub releases: Vec<(String, Release)>,
}
