//! Checks that each combined read is what the true logs give at the batches that it names, and that it is linearizable.
//!
//! Its steps depend on each other across kernels, so each step takes one more replay of the logs.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{Answer, Batch, BatchIndex, BranchRead, Kernel, KernelId, Query};
use crank_node::{Combined, NodeId};

use super::Judge;
use crate::workload::{branch_query, combination};
use crate::{App, Shape};

/// A node's answer to a view of a split actor.
#[derive(Debug)]
pub(super) struct CombinedRead {
    pub at: Duration,
    pub by: NodeId,
    pub home: KernelId,
    pub view: Query,
    pub answer: Combined,
}

/// A question for the state of a kernel after a batch.
type Question = (KernelId, BatchIndex, Query);

impl Judge {
    pub(super) fn audit_combined_reads(&self, app: &App, shape: &Shape) {
        self.audit_moments();
        let ask = |questions: Vec<Question>| self.replay_for(app, shape, &questions).into_iter();
        let at_home = |read: &CombinedRead, query| (read.home, read.answer.batch, query);
        let reads = &self.combined_reads;
        let plain = ask(reads.iter().map(|read| at_home(read, read.view.clone())).collect());

        let (mut unanswered, mut questions) = (Vec::new(), Vec::new());
        for (read, answer) in reads.iter().zip(plain) {
            let (Answer::NeedsBranches(wanted), Query::View { actor, .. }) = (&answer, &read.view)
            else {
                // The actor had merged by the time that the home was read.
                read.check(&answer);
                continue;
            };
            let wanted = &read.widen(wanted);
            let batches = read.answer.branches.get(..wanted.branches as usize);
            let batches = batches.unwrap_or_else(|| panic!("promise 4: {read:?} omits a branch"));
            let branches = (0..).map(KernelId).zip(batches);
            questions.extend(branches.map(|(id, &batch)| (id, batch, branch_query(actor, wanted))));
            unanswered.push((read, wanted.clone()));
        }

        let mut parts = ask(questions);
        let last_steps = unanswered.iter().map(|(read, wanted)| {
            let parts = parts.by_ref().take(wanted.branches as usize);
            at_home(read, combination(&read.view, wanted.clone(), parts))
        });
        let answers = ask(last_steps.collect());
        unanswered.iter().zip(answers).for_each(|((read, _), answer)| read.check(&answer));
    }

    /// Checks that all the batches of a read were the latest at one moment, as far as any caller could tell: none was
    /// cut after a call had been answered from beyond another. Any two reads must also be in one order.
    fn audit_moments(&self) {
        let cuts = |&kernel| (kernel, Vec::from_iter(self.true_log(kernel).map(|(at, _)| at)));
        let cuts: BTreeMap<KernelId, Vec<Duration>> = self.dockets.keys().map(cuts).collect();
        for read in &self.combined_reads {
            let cut = read.batches().map(|(kernel, batch)| cuts[&kernel][batch.0 as usize - 1]);
            let passed = |(kernel, batch)| self.clients.first_confirmed_after(kernel, batch);
            let (cut, passed) = (cut.max(), read.batches().filter_map(passed).min());
            assert!(
                passed.is_none() || cut <= passed,
                "promise 4: one batch was cut at {cut:?}, and another was past at {passed:?}: {read:?}"
            );
        }
        let batches_of = |read| (read, BTreeMap::from_iter(CombinedRead::batches(read)));
        let reads = Vec::from_iter(self.combined_reads.iter().map(batches_of));
        // One may have left out a kernel that another has read, so each is compared with all the others.
        for (place, (one, own)) in reads.iter().enumerate() {
            for (other, theirs) in &reads[..place] {
                assert!(
                    !(is_ahead(own, theirs) && is_ahead(theirs, own)),
                    "promise 4: two reads disagree on the order of batches: {one:?} and {other:?}"
                );
            }
        }
    }

    /// Runs each true log as far as it takes to answer the questions, and gives the answers in their order.
    fn replay_for(&self, app: &App, shape: &Shape, questions: &[Question]) -> Vec<Answer> {
        let mut sorted: Vec<_> = questions.iter().enumerate().collect();
        sorted.sort_by_key(|(_, (_, batch, _))| *batch);
        let (mut replays, mut answers) = (BTreeMap::new(), BTreeMap::new());
        for (place, &(id, batch, ref query)) in sorted {
            let (kernel, log) = replays.entry(id).or_insert_with(|| {
                (Kernel::new(id, shape.settings.clone(), app.sandbox.clone()), self.true_log(id))
            });
            while kernel.batch() < batch {
                let (_, bytes) = log.next().expect("a batch that a read names is pinned");
                let batch = Batch::decode(bytes).expect("a committed batch decodes");
                kernel.run(&batch).expect("a lone kernel has no faults");
            }
            answers.insert(place, kernel.query(query).expect("a lone kernel has no faults"));
        }
        answers.into_values().collect()
    }
}

impl CombinedRead {
    /// Every batch that it names.
    pub fn batches(&self) -> impl Iterator<Item = (KernelId, BatchIndex)> {
        self.answer.batches(self.home)
    }

    /// What its pass may have read, which also has the roots of open transactions.
    fn widen(&self, wanted: &BranchRead) -> BranchRead {
        let branches = self.answer.branches.len() as u32;
        if wanted.only.is_none() && branches <= wanted.branches {
            return wanted.clone();
        }
        let only = Some(self.batches().map(|(kernel, _)| kernel.0).collect());
        BranchRead { branches, argument: Bytes::from_static(&[0xf6]), only, ..wanted.clone() }
    }

    fn check(&self, expected: &Answer) {
        let Self { at, by, view, answer, .. } = self;
        assert!(
            *expected == Answer::View(answer.result.clone()),
            "promise 4: at {at:?} n{by} answers {view:?} with {answer:?}, but the replays give {expected:?}"
        );
    }
}

/// Whether one read has a later batch of any kernel that both have read.
fn is_ahead(own: &BTreeMap<KernelId, BatchIndex>, theirs: &BTreeMap<KernelId, BatchIndex>) -> bool {
    own.iter().any(|(kernel, own)| theirs.get(kernel).is_some_and(|theirs| own > theirs))
}
