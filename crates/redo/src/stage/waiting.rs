//! The steps that kernels have held back, and when those may run that have no place in the script.
//!
//! On a kernel that has lost nothing, such a step had not run when the history ends, so it waits for the end of the script.
//! In lost batches, it ran just before its first trace. If it has left none, it runs directly after it was sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crank_abi::VatId;
use crank_kernel::{Held, KernelId, RequestTag, StepHead, StepKind, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cut::Cut;
use crate::script::{Action, Script, Trace};

/// A job in the background may never end. So many steps of one request run with no place in the script.
const UNSCRIPTED_STEPS_MAX: u32 = 16_384;

pub struct Waiting {
    /// Where the steps of the script wait.
    scripted: FxHashMap<u64, KernelId>,
    /// The others, by numbers that grow with time. The next three list those numbers.
    others: BTreeMap<u64, (KernelId, Held)>,
    by_request: BTreeSet<(RequestTag, u64)>,
    by_lane: BTreeSet<((VatId, VatId), u64)>,
    /// Those that may run with no trace.
    candidates: BTreeSet<u64>,
    count: u64,
    /// The traces that are still to come.
    traces: BTreeMap<(RequestTag, KernelId, VatId), usize>,
    /// How many steps of each request have been let go.
    spent: FxHashMap<RequestTag, u32>,
    /// For each kernel, from its last batch that survives to the last time that another heard from a later one.
    lost_times: Vec<Option<RangeInclusive<Time>>>,
}

/// A step that is to be given its turn.
pub type Due = (KernelId, u64);

impl Waiting {
    pub fn new(cut: &Cut, script: &Script) -> Self {
        let mut lost_times = vec![None::<RangeInclusive<Time>>; cut.runs().len()];
        for (ran, packet) in
            cut.all_beyond().flat_map(|ran| ran.heard.iter().map(move |it| (ran, it)))
        {
            let Some(run) = cut.runs().get(packet.from.0 as usize) else { continue };
            let published = cut.ends(run.id).published;
            if packet.batch > published {
                let times = &mut lost_times[run.id.0 as usize];
                let until = times.as_ref().map_or(ran.time, |it| ran.time.max(*it.end()));
                *times = Some(run.time_of(published).min(until)..=until);
            }
        }
        let mut traces = BTreeMap::new();
        for entry in &script.entries {
            if let Action::Trace(trace) = &entry.action {
                *traces.entry((trace.request, entry.kernel, trace.vat)).or_default() += 1;
            }
        }
        let (scripted, others, by_request, by_lane, candidates, count, spent) = Default::default();
        Self { scripted, others, by_request, by_lane, candidates, count, traces, spent, lost_times }
    }

    /// Until when a kernel may have run steps that nobody has a trace of, and that others' steps may rest on.
    pub fn lost_until(&self, kernel: KernelId) -> Option<Time> {
        self.lost_times[kernel.0 as usize].as_ref().map(|it| *it.end())
    }

    pub fn add_scripted(&mut self, kernel: KernelId, step: u64) {
        self.scripted.insert(step, kernel);
    }

    pub fn has_scripted(&self, step: u64) -> bool {
        self.scripted.contains_key(&step)
    }

    /// Where a step of the script has waited, if it has.
    pub fn take_scripted(&mut self, step: u64) -> Option<KernelId> {
        self.scripted.remove(&step)
    }

    pub fn add_other(&mut self, kernel: KernelId, held @ Held { head, was_open }: Held) {
        self.count += 1;
        self.others.insert(self.count, (kernel, held));
        self.by_request.insert((head.request, self.count));
        // A transaction that was open, and has no trace, may never have been decided. It must not take what others have had.
        let is_from_cut = was_open && !self.spent.contains_key(&head.request);
        if head.is_escrows || !is_from_cut && self.lost_until(kernel).is_some() {
            self.candidates.insert(self.count);
            self.by_lane.extend(lane_of(head).map(|lane| (lane, self.count)));
        }
    }

    pub fn has_others_of(&self, request: RequestTag) -> bool {
        self.of(request).next().is_some()
    }

    /// How many of a request's traces have yet to have their turns.
    pub fn traces_ahead(&self, request: RequestTag) -> usize {
        let all = (request, KernelId(0), VatId(0))..=(request, KernelId(u32::MAX), VatId(u64::MAX));
        self.traces.range(all).map(|it| it.1).sum()
    }

    /// A trace has had its turn.
    pub fn pass(&mut self, kernel: KernelId, trace: &Trace) {
        let key = (trace.request, kernel, trace.vat);
        if let Some(count) = self.traces.remove(&key).filter(|it| *it > 1) {
            self.traces.insert(key, count - 1);
        }
    }

    /// Takes the step that has left a trace, and says so. If that is not there yet, takes one that may lead to it. Those before it in
    /// its lane come first.
    pub fn take_for(&mut self, kernel: KernelId, trace: &Trace) -> Option<(Vec<Due>, bool)> {
        let is_it =
            |it: &u64| (self.others[it].0, self.others[it].1.head.vat) == (kernel, trace.vat);
        let is_lost = |it: &u64| self.lost_until(self.others[it].0).is_some();
        let own = self.of(trace.request).find(is_it);
        let number = own.or_else(|| self.of(trace.request).find(is_lost))?;
        Some((self.take_in_order(number)?, own.is_some()))
    }

    /// Takes a request's oldest step.
    pub fn take_oldest(&mut self, request: RequestTag) -> Option<Vec<Due>> {
        let number = self.of(request).next()?;
        self.take_in_order(number)
    }

    /// Takes a request's steps on some kernels that may be waits for funds: sleeping transactions, and calls such as a workflow's transfer.
    pub fn take_open(&mut self, request: RequestTag, on: impl Fn(KernelId) -> bool) -> Vec<Due> {
        let is_open = |it: &u64| {
            let (kernel, Held { head, was_open }) = self.others[it];
            on(kernel) && (was_open || head.kind == StepKind::Call)
        };
        let open = Vec::from_iter(self.of(request).filter(is_open));
        open.into_iter().map(|it| self.take(it)).collect()
    }

    /// Takes those that run as soon as they are sent, during a stretch of the script.
    pub fn take_free(
        &mut self,
        times: RangeInclusive<Time>,
        sleepers: &FxHashSet<RequestTag>,
    ) -> Vec<Due> {
        let mut due = Vec::new();
        for number in Vec::from_iter(self.candidates.iter().copied()) {
            let (kernel, Held { head, .. }) = self.others[&number];
            let lost = self.lost_times[kernel.0 as usize].as_ref();
            let is_free = match lost.filter(|it| it.end() >= times.start()) {
                _ if head.is_escrows && !self.has_trace_ahead(kernel, head) => true,
                Some(lost) => {
                    lost.start() <= times.end()
                        && (sleepers.contains(&head.request) || !self.has_trace_ahead(kernel, head))
                        && self.before_in_lane(number).next().is_none()
                }
                None => {
                    self.candidates.remove(&number);
                    false
                }
            };
            if is_free && self.spend(head.request) {
                due.push(self.take(number));
            } else if is_free {
                self.candidates.remove(&number);
                lane_of(head).map(|lane| self.by_lane.remove(&(lane, number)));
            }
        }
        due
    }

    /// Takes all that have no place in the script.
    pub fn take_all(&mut self) -> Vec<Due> {
        Vec::from_iter(self.others.keys().copied()).into_iter().map(|it| self.take(it)).collect()
    }

    /// A call or a resumption leads to a reply, through whichever vats. Any other step may well lead to nothing.
    fn has_trace_ahead(&self, kernel: KernelId, head: StepHead) -> bool {
        let (first, last) = match head.kind {
            StepKind::Message => (head.vat, head.vat),
            _ => (VatId(0), VatId(u64::MAX)),
        };
        self.traces
            .range((head.request, kernel, first)..=(head.request, kernel, last))
            .next()
            .is_some()
    }

    fn of(&self, request: RequestTag) -> impl Iterator<Item = u64> {
        self.by_request.range((request, 0)..=(request, u64::MAX)).map(|it| it.1)
    }

    fn before_in_lane(&self, number: u64) -> impl Iterator<Item = u64> {
        let lane = lane_of(self.others[&number].1.head).into_iter();
        lane.flat_map(move |lane| self.by_lane.range((lane, 0)..(lane, number))).map(|it| it.1)
    }

    fn take_in_order(&mut self, number: u64) -> Option<Vec<Due>> {
        let all = Vec::from_iter(self.before_in_lane(number).chain([number]));
        let request = self.others[&number].1.head.request;
        self.spend(request).then(|| all.into_iter().map(|it| self.take(it)).collect())
    }

    fn spend(&mut self, request: RequestTag) -> bool {
        let spent = self.spent.entry(request).or_default();
        *spent = spent.saturating_add(1);
        *spent <= UNSCRIPTED_STEPS_MAX
    }

    fn take(&mut self, number: u64) -> Due {
        let (kernel, Held { head, .. }) = self.others.remove(&number).expect("it waits");
        self.by_request.remove(&(head.request, number));
        self.candidates.remove(&number);
        lane_of(head).map(|lane| self.by_lane.remove(&(lane, number)));
        (kernel, head.name)
    }
}

fn lane_of(head: StepHead) -> Option<(VatId, VatId)> {
    Some((head.sender?, head.vat))
}
