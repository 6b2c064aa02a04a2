//! What lost batches may have gone on with, and what becomes of it.
//!
//! They can have moved work that was queued, or that waited for an alarm which is now due, for the outside, or for a reply
//! that a peer has sent, and run what a peer sends again. They can then have answered its callers, and so on. Nothing else is in doubt.
//!
//! If a peer has a [trace](crate::streams::evidence) of such a request from them, it is [written off](crate::recovery::write_off). Otherwise all
//! that they did with it is gone, so it goes on. But their calls to the outside and their answers to clients leave no trace on
//! any kernel. So the request is also listed, once, if it calls the outside, if it ends with effects though they may have answered
//! it, or if it goes on by an event that they may have seen otherwise. That is so even without a gap, since batches may be
//! lost that no peer has heard from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crank_abi::{CallId, Failure, FailureKind};

use crate::api::id::{InVat, TaskId};
use crate::api::origin::Account;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::message::{Body, Handle, Manner, Message, Verdict, Waiter};
use crate::state::State;
use crate::streams::evidence::{Evidence, Sign};
use crate::tasks::task::{OpenCall, Past, Phase, Purpose, Task, Wait};
use crate::{Fault, Incident, KernelId, Time};

/// How often the requests that have no more work here are forgotten.
const BATCHES_PER_SWEEP: u64 = 1024;
/// How the incident of a request in doubt begins.
pub(crate) const GOES_ON: &str = "this goes on";

/// All that lost batches may have moved by some time.
#[derive(Default)]
struct Reach {
    /// The requests, each with the calls of it that they may have answered.
    requests: BTreeMap<Account, Vec<Handle>>,
    calls: BTreeMap<InVat<TaskId>, BTreeMap<CallId, Past>>,
}

impl State {
    /// Marks what lost batches may have moved, and gives the requests of it that they may have passed on to a peer.
    pub fn doubt(&mut self, evidence: &Evidence) -> Result<BTreeSet<Account>, Fault> {
        let now = self.head.time;
        let Reach { requests, calls } = self.reach(evidence, now)?;
        let mut passed_on = BTreeSet::new();
        if let Some(until) = evidence.unnamed_until {
            passed_on.extend(self.requests_in_reach(evidence, until.min(now))?.into_keys());
        }
        for (account, handles) in requests {
            if evidence.has_trace_of(account, &handles) {
                passed_on.insert(account);
            }
            let has_client = handles.iter().any(|it| self.is_own_clients(*it));
            let doubt = self.eras.doubts.entry(account).or_default();
            doubt.is_passed_on |= passed_on.contains(&account);
            doubt.may_be_answered |= has_client;
            doubt.is_listed = false;
        }
        for (id, pasts) in calls {
            let mut task = self.tasks.remove(&id).expect("it was reached");
            Arc::make_mut(&mut task).mark(&pasts);
            self.tasks.insert(task);
        }
        Ok(passed_on)
    }

    /// Doubts the requests in those of a peer's messages that it had sent before its tally.
    #[cold]
    pub fn doubt_repeats(
        &mut self,
        peer: KernelId,
        messages: &[(u64, Message)],
    ) -> Result<(), Fault> {
        let last = self.eras.unacknowledged[&peer];
        for (_, message) in messages.iter().filter(|(number, _)| *number <= last) {
            let Body::Start(start) = message.open()?.body else { continue };
            let has_client = matches!(start.manner, Manner::Call(it) if self.is_own_clients(it));
            self.eras.doubts.entry(start.origin.account).or_default().may_be_answered |= has_client;
            if self.repeats_need_consent() {
                self.traces.note([Sign::of_request(start.origin.account)], self.head.time);
            }
        }
        if self.mail.streams.received(peer) >= Some(last) {
            self.eras.unacknowledged.remove(&peer);
        }
        Ok(())
    }

    /// Does for the messages in the outboxes what is done for those that are sent from now on.
    pub fn list_outboxes_in_doubt(&mut self, work: &mut Work) -> Result<(), Fault> {
        let is_for_peer = |it: &&Message| self.mail.slots.owner(it.lane.to) != self.id;
        for message in Vec::from_iter(self.mail.waiting().filter(is_for_peer).cloned()) {
            self.crank_without_guest(self.own_end_of(&message), work)
                .list_message_in_doubt(&message)?;
        }
        Ok(())
    }

    fn is_own_clients(&self, handle: Handle) -> bool {
        matches!(handle.waiter, Waiter::Client(_)) && self.mail.slots.owner(handle.vat) == self.id
    }

    /// The requests that lost batches may have moved by some time, each with the calls of it that they may have answered.
    pub fn requests_in_reach(
        &self,
        evidence: &Evidence,
        until: Time,
    ) -> Result<BTreeMap<Account, Vec<Handle>>, Fault> {
        Ok(self.reach(evidence, until)?.requests)
    }

    fn reach(&self, evidence: &Evidence, until: Time) -> Result<Reach, Fault> {
        let mut reach = Reach::default();
        let ended = |it: Handle| (it, Past { may_have_ended: true, ..Past::default() });
        let timed_out = Past { may_have_timed_out: true, ..Past::default() };
        let mut events = Vec::new();
        let overdue =
            self.alarms.range(..).take_while(|(InVat(due, _), _)| due.0 <= until).map(|it| it.1);
        for message in self.mail.waiting().chain(overdue).chain(&evidence.displaced) {
            let vat = message.lane.to;
            match message.open()?.body {
                Body::Start(start) => {
                    let handles = reach.requests.entry(start.origin.account).or_default();
                    let handle = match start.manner {
                        Manner::Call(handle) => handle,
                        Manner::Request(_, claim, _) => {
                            Handle { vat, waiter: Waiter::Client(claim.digest) }
                        }
                        _ => continue,
                    };
                    handles.push(handle);
                    events.push(ended(handle));
                }
                Body::Reply(waiter, _) => events.push(ended(Handle { vat, waiter })),
                Body::Wake(task, call) => events
                    .push((Handle { vat, waiter: Waiter::Task(task, call.into()) }, timed_out)),
                Body::Cancel(_) => {}
            }
        }
        for (InVat(task, vat), call) in self.cancels.kept_back() {
            events.push((Handle { vat, waiter: Waiter::Task(task, call.into()) }, timed_out));
        }
        for handle in self.fetches.handles()? {
            events.extend([ended(handle), (handle, timed_out)]);
        }
        for (_, task) in self.tasks.sorted() {
            let handles = task.waiters().map(|waiter| Handle { vat: task.start.lane.to, waiter });
            events.extend(handles.filter(|it| evidence.may_have_answered(*it)).map(ended));
            // A cancel ends any wait. Almost anything may have ended one for the escrow or for a condition.
            let may_be_cancelled = self.repeats_need_consent()
                && matches!(task.phase, Phase::Waiting { .. })
                && evidence.has_undo_of(task.origin.account);
            for call in task.calls.iter().filter(|it| {
                may_be_cancelled || it.is_ended_by_escrow() || it.purpose == Purpose::Condition
            }) {
                let waiter = Waiter::Task(task.id, call.name());
                events.push((Handle { vat: task.start.lane.to, waiter }, timed_out));
            }
        }

        while let Some((Handle { vat, waiter }, more)) = events.pop() {
            let Waiter::Task(id, call) = waiter else { continue };
            let (id, call) = (InVat(id, vat), call.id);
            let task = self.tasks.get(&id);
            let Some(task) = task.filter(|task| task.find_call(call).is_some()) else { continue };
            if !reach.calls.contains_key(&id) {
                reach.requests.entry(task.origin.account).or_default().extend(task.owed());
                events.extend(task.owed().map(ended));
            }
            reach.calls.entry(id).or_default().entry(call).or_default().add(more);
        }
        Ok(reach)
    }

    pub fn drop_spare_doubts(&mut self) -> Result<(), Fault> {
        if self.eras.doubts.is_empty() || !self.head.batch.0.is_multiple_of(BATCHES_PER_SWEEP) {
            return Ok(());
        }
        let mut busy = BTreeSet::new();
        for message in self.mail.waiting() {
            if let Body::Start(start) = message.open()?.body {
                busy.insert(start.origin.account);
            }
        }
        let is_spare =
            |it: &&Account| !busy.contains(*it) && self.held_for((**it).into()).request == 0;
        for account in Vec::from_iter(self.eras.doubts.keys().filter(is_spare).copied()) {
            self.eras.doubts.remove(&account);
        }
        Ok(())
    }
}

impl Task {
    /// Marks the calls whose ends would have had it run its handler or send its undos.
    fn mark(&mut self, pasts: &BTreeMap<CallId, Past>) {
        let is_draining = matches!(self.phase, Phase::Draining(_));
        for call in self.calls.iter_mut().filter(|call| is_draining || call.wait.is_awaited()) {
            call.past.add(pasts.get(&call.id).copied().unwrap_or_default());
        }
    }

    pub fn may_have_had_the_end_of(&self, call: CallId) -> bool {
        self.find_call(call).is_some_and(|place| self.calls[place].past.may_have_ended)
    }

    /// Whether lost batches may have had a reply before the alarm that now rings for the call at this place.
    pub fn may_have_had_a_reply_instead(&mut self, place: usize) -> bool {
        self.calls[place].past.may_have_timed_out = false;
        self.calls.iter().any(|call| call.past.may_have_ended)
    }

    /// Whether lost batches may have had another end of a call that has just ended, or events in an order that matters.
    pub fn may_have_gone_on_otherwise(&self, ended: OpenCall, verdict: &Verdict<'_>) -> bool {
        let has_stalled = matches!(verdict, Verdict::Stalled(_));
        if ended.past.may_have_timed_out || (ended.past.may_have_ended && has_stalled) {
            return true;
        }
        let is_marked = |it: &OpenCall| it.past.may_have_ended || it.past.may_have_timed_out;
        let mut awaited = self.calls.iter().filter(|call| call.wait.is_awaited());
        ended.wait == Wait::Reply
            && awaited.clone().any(is_marked)
            && awaited.any(|call| call.party != ended.party)
    }
}

impl Crank<'_> {
    /// Deals with a task that is about to go on in a way that lost batches may not have. Says whether it was given up.
    #[cold]
    pub fn stop_or_list(&mut self, task: &mut Task) -> Result<bool, Fault> {
        let is_passed_on =
            self.state.eras.doubts.get(&task.origin.account).is_some_and(|it| it.is_passed_on);
        match is_passed_on {
            true => self.give_up(task)?,
            false => self
                .list_doubt(task, "it has gone on by an event that they may have seen otherwise")?,
        }
        Ok(is_passed_on)
    }

    pub fn list_call_in_doubt(&mut self, task: &Task) -> Result<(), Fault> {
        self.list_doubt(task, "it has called the outside since")
    }

    /// Lists a request that has had effects, or may yet, as this task answers it or leaves that to another.
    #[cold]
    pub fn list_answer_in_doubt(&mut self, task: &Task) -> Result<(), Fault> {
        if self.state.eras.doubts.get(&task.origin.account).is_some_and(|it| it.may_be_answered)
            && task.handle.is_some_and(|handle| self.state.is_own_clients(handle))
        {
            self.list_doubt(task, "its client may have had another answer from them")?;
        }
        Ok(())
    }

    /// Lists a request as it is passed on, if a peer has lost batches too. Neither end would know of a first time.
    #[cold]
    pub fn list_message_in_doubt(&mut self, message: &Message) -> Result<(), Fault> {
        if self.state.eras.has_lost_with_a_peer()
            && self.state.mail.slots.owner(message.lane.to) != self.state.id
            && let Body::Start(start) = message.open()?.body
            && !start.is_between_parts()
        {
            let task = Task::new(TaskId(0), message.clone(), &start, None);
            self.list_doubt(
                &task,
                "another kernel may have called the outside for it in batches that it has lost",
            )?;
        }
        Ok(())
    }

    /// Makes an incident that only asks an operator to look, and has no part in how the task ends.
    fn list_doubt(&mut self, task: &Task, why: &str) -> Result<(), Fault> {
        let account = task.origin.account;
        if self.state.eras.doubts.get(&account).is_none_or(|doubt| doubt.is_listed) {
            return Ok(());
        }
        self.state.eras.doubts.entry(account).or_default().is_listed = true;
        let words = format!(
            "{GOES_ON}, but lost batches may have run it too, and {why}; \
             if it can call the outside, look there for what they did"
        );
        let incident = self.incident_for_attention(task, words)?;
        self.state.incidents.add_stalled(incident);
        Ok(())
    }

    /// An incident about a task that goes on, and so keeps its request, holds and undos.
    pub fn incident_for_attention(
        &mut self,
        task: &Task,
        words: String,
    ) -> Result<Incident, Fault> {
        let incident = self.incident(Some(task), Failure::new(FailureKind::Stalled, words))?;
        let (request, holds, undos, failed_undos, undos_written_for) = Default::default();
        let bare = Incident { request, holds, undos, failed_undos, undos_written_for, ..incident };
        // It must not take the room that the request has for its tasks.
        Ok(Incident { origin: task.origin.account.apart().into(), ..bare })
    }
}
