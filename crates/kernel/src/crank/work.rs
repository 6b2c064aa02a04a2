//! What the cranks of one batch have in common.

use crate::admission::floods::Floods;
use crate::admission::keys::Claim;
use crate::api::origin::Account;
use crate::checkpoint::chain::Chain;
use crate::crank::effects::Effects;
use crate::crank::live::LiveTasks;
use crate::crank::lookahead::Needs;
use crate::queue::message::Message;
use crate::{Event, Fetch, Memory, Notice, Packet};

/// What the batch under way has produced, and the buffers that its cranks share.
pub(crate) struct Work {
    /// Those of the requests that are still to be taken in.
    pub claims: std::vec::IntoIter<Claim>,
    pub needs: Needs,
    pub seed: u64,
    pub memory: Memory,
    pub chain: Chain,
    pub notices: Vec<Notice>,
    pub events: Vec<Event>,
    pub fetches: Vec<Fetch>,
    /// Packets that were made before the end of the batch.
    pub packets: Vec<Packet>,
    /// What operators' remedies have sent, each with its incident's number.
    pub remedies: Vec<(u64, Message)>,
    pub effects: Effects,
    pub live: LiveTasks,
    pub entry: Vec<u8>,
    pub scratch: Vec<u8>,
    pub deliveries: u64,
    pub fuel_used: u64,
    pub floods: Floods,
    /// The request for which the crank under way has run a handler or a view.
    pub account: Account,
}
