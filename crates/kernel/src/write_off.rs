//! What becomes of work that was in flight when batches were lost.
//!
//! Nobody can say whether it was carried out. To run it might apply it twice, and to wait for it might
//! take for ever. So it is ended the way that any half-done work is: as stalled, where it can be seen.

use std::collections::BTreeSet;
use std::sync::Arc;

use crank_abi::{Failure, FailureKind, VatId};

use crate::crank::Crank;
use crate::message::{Body, Handle, Lane, Letter, Manner, Message, Sender, Verdict, Waiter};
use crate::rules::LOST_REPLY_PATIENCE_MS;
use crate::state::State;
use crate::task::{OpenCall, Wait};
use crate::work::Work;
use crate::{Attempt, Code, DeliveryId, Fault, KernelId, Notice, Problem, Source, Time};

impl State {
    /// Gives up all that lost batches may have gone on with: every queued message, and every task
    /// and timer but those that sleep until after now. Runs no guest code. Returns how many there were.
    pub fn write_off(&mut self, work: &mut Work) -> Result<u64, Fault> {
        let now = self.head.time;
        let is_asleep =
            |call: &OpenCall| call.wait == Wait::Sleep && call.alarm.is_some_and(|due| due.0 > now);
        let awake = self.tasks.sorted().filter(|(_, task)| !task.calls.iter().all(is_asleep));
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
            count += u64::from(self.crank_without_guest(ours, work).write_off(&message)?);
        }
        Ok(count)
    }

    /// A kernel has lost batches, and with them perhaps any call or reply, since a call can be forwarded
    /// anywhere. So whoever waits now is told after a while that its call has stalled.
    pub fn limit_waits(&mut self, kernel: KernelId, at: Attempt, work: &mut Work) {
        let (mut waiters, mut held) = (Vec::new(), BTreeSet::new());
        for (&id, task) in self.tasks.sorted() {
            let calls = task.calls.iter().filter(|call| call.wait != Wait::Sleep);
            waiters.extend(calls.map(|call| (task.start.lane.to, Waiter::Task(id, call.id))));
            if let Some(Handle { waiter: Waiter::Client(key), .. }) = task.handle {
                held.insert(key);
            }
        }
        let (forwarded, any_vat) = (|key: &_| !held.contains(key), self.mail.slots.vat_on(self.id));
        waiters.extend(
            self.keys.running().filter(forwarded).map(|key| (any_vat, Waiter::Client(key))),
        );

        let words = format!("kernel {kernel} lost batches, and no reply has come since");
        let verdict = Verdict::Stalled(Failure::new(FailureKind::Stalled, words));
        let due = Time(self.head.time.0.saturating_add(LOST_REPLY_PATIENCE_MS));
        for (vat, waiter) in waiters {
            // Should the true reply come first, this one finds nobody waiting.
            let body = Body::Reply(waiter, verdict.clone());
            let letter = Letter { source: Source::Request(at), body };
            let lane = Lane { to: vat, from: Sender::Clock };
            let message = Message::new(lane, &letter, &mut work.scratch);
            self.alarms.insert((due, self.head.next_number()), message);
        }
    }

    fn crank_without_guest<'k>(&'k mut self, vat: VatId, work: &'k mut Work) -> Crank<'k> {
        let id = DeliveryId { kernel: self.id, batch: self.head.batch, position: 0 };
        Crank { state: self, work, id, vat, fuel: 0, is_held_back: false, trace: None }
    }
}

impl Crank<'_> {
    /// Says whether the message was given up. A reply is not: only the first to a call is heard.
    fn write_off(&mut self, message: &Message) -> Result<bool, Fault> {
        let Body::Start(start) = message.open()?.body else {
            return self.post(message.clone()).map(|()| false);
        };
        let handle = match start.manner {
            Manner::Request(attempt, ..) => {
                let problem = Problem::new(Code::Unavailable, written_off().message);
                self.work.notices.push(Notice::Refused(attempt, problem));
                return Ok(true);
            }
            Manner::Call(handle) => Some(handle),
            Manner::OneWay => None,
            Manner::Timer(timer) if self.spend_timer(start.envelope.to, timer) => None,
            Manner::Timer(_) => return Ok(false),
        };
        let mut task = self.new_task(message, &start, handle);
        if handle.is_some() {
            task.undos.add_uncovered();
        }
        self.report(&task, written_off()).map(|()| true)
    }
}

fn written_off() -> Failure {
    let words = "given up, since batches that are lost may have carried it out already";
    Failure::new(FailureKind::Stalled, words)
}
