//! Where [calls to the outside](crate::outside::fetch) leave a crank, and where their answers come in.

use crank_abi::{Failure, FailureKind, HttpAnswer, HttpRequest};

use crate::api::origin::Account;
use crate::api::rules::SMALL_REQUEST_BYTES;
use crate::checkpoint::chain::Link;
use crate::collections::encoding::Word;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::message::{Body, Handover, Lane, Letter, Message, Sender, Verdict, Waiter};
use crate::outside::fetch::{Open, store_call};
use crate::state::State;
use crate::tasks::overdue::Overdue;
use crate::tasks::task::{Phase, Task};
use crate::tasks::undo::hand_over_grace;
use crate::{Fault, Fetch, Fetched, Source, Time};

impl Crank<'_> {
    /// Takes a call of a crank that is being committed.
    pub fn open_fetch(
        &mut self,
        mut fetch: Fetch,
        waiter: Waiter,
        task: &Task,
    ) -> Result<(), Fault> {
        fetch.may_be_repeat = task.origin.mark != self.state.restores.mark;
        fetch.key = self.state.fetches.unused(fetch.key);
        if let Some(log) = &mut self.state.handler_log {
            log.entries.fetches.push((task.origin.account.tag(), fetch.clone()));
        }
        fetch.delay_ms = task.undos.overdue().delay_ms(&fetch, self.state.head.time);
        let call = store_call(&mut self.work.scratch, (&fetch, self.vat, waiter));
        self.work.chain.add(Link::Message, &(self.vat, Word(call.checksum())));
        if let Some(request) = self.request_to_withhold(&fetch, task) {
            return self.withhold(task, (fetch, call), &request);
        }
        let (origin, fetches) = (task.origin, &self.state.fetches);
        if fetches.may_open(origin, &call) || fetches.has_spare_room_for(&call) {
            self.observe(|trace| trace.fetches.push(fetch.clone()));
            fetch.requester = crate::Requester::of(origin);
            self.state.fetches.open(fetch, call, &mut self.work.fetches);
            return Ok(());
        }
        let is_new = matches!((&task.phase, task.start.lane.from), (Phase::New, Sender::Client(_)));
        if is_new && !fetch.may_be_repeat && !task.undos.has_effects() && task.calls.len() == 1 {
            let words = "not sent: this kernel has too many calls to the outside under way";
            let failure = Failure::new(FailureKind::Unsent, words);
            let refusal = self.alarm(Body::Reply(waiter, Verdict::Failed(failure)));
            return self.post(refusal);
        }
        self.observe(|trace| trace.fetches.push(fetch));
        let size = self.state.held_for(origin).request.max(SMALL_REQUEST_BYTES).ilog2();
        let number = self.state.head.next_number();
        self.state.fetches.line_up((origin, call), size, number);
        self.state.fetches.open_waiting(self.id.batch, &mut self.work.fetches)
    }
}

impl State {
    /// Sends an answer on to its task, unless another came first.
    pub fn take_fetched(&mut self, fetched: &Fetched, work: &mut Work) -> Result<(), Fault> {
        let call = match self.fetches.close(fetched.key)? {
            Some(call) => call,
            // A recovery gives the answer that the first run has had.
            None => {
                let Some(incident) = self.fetches.withheld_under(fetched.key)? else {
                    return Ok(());
                };
                self.incidents.set(crate::admin::incident::Kind::Stalled, incident, None);
                self.fetches.close_withheld(incident)?
            }
        };
        let undos = grace_after(&call.0, fetched).map(|grace_ms| {
            let until = Time(self.head.time.0 + u64::from(grace_ms));
            hand_over_grace(grace_ms, Overdue::new(&call.0, until))
        });
        let undos = undos.unwrap_or_default();
        let handover = match fetched.effects {
            true => Handover { undos: &undos, ..Handover::MARKED },
            false => Handover::default(),
        };
        self.answer_fetch(call, (&fetched.answer, handover), work);
        self.fetches.open_waiting(self.head.batch, &mut work.fetches)
    }

    pub fn answer_fetch(
        &mut self,
        (fetch, vat, waiter): Open,
        (result, handover): (&[u8], Handover<'_>),
        work: &mut Work,
    ) {
        let account = Account::default();
        let verdict = Verdict::Returned { result, handover, account };
        let letter =
            Letter { source: Source::Delivery(fetch.delivery), body: Body::Reply(waiter, verdict) };
        let lane = Lane { to: vat, from: Sender::Clock };
        self.mail.post(Message::new(lane, &letter, &mut work.scratch));
    }
}

/// How long the undos of a call's request must wait, if it has timed out.
fn grace_after(fetch: &Fetch, Fetched { answer, .. }: &Fetched) -> Option<u16> {
    let HttpAnswer::Failure(failure) = serde_cbor_2::from_slice(answer).ok()? else { return None };
    let HttpRequest { timeout_ms, .. } = serde_cbor_2::from_slice(&fetch.request).ok()?;
    (failure.kind == FailureKind::Timeout).then(|| Fetch::grace_ms(timeout_ms))
}
