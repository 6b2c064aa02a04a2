//! What the kernels' histories hold after an operator has given up batches.

use std::collections::BTreeMap;

use crank_kernel::{
    Answer, Batch, BatchIndex, Content, Delivery, DeliveryId, Incident, Kernel, KernelId, Query,
    Source,
};

use crank_node::archive::Recorded;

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
        let mut keep = |crank: Delivery| {
            if let (Source::Delivery(source), false) = (crank.source, crank.is_held_back) {
                self.successors.entry(source).or_default().push(crank.id);
            }
            self.cranks.insert(crank.id, crank);
        };
        for recorded in history {
            let batch = Batch::decode(&recorded.batch).expect("a committed batch decodes");
            kernel.run_observed(&batch, &mut keep).expect("a lone kernel has no faults");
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
    }

    /// All of them, kernel by kernel.
    pub fn cranks(&self) -> impl Iterator<Item = &Delivery> {
        self.cranks.values()
    }

    /// The stalled tasks that nobody has closed.
    pub fn stalled(&self) -> &[Incident] {
        &self.stalled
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
        Course { cranks, is_unharmed }
    }
}
