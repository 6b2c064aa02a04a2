//! After a loss, nothing that may have happened happens again, unless an operator says so.
//!
//! No kernel can know that a second run goes as the first did, since the state and the time differ. So the rule goes by
//! *request*, and not by what a message says. A request that lost batches may have touched can come back in four ways:
//!
//! - **Its client repeats the key.** That is refused if a peer has a [trace](crate::streams::traces) of the request.
//!   Otherwise the request runs, but in doubt.
//! - **It sends a peer a message.** While the peer lists any that lost batches sent for the request, it
//!   [answers an exact repeat and stalls every other](crate::recovery::lost_work).
//! - **It calls the outside.** That is [withheld](crate::recovery::withheld_calls).
//! - **An operator repairs it.** That needs consent, which then travels with all that the repair causes.

use crate::admin::incident::Kind;
use crate::admission::keys::Claim;
use crate::api::origin::{Account, Origin};
use crate::messages::message::{Message, Start};
use crate::parts::wire;
use crate::state::State;
use crate::streams::era::{Mark, Withholding};
use crate::streams::evidence::Sign;
use crate::{Code, Incident, Problem, Time, delay_max_ms, escrow};

/// A UUIDv7 that is dated so far beyond the kernel's time comes from a fast clock.
const FAST_CLOCK_MS: u64 = 10_000;

impl State {
    /// Whether this rule is in force. Under earlier ones, each kind of repeat was matched by itself.
    pub fn repeats_need_consent(&self) -> bool {
        self.head.rules().is_ok_and(|rules| rules.repeats_need_consent)
    }

    /// Why a request under an unknown key must be refused, if lost batches may have passed it on to another kernel.
    pub fn refusal_for_lost_key(&self, account: Account, claim: Claim) -> Option<Problem> {
        if self.eras.recoveries.is_empty() || !self.repeats_need_consent() {
            return None;
        }
        // A peer may have forgotten its trace.
        let is_fast = |made: Time| {
            made.0 > self.head.time.0 + FAST_CLOCK_MS
                && self.may_be_from_before(self.eras.keys_lost_until, claim)
        };
        let detail = if self
            .traces
            .of_request(account)
            .is_some_and(|it| self.may_be_from_before(it, claim))
        {
            "this key was used in batches that are lost, and what its request did on other kernels \
             may stand; read the state of all that it touches before sending it again under a new key"
        } else if claim.made.is_some_and(is_fast) {
            "this UUIDv7 key comes from a fast clock, so it may have been used in batches that are \
             lost; set the client's clock, and read the state of all that the request touches"
        } else {
            return None;
        };
        Some(Problem::new(Code::KeyExpired, detail))
    }

    /// Whether a request under an unknown key may have called the outside in lost batches, as far as an operator has not ruled that out.
    pub fn may_have_lost_key(&self, claim: Claim) -> bool {
        self.eras.withholding != Withholding::Off
            && self.repeats_need_consent()
            && self.eras.last_own_loss().is_some_and(|loss| self.may_be_from_before(loss, claim))
    }

    /// Whether a key may have been in use by some time. One without a date may be repeated for a whole window.
    fn may_be_from_before(&self, time: Time, claim: Claim) -> bool {
        match claim.made {
            Some(made) => !self.keys.is_too_far_ahead(made, time),
            None => self.may_get_keys_from_before(time),
        }
    }

    /// Whether a key that was used by some time may still be repeated.
    pub fn may_get_keys_from_before(&self, time: Time) -> bool {
        let window_ms = self.keys.window_ms();
        self.head.time.0.saturating_sub(time.0) <= window_ms.saturating_add(delay_max_ms(window_ms))
    }

    /// The mark of a message from a kernel that was reopened, which tells its receiver what only this kernel knows.
    #[cold]
    pub fn mark_after_reopening(&self, Origin { account, mark, .. }: Origin) -> u32 {
        let eras = &self.eras;
        if self.traces.has_undo_of(account) && mark != eras.mark_for(Mark::Accepted) {
            eras.mark_for(Mark::Undone)
        } else if eras.doubts.contains_key(&account)
            && eras.has_lost_with_a_peer()
            && !self.has_consent(mark)
        {
            // Its receiver may have called the outside for it in lost batches, and would not know.
            !eras.mark
        } else {
            mark
        }
    }

    /// Whether an operator has accepted that work with this mark may repeat calls to the outside.
    pub fn has_consent(&self, mark: u32) -> bool {
        self.repeats_need_consent()
            && [Mark::Retraced, Mark::Accepted].iter().any(|it| self.eras.mark_for(*it) == mark)
    }

    /// Whether an operator has accepted that work with this mark may repeat whatever lost batches did.
    pub fn may_repeat_anything(&self, mark: u32) -> bool {
        self.repeats_need_consent() && mark == self.eras.mark_for(Mark::Accepted)
    }

    /// Whether this kernel's lost batches sent something for a request. Only the receivers list that, so a branch here must not stand in for one.
    pub fn may_repeat_lost_sends(&self, Origin { account, mark, .. }: Origin) -> bool {
        !self.eras.recoveries.is_empty()
            && self.repeats_need_consent()
            && !self.may_repeat_anything(mark)
            && self.traces.of_request(account).is_some()
    }

    /// The open incident of the lost message that this one repeats, or else of any that its kernel has lost of its request.
    pub fn lost_message_like(&self, message: &Message, start: &Start<'_>) -> Option<Incident> {
        let from = message.lane.from.kernel(self.mail.slots)?;
        if start.manner.is_timer() || changes_no_amount(start) {
            return None;
        }
        let is_theirs = |it: &&Incident| it.first_run.as_ref().is_some_and(|it| it.kernel == from);
        let same = Some(start.lineage)..=Some(start.lineage);
        let exact = self.incidents.first_runs(start.origin, message.lane.to, same).find(is_theirs);
        let is_accepted = self.may_repeat_anything(start.origin.mark);
        let mut others = self.incidents.first_runs_of_request(start.origin.account);
        if is_accepted { exact } else { exact.or_else(|| others.find(is_theirs)) }.cloned()
    }

    /// Whether lost batches may have touched an incident's request, so that any repair may repeat what they did.
    pub fn repair_may_repeat(&self, kind: Kind, incident: &Incident) -> bool {
        let (eras, origin) = (&self.eras, incident.origin);
        let recovery = eras.recoveries.last();
        // Whatever a loss cuts short ends as stalled, in any words, on any kernel and at any later time.
        (kind == Kind::Stalled && (recovery.is_some() || !eras.peers.is_empty()))
            || recovery.is_some_and(|it| incident.time <= it.time)
            || self.traces.of_request(origin.account).is_some()
            || eras.repeated.contains(&Sign::of_request(origin.account))
            || origin.mark != eras.mark
    }
}

/// The escrow's recovery accounts for what parts tell each other. A vote or a release is harmless twice, and must get through.
fn changes_no_amount(start: &Start<'_>) -> bool {
    use escrow::Message::{EndHold, Vote};
    start.is_between_parts()
        || start.is_escrows()
            && matches!(
                wire::read(start.envelope.argument),
                Some(Vote { .. } | EndHold { commits: false, .. })
            )
}
