use crank_abi::{Failure, FailureKind};
use crank_kernel::{Answer, BatchIndex, Era, Received, Time};

use super::*;
use crate::{Combined, Config, Limits, NodeId, Now, Placement, Shard, Timing};

const HOME: KernelId = KernelId(1);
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
            placement: Placement::spread(&[NodeId(1)], 3, 1),
            shard: Shard::whole(),
            timing: Timing::default(),
            limits: Limits::default(),
        };
        let now = Now { steady: Instant::default(), wall: Time(0) };
        Self { cx: Context::new(config, now), reads: CombinedReads::default() }
    }

    fn reader(&self, ticket: u64) -> Reader {
        Reader { ticket: Ticket(ticket), deadline: self.cx.now.steady + PATIENCE }
    }

    fn join(&mut self, ticket: u64) {
        self.reads.join(read("ada"), wanted(3), self.reader(ticket));
    }

    fn try_join(&mut self, principal: &str, ticket: u64) -> bool {
        self.reads.try_join(&read(principal), self.reader(ticket))
    }

    fn poll_after(&mut self, ms: u64) -> Vec<StepRead> {
        self.cx.now.steady = self.cx.now.steady + Duration::from_millis(ms);
        self.reads.tick(&mut self.cx);
        self.reads.poll(&mut self.cx)
    }

    fn hear(&mut self, step: &StepRead, reply: Reply) {
        self.reads.hear(&mut self.cx, step.id, reply);
    }

    /// Answers the check and every branch, and returns the last step.
    fn answer_branches(&mut self, steps: &[StepRead]) -> StepRead {
        self.hear(&steps[0], needs(3));
        for step in &steps[1..] {
            assert!(self.poll_after(0).is_empty(), "the home is read before a branch has answered");
            self.hear(step, part(&[step.kernel.0 as u8], 10 + u64::from(step.kernel.0)));
        }
        self.poll_after(0).pop().unwrap()
    }

    fn replies(&mut self) -> Vec<(u64, Reply)> {
        let reply = |effect| match effect {
            Effect::Reply(Ticket(ticket), reply) => Some((ticket, reply)),
            Effect::Remark(_, crate::Remark::BranchesReadAgain) => None,
            other => panic!("{other:?}"),
        };
        self.cx.effects.drain(..).filter_map(reply).collect()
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

fn wanted(branches: u32) -> BranchRead {
    BranchRead { branches, view: "part".into(), argument: Bytes::new() }
}

fn needs(branches: u32) -> Reply {
    Reply::Read(Answer::NeedsBranches(wanted(branches)), BatchIndex(5))
}

fn result(bytes: &[u8], batch: u64) -> Reply {
    Reply::Read(Answer::View(Ok(Bytes::copy_from_slice(bytes))), BatchIndex(batch))
}

/// A branch's answer, from a kernel that has received as many messages as it has run batches.
fn part(bytes: &[u8], batch: u64) -> Reply {
    let received = Received { era: Era(0), number: batch };
    Reply::Read(Answer::Branch(Bytes::copy_from_slice(bytes), received), BatchIndex(batch))
}

fn unavailable() -> Reply {
    Reply::Refused(Problem::new(Code::Unavailable, "no leader"))
}

#[test]
fn a_pass_answers_those_who_waited_when_it_began_and_nobody_else() {
    let mut rig = Rig::new();
    rig.join(1);
    assert!(rig.try_join("ada", 2));
    assert!(!rig.try_join("bob", 9));
    let steps = rig.poll_after(0);
    assert!(rig.try_join("ada", 3));

    let last = rig.answer_branches(&steps);
    let Query::Combine { branches, .. } = &last.query else { panic!("{:?}", last.query) };
    assert_eq!((last.kernel, branches.results.concat()), (HOME, vec![0, 1, 2]));
    // The next pass does not wait for this one to end.
    assert_eq!(rig.poll_after(1).len(), 4);
    rig.hear(&last, result(b"sum", 20));
    let branches = [10, 11, 12].map(BatchIndex).into();
    let combined = Combined { result: Ok("sum".into()), batch: BatchIndex(20), branches };
    let batches = combined.batches(HOME).map(|(kernel, batch)| (kernel.0, batch.0));
    assert_eq!(Vec::from_iter(batches), [(0, 10), (1, 20), (2, 12)]);
    assert_eq!(rig.replies(), [1, 2].map(|ticket| (ticket, Reply::Combined(combined.clone()))));
}

#[test]
fn a_view_that_keeps_asking_again_is_read_until_the_deadline() {
    let mut rig = Rig::new();
    rig.join(1);
    for _ in 0..49 {
        let steps = rig.poll_after(100);
        let last = rig.answer_branches(&steps);
        rig.hear(&last, needs(3));
        assert_eq!(rig.replies(), []);
    }
    assert!(rig.poll_after(100).is_empty());
    assert_eq!(rig.refusals(), [(1, Code::Timeout)]);
    rig.poll_after(1_000);
    assert!(rig.reads.queues.is_empty() && rig.reads.readers + rig.reads.held_bytes == 0);
}

#[test]
fn a_merged_actor_is_answered_although_a_kernel_is_down() {
    let mut rig = Rig::new();
    rig.join(1);
    let steps = rig.poll_after(0);
    rig.hear(&steps[3], unavailable());
    rig.hear(&steps[0], result(b"whole", 7));
    assert_eq!(rig.replies(), [(1, result(b"whole", 7))]);
    assert!(!rig.try_join("ada", 2));
}

#[test]
fn a_branch_that_has_merged_is_not_waited_for() {
    let mut rig = Rig::new();
    rig.join(1);
    let steps = rig.poll_after(0);
    rig.hear(&steps[3], unavailable());
    rig.hear(&steps[1], part(b"0", 1));
    rig.hear(&steps[0], needs(1));
    let steps = rig.poll_after(0);
    assert!(matches!(steps[..], [StepRead { query: Query::Combine { .. }, .. }]));
    // The home's kernel has no branch left that could name its era.
    assert_eq!(steps[0].freshness, Freshness::Linearizable);
}

#[test]
fn the_home_is_read_no_earlier_than_the_branches_saw_it_or_else_linearizably() {
    let bound = |step: &StepRead| {
        let Query::Combine { received, branches, .. } = &step.query else { panic!() };
        assert_eq!(branches.results.concat(), [0, 1, 2]);
        (step.freshness, Vec::from_iter(received.iter().map(|it| it.number)))
    };
    let behind = Answer::Refused(Problem::new(Code::Unavailable, "behind"));
    for refusal in [unavailable(), Reply::Read(behind, BatchIndex(11))] {
        let mut rig = Rig::new();
        rig.join(1);
        let steps = rig.poll_after(0);
        assert!(steps.iter().all(|step| step.freshness == Freshness::Linearizable));
        let last = rig.answer_branches(&steps);
        assert_eq!(bound(&last), (Freshness::AtLeast(BatchIndex(11)), vec![10, 11, 12]));

        rig.hear(&last, refusal);
        let last = rig.poll_after(0).pop().unwrap();
        assert_eq!(bound(&last), (Freshness::Linearizable, vec![]));
        rig.hear(&last, unavailable());
        assert_eq!(rig.refusals(), [(1, Code::Unavailable)]);
    }
}

#[test]
fn the_failure_of_one_branch_ends_the_read() {
    let failure = Failure::new(FailureKind::Trap, "oh");
    let failed = Reply::Read(Answer::View(Err(failure.clone())), BatchIndex(9));
    let combined = Combined { result: Err(failure), batch: BatchIndex(5), branches: [].into() };
    for (reply, expected) in [(failed, Reply::Combined(combined)), (unavailable(), unavailable())] {
        let mut rig = Rig::new();
        rig.join(1);
        let steps = rig.poll_after(0);
        rig.hear(&steps[0], needs(3));
        rig.hear(&steps[2], reply);
        assert_eq!(rig.replies(), [(1, expected)]);
    }
}

#[test]
fn passes_that_are_stuck_take_no_new_reader_and_are_not_added_to() {
    let mut rig = Rig::new();
    let start = |ticket| {
        rig.join(ticket);
        rig.poll_after(50).remove(0)
    };
    let checks: Vec<_> = (0..u64::from(PASSES_MAX)).map(start).collect();
    assert!(!rig.try_join("ada", 100));
    rig.join(100);
    assert!(rig.poll_after(50).is_empty());
    rig.hear(&checks[0], unavailable());
    assert_eq!(rig.poll_after(0).len(), 4);
}

#[test]
fn passes_start_further_apart_while_their_results_are_large() {
    let mut rig = Rig::new();
    let mut wait_ms = |bytes| {
        rig.join(1);
        let (waited_ms, steps) =
            (1..).map(|ms| (ms, rig.poll_after(1))).find(|(_, steps)| !steps.is_empty()).unwrap();
        rig.hear(&steps[0], needs(3));
        steps[1..].iter().for_each(|step| rig.hear(step, part(&vec![0; bytes], 1)));
        let last = rig.poll_after(0).pop().unwrap();
        rig.hear(&last, result(b"sum", 2));
        waited_ms
    };
    // A pass's size is known only after the next one's start has been set.
    let waits_ms = [1_000_000, 1_000_000, 10, 10, 10].map(&mut wait_ms);
    assert_eq!(waits_ms, [1, 1, 48, 48, 1]);
}

#[test]
fn results_and_steps_have_limits() {
    let mut rig = Rig::new();
    rig.join(1);
    let (steps, half) = (rig.poll_after(0), vec![0; BRANCH_RESULTS_BYTES_MAX / 2 + 1]);
    rig.hear(&steps[1], part(&half, 1));
    rig.hear(&steps[2], part(&half, 1));
    assert_eq!((rig.refusals(), rig.reads.held_bytes), (vec![(1, Code::TooLarge)], 0));

    // Two steps of that pass still take room at the door.
    rig.cx.config.limits.operations = 8;
    rig.join(2);
    assert!(rig.poll_after(50).is_empty());
    assert_eq!(rig.refusals(), [(2, Code::Overloaded)]);
}
