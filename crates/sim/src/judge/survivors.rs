//! What the kernels' histories hold after an operator has given up batches.

use std::collections::BTreeMap;

use crank_kernel::{
    Answer, Batch, BatchIndex, Command, Content, Delivery, DeliveryId, Incident, Input, Invocation,
    Kernel, KernelId, Query, Source,
};

use crank_node::archive::Recorded;

use super::too_old::{Departures, Stretch};
use crate::{App, Shape};

/// Every crank that survives on any kernel, and the incidents that are open in the end.
#[derive(Default)]
pub struct Survivors {
    cranks: BTreeMap<DeliveryId, Delivery>,
    /// The cranks that name each as their source, which may be a lost one of the same name.
    successors: BTreeMap<DeliveryId, Vec<DeliveryId>>,
    /// The first batch after each kernel's last reopening.
    reopened: BTreeMap<KernelId, BatchIndex>,
    stalled: Vec<Incident>,
    /// Those that an operator has dealt with.
    closed: Vec<Incident>,
    /// What those of either kind stand for that name no message.
    too_old: Vec<Stretch>,
}

/// The cranks that one request has caused.
pub struct Course<'a> {
    /// The first comes first.
    pub cranks: Vec<&'a Delivery>,
    /// Whether it had no part in a loss: all its messages came, and none ran on a kernel that was reopened later.
    pub is_unharmed: bool,
}

impl Survivors {
    /// Replays one more kernel's whole history.
    pub(crate) fn add(&mut self, id: KernelId, history: &[Recorded], app: &App, shape: &Shape) {
        let mut kernel = Kernel::new(id, shape.settings.clone(), app.sandbox.clone());
        let (mut departures, earlier) =
            (Departures::default(), (self.stalled.len(), self.closed.len()));
        let mut keep = |crank: Delivery| {
            if let (Source::Delivery(source), false) = (crank.source, crank.is_held_back) {
                self.successors.entry(source).or_default().push(crank.id);
            }
            self.cranks.insert(crank.id, crank);
        };
        for recorded in history {
            let batch = Batch::decode(&recorded.batch).expect("a committed batch decodes");
            for command in batch.inputs.iter().filter_map(Input::command) {
                if let Command::Resolve { incident, .. } = command
                    && let Ok(Answer::Stalled(page)) =
                        kernel.query(&Query::Stalled { after: incident.saturating_sub(1) })
                {
                    self.closed.extend(page.into_iter().find(|it| it.number == *incident));
                }
            }
            let outputs =
                kernel.run_observed(&batch, &mut keep).expect("a lone kernel has no faults");
            outputs.packets.iter().for_each(|packet| departures.note(packet));
            for input in &batch.inputs {
                if let Input::Packet(packet) = input {
                    departures.note(packet);
                }
            }
        }
        if let Ok(Answer::Recoveries(all)) = kernel.query(&Query::Recoveries) {
            self.reopened.extend(all.last().map(|last| (id, last.batch)));
        }
        let mut after = 0;
        while let Ok(Answer::Stalled(page)) = kernel.query(&Query::Stalled { after })
            && let Some(last) = page.last()
        {
            after = last.number;
            self.stalled.extend(page);
        }
        let own = self.stalled[earlier.0..].iter().chain(&self.closed[earlier.1..]);
        self.too_old.extend(own.filter_map(|incident| departures.stretch_of(id, incident)));
    }

    /// All of them, kernel by kernel.
    pub fn cranks(&self) -> impl Iterator<Item = &Delivery> {
        self.cranks.values()
    }

    /// The stalled tasks that nobody has closed.
    pub fn stalled(&self) -> &[Incident] {
        &self.stalled
    }

    /// Every stalled task that an operator could have seen, or still can.
    pub fn listed(&self) -> impl Iterator<Item = &Incident> {
        self.stalled.iter().chain(&self.closed)
    }

    /// Whether a crank has sent or taken a message that a loss has cut in two, and that an incident names only by its number.
    pub fn is_listed_by_number(&self, crank: &Delivery) -> bool {
        self.too_old.iter().filter(|it| it.witness == crank.id.kernel).any(|stretch| {
            if stretch.is_outward {
                let sent = crank.sends.iter().filter(|sent| sent.kernel == stretch.loser);
                let taken = self.successors.get(&crank.id).into_iter().flatten();
                let taken = taken.filter(|it| it.kernel == stretch.loser);
                return crank.id.batch <= stretch.left_by && taken.count() < sent.count();
            }
            let Source::Delivery(source) = crank.source else { return false };
            source.kernel == stretch.loser
                && source.batch <= stretch.left_by
                && !self.has_surviving_cause(crank)
        })
    }

    fn has_surviving_cause(&self, crank: &Delivery) -> bool {
        let Source::Delivery(source) = crank.source else { return true };
        let mut sends = self.cranks.get(&source).into_iter().flat_map(|cause| &cause.sends);
        sends.any(|sent| sent.vat == crank.vat && sent.content == crank.content)
    }

    /// Sorts the cranks that `matters` accepts into what is left of each request. A crank belongs with the one that
    /// has caused it, and with all others of the same call, since a loss may have cut the chain or had it run twice.
    pub fn remains(&self, matters: fn(&Invocation) -> bool) -> Vec<Vec<&Delivery>> {
        let mut by_call = BTreeMap::<_, Vec<DeliveryId>>::new();
        let mut links = BTreeMap::<DeliveryId, Vec<DeliveryId>>::new();
        for crank in self.cranks().filter(|crank| call_of(crank).is_some_and(matters)) {
            let Invocation { actor, method, argument } = call_of(crank).expect("just checked");
            let same = by_call.entry((actor, method, argument)).or_default();
            same.push(crank.id);
            let cause = match crank.source {
                Source::Delivery(source) => self.cranks.get(&source),
                Source::Request(_) => None,
            };
            let has_sent = |cause: &&Delivery| {
                cause
                    .sends
                    .iter()
                    .any(|sent| sent.vat == crank.vat && sent.content == crank.content)
            };
            for other in cause.filter(has_sent).map(|it| it.id).into_iter().chain([same[0]]) {
                links.entry(crank.id).or_default().push(other);
                links.entry(other).or_default().push(crank.id);
            }
        }
        let mut all = Vec::new();
        while let Some(&first) = links.keys().next() {
            let (mut cranks, mut next) = (Vec::new(), vec![first]);
            while let Some(id) = next.pop() {
                if let Some(others) = links.remove(&id) {
                    cranks.push(&self.cranks[&id]);
                    next.extend(others);
                }
            }
            all.push(cranks);
        }
        all
    }

    /// Follows a request from its first crank, along its sleeps and those messages that `matters` accepts.
    pub fn course<'a>(&'a self, first: &'a Delivery, matters: fn(&Content) -> bool) -> Course<'a> {
        let (mut cranks, mut is_unharmed, mut next) = (vec![first], true, 0);
        while let Some(&crank) = cranks.get(next) {
            next += 1;
            is_unharmed &=
                self.reopened.get(&crank.id.kernel).is_none_or(|it| crank.id.batch >= *it);
            let successors = self.successors.get(&crank.id).into_iter().flatten();
            let mut successors: Vec<_> = successors.map(|id| &self.cranks[id]).collect();
            let sleeps = crank.alarms.iter().filter(|alarm| alarm.content == Content::Wake);
            let sends = crank.sends.iter().map(|sent| (sent.vat, &sent.content));
            let sends = sends.filter(|(_, content)| matters(content));
            for (vat, content) in sends.chain(sleeps.map(|sleep| (crank.vat, &sleep.content))) {
                // One that a lost crank of the same name had sent came earlier.
                match successors.iter().rposition(|it| it.vat == vat && it.content == *content) {
                    Some(place) => cranks.push(successors.remove(place)),
                    None => is_unharmed = false,
                }
            }
        }
        // A first run has answered a lost task. That is no harm to the request which has got that answer again.
        let first_runs = Vec::from_iter(cranks.iter().filter_map(|it| self.first_run_of(it)));
        cranks.extend(first_runs.into_iter().flat_map(|it| self.course(it, matters).cranks));
        Course { cranks, is_unharmed }
    }

    /// If a crank has only repeated an answer, the one that gave it first, to a call from lost batches.
    fn first_run_of(&self, repeat: &Delivery) -> Option<&Delivery> {
        let (None, None, Content::Start(_), [answer]) =
            (&repeat.handler, &repeat.failure, &repeat.content, &repeat.sends[..])
        else {
            return None;
        };
        let has_lost_cause = |crank: &Delivery| {
            // The second run's cause may have the name of the lost one.
            matches!(crank.source, Source::Delivery(_))
                && (crank.source == repeat.source || !self.has_surviving_cause(crank))
        };
        let has_answered = |crank: &Delivery| {
            let mut course = self.course(crank, |_| true).cranks.into_iter();
            course.any(|it| it.sends.iter().any(|sent| sent.content == answer.content))
        };
        self.cranks().find(|it| {
            let is_same = it.vat == repeat.vat && it.content == repeat.content;
            is_same
                && it.id < repeat.id
                && it.handler.is_some()
                && has_lost_cause(it)
                && has_answered(it)
        })
    }
}

/// The call that a crank has run, gone on with, or only answered.
fn call_of(crank: &Delivery) -> Option<&Invocation> {
    match &crank.content {
        Content::Start(call) => Some(call),
        Content::Reply(_) | Content::Wake | Content::Cancel(_) => crank.handler.as_ref(),
    }
}
