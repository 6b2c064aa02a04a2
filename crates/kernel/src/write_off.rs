//! What becomes of work that was in flight when batches were lost.
//!
//! Nobody can say whether it was carried out. To run it might apply it twice, and to wait for it might
//! take for ever. So it is ended the way that any half-done work is: as stalled, where it can be seen.

use std::sync::Arc;

use crank_abi::{Failure, FailureKind, VatId};

use crate::branches::ESCROW;
use crate::crank::Crank;
use crate::id::TaskId;
use crate::message::{Body, Letter, Manner, Message, Sender, Start, Verdict, Waiter};
use crate::state::State;
use crate::task::{OpenCall, Phase, Wait};
use crate::work::Work;
use crate::{Code, DeliveryId, Fault, KernelId, KeyDigest, Notice, Problem};

impl State {
    /// Gives up all that lost batches may have gone on with: every queued message, and every task
    /// and timer but those that sleep until after now. Runs no guest code. Returns how many there were.
    pub fn write_off(&mut self, work: &mut Work) -> Result<u64, Fault> {
        let now = self.head.time;
        let is_asleep = |call: &OpenCall| match call.wait {
            Wait::Sleep => call.alarm.is_some_and(|due| due.0 > now),
            wait => wait == Wait::Receipt,
        };
        let awake = self.tasks.sorted().filter(|(_, task)| {
            !matches!(task.phase, Phase::Waiting { .. }) || !task.calls.iter().all(is_asleep)
        });
        let awake: Vec<_> = awake.map(|(id, _)| *id).collect();
        let mut messages = self.mail.drain();
        while let Some(&due) = self.alarms.first().filter(|due| due.0 <= now) {
            messages.extend(self.alarms.remove(&due));
        }

        let mut count = awake.len() as u64;
        for id in awake {
            let mut task = Arc::unwrap_or_clone(self.tasks.remove(&id).expect("just found"));
            let mut crank = self.crank_without_guest(task.start.lane.to, work);
            task.calls.iter().for_each(|call| crank.cancel_alarm(call.alarm));
            task.undos.add_uncovered();
            crank.report(&task, written_off())?;
        }
        for message in messages {
            let ours = match message.lane.from {
                Sender::Vat(from) if self.mail.slots.owner(from) == self.id => from,
                _ => message.lane.to,
            };
            count +=
                u64::from(self.crank_without_guest(ours, work).write_off(&message, written_off())?);
        }
        Ok(count)
    }

    /// Notes the calls that wait here from a peer's lost batches, and the replies that tell of effects in them. To act
    /// on one would finish half of something, and tell nobody. One-way messages stand.
    pub fn mark_orphans(&mut self, messages: &[Message]) -> Result<(), Fault> {
        for message in messages {
            let is_orphan = match message.open()?.body {
                Body::Start(Start { manner: Manner::Call(handle), .. }) => !handle.is_for_receipt(),
                body => matches!(body, Body::Reply(_, Verdict::Returned { effects: true, .. })),
            };
            if is_orphan {
                *self.eras.orphans.entry(message.letter.checksum()).or_default() += 1;
            }
        }
        Ok(())
    }

    /// Notes the unacknowledged messages that lost batches may have passed on. Whatever those batches sent to a message's
    /// own sender had the ack with it, so only a third kernel can have heard of it.
    pub fn note_doubts(&mut self) {
        let gaps = self.eras.recovery().gaps.clone();
        for gap in gaps.iter().filter(|gap| gap.in_doubt > 0) {
            if gaps.iter().any(|other| other.peer != gap.peer && other.orphaned > 0) {
                let received = self.mail.streams.received(gap.peer).unwrap_or_default();
                self.eras.doubted.insert(gap.peer, received + gap.in_doubt);
            }
        }
    }

    /// Lists those of them that have just come. They are delivered all the same, since most were sent during the outage.
    #[cold]
    pub fn list_in_doubt(
        &mut self,
        peer: KernelId,
        messages: &[(u64, Message)],
        work: &mut Work,
    ) -> Result<(), Fault> {
        let last = self.eras.doubted[&peer];
        for (_, message) in messages.iter().filter(|(number, _)| *number <= last) {
            // The escrow's recovery accounts for its own messages.
            let Body::Start(start) = message.open()?.body else { continue };
            if start.envelope.method == ESCROW && self.has_escrow(start.envelope.to) {
                continue;
            }
            let words = "this is delivered, but batches that are lost may have carried it out already; \
                         if so, what it does on other kernels is done twice";
            let mut crank = self.crank_without_guest(message.lane.to, work);
            let task = crank.new_task(message, &start, None);
            let incident =
                crank.incident(Some(&task), Failure::new(FailureKind::Stalled, words))?;
            self.incidents.add_stalled(incident);
        }
        if self.mail.streams.received(peer) >= Some(last) {
            self.eras.doubted.remove(&peer);
        }
        Ok(())
    }

    pub fn crank_without_guest<'k>(&'k mut self, vat: VatId, work: &'k mut Work) -> Crank<'k> {
        let id = DeliveryId { kernel: self.id, batch: self.head.batch, position: 0 };
        Crank { state: self, work, id, vat, fuel: 0, is_held_back: false, trace: None }
    }
}

impl Crank<'_> {
    /// Delivers a message as stalled if it was marked as an orphan, and says whether it was.
    #[cold]
    pub fn write_off_orphan(&mut self, message: &Message) -> Result<bool, Fault> {
        let checksum = message.letter.checksum();
        let Some(count) = self.state.eras.orphans.remove(&checksum) else { return Ok(false) };
        let Letter { source, body } = message.open()?;
        let words = "it comes from batches that are lost, and so is what they did";
        let failure = Failure::new(FailureKind::Stalled, words);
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
        let left = count - u32::from(!self.is_held_back);
        self.state.eras.orphans.extend((left > 0).then_some((checksum, left)));
        Ok(true)
    }

    /// Lists a call that has had effects for a task that nobody remembers.
    #[cold]
    pub fn list_if_lost(&mut self, TaskId(task): TaskId) -> Result<(), Fault> {
        if !self
            .state
            .eras
            .lost_numbers
            .iter()
            .any(|(first, last)| (*first..=*last).contains(&task))
        {
            return Ok(());
        }
        let words = "a call took effect for a task that was in lost batches";
        self.list_as_stalled(None, Failure::new(FailureKind::Stalled, words))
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
    fn write_off(&mut self, message: &Message, why: Failure) -> Result<bool, Fault> {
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
            Manner::Call(handle) => Some(handle),
            Manner::OneWay | Manner::BranchTimer => None,
            Manner::Timer(timer) if self.spend_timer(start.envelope.to, timer) => None,
            Manner::Timer(_) => return Ok(false),
        };
        let mut task = self.new_task(message, &start, handle);
        if handle.is_some_and(|handle| !handle.is_for_receipt()) {
            task.undos.add_uncovered();
        }
        // Its hold is still open, and must be listed again.
        if let Some(id) = self.state.abandoned_task(start) {
            (task.id, task.has_named) = (id, true);
        }
        self.report(&task, why).map(|()| true)
    }
}

fn written_off() -> Failure {
    let words = "given up, since batches that are lost may have carried it out already";
    Failure::new(FailureKind::Stalled, words)
}
