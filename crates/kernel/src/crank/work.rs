//! What the cranks of one batch have in common.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;

use crate::actors::Journal;
use crate::admission::floods::Floods;
use crate::admission::keys::{Claim, Owners};
use crate::api::origin::Account;
use crate::api::rules::SMALL_OUTCOME_BYTES;
use crate::checkpoint::chain::Chain;
use crate::crank::steps::Running;
use crate::messages::message::{Message, Verdict};
use crate::messages::needs::Needs;
use crate::messages::txn::TxnId;
use crate::tasks::effects::Effects;
use crate::tasks::live::LiveTasks;
use crate::txn::scope::Scope;
use crate::{Admissions, Batch, EventLog, Fetch, KeyDigest, Memory, Notice, Outcome};

/// A buffer that a large crank has stretched beyond this is not kept.
const KEPT_BYTES_MAX: usize = 512 << 10;

thread_local! {
    /// A thread takes turns among many kernels, so buffers that each kept for itself would always be cold.
    static SPARE: Cell<Option<Box<Work>>> = const { Cell::new(None) };
}

/// What the batch under way has produced, and the buffers that its cranks share.
#[derive(Default)]
pub(crate) struct Work {
    /// Those of the requests that are still to be taken in.
    pub claims: VecDeque<Claim>,
    pub owners: Owners,
    pub needs: Needs,
    pub seed: u64,
    pub memory: Memory,
    pub chain: Chain,
    pub notices: Vec<Notice>,
    /// The last small result. Most requests of a batch have the same, and share it.
    result: Bytes,
    pub admitted: Admissions,
    pub rolled_back: Vec<KeyDigest>,
    pub events: EventLog,
    pub fetches: Vec<Fetch>,
    /// What operators' remedies have sent, each with its incident's number.
    pub remedies: Vec<(u64, Message)>,
    /// The vats whose messages a cancel has set aside, and which get them back after this turn.
    pub returning: Vec<crank_abi::VatId>,
    /// The transactions whose flushes the inputs have ended.
    pub flushed: Vec<TxnId>,
    pub effects: Effects,
    pub scope: Scope,
    /// Kept only during a step, and while steps matter.
    pub step: Option<Box<Running>>,
    pub live: LiveTasks,
    /// For what guests are told as they start. Each run takes one, and gives it back.
    pub entries: Vec<Vec<u8>>,
    pub scratch: Vec<u8>,
    /// The actors have it while the batch runs.
    pub journal: Journal,
    pub deliveries: u64,
    pub fuel_used: u64,
    pub floods: Floods,
    /// The request for which the crank under way has run a handler or a view.
    pub account: Account,
}

impl Work {
    pub fn begin(batch: &Batch) -> Box<Self> {
        let mut work = SPARE.take().unwrap_or_default();
        (work.seed, work.memory) = (batch.seed, batch.memory);
        work
    }

    /// What a client is told of a verdict.
    #[inline]
    pub fn outcome(&mut self, verdict: Verdict<'_>) -> Outcome {
        match verdict {
            Verdict::Returned { result, .. } if result.len() <= SMALL_OUTCOME_BYTES => {
                if self.result != result {
                    self.result = Bytes::copy_from_slice(result);
                }
                Outcome::Returned(self.result.clone())
            }
            verdict => verdict.into(),
        }
    }

    /// Leaves nothing of this batch but room, for the next on this thread. One that ends in a fault leaves none.
    pub fn end(mut self: Box<Self>) {
        let Self {
            claims,
            owners: _,
            needs,
            seed: _,
            memory: _,
            chain: _,
            notices,
            result,
            admitted,
            rolled_back: _,
            returning: _,
            flushed: _,
            events,
            fetches,
            remedies,
            effects,
            scope: _,
            step: _,
            live,
            entries,
            scratch,
            journal,
            deliveries,
            fuel_used,
            floods,
            account,
        } = &mut *self;
        let left = claims.len() + notices.len() + events.len() + fetches.len();
        assert!(
            left == 0 && live.is_empty(),
            "a batch takes all its inputs, and gives all its outputs"
        );
        needs.clear();
        admitted.clear();
        remedies.clear();
        effects.clear();
        floods.clear();
        (*result, *deliveries, *fuel_used, *account) = Default::default();
        let bytes = entries.iter().map(Vec::capacity).sum::<usize>()
            + notices.capacity() * size_of::<Notice>()
            + admitted.room_bytes()
            + scratch.capacity()
            + journal.room_bytes()
            + effects.room_bytes()
            + events.room_bytes();
        if bytes <= KEPT_BYTES_MAX {
            SPARE.set(Some(self));
        }
    }
}
