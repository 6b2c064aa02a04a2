//! From the records of a key, newest first, to the state of the last call that had it.
//!
//! A key is not used again while its call runs. But an operator may decide a stalled call's outcome at any later time, so a
//! decision need not be about the last call.

use crank_kernel::{Finished, KernelId, KeyDigest, RequestId};
use crank_node::excerpt::decode_request;

use crate::KeyState;
use crate::run::RequestRow;

pub struct KeySearch {
    kernel: KernelId,
    key: KeyDigest,
    /// Of those met so far, the one about the latest call.
    decision: Option<Finished>,
}

impl KeySearch {
    pub fn new(kernel: KernelId, key: KeyDigest) -> Self {
        Self { kernel, key, decision: None }
    }

    /// Takes the next older record, which may be another key's. Gives the answer once it is known.
    pub fn meet(&mut self, (batch, hash, record): RequestRow<'_>) -> Option<KeyState> {
        let (key, admitted, outcome, is_decision) =
            decode_request(record).filter(|(key, ..)| *key == self.key)?;
        let request = RequestId { kernel: self.kernel, batch: admitted, key };
        let finished = outcome.map(|outcome| Finished { request, batch, hash, outcome });
        if is_decision {
            let later = self.decision.take().filter(|it| it.request.batch >= admitted);
            self.decision = later.or(finished);
            return None;
        }
        let decision = self.decision.take().filter(|it| it.request == request);
        Some(decision.or(finished).map_or(KeyState::Running(request, hash), KeyState::Finished))
    }

    /// The answer if there is no older record: a call from before an upgrade has only its decision.
    pub fn finish(self) -> Option<KeyState> {
        self.decision.map(KeyState::Finished)
    }
}
