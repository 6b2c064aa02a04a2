//! What a packet says beside its messages.

use crate::Release;
use crate::admission::limits::{Culprits, Limits};
use crate::messages::message::Message;
use crate::streams::loss::{Loss, Roll};

/// What a peer tells of itself.
#[derive(Default)]
pub(crate) struct News {
    /// Each time that it has lost batches, with its messages that still wait here.
    pub losses: Vec<(Loss, Vec<Message>)>,
    pub rolls: Vec<Roll>,
    /// The packet's own messages, with their numbers, if they were asked for.
    pub messages: Vec<(u64, Message)>,
    pub limits: Option<Limits>,
    pub ceiling: Option<Culprits>,
    pub releases: Vec<(String, Release)>,
}
