//! A leader makes its kernel's calls to the world outside.
//!
//! A call is handed to the driver once in each term: as its batch passes the gate, or, if an earlier leader left it
//! open, as soon as this one's first batch has. Its answer is logged only in that same term. So a call that was not
//! inherited and whose answer is committed was tried by one driver alone, which can therefore know that it never left.

use crank_kernel::{Fetch, Fetched, Input, KernelId};

use super::Replica;
use crate::Effect;
use crate::context::Context;

/// One call, for the driver to make until it has an answer or is told to stop.
#[derive(Debug, Clone)]
pub struct Outbound {
    /// Whose it is.
    pub kernel: KernelId,
    /// The leadership that wants it.
    pub term: u64,
    /// The call.
    pub fetch: Fetch,
    /// An earlier leader may have sent it already, if only from batches that are lost.
    pub is_inherited: bool,
}

impl Replica {
    /// Hands over calls that have passed the gate.
    pub(super) fn call_out(&mut self, cx: &mut Context, fetches: impl IntoIterator<Item = Fetch>) {
        let Some(lead) = self.role.lead_mut() else { return };
        for fetch in fetches {
            lead.has_called_out = true;
            let is_inherited = fetch.may_be_repeat || fetch.delivery.batch < lead.first;
            let call = Outbound { kernel: self.id, term: lead.term, fetch, is_inherited };
            cx.effects.push(Effect::CallOut(Box::new(call)));
        }
    }

    /// Takes over what was open at the start of a term. Later calls went out with their batches.
    pub(super) fn inherit_calls(&mut self, cx: &mut Context, open: Vec<Fetch>) {
        let Some(first) = self.role.lead().map(|lead| lead.first) else { return };
        self.call_out(cx, open.into_iter().filter(|fetch| fetch.opened < first));
    }

    /// Logs an answer. One that comes after its term is dropped: the next leader asks again, under the same key.
    pub fn take_fetched(&mut self, term: u64, fetched: Fetched) {
        if let Some(lead) = self.role.lead_mut().filter(|lead| lead.term == term) {
            lead.intake.push_sequel(Input::Fetched(Box::new(fetched)));
        }
    }
}
