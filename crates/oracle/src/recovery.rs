//! Recovers the history of a story, and compares the result with that history.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{
    Batch, BatchIndex, Incident, Input, Kernel, KernelId, Notice, Outcome, RecoveryInput,
    RequestId, StepEnd,
};
use crank_redo::{Error, Progress, Recovered, Report, Surviving, Survivors};
use fastrand::Rng;

use crate::cluster::{Cluster, START, first_batches, populate, run_traced};
use crate::reader::{dead_letters, read, running_work, stalled};
use crate::{App, Story, Violation};

/// What befalls a history before it is recovered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Loss {
    /// Every log is intact, and the cut is forced back. Nothing at all may change.
    Nothing,
    /// The same twice in a row, so that the second cut may lie before the first recovery.
    NothingTwice,
    /// One kernel loses its last batches. Every answer that survives must stand or be listed. So must every request that survives and has had a handler run there.
    Batches,
}

/// Each kernel's batches since its actors were opened.
struct Logs<'a> {
    app: &'a App,
    story: &'a Story,
    floors: Vec<BatchIndex>,
    tails: Vec<Vec<Surviving>>,
    /// The kernel that has lost some.
    loser: Option<KernelId>,
    /// How many of each tail's may lie before the cut.
    kept: Vec<usize>,
}

/// What some logs lead to.
struct Replayed {
    kernels: Vec<Kernel>,
    answers: BTreeMap<RequestId, Outcome>,
}

/// Plays a story, and has its history suffer a loss at a place that a seed decides. Gives the last report, and how many passes it took.
/// It may print the deliveries of both histories.
pub fn recover(
    app: &App,
    story: &Story,
    (loss, seed): (Loss, u64),
    is_traced: bool,
) -> Result<(Report, usize), Violation> {
    let (mut logs, mut random) = (Logs::of(app, story, is_traced)?, Rng::with_seed(seed));
    let mut times = loss.recoveries();
    loop {
        let whole = logs.tails.clone();
        logs.suffer(loss, &mut random);
        let run_in_loss = logs.run_in_loss(&whole)?;
        let (first, before, progress) = (
            logs.replay(false, false)?,
            Vec::from_iter(logs.tails.iter().map(Vec::len)),
            Progress::default(),
        );
        let report = logs.recover(&progress)?;
        let now = logs.replay(story.has(crate::Feature::Restores), is_traced)?;
        first.check_answers(&now, &report)?;
        check_are_named(&run_in_loss, &report)?;
        if loss != Loss::Batches {
            check_is_empty(&report, progress.passes())?;
            first.check_state(&now, story)?;
            before
                .iter()
                .zip(&logs.tails)
                .try_for_each(|(&old, new)| check_no_corrections(&new[old..]))?;
        }
        times -= 1;
        if times == 0 {
            return Ok((report, progress.passes()));
        }
    }
}

impl Story {
    /// Runs it, has its history suffer a loss likewise, and gives each kernel's batches after the recovery.
    pub fn record_recovered(
        &self,
        app: &App,
        (loss, seed): (Loss, u64),
    ) -> Result<Vec<Vec<Batch>>, Violation> {
        let (mut logs, mut random) = (Logs::of(app, self, false)?, Rng::with_seed(seed));
        for _ in 0..loss.recoveries() {
            logs.suffer(loss, &mut random);
            logs.recover(&Progress::default())?;
        }
        let whole = |(index, tail): (_, &Vec<Surviving>)| {
            let first = first_batches(index, self.kernels, &self.population);
            first.into_iter().chain(tail.iter().flat_map(|it| Batch::decode(&it.batch))).collect()
        };
        Ok(logs.tails.iter().enumerate().map(whole).collect())
    }
}

impl Loss {
    fn recoveries(self) -> usize {
        1 + usize::from(self == Self::NothingTwice)
    }
}

fn violation(rule: &'static str, detail: String) -> Violation {
    Violation { rule, detail }
}

fn check_is_empty(report: &Report, passes: usize) -> Result<(), Violation> {
    let Report { changed, differing, in_doubt, tasks_in_doubt, lost, commands, .. } = report;
    let doubts = in_doubt.len() + tasks_in_doubt.len() + report.not_compared.len();
    match changed.len() + differing.len() + doubts + lost.len() + commands.len() {
        // Changes of an amount run side by side, until a pass has shown that its funds are short.
        0 if passes <= 2 => Ok(()),
        0 => Err(violation(
            "a recovery that has lost nothing takes several passes",
            passes.to_string(),
        )),
        _ => Err(violation(
            "a recovery that has lost nothing reports something",
            format!("{report:?}"),
        )),
    }
}

fn check_are_named(requests: &BTreeSet<u32>, report: &Report) -> Result<(), Violation> {
    let named = report.named();
    requests.iter().find(|it| !named.contains(it)).map_or(Ok(()), |it| {
        let detail = format!("{it:08x} is not in {report:?}");
        Err(violation("a recovery is silent about a request that ran in lost batches", detail))
    })
}

fn check_no_corrections(redo: &[Surviving]) -> Result<(), Violation> {
    let inputs = redo.iter().flat_map(|it| Batch::decode(&it.batch)).flat_map(|it| it.inputs);
    let mut published = inputs.filter(
        |it| matches!(it, Input::Recovery(it) if matches!(**it, RecoveryInput::Publish(_))),
    );
    published
        .next()
        .map_or(Ok(()), |it| Err(violation("a recovery changes events", format!("{it:?}"))))
}

impl<'a> Logs<'a> {
    fn of(app: &'a App, story: &'a Story, is_traced: bool) -> Result<Self, Violation> {
        let logs = Cluster::new(app, story, is_traced).logs(story)?;
        let surviving = |batch| Surviving { batch, hash: None, is_committed: true };
        let tails = Vec::from_iter(
            logs.iter().map(|log| Vec::from_iter(log.iter().map(Batch::encode).map(surviving))),
        );
        let floors =
            populate(app, story.kernels, &story.population).iter().map(Kernel::batch).collect();
        Ok(Self { app, story, floors, tails, loser: None, kept: Vec::new() })
    }

    fn suffer(&mut self, loss: Loss, random: &mut Rng) {
        // Most of a log's batches are idle ones at its end.
        let kernel = random.usize(..self.story.kernels);
        let batch = random.usize(..=self.tails[kernel].len()) >> random.u8(..3);
        self.kept = vec![usize::MAX; self.story.kernels];
        match loss {
            Loss::Batches => {
                self.tails[kernel].truncate(batch);
                self.loser = Some(KernelId(kernel as u32));
            }
            _ => self.kept[kernel] = batch,
        }
    }

    /// The requests that were admitted in batches that survive, and whose handlers have had effects in lost ones, by the starts
    /// of their digests. It takes the tails as they were before the loss.
    fn run_in_loss(&self, whole: &[Vec<Surviving>]) -> Result<BTreeSet<u32>, Violation> {
        let (mut admitted, mut effects, mut dropped) =
            (BTreeSet::new(), Vec::new(), BTreeSet::new());
        if self.loser.is_none() {
            return Ok(admitted);
        }
        let kernels = populate(self.app, self.story.kernels, &self.story.population);
        for ((mut kernel, whole), tail) in kernels.into_iter().zip(whole).zip(&self.tails) {
            kernel.handler_log();
            for (nth, Surviving { batch, .. }) in whole.iter().enumerate() {
                let outputs = Batch::decode(batch).and_then(|batch| kernel.run(&batch));
                let outputs = outputs
                    .map_err(|fault| violation("a kernel has faulted", fault.to_string()))?;
                let log = kernel.handler_log().take();
                let steps = log.steps.iter();
                let steps = steps.filter(|it| matches!(it.turn.ending, StepEnd::LeavesNothing(_)));
                dropped.extend(steps.filter_map(|it| it.transaction));
                if nth >= tail.len() {
                    effects.extend(log.effects);
                    continue;
                }
                for notice in outputs.notices {
                    if let Notice::Saved(_, id) = notice {
                        admitted.insert(id.key.start());
                    }
                }
            }
        }
        let effects = effects.iter().filter(|it| !it.is_leg && !dropped.contains(&it.owner));
        let requests = effects.map(|it| it.request.digest_start());
        Ok(requests.filter(|it| admitted.contains(it)).collect())
    }

    /// Puts the recovered batches in the place of its own.
    fn recover(&mut self, progress: &Progress) -> Result<Report, Violation> {
        let Recovered { batches, report, .. } = crank_redo::recover(self, progress)
            .map_err(|error| violation("there is no recovery", error.to_string()))?;
        let recorded = |(batch, hash)| Surviving { batch, hash: Some(hash), is_committed: true };
        self.tails = batches.into_iter().map(|it| it.into_iter().map(recorded).collect()).collect();
        Ok(report)
    }

    /// Runs them as replicas would. Those that `are_restored` go on from their records now and then.
    fn replay(&self, are_restored: bool, is_traced: bool) -> Result<Replayed, Violation> {
        let (mut kernels, mut answers) =
            (populate(self.app, self.story.kernels, &self.story.population), BTreeMap::new());
        for (index, (kernel, tail)) in kernels.iter_mut().zip(&self.tails).enumerate() {
            for (nth, Surviving { batch, hash, .. }) in tail.iter().enumerate() {
                if are_restored && nth % 7 == 0 {
                    *kernel = self.app.restore(kernel.records(), index, self.story.kernels);
                }
                let outputs = Batch::decode(batch).and_then(|batch| match is_traced {
                    true => {
                        let ms = batch.time.0.saturating_sub(START.0);
                        let label = format!("{ms:>5} k{index} #{}", kernel.batch().next());
                        run_traced(kernel, &batch, &label, |_| {})
                    }
                    false => kernel.run(&batch),
                });
                let outputs = outputs
                    .map_err(|fault| violation("a kernel has faulted", fault.to_string()))?;
                if hash.is_some_and(|it| it != outputs.hash) {
                    return Err(violation(
                        "a redo does not replay",
                        format!("k{index}, batch {}", outputs.batch),
                    ));
                }
                for notice in outputs.notices {
                    if let Notice::Finished(it) = notice {
                        answers.insert(it.request, it.outcome);
                    }
                }
            }
        }
        Ok(Replayed { kernels, answers })
    }
}

impl Replayed {
    fn check_answers(&self, now: &Self, report: &Report) -> Result<(), Violation> {
        for (id, first) in &self.answers {
            let listed = report.changed.iter().find(|it| it.request == *id);
            let (told, given) =
                (listed.map_or(Some(first), |it| it.after.as_ref()), now.answers.get(id));
            let kind = |it: Option<&Outcome>| match it? {
                Outcome::Failed(why) | Outcome::Compensated(why) | Outcome::Stalled(why) => {
                    Some(why.kind)
                }
                Outcome::Returned(_) => None,
            };
            if told != given && (kind(told).is_none() || kind(told) != kind(given)) {
                return Err(violation(
                    "a recovery changes an answer in silence",
                    format!("{id}: {told:?} is {given:?}"),
                ));
            }
        }
        Ok(())
    }

    fn check_state(&self, now: &Self, story: &Story) -> Result<(), Violation> {
        let (first, now) = (self.state(story), now.state(story));
        let difference = first.iter().zip(&now).find(|(first, now)| first != now);
        difference.map_or(Ok(()), |(first, now)| {
            Err(violation("a recovery changes the state", format!("{first}\nis now\n{now}")))
        })
    }

    /// Every actor, and each kernel's incidents and open work.
    fn state(&self, story: &Story) -> Vec<String> {
        let kernels = Vec::from_iter(&self.kernels);
        let reads = story.population.final_reads();
        let actors = reads.into_iter().map(|it| format!("{}: {:?}", it.actor, read(&kernels, &it)));
        let rest = kernels.iter().map(|kernel| {
            let letter = |it: Incident| (it.number, it.invocation, it.failure.kind, it.undos);
            let task = |it: Incident| (it.number, it.invocation, it.failure, it.undos);
            let letters = Vec::from_iter(dead_letters(kernel, 0).into_iter().map(letter));
            let stalled = Vec::from_iter(stalled(kernel).into_iter().map(task));
            format!("{letters:?}, {stalled:?}, {:?}", running_work(kernel))
        });
        actors.chain(rest).collect()
    }
}

impl Survivors for Logs<'_> {
    fn kernels(&self) -> u32 {
        self.story.kernels as u32
    }

    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, Error> {
        Ok(populate(self.app, self.story.kernels, &self.story.population)
            .swap_remove(kernel.0 as usize))
    }

    fn tail(&self, kernel: KernelId) -> &[Surviving] {
        &self.tails[kernel.0 as usize]
    }

    fn is_whole(&self, kernel: KernelId) -> bool {
        self.loser != Some(kernel)
    }

    fn cut_by(&self, KernelId(kernel): KernelId) -> BatchIndex {
        BatchIndex(self.floors[kernel as usize].0.saturating_add(self.kept[kernel as usize] as u64))
    }

    fn earlier(&self, _: KernelId, _: BatchIndex) -> Result<Batch, Error> {
        Ok(Batch::default())
    }
}
