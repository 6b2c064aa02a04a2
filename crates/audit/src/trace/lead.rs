//! What a trace looks for: a message, an alarm or a remedy that some delivery has given cause for.

use crank_abi::VatId;
use crank_kernel::{
    Alarm, Attempt, Batch, BatchIndex, Command, Content, Delivery, DeliveryId, Fetch, FetchKey,
    Input, Kernel, KernelId, Remedy, Repeated, RequestId, Sent, Source, StreamPosition, Time,
};

use crate::MessageView;

/// A message or an alarm whose delivery is wanted.
pub(super) struct Lead {
    pub cause: DeliveryId,
    pub kernel: KernelId,
    pub awaited: Awaited,
    pub vat: VatId,
    pub way: Way,
    /// The delivery that stands for its source in the tree: the one that repeats a message whose `cause` was lost, or a cancelled request's first.
    pub repeat: Option<DeliveryId>,
    /// The kernel that has lost the cause of this, or of what led to it.
    pub loser: Option<KernelId>,
}

pub(super) enum Awaited {
    Message(Content),
    /// What it says is known only from the input that brings it.
    Answer(Fetch),
    /// The reply that the kernel has made of such an answer, or of an operator's in its place.
    Answered,
    /// Whatever operators send to mend the incident with this number.
    Remedies(u64),
    /// The commands to cancel this request.
    Cancels(RequestId),
    /// One of those.
    Cancel(Attempt),
    /// This very delivery, which has that source.
    Known(DeliveryId, Source),
    /// Whatever next happens to a transaction that was left open, unless another lead brings it.
    Signal,
}

pub(super) enum Way {
    /// It is delivered in this batch or a later one.
    Local(BatchIndex),
    /// It was sent at about this time, and its number in the stream comes after this one.
    Stream { from: KernelId, after: u64, time: Time },
    /// It was set in this batch.
    Alarm(BatchIndex, Alarm),
    /// It was asked for in this batch, and comes as an input.
    Outside(BatchIndex, FetchKey),
    /// Something may be sent from this time on.
    Rumour(Time),
}

/// Where a kernel stands between two batches.
pub(super) struct Place {
    batch: BatchIndex,
    time: Time,
    streams: Vec<StreamPosition>,
}

impl Lead {
    pub fn new(
        cause: DeliveryId,
        kernel: KernelId,
        vat: VatId,
        awaited: Awaited,
        way: Way,
    ) -> Self {
        Self { cause, kernel, awaited, vat, way, repeat: None, loser: None }
    }

    /// When it falls due, if it is an alarm.
    pub fn due(&self) -> Option<Time> {
        match &self.way {
            Way::Alarm(_, alarm) => Some(alarm.due),
            _ => None,
        }
    }

    /// What is on its way, if anything is. Nobody waits for the reply to a lost call.
    pub fn message(&self) -> Option<MessageView> {
        match &self.awaited {
            Awaited::Message(Content::Reply(_)) if self.loser == Some(self.kernel) => None,
            Awaited::Signal => Some(MessageView::Transaction { step: "what it waits for".into() }),
            _ if self.repeat.is_some() => None,
            Awaited::Message(content) => Some(content.into()),
            Awaited::Answer(fetch) => Some(MessageView::Fetch(fetch.into())),
            Awaited::Answered | Awaited::Remedies(_) => None,
            Awaited::Cancels(_) | Awaited::Cancel(_) | Awaited::Known(..) => None,
        }
    }

    /// A message that the kernel of its cause sent at that time, in the batch after the given place.
    pub fn sent(cause: DeliveryId, sent: Sent, before: &Place, time: Time) -> Self {
        let after = before.stream(sent.kernel).map_or(0, |stream| stream.sent);
        let way = match sent.kernel == cause.kernel {
            true => Way::Local(before.batch.next()),
            false => Way::Stream { from: cause.kernel, after, time },
        };
        let awaited = Awaited::Message(sent.content);
        Self::new(cause, sent.kernel, sent.vat, awaited, way)
    }

    /// The cancels of the request that a delivery has admitted.
    pub fn cancels_of(first: &Delivery) -> Option<Self> {
        let (awaited, way) = (Awaited::Cancels(first.admitted?), Way::Local(first.id.batch));
        Some(Self::new(first.id, first.id.kernel, first.vat, awaited, way))
    }

    pub fn all_of(delivery: &Delivery, before: &Place) -> Vec<Self> {
        let cause @ DeliveryId { kernel: from, batch, .. } = delivery.id;
        let foreseen = delivery.sends.iter().filter(|it| !matches!(it.content, Content::Signal(_)));
        let messages = foreseen.map(|it| Self::sent(cause, it.clone(), before, delivery.time));
        let signal = delivery.leaves_open.then(|| {
            let lead = Self::new(cause, from, delivery.vat, Awaited::Signal, Way::Local(batch));
            Self { repeat: Some(cause), ..lead }
        });
        let remedies = delivery.incidents.iter().map(|&number| {
            let (awaited, way) = (Awaited::Remedies(number), Way::Local(batch.next()));
            Self::new(cause, from, delivery.vat, awaited, way)
        });
        let alarms = delivery.alarms.iter().map(|alarm| {
            // A transaction's news is taken in before a batch's alarms ring, so one that is due may ring in this very batch.
            let is_news = matches!(delivery.content, Content::Transaction(_) | Content::Signal(_));
            let may_ring_early = alarm.may_ring_early || is_news && alarm.due <= delivery.time;
            let way = Way::Alarm(batch, Alarm { may_ring_early, ..alarm.clone() });
            let awaited = Awaited::Message(alarm.content.clone());
            Self::new(cause, from, alarm.vat, awaited, way)
        });
        let answers = delivery.fetches.iter().map(|fetch| {
            let (awaited, way) = (Awaited::Answer(fetch.clone()), Way::Outside(batch, fetch.key));
            Self::new(cause, from, delivery.handlers_vat, awaited, way)
        });
        // A message that was held back is still to be delivered, and keeps its cause.
        let again = match delivery.source {
            Source::Delivery(cause) if delivery.is_held_back => {
                let (awaited, way) =
                    (Awaited::Message(delivery.content.clone()), Way::Local(batch.next()));
                Some(Self::new(cause, from, delivery.vat, awaited, way))
            }
            _ => None,
        };
        let first_run = delivery.repeats.clone().map(|Repeated { cause, after, time, content }| {
            let way = Way::Stream { from: cause.kernel, after, time };
            let lead = Self::new(cause, from, delivery.vat, Awaited::Message(content), way);
            Self { repeat: Some(delivery.id), loser: Some(cause.kernel), ..lead }
        });
        messages
            .chain(alarms)
            .chain(answers)
            .chain(remedies)
            .chain(signal)
            .chain(again)
            .chain(first_run)
            .collect()
    }
}

impl Way {
    /// Whether it certainly had not been delivered by then.
    pub fn lies_after(&self, place: &Place) -> bool {
        match self {
            Self::Local(batch) => place.batch < *batch,
            Self::Stream { from, after, .. } => {
                place.stream(*from).is_none_or(|stream| stream.received <= *after)
            }
            Self::Alarm(set, alarm) => place.batch <= *set || place.time < alarm.due,
            Self::Outside(asked, _) => place.batch <= *asked,
            Self::Rumour(_) => true,
        }
    }

    /// Whether the next batch, of a kernel that has reached the given time, could deliver it.
    pub fn may_end_in(&self, index: BatchIndex, time: Time, next: &Batch) -> bool {
        match self {
            Self::Local(batch) => index >= *batch,
            Self::Stream { from, after, .. } => next.inputs.iter().any(|input| {
                matches!(input, Input::Packet(packet) if packet.from == *from
                    && packet.first.saturating_add(packet.count.into()) > after + 1)
            }),
            Self::Alarm(set, alarm) => index > *set && time.max(next.time) >= alarm.due,
            Self::Outside(_, key) => has_answer(next, *key) || decided_in(next).next().is_some(),
            Self::Rumour(from) => next.time >= *from,
        }
    }

    pub fn was_cancelled(&self, kernel: &Kernel) -> bool {
        let Self::Alarm(set, alarm) = self else { return false };
        kernel.batch() >= *set && self.lies_after(&Place::of(kernel)) && !kernel.awaits(alarm)
    }
}

pub(super) fn has_answer(batch: &Batch, key: FetchKey) -> bool {
    batch.inputs.iter().any(|it| matches!(it, Input::Fetched(fetched) if fetched.key == key))
}

/// The incidents that a batch's commands would close. Any may be that of a withheld call.
pub(super) fn decided_in(batch: &Batch) -> impl Iterator<Item = u64> {
    batch.inputs.iter().filter_map(|input| match input.command()? {
        Command::Resolve { incident, remedy: Remedy::Decide(_) | Remedy::Discard, .. } => {
            Some(*incident)
        }
        _ => None,
    })
}

impl Place {
    pub fn of(kernel: &Kernel) -> Self {
        Self { batch: kernel.batch(), time: kernel.pressure().time, streams: kernel.streams() }
    }

    fn stream(&self, peer: KernelId) -> Option<&StreamPosition> {
        self.streams.iter().find(|stream| stream.peer == peer)
    }
}
