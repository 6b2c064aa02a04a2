//! What becomes of work that lost batches may have passed on to other kernels already.
//!
//! To run it might apply it twice, and to wait for it might take for ever. So it is ended the way that any half-done work
//! is: as stalled, where it can be seen. That goes by request, and the work of all other requests [goes on](crate::recovery::doubt).
//!
//! A task that waits only for actors, and for times that are still to come, is spared. Lost batches can have gone on with it
//! only by a reply. If that comes again, [their work is not done twice](crate::recovery::lost_work). The task is given up later if the
//! reply is gone, or if it would go on by another event.

use std::collections::BTreeSet;
use std::sync::Arc;

use crank_abi::{Failure, VatId};

use crate::api::id::InVat;
use crate::api::origin::Account;
use crate::crank::Crank;
use crate::crank::parts::holds::abandoned_task;
use crate::crank::unwind::{orphaned, written_off};
use crate::crank::work::Work;
use crate::messages::message::{Body, Letter, Manner, Message, Sender, Start, Verdict, Waiter};
use crate::parts::claims::Claims;
use crate::state::State;
use crate::streams::evidence::{Evidence, Sign};
use crate::tasks::task::{Phase, Task};
use crate::{Code, DeliveryId, Fault, KernelId, KeyDigest, Notice, Problem};

impl State {
    /// Whether any message could be one that lost batches have sent or run.
    #[inline(always)]
    pub fn has_lost_work(&self) -> bool {
        !self.eras.orphans.is_empty() || self.incidents.has_first_runs()
    }

    /// Gives up the `displaced` messages, and all that waits for the given requests, but for tasks and timers that only wait for an
    /// actor or for a later time. Runs no guest code. Returns how many there were.
    pub fn write_off(
        &mut self,
        requests: &BTreeSet<Account>,
        displaced: Vec<Message>,
        work: &mut Work,
    ) -> Result<u64, Fault> {
        let (mut messages, mut answered) = (displaced, BTreeSet::new());
        for message in self.mail.drain() {
            if let Body::Reply(Waiter::Task(task, _), _) = message.open()?.body {
                answered.insert(InVat(task, message.lane.to));
            }
            match self.is_written_off(&message, requests)? {
                true => messages.push(message),
                false => self.mail.post(message),
            }
        }
        let overdue =
            self.alarms.range(..).take_while(|(InVat(due, _), _)| due.0 <= self.head.time);
        for (due, alarm) in Vec::from_iter(overdue.map(|(due, alarm)| (*due, alarm.clone()))) {
            if self.is_written_off(&alarm, requests)? {
                messages.extend(self.alarms.remove(due));
            }
        }

        let is_awake = |task: &Task| {
            let has_rung = task.calls.iter().any(|call| call.past.may_have_timed_out);
            requests.contains(&task.origin.account) && (has_rung || answered.contains(&task.name()))
        };
        let awake = self.tasks.sorted().filter(|(_, task)| is_awake(task)).map(|(&id, _)| id);
        let awake = Vec::from_iter(awake);
        let mut count = awake.len() as u64;
        for id in awake {
            let mut task = Arc::unwrap_or_clone(self.tasks.remove(&id).expect("just found"));
            self.tasks.rows_in_hand.forget(id);
            self.crank_without_guest(task.start.lane.to, work).give_up(&mut task)?;
        }
        for message in messages {
            if let Body::Start(start) = message.open()?.body {
                self.note_lost_changes(Sign::of_request(start.origin.account));
            }
            let ours = self.own_end_of(&message);
            count +=
                u64::from(self.crank_without_guest(ours, work).write_off(&message, written_off())?);
        }
        Ok(count)
    }

    /// The escrow's recovery replaces its own messages and timers, and a client that is not admitted yet must ask again.
    fn is_written_off(&self, it: &Message, requests: &BTreeSet<Account>) -> Result<bool, Fault> {
        let Body::Start(start) = it.open()?.body else { return Ok(false) };
        Ok(requests.contains(&start.origin.account)
            || matches!(start.manner, Manner::Request(..))
            || (start.is_escrows() && !matches!(start.manner, Manner::Call(_))))
    }

    /// Notes the calls that wait here from a peer's lost batches, and the replies that tell of effects in them. To act
    /// on one would finish half of something, and tell nobody. One-way messages stand.
    pub fn mark_orphans<'a>(
        &mut self,
        messages: impl Iterator<Item = &'a Message>,
    ) -> Result<(), Fault> {
        for message in messages {
            let is_orphan = match message.open()?.body {
                Body::Start(start) => matches!(start.manner, Manner::Call(_)),
                Body::Reply(_, verdict) => verdict.tells_of_effects(),
                Body::Wake(..) | Body::Cancel(_) => false,
            };
            if is_orphan {
                *self.eras.orphans.entry(message.letter.checksum()).or_default() += 1;
            }
        }
        Ok(())
    }

    /// Notes how far lost batches had taken in each stream, when they sent a peer what it has forgotten since.
    pub fn note_spent(&mut self, witness: KernelId, taken: &[u64]) {
        // Whatever the witness had from them came with the acks of its own stream.
        for peer in self.peers().filter(|peer| *peer != witness) {
            let last = taken.get(peer.0 as usize).copied().max(self.eras.spent.get(&peer).copied());
            self.eras.spent.extend(last.map(|last| (peer, last)));
        }
    }

    /// Notes which requests they had passed on, of those that have work here or may come again.
    pub fn note_spent_requests(&mut self, passed_on: &BTreeSet<Account>, evidence: &Evidence) {
        let own = passed_on.iter().copied().map(Sign::of_request);
        self.eras.spent_requests.extend(own.chain(evidence.expected_and_passed_on()));
        // What the kernel does of its own accord is no one request.
        self.eras.spent_requests.remove(&Sign::of_request(Account::default()));
    }

    /// Whether a peer may still send what is spent. One that was ever reopened may make it anew at any time.
    pub fn may_get_spent_from(&self, peer: KernelId) -> bool {
        let eras = &self.eras;
        match eras.has_lost_with_a_peer() {
            true => {
                !eras.spent_requests.is_empty()
                    && (eras.peers.contains_key(&peer) || eras.unacknowledged.contains_key(&peer))
            }
            false => eras.spent.contains_key(&peer),
        }
    }

    fn is_spent(&self, peer: KernelId, number: u64, message: &Message) -> Result<bool, Fault> {
        let eras = &self.eras;
        if !eras.has_lost_with_a_peer() {
            return Ok(number <= eras.spent[&peer]);
        }
        let is_old = eras.unacknowledged.get(&peer).is_some_and(|last| number <= *last);
        let account = match message.open()?.body {
            // An operator must be able to mend what was given up.
            Body::Start(Start { manner: Manner::Call(handle), .. })
                if !is_old && matches!(handle.waiter, Waiter::Repair(..)) =>
            {
                None
            }
            Body::Start(start) if !is_old && self.has_consent(start.origin.mark) => None,
            Body::Start(start) => Some(start.origin.account),
            Body::Reply(Waiter::Task(task, call), _) => {
                let task = self
                    .tasks
                    .get(&InVat(task, message.lane.to))
                    .filter(|it| it.may_have_had_the_end_of(call.id));
                task.map(|task| task.origin.account)
            }
            Body::Reply(..) | Body::Wake(..) | Body::Cancel(_) => None,
        };
        Ok((is_old || eras.peers.contains_key(&peer))
            && account.is_some_and(|it| eras.spent_requests.contains(&Sign::of_request(it))))
    }

    /// Has such messages given up as they come again, since nobody would recognise what they send.
    #[cold]
    pub fn mark_spent(&mut self, peer: KernelId, messages: &[(u64, Message)]) -> Result<(), Fault> {
        for (number, message) in messages {
            // The escrow's recovery accounts for what the parts say to each other.
            if self.is_spent(peer, *number, message)?
                && !matches!(message.open()?.body, Body::Start(start) if start.is_between_parts())
            {
                *self.eras.orphans.entry(message.letter.checksum()).or_default() += 1;
            }
        }
        if !self.eras.has_lost_with_a_peer()
            && self.mail.streams.received(peer) >= Some(self.eras.spent[&peer])
        {
            self.eras.spent.remove(&peer);
            // All has come again, so a peer that loses batches later finds its traces here.
            if self.eras.spent.is_empty() {
                self.eras.spent_requests.clear();
            }
        }
        Ok(())
    }

    /// The vat on this kernel that has sent a message, or else the one that is to get it.
    pub fn own_end_of(&self, message: &Message) -> VatId {
        match message.lane.from {
            Sender::Vat(from) if self.mail.slots.owner(from) == self.id => from,
            _ => message.lane.to,
        }
    }

    pub fn crank_without_guest<'k>(&'k mut self, vat: VatId, work: &'k mut Work) -> Crank<'k> {
        let id = DeliveryId { kernel: self.id, batch: self.head.batch, position: 0 };
        Crank { state: self, work, id, vat, fuel: 0, held_back: None, trace: None }
    }
}

impl Crank<'_> {
    /// Ends a task as stalled, without its undo calls.
    #[cold]
    pub fn give_up(&mut self, task: &mut Task) -> Result<(), Fault> {
        task.calls.iter().for_each(|call| self.cancel_alarm(call.alarm));
        self.state.note_lost_changes(Sign::of_request(task.origin.account));
        task.undos.mark();
        self.give_up_transfers(task)?;
        self.report(task, written_off())?;
        task.phase = Phase::Done;
        Ok(())
    }

    /// Takes a message that lost batches may have sent or run, and says whether it was one.
    #[cold]
    pub fn deliver_lost_work(&mut self, message: &Message) -> Result<bool, Fault> {
        if self.write_off_orphan(message)? {
            return Ok(true);
        }
        let Body::Start(start) = message.open()?.body else { return Ok(false) };
        Ok(self.state.incidents.has_first_runs() && self.take_repeat(message, &start)?)
    }

    /// Delivers a message as stalled if it was marked as an orphan, and says whether it was.
    fn write_off_orphan(&mut self, message: &Message) -> Result<bool, Fault> {
        let checksum = message.letter.checksum();
        let Some(count) = self.state.eras.orphans.remove(&checksum) else { return Ok(false) };
        let Letter { source, body } = message.open()?;
        let failure = orphaned();
        if let Body::Reply(waiter, _) = body {
            if let Waiter::Client(key) = waiter {
                self.list_as_stalled(Some(key), failure.clone())?;
            }
            let letter = Letter { source, body: Body::Reply(waiter, Verdict::Stalled(failure)) };
            let stalled = Message::new(message.lane, &letter, &mut self.work.scratch);
            self.deliver(&stalled)?;
        } else {
            self.write_off(message, failure)?;
        }
        let left = count - u32::from(self.held_back.is_none());
        self.state.eras.orphans.extend((left > 0).then_some((checksum, left)));
        Ok(true)
    }

    /// Makes an incident that has no task, for a request if that still runs.
    pub fn list_as_stalled(&mut self, key: Option<KeyDigest>, why: Failure) -> Result<(), Fault> {
        let mut incident = self.incident(None, why)?;
        if let Some(key) = key {
            let known = self.state.keys.find(key, self.state.head.time)?;
            let Some(known) = known.filter(|known| known.ended.is_none()) else { return Ok(()) };
            incident.request = Some(self.state.request_id(key, known.admitted));
            incident.owner = known.owner;
        }
        self.state.incidents.add_stalled(incident);
        Ok(())
    }

    /// Says whether the message was given up. A reply is not: only the first to a call is heard.
    pub fn write_off(&mut self, message: &Message, why: Failure) -> Result<bool, Fault> {
        let Body::Start(start) = message.open()?.body else {
            return self.post(message.clone()).map(|()| false);
        };
        self.state.eras.orphans.remove(&message.letter.checksum());
        let handle = match start.manner {
            Manner::Request(attempt, ..) => {
                let problem = Problem::new(Code::Unavailable, why.message);
                self.work.notices.push(Notice::Refused(attempt, problem));
                return Ok(true);
            }
            Manner::Call(call) if self.state.cancels.take_dropped(Some(call)) => return Ok(false),
            Manner::Call(handle) => Some(handle),
            Manner::OneWay | Manner::BranchTimer(_) => None,
            Manner::Timer(timer, _) if self.spend_timer(start.envelope.to, timer) => None,
            Manner::Timer(..) => return Ok(false),
        };
        let mut task = self.new_task(message, &start, handle);
        if handle.is_some() {
            task.undos.mark();
        }
        // Its hold is still open, and must be listed again.
        if let Some(id) = abandoned_task(start) {
            (task.id, task.claims) = (id, Claims::left_behind());
        }
        self.report(&mut task, why).map(|()| true)
    }
}
