//! Who keeps a kernel busy, and what waits in it: the first things to ask when it is slow.

use std::cmp::Reverse;

use crank_abi::{Address, Caller, VatId};
use serde::{Deserialize, Serialize};

use crate::actors::ActorName;
use crate::api::id::InVat;
use crate::messages::message::{Body, Message, Sender, Waiter};
use crate::state::State;
use crate::tasks::task::open_start;
use crate::{Fault, KernelId, Time, Vat};

/// A kernel's busiest vats, lanes and streams, each list with the most first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// From when `fuel` and `vats` count: five to ten seconds before the last crank.
    pub since: Time,
    /// The kernel's time.
    pub until: Time,
    /// What all vats spent.
    pub fuel: u64,
    /// By fuel.
    pub vats: Vec<HotVat>,
    /// By messages, in the run queue and the outboxes alike.
    pub lanes: Vec<LongLane>,
    /// By what is unacknowledged or waits for room.
    pub streams: Vec<StreamBacklog>,
}

/// A vat's share of its kernel. Under load it is estimated from samples.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotVat {
    /// The vat.
    pub vat: Vat,
    /// What it spent.
    pub fuel: u64,
    /// In how many cranks.
    pub deliveries: u64,
    /// What waits for it now.
    pub backlog: u64,
}

/// A lane that holds messages.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongLane {
    /// A vat's name, `client PRINCIPAL`, or `clock`.
    pub from: String,
    /// The receiver.
    pub to: Vat,
    /// Its kernel. If that is another, the lane waits for room in the stream.
    pub kernel: KernelId,
    /// How many.
    pub messages: u64,
}

/// What another kernel has yet to take in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamBacklog {
    /// That kernel.
    pub peer: KernelId,
    /// Messages that were sent to it.
    pub unacknowledged: u64,
    /// Messages that wait for room in the window.
    pub waiting: u64,
}

impl State {
    /// Costs as much as there are lanes that hold messages.
    pub fn traffic(&self, most: u16) -> Result<Traffic, Fault> {
        let (since, shares) = self.heat.report();
        let fuel = shares.values().map(|share| share.fuel).sum();
        let vats =
            largest(shares, most, |(vat, share)| (share.fuel, *vat)).map(|(vat, share)| HotVat {
                vat: self.apps.name_vat(vat, share.actor.as_ref().and_then(ActorName::address)),
                fuel: share.fuel,
                deliveries: share.deliveries.round() as u64,
                backlog: self.mail.backlog(vat),
            });

        let stream = |at: crate::StreamPosition| StreamBacklog {
            peer: at.peer,
            unacknowledged: at.sent - at.acked,
            waiting: self.mail.waiting_for(at.peer),
        };
        let behind = |stream: &StreamBacklog| stream.unacknowledged + stream.waiting;
        let streams = self.mail.streams.positions().into_iter().map(stream);
        let streams = streams.filter(|stream| behind(stream) > 0);
        let lanes = largest(self.mail.lanes(), most, |(first, length)| (*length, first.lane));
        Ok(Traffic {
            since,
            until: self.head.time,
            fuel,
            vats: vats.collect(),
            lanes: lanes
                .map(|(first, length)| self.lane(first, length))
                .collect::<Result<_, _>>()?,
            streams: largest(streams, most, behind).collect(),
        })
    }

    /// Names a lane's two ends from what its first message says, or the task that it is for.
    fn lane(&self, first: &Message, messages: u64) -> Result<LongLane, Fault> {
        let (caller, receiver) = match first.open()?.body {
            Body::Start(start) => (Some(start.caller), Some(start.envelope.to)),
            Body::Reply(Waiter::Task(task, _), _) | Body::Wake(task, _) => {
                let task = self.tasks.get(&InVat(task, first.lane.to));
                let start = task.map(|task| open_start(&task.start)).transpose()?;
                (None, start.map(|start| start.envelope.to))
            }
            Body::Reply(..) | Body::Cancel(_) | Body::Txn(..) => (None, None),
        };
        let name = |vat: VatId, actor: Option<Address<'_>>| self.apps.name_vat(vat, actor);
        let from = match (first.lane.from, caller) {
            (Sender::Clock, _) => "clock".to_owned(),
            (Sender::Kernel, _) => "kernel".to_owned(),
            (_, Some(Caller::Client(principal))) => format!("client {principal}").trim().to_owned(),
            (Sender::Vat(vat), Some(Caller::Actor(sender))) => name(vat, Some(sender)).name,
            (Sender::Vat(vat), None) => name(vat, None).name,
            (Sender::Client(_), _) => "client".to_owned(),
        };
        let (to, kernel) = (name(first.lane.to, receiver), self.mail.slots.owner(first.lane.to));
        Ok(LongLane { from, to, kernel, messages })
    }
}

fn largest<T, K: Ord>(
    all: impl IntoIterator<Item = T>,
    most: u16,
    size: impl Fn(&T) -> K,
) -> impl Iterator<Item = T> {
    let (mut all, most): (Vec<_>, _) = (all.into_iter().collect(), usize::from(most));
    if all.len() > most {
        all.select_nth_unstable_by_key(most, |item| Reverse(size(item)));
        all.truncate(most);
    }
    all.sort_by_key(|item| Reverse(size(item)));
    all.into_iter()
}
