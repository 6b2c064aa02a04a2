use crank_abi::{Failure, FailureKind};
use crank_kernel::{BatchIndex, Time};

use super::*;
use crate::message::Body;
use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::{Combined, Config, Limits, Now, Placement, Shard, Timing};

const HOME: KernelId = KernelId(1);
const TERM: u64 = 4;
const PATIENCE: Duration = Duration::from_secs(5);

/// The reads of one door, with the test as the door and as every kernel.
struct Rig {
    cx: Context,
    reads: CombinedReads,
}

impl Rig {
    fn new() -> Self {
        let config = Config {
            me: NodeId(1),
            boot: 1,
            build: Default::default(),
            placement: Placement::spread(&[NodeId(1)], 3, 1),
            shard: Shard::whole(),
            rules: crank_kernel::RULES,
            timing: Timing::default(),
            limits: Limits::default(),
        };
        let now = Now { steady: Instant::default(), wall: Time(0) };
        Self { cx: Context::new(config, now), reads: CombinedReads::default() }
    }

    /// A rig that remembers what the view wants.
    fn warm() -> Self {
        let mut rig = Self::new();
        rig.join(0);
        let check = rig.poll_after(0).pop().unwrap();
        rig.hear(&check, needs(3));
        let steps = rig.poll_after(0);
        rig.finish(&steps);
        assert_eq!(rig.replies().len(), 1);
        assert!(rig.poll_after(10).is_empty());
        rig
    }

    fn join_as(&mut self, principal: &str, operation: u64) {
        let slip = Slip { boot: 1, shard: 0, operation, number: operation };
        let reader = Reader { node: NodeId(1), slip, deadline: self.cx.now.steady + PATIENCE };
        self.reads.join(&self.cx, read(principal), reader);
    }

    fn join(&mut self, operation: u64) {
        self.join_as("ada", operation);
    }

    fn needs_branches(&self, principal: &str) -> bool {
        self.reads.needs_branches(HOME, &read(principal).into(), self.cx.now.steady)
    }

    fn poll_after(&mut self, ms: u64) -> Vec<StepRead> {
        self.cx.now.steady = self.cx.now.steady + Duration::from_millis(ms);
        self.reads.tick(self.cx.now.steady);
        self.reads.poll(&mut self.cx)
    }

    /// Says what a leader would, if that is its answer.
    fn hear(&mut self, step: &StepRead, reply: Reply) {
        let word = match (step.id.step, reply.clone()) {
            (_, Reply::Read(Answer::Branch(part), batch)) => {
                Some(Unproven::Branch(at(batch.0), part))
            }
            (Step::Combine, Reply::Read(_, batch)) => Some(Unproven::Home(at(batch.0))),
            _ => None,
        };
        if word.is_none_or(|word| self.reads.hear_unproven(&mut self.cx, step.id, word)) {
            self.reads.hear(&mut self.cx, step.id, reply);
        }
    }

    /// Answers the check and every branch, and returns the read of the home.
    fn answer_branches(&mut self, steps: &[StepRead]) -> StepRead {
        self.hear(&steps[0], needs(3));
        for step in &steps[1..] {
            assert!(self.poll_after(0).is_empty(), "the home is read before a branch has answered");
            self.hear(step, part(&[step.kernel.0 as u8], 10 + u64::from(step.kernel.0)));
        }
        self.poll_after(0).pop().unwrap()
    }

    /// Answers them and the home, and returns the lifts.
    fn answer_home(&mut self, steps: &[StepRead]) -> Vec<StepRead> {
        let home = self.answer_branches(steps);
        self.hear(&home, result(b"sum", 20));
        self.poll_after(0)
    }

    fn finish(&mut self, steps: &[StepRead]) {
        self.answer_home(steps).iter().for_each(|lift| self.hear(lift, pong()));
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

fn read(principal: &str) -> ViewRead {
    let (actor, view, principal) = (ActorId::new("firm", "a"), "cash".into(), principal.into());
    ViewRead { home: HOME, actor, view, principal, argument: Bytes::new() }
}

fn at(batch: u64) -> Position {
    Position { term: TERM, index: BatchIndex(batch) }
}

fn wanted(branches: u32) -> BranchRead {
    BranchRead { branches, view: "part".into(), argument: Bytes::new(), only: None }
}

fn needs(branches: u32) -> Reply {
    Reply::Read(Answer::NeedsBranches(wanted(branches)), BatchIndex(5))
}

fn result(bytes: &[u8], batch: u64) -> Reply {
    Reply::Read(Answer::View(Ok(Bytes::copy_from_slice(bytes))), BatchIndex(batch))
}

fn part(bytes: &[u8], batch: u64) -> Reply {
    Reply::Read(Answer::Branch(Bytes::copy_from_slice(bytes)), BatchIndex(batch))
}

fn pong() -> Reply {
    Reply::Read(Answer::Pong, BatchIndex(30))
}

fn conflict() -> Reply {
    Reply::Refused(Problem::new(Code::Conflict, "a fence"))
}

/// The kernel and batch of each fence that these steps lift.
fn lifted(steps: &[StepRead]) -> Vec<(u32, u64)> {
    let fence = |step: &StepRead| match step.freshness {
        Freshness::Lift { at, .. } => Some((step.kernel.0, at.index.0)),
        _ => None,
    };
    steps.iter().filter_map(fence).collect()
}

fn lease_ms(steps: &[StepRead]) -> u128 {
    let Freshness::Fenced { lease, .. } = steps[1].freshness else { panic!("it raises no fence") };
    lease.as_millis()
}

fn unavailable() -> Reply {
    Reply::Refused(Problem::new(Code::Unavailable, "no leader"))
}

#[test]
fn a_pass_answers_those_who_waited_when_it_began_once_every_fence_is_known_to_have_stood() {
    let mut rig = Rig::warm();
    assert!(rig.needs_branches("ada") && !rig.needs_branches("bob"));
    (1..=2).for_each(|reader| rig.join(reader));
    let steps = rig.poll_after(0);
    rig.join(3);

    let home = rig.answer_branches(&steps);
    let Query::Combine { branches, .. } = &home.query else { panic!("{:?}", home.query) };
    assert_eq!((home.kernel, branches.results.concat()), (HOME, vec![0, 2]));
    assert_eq!(home.freshness, Freshness::Prompt);
    rig.hear(&home, result(b"sum", 20));
    let lifts = rig.poll_after(0);
    assert_eq!(lifted(&lifts), [(0, 10), (2, 12)]);
    assert_eq!(
        (lifts.len(), lifts[2].kernel, lifts[2].freshness),
        (3, HOME, Freshness::InTerm(TERM))
    );
    for lift in &lifts {
        assert_eq!(rig.replies(), []);
        rig.hear(lift, pong());
    }
    let branches = [10, 20, 12].map(BatchIndex).into();
    let combined = Combined { result: Ok("sum".into()), batch: BatchIndex(20), branches };
    assert_eq!(rig.replies(), [1, 2].map(|reader| (reader, Reply::Combined(combined.clone()))));
}

#[test]
fn fences_wait_neither_for_the_check_nor_for_the_homes_answer_which_must_be_of_the_batch_named() {
    for (batch, answers) in [(20, 1), (21, 0)] {
        let mut rig = Rig::warm();
        rig.join(1);
        let steps = rig.poll_after(0);
        steps[1..].iter().for_each(|step| rig.hear(step, part(b"0", 9)));
        let home = rig.poll_after(0).pop().unwrap();
        assert!(rig.reads.hear_unproven(&mut rig.cx, home.id, Unproven::Home(at(20))));
        let lifts = rig.poll_after(0);
        assert_eq!(lifted(&lifts), [(0, 9), (2, 9)]);

        rig.hear(&steps[0], needs(3));
        lifts.iter().for_each(|lift| rig.hear(lift, pong()));
        assert_eq!(rig.replies(), []);
        rig.hear(&home, result(b"sum", batch));
        assert_eq!(rig.replies().len(), answers);
        assert_eq!(rig.poll_after(10).is_empty(), answers == 1);
    }
}

#[test]
fn a_fence_that_fell_costs_another_pass_with_a_longer_lease() {
    let mut rig = Rig::warm();
    rig.join(1);
    let steps = rig.poll_after(0);
    assert_eq!(lease_ms(&steps), 25);
    rig.poll_after(70);
    let lifts = rig.answer_home(&steps);
    rig.hear(&lifts[0], conflict());
    rig.hear(&lifts[1], pong());
    assert_eq!(rig.replies(), []);

    let steps = rig.poll_after(100);
    assert_eq!(lease_ms(&steps), 140);
    rig.finish(&steps);
    assert!(matches!(rig.replies()[..], [(1, Reply::Combined(_))]));
}

#[test]
fn the_passes_of_an_actor_start_together_and_leave_the_kernels_a_rest() {
    let mut rig = Rig::warm();
    rig.join(1);
    let steps = rig.poll_after(0);
    rig.join(2);
    rig.join_as("bob", 3);
    assert!(rig.poll_after(10).is_empty());
    rig.finish(&steps);
    assert!(rig.poll_after(19).is_empty());
    // The view has yet to say what it wants for the second principal.
    assert_eq!(rig.poll_after(1).len(), 3 + 1);
}

#[test]
fn a_view_that_asks_for_one_asset_and_then_for_all_is_answered() {
    let of = |argument| BranchRead { argument: Bytes::from_static(argument), ..wanted(3) };
    let asks = |argument| Reply::Read(Answer::NeedsBranches(of(argument)), BatchIndex(5));
    let mut rig = Rig::warm();
    rig.join(1);
    let steps = rig.poll_after(0);
    let home = rig.answer_branches(&steps);
    rig.hear(&home, asks(b"\xf6"));
    assert_eq!(lifted(&rig.poll_after(0)).len(), 2);

    // The check knows nothing of that, and asks for the first asset again.
    let steps = rig.poll_after(10);
    let home = rig.answer_branches(&steps);
    let Query::Combine { branches, .. } = &home.query else { panic!("{:?}", home.query) };
    assert_eq!(branches.read, of(b"\xf6"));
}

#[test]
fn a_view_that_keeps_asking_again_is_read_until_the_deadline() {
    let mut rig = Rig::warm();
    rig.join(1);
    for _ in 0..49 {
        let steps = rig.poll_after(100);
        let home = rig.answer_branches(&steps);
        rig.hear(&home, needs(3));
        assert_eq!(lifted(&rig.poll_after(0)).len(), 2);
    }
    assert!(rig.poll_after(100).is_empty());
    rig.poll_after(1_000);
    assert!(rig.reads.actors.is_empty() && rig.reads.readers + rig.reads.held_bytes == 0);
    assert_eq!(rig.replies(), []);
}

#[test]
fn a_merged_actor_is_answered_although_a_kernel_is_down() {
    let mut rig = Rig::warm();
    rig.join(1);
    let steps = rig.poll_after(0);
    rig.hear(&steps[2], unavailable());
    rig.hear(&steps[0], result(b"whole", 7));
    assert_eq!(rig.replies(), [(1, result(b"whole", 7))]);
    assert!(!rig.needs_branches("ada"));
    // A fence that comes too late for its pass is lifted all the same.
    rig.hear(&steps[1], part(b"0", 9));
    assert_eq!(lifted(&rig.poll_after(0)), [(0, 9)]);
}

#[test]
fn a_check_that_answers_last_still_says_whether_the_actor_is_whole() {
    for is_whole in [true, false] {
        let mut rig = Rig::warm();
        rig.join(1);
        let steps = rig.poll_after(0);
        steps[1..].iter().for_each(|step| rig.hear(step, part(b"0", 9)));
        let home = rig.poll_after(0).pop().unwrap();
        rig.hear(&home, result(b"sum", 20));
        rig.poll_after(0).iter().for_each(|lift| rig.hear(lift, pong()));
        assert_eq!(rig.replies(), []);

        rig.hear(&steps[0], if is_whole { result(b"sum", 20) } else { needs(3) });
        let [(_, reply)] = rig.replies().try_into().unwrap();
        assert_eq!(matches!(reply, Reply::Combined(_)), !is_whole);
    }
}

#[test]
fn a_branch_that_has_merged_is_not_waited_for() {
    let mut rig = Rig::warm();
    rig.join(1);
    let steps = rig.poll_after(0);
    rig.hear(&steps[2], unavailable());
    rig.hear(&steps[1], part(b"0", 1));
    rig.hear(&steps[0], needs(1));
    assert!(matches!(rig.poll_after(0)[..], [StepRead { query: Query::Combine { .. }, .. }]));
}

#[test]
fn the_failure_of_one_branch_ends_the_read_and_lifts_the_other_fences_at_once() {
    let failure = Failure::new(FailureKind::Trap, "oh");
    let failed = Reply::Read(Answer::View(Err(failure.clone())), BatchIndex(9));
    let combined = Combined { result: Err(failure), batch: BatchIndex(5), branches: [].into() };
    for (reply, expected) in [
        (failed, Some(Reply::Combined(combined))),
        (unavailable(), Some(unavailable())),
        (conflict(), None),
    ] {
        let mut rig = Rig::warm();
        rig.join(1);
        let steps = rig.poll_after(0);
        rig.hear(&steps[0], needs(3));
        rig.hear(&steps[1], part(b"0", 8));
        rig.hear(&steps[2], reply);
        assert_eq!(rig.replies().pop(), expected.map(|reply| (1, reply)));
        assert_eq!(lifted(&rig.poll_after(0)), [(0, 8)]);
    }
}

#[test]
fn a_pass_that_is_stuck_is_not_added_to_and_lengthens_no_lease() {
    let mut rig = Rig::warm();
    rig.join(1);
    let steps = rig.poll_after(0);
    rig.join(2);
    assert!(rig.poll_after(900).is_empty() && !rig.needs_branches("ada"));
    rig.hear(&steps[0], unavailable());
    assert_eq!(lease_ms(&rig.poll_after(100)), 25);
}

#[test]
fn passes_start_further_apart_while_their_results_are_large() {
    let mut rig = Rig::warm();
    let mut wait_ms = |bytes| {
        rig.join(1);
        let (waited_ms, steps) =
            (1..).map(|ms| (ms, rig.poll_after(1))).find(|(_, steps)| !steps.is_empty()).unwrap();
        rig.hear(&steps[0], needs(3));
        steps[1..].iter().for_each(|step| rig.hear(step, part(&vec![0; bytes], 1)));
        let home = rig.poll_after(0).pop().unwrap();
        rig.hear(&home, result(b"sum", 2));
        rig.poll_after(0).iter().for_each(|lift| rig.hear(lift, pong()));
        waited_ms
    };
    assert_eq!([1_500_000, 1_500_000, 10, 10].map(&mut wait_ms), [1, 48, 48, 1]);
}

#[test]
fn results_and_steps_have_limits() {
    let mut rig = Rig::warm();
    rig.join(1);
    let (steps, half) = (rig.poll_after(0), vec![0; BRANCH_RESULTS_BYTES_MAX / 2 + 1]);
    rig.hear(&steps[1], part(&half, 1));
    rig.hear(&steps[2], part(&half, 1));
    assert_eq!((rig.refusals(), rig.reads.held_bytes), (vec![(1, Code::TooLarge)], 0));

    // That pass's check and lifts still take room at the door.
    assert_eq!(lifted(&rig.poll_after(0)).len(), 2);
    rig.cx.config.limits.operations = 8;
    rig.join(2);
    assert!(rig.poll_after(500).is_empty());
    assert_eq!(rig.refusals(), [(2, Code::Overloaded)]);
}

fn needs_roots(roots: &[u32]) -> Reply {
    let only = Some(roots.to_vec());
    Reply::Read(Answer::NeedsBranches(BranchRead { only, ..wanted(6) }), BatchIndex(5))
}

#[test]
fn a_view_waits_a_little_for_a_few_open_parts_before_it_fences_their_roots() {
    let checks_alone = |roots: &[u32]| {
        let mut rig = Rig::new();
        rig.join(0);
        let check_alone = |_: &u32| match &rig.poll_after(1)[..] {
            [check] => {
                rig.hear(check, needs_roots(roots));
                true
            }
            _ => false,
        };
        (0..100).take_while(check_alone).count()
    };
    assert_eq!([&[0, 2][..], &[0, 2, 3, 4]].map(checks_alone), [5, 1]);

    let mut rig = Rig::new();
    rig.join(0);
    for reply in [needs_roots(&[2]), result(b"plain", 6)] {
        let [check] = &rig.poll_after(1)[..] else { panic!("a root is asked") };
        rig.hear(check, reply);
    }
    assert_eq!(rig.replies(), [(0, result(b"plain", 6))]);
}

#[test]
fn a_pass_that_is_refused_for_load_is_made_again_ever_later_and_then_given_up() {
    let (mut rig, mut starts_ms) = (Rig::warm(), Vec::new());
    rig.join(1);
    for ms in 0..1_000 {
        if let [check, branches @ ..] = &rig.poll_after(1)[..] {
            starts_ms.push(ms);
            rig.hear(check, needs(3));
            branches.iter().for_each(|branch| rig.hear(branch, overloaded()));
        }
    }
    assert_eq!(starts_ms, [0, 40, 120, 280, 600]);
    assert_eq!(rig.refusals(), [(1, Code::Overloaded)]);
}
