//! The operator's `crank recover`, on what the simulated disks still hold, and the judgement of its result.
//!
//! The cut and the redo are the real ones. Sealing and sending the files are the server's, and real clusters test those.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_kernel::{
    Answer, Attempt, Batch, BatchIndex, Event, Kernel, KernelId, Notice, Outcome, Query, RETRACTED,
    Request, RequestId, Sandbox, Settings, Time,
};
use crank_node::Remnant;
use crank_redo::{Error, Surviving, Survivors};
use serde_json::Value;

use super::World;
use crate::probe::Probe;
use crate::workload::{branch_query, combination, decode};
use crate::{App, Call};

/// Each kernel's furthest log, after the true history that it goes on from.
struct Logs {
    settings: Settings,
    sandbox: Sandbox,
    tails: Vec<Vec<Surviving>>,
    are_whole: Vec<bool>,
}

/// A recovered cluster in which every request has ended.
pub struct Recovered<'a> {
    app: &'a App,
    kernels: Vec<Kernel>,
    returned: Vec<(Call, Value)>,
}

/// What became of the requests of some histories.
#[derive(Default)]
struct Fates {
    /// A key that has expired may be used again, with another argument.
    requests: BTreeMap<RequestId, Request>,
    saved: BTreeSet<RequestId>,
    ended: BTreeMap<RequestId, Outcome>,
    /// Each kernel's events, with their places.
    feeds: Vec<Vec<(Time, BatchIndex, Event)>>,
}

impl World {
    /// Panics unless the new history replays, and keeps or lists every answer that a disk still holds. Gives each kernel's
    /// batches, and the cluster at their end if it is at rest.
    pub(crate) fn recover(&mut self) -> (Vec<Vec<Bytes>>, Option<Recovered<'_>>) {
        let (tails, are_whole) =
            self.shape.placement.kernels().map(|kernel| self.furthest_log(kernel)).collect();
        let logs = Logs {
            settings: self.shape.settings.clone(),
            sandbox: self.app.sandbox.clone(),
            tails,
            are_whole,
        };
        let crank_redo::Recovered { batches, kernels, report, .. } =
            crank_redo::recover(&logs, &Default::default())
                .unwrap_or_else(|error| panic!("no recovery: {error}"));
        let (mut first, mut now) = (Fates::default(), Fates::default());
        for (kernel, (tail, batches)) in
            self.shape.placement.kernels().zip(logs.tails.iter().zip(&batches))
        {
            first.replay(&logs, kernel, tail.iter().map(|it| &it.batch));
            let replayed = now.replay(&logs, kernel, batches.iter().map(|it| &it.0));
            assert_eq!(
                Some(replayed.hash()),
                batches.last().map(|it| it.1),
                "promise 2: the redo of kernel {kernel} does not replay"
            );
        }
        let is_listed = |request| report.changed.iter().any(|it| it.request == request);
        for &request in first.saved.iter().filter(|&&it| !is_listed(it)) {
            assert!(now.saved.contains(&request), "a recovery loses {request} in silence");
            let (before, after) = (first.ended.get(&request), now.ended.get(&request));
            let is_kept =
                before.is_none_or(|before| after.is_some_and(|after| tell_the_same(before, after)));
            assert!(
                is_kept,
                "a recovery changes {request} from {before:?} to {after:?} in silence"
            );
        }
        let lacks_none = |(kernel, tail): (KernelId, &Vec<Surviving>)| {
            let (committed, true_length) = self.true_part(kernel, tail);
            committed == true_length
        };
        let is_all_kept = report.changed.is_empty()
            && self.shape.placement.kernels().zip(&logs.tails).all(lacks_none);
        for (kernel, (old, new)) in
            self.shape.placement.kernels().zip(first.feeds.iter().zip(&now.feeds))
        {
            // Readers have had the events of committed batches only, and are told to take back those after this one.
            let eras = kernels[kernel.0 as usize].query(&Query::EndedEras);
            let Ok(Answer::EndedEras(eras)) = eras else { panic!("a kernel lists its eras") };
            let kept = eras.last().expect("one has just ended").end.kernels[kernel.0 as usize].0;
            let tail = &logs.tails[kernel.0 as usize];
            let (committed, true_length) = self.true_part(kernel, tail);
            let known = tail.iter().take_while(|it| it.is_committed).count();
            assert!(
                kept.0 >= known as u64,
                "a recovery takes back committed events of kernel {kernel}"
            );
            assert!(
                kept.0 <= committed as u64 || committed == true_length,
                "a recovery leaves readers with the events of lost batches of kernel {kernel}"
            );
            let had = &old[..old.iter().take_while(|it| it.1.0 <= committed as u64).count()];
            let (in_place, taken_back) = had.split_at(had.partition_point(|it| it.1 <= kept));
            assert!(
                new.starts_with(in_place),
                "a recovery changes the events that kernel {kernel} has published"
            );
            let mut later = Vec::from_iter(new[in_place.len()..].iter().map(|it| &it.2));
            for (.., Event { actor, topic, data, .. }) in taken_back.iter().filter(|_| is_all_kept)
            {
                let again = later
                    .iter()
                    .position(|it| (&it.actor, &it.topic, &it.data) == (actor, topic, data));
                later.remove(
                    again.unwrap_or_else(|| panic!("a recovery drops an event of {actor}")),
                );
            }
            self.probes.reach_if(
                new.iter().any(|it| it.2.topic.starts_with(RETRACTED)),
                Probe::EventsRetracted,
            );
        }
        self.probes.reach_if(report.redone > 0, Probe::RequestsRedone);
        self.probes.reach_if(!report.changed.is_empty(), Probe::AnswersChanged);

        // A vat may be paused, or a request may wait.
        let is_at_rest = now.saved.iter().all(|it| now.ended.contains_key(it))
            && kernels
                .iter()
                .all(|it| !it.pressure().runnable && it.pressure().unacknowledged == 0);
        self.probes.reach_if(is_at_rest, Probe::RecoveredBooksJudged);
        let returned = now.ended.iter().filter_map(|(id, outcome)| {
            let (
                Outcome::Returned(result),
                crank_kernel::RequestParts { actor, method, argument, .. },
            ) = (outcome, &now.requests[id].parts())
            else {
                return None;
            };
            let argument = serde_cbor_2::from_slice(argument).ok()?;
            Some((Call { actor: actor.clone(), method: method.clone(), argument }, decode(result)))
        });
        let histories = batches
            .into_iter()
            .map(|it| it.into_iter().map(|(batch, _)| batch).collect())
            .collect();
        (
            histories,
            is_at_rest.then(|| Recovered { app: &self.app, kernels, returned: returned.collect() }),
        )
    }

    /// How many of a log's first batches were committed, and how many were in all.
    fn true_part(&self, kernel: KernelId, log: &[Surviving]) -> (usize, usize) {
        let both = self.judge.true_log(kernel).zip(log);
        let committed = both.take_while(|((_, batch), held)| **batch == held.batch).count();
        (committed, self.judge.true_log(kernel).count())
    }

    /// Also says whether the disks show that it lacks no committed batch.
    fn furthest_log(&self, kernel: KernelId) -> (Vec<Surviving>, bool) {
        let truth = Vec::from_iter(self.judge.true_log(kernel).map(|(_, batch)| batch));
        let remnants = Vec::from_iter(self.shape.node_ids().filter_map(|node| {
            Some((node, self.machines[&node].process.as_ref()?.node.of(kernel).remnant(kernel)))
        }));
        let mut is_whole = Remnant::are_whole(remnants.iter().map(|it| (it.0, &it.1)));
        let held = remnants.iter().filter_map(|(node, Remnant { entries, committed, .. })| {
            let kept = self.status(*node, kernel)?.checkpoint.0 as usize;
            let log =
                &entries[..entries.iter().take_while(|it| Batch::is_intact(&it.batch)).count()];
            is_whole &= log.len() == entries.len();
            let base = log.first().map_or(kept, |it| it.position.index.0 as usize - 1);
            let before = truth.get(..base)?.iter().map(|&batch| (batch.clone(), true));
            let own = log.iter().map(|it| (it.batch.clone(), it.position.index <= *committed));
            Some((log.last().map(|it| it.position), Vec::from_iter(before.chain(own))))
        });
        let furthest =
            held.max_by_key(|(last, batches)| (*last, batches.len())).unwrap_or_default();
        let surviving = |(batch, is_committed)| Surviving { batch, hash: None, is_committed };
        (furthest.1.into_iter().map(surviving).collect(), is_whole)
    }
}

impl Fates {
    fn replay<'b>(
        &mut self,
        logs: &Logs,
        id: KernelId,
        batches: impl Iterator<Item = &'b Bytes>,
    ) -> Kernel {
        let mut kernel = logs.at_floor(id).expect("a new kernel is no trouble");
        let (mut attempts, mut feed) = (BTreeMap::new(), Vec::new());
        for batch in batches.map(|it| Batch::decode(it).expect("it is intact")) {
            let outputs = kernel.run(&batch).expect("it has run before");
            feed.extend(
                outputs.emitted.iter().map(|it| (kernel.mark().time, outputs.batch, it.decode())),
            );
            for (position, input) in (0..).zip(&batch.inputs) {
                let attempt = Attempt { batch: outputs.batch, position };
                attempts.extend(input.request().map(|request| (attempt, request.clone())));
            }
            for notice in outputs.notices {
                match notice {
                    Notice::Saved(attempt, request) => {
                        self.saved.insert(request);
                        self.requests.entry(request).or_insert_with(|| attempts[&attempt].clone());
                    }
                    Notice::Finished(it) => _ = self.ended.insert(it.request, it.outcome),
                    Notice::Refused(..) | Notice::Done(_) => {}
                }
            }
        }
        self.feeds.push(feed);
        kernel
    }
}

/// A workflow that was under way at the cut may fail in other words, which name times and places.
fn tell_the_same(before: &Outcome, after: &Outcome) -> bool {
    match (before.clean_failure(), after.clean_failure(), before, after) {
        (Some(one), Some(other), ..) | (.., Outcome::Stalled(one), Outcome::Stalled(other)) => {
            one.kind == other.kind
        }
        _ => before == after,
    }
}

impl Survivors for Logs {
    fn kernels(&self) -> u32 {
        self.settings.kernels
    }

    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, Error> {
        Ok(Kernel::new(kernel, self.settings.clone(), self.sandbox.clone()))
    }

    fn tail(&self, kernel: KernelId) -> &[Surviving] {
        &self.tails[kernel.0 as usize]
    }

    fn is_whole(&self, kernel: KernelId) -> bool {
        self.are_whole[kernel.0 as usize]
    }

    fn earlier(&self, _: KernelId, _: BatchIndex) -> Result<Batch, Error> {
        unreachable!("the floor is before the first batch")
    }
}

impl Recovered<'_> {
    /// Every call that has a result in the new history.
    pub fn returned(&self) -> &[(Call, Value)] {
        &self.returned
    }

    /// A view's result, unless it fails.
    pub fn read(&self, view: &Call) -> Option<Value> {
        let ask = |kernel: &Kernel, query| kernel.query(&query).expect("no kernel is damaged");
        let home = &self.kernels[self.app.home(&view.actor, self.kernels.len() as u32).0 as usize];
        let answer = match ask(home, view.view()) {
            Answer::NeedsBranches(read) => {
                let branch = branch_query(&view.actor, &read);
                let answers = self
                    .kernels
                    .iter()
                    .take(read.branches as usize)
                    .map(|it| ask(it, branch.clone()));
                ask(home, combination(&view.view(), read, answers))
            }
            answer => answer,
        };
        if let Answer::View(Ok(result)) = answer { Some(decode(&result)) } else { None }
    }
}
