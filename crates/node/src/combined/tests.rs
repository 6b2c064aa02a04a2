use crank_abi::{Failure, FailureKind};
use crank_kernel::BatchIndex;

use super::*;
use crate::message::Body;
use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::{Combined, Freshness};

const HOME: KernelId = KernelId(1);
const TERM: u64 = 4;
const PATIENCE: Duration = Duration::from_secs(5);

/// The reads of one door, with the test as the door and as every kernel.
struct Rig {
    cx: Context,
    reads: CombinedReads,
    /// What kernels ask for with their next answers.
    rests: BTreeMap<KernelId, Duration>,
}

impl Rig {
    fn new() -> Self {
        Self { cx: Context::for_tests(), reads: CombinedReads::default(), rests: BTreeMap::new() }
    }

    fn join_at(&mut self, firm: &str, operation: u64) {
        let slip = Slip { boot: 1, shard: 0, operation, number: operation };
        let reader = Reader { node: NodeId(1), slip, deadline: self.cx.now.steady + PATIENCE };
        self.reads.join(&self.cx, read(firm), reader);
    }

    fn join(&mut self, operation: u64) {
        self.join_at("a", operation);
    }

    fn pass(&mut self, ms: u64) {
        self.cx.now.steady = self.cx.now.steady + Duration::from_millis(ms);
        self.cx.now.wall.0 += ms;
    }

    fn poll_after(&mut self, ms: u64) -> Vec<StepRead> {
        self.pass(ms);
        self.reads.tick(self.cx.now.steady);
        self.reads.poll(&mut self.cx)
    }

    /// Waits for the next round, and gives its checks.
    fn next_round(&mut self) -> Vec<StepRead> {
        let mut polls = (0..5_000).map(|ms| self.poll_after(ms.min(1)));
        polls.find(|steps| !steps.is_empty()).expect("a round starts")
    }

    fn answer(&mut self, step: &StepRead, batch: u64, answer: Answer) {
        assert!(matches!(step.freshness, Freshness::Fenced { .. }));
        let rest = self.rests.remove(&step.id.kernel).unwrap_or_default();
        self.reads.hear_fenced(&mut self.cx, step.id, (at(batch), answer), rest);
    }

    fn hear(&mut self, step: &StepRead, reply: Reply) {
        self.reads.hear(&mut self.cx, step.id, reply);
    }

    /// Has the views of the next rounds ask for this until they wait no longer, and gives the steps that follow.
    fn check(&mut self, wanted: &BranchRead) -> Vec<StepRead> {
        self.check_each(&[wanted])
    }

    fn check_each(&mut self, wanted: &[&BranchRead]) -> Vec<StepRead> {
        for _ in 0..20 {
            for (check, &wanted) in self.next_round().iter().zip(wanted.iter().cycle()) {
                self.answer(check, 20, Answer::NeedsBranches(wanted.clone()));
            }
            let steps = self.poll_after(0);
            if kernels(&steps) != [HOME.0] || !self.reads.due.contains_key(&HOME) {
                return steps;
            }
            self.finish(&steps);
        }
        panic!("the views wait for open parts without end")
    }

    fn answer_branches(&mut self, steps: &[StepRead]) -> Vec<StepRead> {
        for step in steps {
            assert!(self.poll_after(0).is_empty(), "it goes on before a branch has answered");
            let kernel = step.id.kernel.0;
            self.answer(step, 10 + u64::from(kernel), Answer::Branch(vec![kernel as u8].into()));
        }
        self.poll_after(0)
    }

    /// Answers the proofs, the views' second runs, and the lifts that follow.
    fn finish(&mut self, steps: &[StepRead]) {
        for step in steps {
            match step.id.step {
                Step::Combine(_) => self.answer(step, 20, sum()),
                _ => self.hear(step, pong()),
            }
        }
        let lifts = self.reads.steps.take_unsent();
        lifts.iter().for_each(|lift| self.hear(lift, pong()));
    }

    fn serve(&mut self, wanted: &BranchRead, after_ms: u64) -> Vec<StepRead> {
        let branches = self.check(wanted);
        assert!(self.poll_after(after_ms).is_empty());
        let last = self.answer_branches(&branches);
        self.finish(&last);
        branches
    }

    fn replies(&mut self) -> Vec<(u64, Reply)> {
        let reply = |message: crate::Message| match message.body {
            Body::Return { slip, response: Response::Reply(reply), .. } => (slip.operation, reply),
            other => panic!("{other:?}"),
        };
        self.cx.loopback.drain(..).map(reply).collect()
    }

    fn refusals(&mut self) -> Vec<(u64, Code)> {
        let code = |(ticket, reply)| match reply {
            Reply::Refused(Problem { code, .. }) => (ticket, code),
            other => panic!("{other:?}"),
        };
        self.replies().into_iter().map(code).collect()
    }
}

fn read(firm: &str) -> ViewRead {
    let (actor, view, principal) = (ActorId::new("firm", firm), "cash".into(), "ada".into());
    ViewRead { home: HOME, actor, view, principal, argument: Bytes::new() }
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn at(batch: u64) -> Position {
    Position { term: TERM, index: BatchIndex(batch) }
}

fn branches() -> BranchRead {
    BranchRead { branches: 3, view: "part".into(), argument: Bytes::new(), only: None }
}

fn roots(only: &[u32]) -> BranchRead {
    BranchRead { argument: Bytes::from_static(b"\xf4"), only: Some(only.to_vec()), ..branches() }
}

fn sum() -> Answer {
    Answer::View(Ok("sum".into()))
}

fn pong() -> Reply {
    Reply::Read(Answer::Pong, BatchIndex(30))
}

fn refused(code: Code) -> Reply {
    Reply::Refused(Problem::new(code, "no"))
}

fn kernels(steps: &[StepRead]) -> Vec<u32> {
    steps.iter().map(|step| step.id.kernel.0).collect()
}

/// The kernel and batch of each fence that these steps lift.
fn lifted(steps: &[StepRead]) -> Vec<(u32, u64)> {
    let fence = |step: &StepRead| match step.freshness {
        Freshness::Lift { at, .. } => Some((step.id.kernel.0, at.index.0)),
        _ => None,
    };
    steps.iter().filter_map(fence).collect()
}

fn lease_ms(step: &StepRead) -> u128 {
    let Freshness::Fenced { lease, .. } = step.freshness else { panic!("it raises no fence") };
    lease.as_millis()
}

#[test]
fn a_pass_answers_those_who_waited_when_it_began_once_every_fence_is_known_to_have_stood() {
    let mut rig = Rig::new();
    (1..=2).for_each(|reader| rig.join(reader));
    let steps = rig.check(&branches());
    rig.join(3);
    let last = rig.answer_branches(&steps);
    let [proofs @ .., view] = &last[..] else { panic!("nothing follows") };
    assert_eq!(lifted(proofs), [(0, 10), (2, 12)], "these do not wait for the view");
    assert_eq!((proofs[1].id.kernel, proofs[1].freshness), (HOME, Freshness::InTerm(TERM)));
    let Query::Combine { branches, .. } = &view.query else { panic!("{:?}", view.query) };
    assert_eq!(branches.results.concat(), [0, 2]);

    rig.answer(view, 20, sum());
    assert_eq!(lifted(&rig.poll_after(0)), [(1, 20)]);
    for proof in proofs {
        assert_eq!(rig.replies(), []);
        rig.hear(proof, pong());
    }
    let branches = [10, 20, 12].map(BatchIndex).into();
    let combined = Combined { result: Ok("sum".into()), batch: BatchIndex(20), branches };
    assert_eq!(rig.replies(), [1, 2].map(|reader| (reader, Reply::Combined(combined.clone()))));
    assert!(rig.reads.needs_branches(HOME, &read("a").into()));
    assert!(!rig.reads.needs_branches(HOME, &read("b").into()));
}

#[test]
fn the_fences_of_busy_kernels_are_lifted_before_their_answers_come() {
    for (answered_at, is_answered) in [(12, true), (13, false)] {
        let mut rig = Rig::new();
        rig.join(1);
        let steps = rig.check(&branches());
        assert!(rig.answer_branches(&steps[..1]).is_empty());
        rig.reads.hear_standing(&mut rig.cx, steps[1].id, at(12));
        let proofs = rig.poll_after(0);
        assert_eq!(lifted(&proofs), [(0, 10), (2, 12)]);
        rig.finish(&proofs);

        rig.answer(&steps[1], answered_at, Answer::Branch(Bytes::new()));
        let last = rig.poll_after(0);
        assert!(!lifted(&last).contains(&(2, 12)), "no fence is lifted twice");
        rig.finish(&last);
        assert_eq!(matches!(rig.replies()[..], [(1, Reply::Combined(_))]), is_answered);
    }
}

#[test]
fn a_view_that_a_round_has_no_time_for_comes_first_in_the_next_and_is_refused_in_the_end() {
    let (mut rig, mut answered) = (Rig::new(), Vec::new());
    (0..100).for_each(|reader| rig.join_at(&format!("f{reader:02}"), reader));
    while answered.len() < 100 {
        let checks = rig.next_round();
        rig.poll_after(40);
        rig.answer(&checks[0], 7, sum());
        checks[1..].iter().for_each(|it| rig.hear(it, Reply::Refused(Overload::Round.into())));
        let proofs = rig.reads.steps.take_unsent();
        rig.finish(&proofs);
        let replies = rig.replies().into_iter();
        answered.extend(replies.map(|(reader, reply)| (reader, matches!(reply, Reply::Read(..)))));
        rig.join_at("a newcomer", 100);
    }
    answered.retain(|(_, is_served)| *is_served);
    assert!(answered.len() > 2 && answered.iter().zip(0..).all(|(it, nth)| it.0 == nth));
    assert!(rig.cx.now.wall.0 < 1_000, "{:?}", rig.cx.now.wall);
}

/// Reads 200 split actors at once. A view takes 1 ms, and a run has time for three. Each kernel runs a batch between two rounds.
///
/// Gives how many are answered, and after how many milliseconds the last has ended.
fn read_costly_burst(resting: Option<KernelId>) -> (u64, u64) {
    let mut rig = Rig::new();
    (0..200).for_each(|reader| rig.join_at(&format!("f{reader}"), reader));
    while rig.reads.readers() > 0 {
        for step in rig.next_round() {
            let batch = step.id.round;
            if matches!(step.id.step, Step::Branch(_) | Step::Combine(..3)) {
                rig.rests.extend(resting.filter(|it| *it == step.id.kernel).map(|it| (it, ms(15))));
            }
            match step.id.step {
                Step::Check(_) => rig.answer(&step, batch, Answer::NeedsBranches(branches())),
                Step::Branch(_) => rig.answer(&step, batch, Answer::Branch(Bytes::new())),
                Step::Combine(3..) => rig.hear(&step, Reply::Refused(Overload::Round.into())),
                Step::Combine(_) => {
                    rig.pass(1);
                    rig.answer(&step, batch, sum());
                }
                _ => rig.hear(&step, pong()),
            }
        }
        assert!(rig.cx.tally.passes < 1_000, "the rounds have no end");
    }
    let answered = rig.replies().iter().filter(|it| matches!(it.1, Reply::Combined(_))).count();
    (answered as u64, rig.cx.now.wall.0)
}

#[test]
fn a_burst_of_costly_views_is_answered_whole_while_no_kernel_asks_for_a_rest() {
    let (answered, ms) = read_costly_burst(None);
    assert!(answered == 200 && ms < 300, "{answered} in {ms} ms");
}

#[test]
fn a_burst_of_costly_views_leaves_most_of_the_time_to_any_kernel_that_asks_for_it() {
    for busy in [HOME, KernelId(2)] {
        let (answered, ms) = read_costly_burst(Some(busy));
        assert!(
            (1..200).contains(&answered) && answered * 4 < ms,
            "{answered} in {ms} ms beside {busy:?}"
        );
    }
}

#[test]
fn rounds_that_ask_wait_for_the_longest_rest_while_other_reads_go_on() {
    let mut rig =
        Rig { rests: [(KernelId(0), ms(190)), (KernelId(2), ms(50))].into(), ..Rig::new() };
    rig.join(1);
    rig.serve(&branches(), 10);
    rig.join(2);
    rig.join_at("b", 3);
    let checks = rig.next_round();
    assert_eq!((checks.len(), rig.cx.now.wall.0), (1, 10));
    rig.answer(&checks[0], 7, sum());
    let proofs = rig.poll_after(0);
    rig.finish(&proofs);
    rig.serve(&branches(), 10);
    assert_eq!((rig.replies().len(), rig.cx.now.wall.0), (3, 200 + 10));
}

#[test]
fn a_home_that_others_have_stopped_sets_off_no_wave_until_it_has_rested() {
    let mut rig = Rig { rests: [(HOME, ms(70))].into(), ..Rig::new() };
    rig.join(1);
    rig.serve(&branches(), 10);
    assert_eq!((rig.replies().len(), rig.cx.now.wall.0), (1, 70 + 10));
}

#[test]
fn a_pass_that_a_resting_kernel_refuses_joins_no_wave_for_half_of_that_rest() {
    let mut rig = Rig::new();
    rig.join(1);
    let steps = rig.check(&branches());
    rig.reads.hear_resting(&mut rig.cx, steps[0].id, ms(600));
    let lifts = rig.answer_branches(&steps[1..]);
    rig.finish(&lifts);
    for ms in [290, 20] {
        assert!(rig.poll_after(ms).is_empty());
        rig.reads.hear_wave(&rig.cx, HOME);
    }
    rig.serve(&branches(), 0);
    assert!(matches!(rig.replies()[..], [(1, Reply::Combined(_))]) && rig.cx.now.wall.0 == 310);
}

#[test]
fn a_fence_that_fell_costs_another_pass_with_a_longer_lease() {
    for fallen in 0..4 {
        let mut rig = Rig::new();
        rig.join(1);
        let steps = rig.check(&branches());
        assert_eq!(lease_ms(&steps[0]), 50);
        let mut last = rig.answer_branches(&steps);
        match last.remove(fallen) {
            view if fallen == 3 => rig.answer(&view, 21, sum()),
            proof => rig.hear(&proof, refused(Code::Conflict)),
        }
        rig.finish(&last);
        assert_eq!(rig.replies(), []);
        assert_eq!(lease_ms(&rig.serve(&branches(), 0)[0]), 100);
        assert!(matches!(rig.replies()[..], [(1, Reply::Combined(_))]));
    }
}

#[test]
fn a_view_that_needs_no_other_kernel_is_answered_once_the_homes_leader_is_proven() {
    let mut rig = Rig::new();
    rig.join(1);
    let check = rig.next_round();
    rig.answer(&check[0], 7, sum());
    let steps = rig.poll_after(0);
    assert_eq!((kernels(&steps), rig.replies()), (vec![1, 1], vec![]));
    rig.finish(&steps);
    assert_eq!(rig.replies(), [(1, Reply::Read(sum(), BatchIndex(7)))]);
}

#[test]
fn a_round_asks_each_root_once_however_many_actors_are_read() {
    let mut rig = Rig::new();
    (0..500).for_each(|reader| rig.join_at(&format!("f{reader}"), reader));
    assert_eq!(kernels(&rig.serve(&roots(&[0, 2]), 0)), [0, 2]);
    assert_eq!(rig.replies().len(), 500);
    // Nine rounds, 6 ms apart, wait 50 ms for the parts to end. One asks.
    assert!(rig.cx.tally.passes <= 9 + 1, "{} rounds", rig.cx.tally.passes);
    assert!(rig.reads.rounds.is_empty());
}

#[test]
fn rounds_that_ask_start_with_another_homes_once_half_of_the_rest_is_over() {
    for wanted in [branches(), roots(&[0, 2])] {
        let mut rig = Rig::new();
        let mut rest_before_round_ms = |wave_after_ms: Option<u64>| {
            let last = rig.cx.now.wall.0;
            rig.join(1);
            if let Some(ms) = wave_after_ms {
                assert!(rig.poll_after(ms).is_empty());
                rig.reads.hear_wave(&rig.cx, HOME);
            }
            rig.rests.insert(KernelId(2), ms(40));
            rig.serve(&wanted, 10);
            rig.cx.now.wall.0 - 10 - last
        };
        rest_before_round_ms(None);
        assert_eq!([None, Some(2), Some(22)].map(rest_before_round_ms), [40, 40, 22]);
    }
}

#[test]
fn a_view_asks_roots_only_while_its_actor_always_has_parts_open() {
    let mut rig = Rig::new();
    rig.join(1);
    for answer in [Answer::NeedsBranches(roots(&[2])), sum()] {
        let check = rig.next_round();
        rig.answer(&check[0], 7, answer);
        let steps = rig.poll_after(0);
        assert!(kernels(&steps).iter().all(|it| *it == HOME.0));
        rig.finish(&steps);
    }
    assert_eq!(rig.replies(), [(1, Reply::Read(sum(), BatchIndex(7)))]);

    let rounds = [2, 3].map(|reader| {
        let before = rig.cx.tally.passes;
        rig.join(reader);
        rig.serve(&roots(&[2]), 0);
        rig.cx.tally.passes - before
    });
    assert!(rounds[0] > 4 && rounds[1] == 1, "{rounds:?}");
}

#[test]
fn a_view_that_asks_for_one_asset_and_then_for_all_is_answered() {
    let all = BranchRead { argument: Bytes::from_static(b"\xf6"), ..branches() };
    let mut rig = Rig::new();
    rig.join(1);
    let steps = rig.check(&branches());
    let mut last = rig.answer_branches(&steps);
    rig.answer(&last.pop().unwrap(), 20, Answer::NeedsBranches(all.clone()));
    rig.finish(&last);

    // The check knows nothing of that, and asks for the first asset again.
    let steps = rig.check(&branches());
    let view = rig.answer_branches(&steps).pop().unwrap();
    let Query::Combine { branches, .. } = &view.query else { panic!("{:?}", view.query) };
    assert_eq!(branches.read, all);
}

#[test]
fn a_silent_kernel_delays_other_reads_once_and_those_that_need_it_fence_no_other() {
    let mut rig = Rig::new();
    rig.join_at("a", 1);
    rig.join_at("b", 2);
    let steps = rig.check_each(&[&roots(&[0]), &roots(&[0, 2])]);
    assert!(rig.answer_branches(&steps[..1]).is_empty());
    let mut last = rig.poll_after(25);
    let probe = last.pop().unwrap();
    assert_eq!((probe.id.kernel.0, probe.freshness), (2, Freshness::Linearizable));
    rig.finish(&last);
    assert!(matches!(rig.replies()[..], [(1, Reply::Combined(_))]));

    rig.join_at("c", 3);
    let lift = rig.check(&branches());
    assert_eq!((kernels(&lift), lifted(&lift)), (vec![1], vec![(1, 20)]));
    assert!(rig.poll_after(1_000).is_empty());
    rig.hear(&probe, refused(Code::Unavailable));
    assert_eq!(rig.refusals(), [2, 3].map(|reader| (reader, Code::Unavailable)));

    rig.join(4);
    assert_eq!(lease_ms(&rig.serve(&roots(&[0]), 0)[0]), 50, "an outage lengthens no lease");
}

#[test]
fn a_late_answer_has_its_fence_lifted_and_the_next_round_waits_longer() {
    let mut rig = Rig::new();
    rig.join(1);
    let steps = rig.check(&roots(&[2]));
    assert_eq!(lifted(&rig.poll_after(40)), [(1, 20)]);
    rig.answer(&steps[0], 9, Answer::Branch(Bytes::new()));
    assert_eq!(lifted(&rig.reads.steps.take_unsent()), [(2, 9)]);
    rig.serve(&roots(&[2]), 40);
    assert!(matches!(rig.replies()[..], [(1, Reply::Combined(_))]));
}

#[test]
fn the_failure_of_one_branch_ends_the_read_and_lifts_the_other_fences() {
    let failure = Failure::new(FailureKind::Trap, "oh");
    let mut rig = Rig::new();
    rig.join(1);
    let steps = rig.check(&branches());
    rig.answer(&steps[1], 9, Answer::View(Err(failure.clone())));
    let last = rig.answer_branches(&steps[..1]);
    assert_eq!(lifted(&last), [(0, 10), (2, 9), (1, 20)]);
    rig.finish(&last);
    let combined = Combined { result: Err(failure), batch: BatchIndex(20), branches: [].into() };
    assert_eq!(rig.replies(), [(1, Reply::Combined(combined))]);
}

#[test]
fn results_and_steps_have_limits() {
    let mut rig = Rig::new();
    rig.join(1);
    for step in rig.check(&branches()) {
        rig.answer(&step, 1, Answer::Branch(vec![0; BRANCH_RESULTS_BYTES_MAX / 2 + 1].into()));
    }
    assert_eq!(rig.refusals(), [(1, Code::TooLarge)]);

    // That round's lifts still take room at the door.
    assert_eq!(lifted(&rig.poll_after(0)).len(), 3);
    rig.cx.config.limits.operations = 8;
    rig.join(2);
    assert!(rig.poll_after(500).is_empty());
    assert_eq!(rig.refusals(), [(2, Code::Overloaded)]);
}

#[test]
fn a_pass_that_is_refused_for_load_is_made_again_ever_later_and_then_given_up() {
    let (mut rig, mut starts_ms) = (Rig::new(), Vec::new());
    rig.join(1);
    for ms in 0..1_000 {
        for check in rig.poll_after(1) {
            starts_ms.push(ms);
            rig.hear(&check, overloaded());
        }
    }
    assert_eq!(starts_ms, [0, 40, 120, 280, 600]);
    assert_eq!(rig.refusals(), [(1, Code::Overloaded)]);
}
