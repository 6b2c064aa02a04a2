//! One round: the fences that all waiting reads of one home share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{ActorId, Answer, BranchRead, Code, KernelId, Query};

use super::pace::{Cost, Pace};
use super::pass::{Heard, Outcome, Pass};
use super::steps::Steps;
use super::{History, Reader, ViewRead, overloaded};
use crate::step::{Step, StepId};
use crate::{Freshness, Instant, Overload, Position};

/// A pass, and those who wait for it.
pub struct Shared {
    pub read: Arc<ViewRead>,
    pub readers: Vec<Reader>,
    pub pass: Pass,
    pub history: History,
}

/// What one kernel is asked: about which actor, and with which argument. A root tells all actors of a home the same, so it is asked about none.
type Question = (KernelId, Option<ActorId>, Bytes);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// It raises fences.
    Fencing,
    /// Only the home's still stands, and it waits for the answers of busy kernels.
    Gathering,
    /// The views run with those.
    Combining,
    /// It has lifted the home's fence too.
    Proving,
}

/// What a home's [`Pace`] allows one round.
#[derive(Clone, Copy)]
pub struct Plan {
    pub start: Instant,
    pub patience: Duration,
    /// Whether it may ask other kernels.
    pub may_ask: bool,
    /// Whether another's fence has stopped the home anyway.
    pub is_in_wave: bool,
}

pub struct Round {
    number: u64,
    home: KernelId,
    /// The last of the readers' deadlines.
    deadline: Instant,
    plan: Plan,
    /// When it raised its first fence.
    began: Option<Instant>,
    phase: Phase,
    passes: BTreeMap<usize, Shared>,
    questions: BTreeMap<Question, usize>,
    answers: Vec<(KernelId, Option<Heard>)>,
    /// The places of the answers whose fences may not stand yet, and how many views have yet to say what they need.
    unfenced: BTreeSet<usize>,
    unchecked: usize,
    /// The fences that it has yet to lift.
    fences: BTreeSet<(KernelId, Position)>,
    /// Those that it knew of at its moment, and whether each has been proven to have stood then.
    proofs: BTreeMap<(KernelId, Position), Option<bool>>,
    kernels_stopped: usize,
    /// The last batch behind which it has stopped the home.
    home_batch: Position,
    /// The steps that this phase waits for, and all that have no reply.
    awaited: usize,
    unanswered: usize,
    bytes: usize,
    /// Whether the passes that a kernel has refused for load are to be made again.
    may_retry: bool,
    is_refused: bool,
}

impl Round {
    pub fn start(
        (number, home): (u64, KernelId),
        passes: Vec<Shared>,
        plan: Plan,
        steps: &mut Steps,
    ) -> Self {
        let deadlines = passes.iter().flat_map(|it| &it.readers).map(|reader| reader.deadline);
        let checks = Vec::from_iter(passes.iter().map(|it| ViewRead::clone(&it.read).into()));
        let mut round = Self {
            number,
            home,
            deadline: deadlines.max().expect("a round is for somebody"),
            plan,
            began: None,
            phase: Phase::Fencing,
            passes: passes.into_iter().enumerate().collect(),
            questions: BTreeMap::new(),
            answers: Vec::new(),
            unfenced: BTreeSet::new(),
            unchecked: checks.len(),
            fences: BTreeSet::new(),
            proofs: BTreeMap::new(),
            kernels_stopped: 0,
            home_batch: Position::default(),
            awaited: 0,
            unanswered: 0,
            bytes: 0,
            may_retry: true,
            is_refused: false,
        };
        for (place, check) in checks.into_iter().enumerate() {
            round.ask(steps, (home, Step::Check(place)), check);
        }
        round
    }

    pub fn home(&self) -> KernelId {
        self.home
    }

    /// The size of the results that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_fencing(&self) -> bool {
        self.phase != Phase::Proving
    }

    pub fn is_over(&self) -> bool {
        self.unanswered == 0
    }

    pub fn may_retry(&self) -> bool {
        self.may_retry
    }

    /// When it stops waiting for answers.
    pub fn deadline(&self) -> Option<Instant> {
        self.began.filter(|_| self.phase < Phase::Combining).map(|began| began + self.plan.patience)
    }

    /// Notes a fence that a step has raised.
    pub fn note_fence(&mut self, id: StepId, at: Position, now: Instant) {
        self.began.get_or_insert(now);
        if id.kernel == self.home {
            self.home_batch = at;
        }
        if let Step::Branch(place) = id.step {
            self.unfenced.remove(&place);
        }
        if id.kernel == self.home || !self.proofs.contains_key(&(id.kernel, at)) {
            self.fences.insert((id.kernel, at));
        }
    }

    /// A kernel asks for a rest. If the home does so with its first answer, the round sets off no wave.
    pub fn note_rest(&mut self) {
        self.plan.may_ask &= self.plan.is_in_wave || self.began.is_some();
    }

    /// Takes the reply to a step.
    pub fn hear(
        &mut self,
        id: StepId,
        heard: Heard,
        now: Instant,
        pace: &mut Pace,
        steps: &mut Steps,
    ) {
        self.unanswered -= 1;
        self.is_refused |=
            heard.as_ref().is_err_and(|it| it.code == Code::Overloaded && !Overload::Round.is(it));
        match (id.step, self.phase) {
            (Step::Check(place), Phase::Fencing) => {
                (self.awaited, self.unchecked) = (self.awaited - 1, self.unchecked - 1);
                self.hear_check(place, heard, steps);
            }
            (Step::Branch(place), Phase::Fencing | Phase::Gathering) => {
                self.awaited -= 1;
                self.unfenced.remove(&place);
                if let Ok((_, Answer::Branch(result))) = &heard {
                    self.bytes += result.len();
                }
                self.answers[place].1 = Some(heard);
            }
            (Step::Check(_) | Step::Branch(_), _) if heard.is_ok() => {
                pace.note_delay(self.plan.patience, self.lasted(now))
            }
            (Step::Combine(place), _) => {
                self.awaited -= 1;
                if self.passes.get_mut(&place).is_some_and(|it| it.pass.hear_combination(heard)) {
                    pace.note_delay(self.plan.patience, self.plan.patience);
                }
            }
            (Step::Proof(at), _) => {
                if heard.as_ref().is_err_and(|it| it.code == Code::Conflict) {
                    pace.note_delay(self.plan.patience, self.plan.patience);
                }
                self.proofs.insert((id.kernel, at), Some(heard.is_ok()));
                let passes = self.passes.values_mut();
                passes.for_each(|it| it.pass.hear_proof((id.kernel, at), heard.is_ok()));
            }
            _ => {}
        }
        self.advance(now, pace, steps);
    }

    /// Goes on to the next phase, if this one is over.
    pub fn advance(&mut self, now: Instant, pace: &mut Pace, steps: &mut Steps) {
        let is_late = self.deadline().is_some_and(|deadline| deadline <= now);
        let all_stand = self.unchecked == 0 && self.unfenced.is_empty();
        if self.phase == Phase::Fencing && (all_stand || is_late) {
            self.prove(steps);
        }
        if self.phase == Phase::Gathering && (self.awaited == 0 || is_late) {
            // A round that has asked nobody says nothing of other kernels.
            if self.awaited == 0 && self.kernels_stopped > 0 {
                pace.note_answers(self.lasted(now));
            }
            if self.is_refused || self.kernels_stopped > 0 {
                self.may_retry = pace.note_refusal(now, self.is_refused);
            }
            self.combine(steps);
        }
        if self.phase == Phase::Combining && self.awaited == 0 {
            (self.phase, self.bytes) = (Phase::Proving, 0);
            let checking = now - self.plan.start - self.lasted(now);
            let cost = Cost { checking, kernels: self.kernels_stopped, batch: self.home_batch };
            pace.end_round(now, cost);
        }
        let (phase, home) = (self.phase, self.home);
        let is_spare = |(kernel, _): &(KernelId, _)| match phase {
            Phase::Fencing => false,
            Phase::Gathering | Phase::Combining => *kernel != home,
            Phase::Proving => true,
        };
        for (kernel, at) in Vec::from_iter(self.fences.extract_if(.., is_spare)) {
            let lift = Freshness::Lift { round: self.number, at };
            self.send(steps, (kernel, Step::Tidy), Query::Ping, lift);
        }
    }

    /// Gives the passes that have ended. They wait for the end of the gathering, which says whether to try again.
    pub fn take_ended(&mut self) -> Vec<Shared> {
        if self.phase < Phase::Combining {
            return Vec::new();
        }
        self.passes.extract_if(.., |_, it| it.pass.has_ended()).map(|(_, it)| it).collect()
    }

    /// Asks the kernels that a view wants, as far as no other pass has.
    fn hear_check(&mut self, place: usize, heard: Heard, steps: &mut Steps) {
        let Shared { read, pass, history, .. } =
            self.passes.get_mut(&place).expect("none has ended yet");
        pass.hear_check(heard);
        history.is_busy &= !pass.has_answer();
        let Some((wanted, kernels)) = pass.wanted() else { return };
        let waits = wanted.is_of_roots() && history.waits_for_parts(self.plan.start);
        if !kernels.is_empty() && (waits || !self.plan.may_ask) {
            return pass.end(Outcome::Later);
        }
        if let Some(&silent) = kernels.iter().find(|it| steps.is_silent(**it)) {
            return pass.end(Outcome::Silent(silent));
        }
        if !wanted.is_of_roots() && !steps.have_room() {
            return pass.end(Outcome::Reply(overloaded()));
        }
        let (actor, wanted) = (read.actor.clone(), wanted.clone());
        for kernel in kernels {
            let next = self.answers.len();
            if *self.questions.entry(question(kernel, &actor, &wanted)).or_insert(next) == next {
                self.answers.push((kernel, None));
                self.unfenced.insert(next);
                let (view, argument) = (wanted.view.clone(), wanted.argument.clone());
                let query = Query::Branch { actor: actor.clone(), view, argument };
                self.ask(steps, (kernel, Step::Branch(next)), query);
            }
        }
    }

    /// This is the moment at which the round's reads take effect, if the proofs show that all their fences were standing.
    fn prove(&mut self, steps: &mut Steps) {
        self.phase = Phase::Gathering;
        self.kernels_stopped = BTreeSet::from_iter(self.answers.iter().map(|it| it.0)).len();
        for fence @ (kernel, at) in self.fences.clone() {
            // That the home has stood still shows in the batch of each view's second run.
            let freshness = if kernel != self.home {
                self.fences.remove(&fence);
                Freshness::Lift { round: self.number, at }
            } else if self.passes.values().any(|it| it.pass.unproven().any(|it| it == fence)) {
                Freshness::InTerm(at.term)
            } else {
                continue;
            };
            self.proofs.insert(fence, None);
            self.send(steps, (kernel, Step::Proof(at)), Query::Ping, freshness);
        }
    }

    /// Has the views run with the answers that have come.
    fn combine(&mut self, steps: &mut Steps) {
        (self.phase, self.awaited) = (Phase::Combining, 0);
        let (questions, answers) =
            (std::mem::take(&mut self.questions), std::mem::take(&mut self.answers));
        for (kernel, _) in answers.iter().filter(|(_, heard)| heard.as_ref().is_none_or(is_outage))
        {
            steps.note_silence(*kernel);
        }
        let mut views = Vec::new();
        for (&place, Shared { read, pass, .. }) in &mut self.passes {
            let heard = pass.wanted().map(|(wanted, kernels)| {
                let place_of = |kernel| questions[&question(kernel, &read.actor, wanted)];
                Vec::from_iter(kernels.into_iter().map(|it| (it, answers[place_of(it)].1.as_ref())))
            });
            let results = pass.gather(&heard.unwrap_or_default());
            // An answer may be from after the moment, if its fence had fallen.
            for fence in Vec::from_iter(pass.unproven()) {
                if let Some(holds) = self.proofs.get(&fence).map_or(Some(false), |it| *it) {
                    pass.hear_proof(fence, holds);
                }
            }
            let results = results.filter(|_| !pass.has_ended());
            views.extend(results.map(|results| (place, read.with(results))));
        }
        for (place, view) in views {
            self.ask(steps, (self.home, Step::Combine(place)), view);
        }
    }

    fn ask(&mut self, steps: &mut Steps, to: (KernelId, Step), query: Query) {
        self.awaited += 1;
        // Views that will have no second run need not keep their kernel from its next batch.
        let lease = if self.plan.may_ask { self.lease() } else { Duration::ZERO };
        self.send(steps, to, query, Freshness::Fenced { round: self.number, lease });
    }

    fn send(
        &mut self,
        steps: &mut Steps,
        (kernel, step): (KernelId, Step),
        query: Query,
        freshness: Freshness,
    ) {
        self.unanswered += 1;
        // A fence is lifted even if its readers have given up.
        let deadline = self.deadline + self.lease();
        steps.send(StepId { round: self.number, kernel, step }, query, freshness, deadline);
    }

    fn lease(&self) -> Duration {
        self.plan.patience * 2
    }

    fn lasted(&self, now: Instant) -> Duration {
        now - self.began.unwrap_or(now)
    }
}

fn question(kernel: KernelId, actor: &ActorId, wanted: &BranchRead) -> Question {
    (kernel, (!wanted.is_of_roots()).then(|| actor.clone()), wanted.argument.clone())
}

fn is_outage(heard: &Heard) -> bool {
    heard.as_ref().is_err_and(|it| it.code == Code::Unavailable)
}
