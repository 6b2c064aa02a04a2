//! Transactions go on where they can. The oracle judges their answers, and these tests that nothing waits without need.

use crank_abi::FailureKind;
use crank_kernel::{Command, KernelId};
use serde_json::json;

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::network::Weather::{self, Calm};
use crate::recovery::Logs;

/// Runs [the oracle's programs](../../../../docs/internals/oracle.md#programs) on three kernels.
pub struct Stage {
    pub cluster: Cluster,
    requests: usize,
}

impl Stage {
    pub fn new() -> Self {
        Self::of(3, Calm, 0)
    }

    pub fn of(kernels: u32, weather: Weather, seed: u64) -> Self {
        Self { cluster: Cluster::new(kernels, &["oracle"], weather, seed), requests: 0 }
    }

    /// Opens a cell on that kernel, and gives its id.
    pub fn cell(&mut self, kernel: usize) -> String {
        let id = self.cluster.id_on(kernel, "cell", &format!("c{}x", self.requests));
        self.requests += 1;
        self.cluster.call(&format!("cell/{id}"), "open", &"").bytes();
        id
    }

    pub fn start(&mut self, cell: &str, program: &str) -> Ticket {
        self.requests += 1;
        let job = json!({"path": format!("r{}", self.requests), "program": program});
        self.cluster.start(&format!("cell/{cell}"), "run", &job)
    }

    pub fn steps(&mut self, count: usize) {
        (0..count).for_each(|_| self.cluster.step());
    }
}

#[test]
fn a_parked_vat_serves_the_calls_that_send_nothing() {
    let mut stage = Stage::new();
    let [sender, caller, away] = [0, 0, 1].map(|kernel| stage.cell(kernel));
    let mut quotas = stage.cluster.standing(0).quotas;
    (quotas.runaway_backlog, quotas.window_messages) = (100, 10);
    stage.cluster.direct(0, Command::SetQuotas(quotas.into()));
    stage.cluster.network.cut_off = Some(KernelId(1));
    stage.start(&sender, &format!("send {away} {{ set }} ").repeat(200));
    stage.steps(3);

    let handled = |stage: &Stage| stage.cluster.events().count();
    stage.start(&caller, &format!("send {caller} {{ call {sender} {{ set }} }}"));
    stage.start(&caller, &format!("send {caller} {{ call {sender} {{ send {caller} {{ }} }} }}"));
    stage.steps(20);
    assert_eq!(handled(&stage), 1);
    stage.cluster.network.cut_off = None;
    stage.cluster.drain();
    assert_eq!(handled(&stage), 203);
}

#[test]
fn a_root_whose_callee_waits_for_a_dead_branch_lets_others_use_its_actor() {
    let mut stage = Stage::new();
    let [first, other] = [0, 1].map(|kernel| stage.cell(kernel));
    let purse = stage.cluster.id_on(1, "purse", "p");
    stage.cluster.call(&format!("purse/{purse}"), "open", &600).bytes();
    stage.cluster.call(&format!("purse/{purse}"), "split", &()).bytes();
    stage.cluster.drain();
    stage.cluster.network.cut_off = Some(KernelId(2));

    // Its first call carries what a second request then changes, so it starts again, and takes locks.
    let program = format!("set carry call {other} {{ set }} call {purse} {{ add -600 }}");
    let waiting = stage.start(&first, &program);
    stage.start(&first, "set");
    stage.steps(30);
    let next = stage.start(&first, "set");
    stage.steps(30);
    assert!(stage.cluster.fate(next).is_open());

    stage.cluster.time.0 += 2_000;
    stage.steps(30);
    stage.cluster.fate(next).bytes();
    assert!(stage.cluster.fate(waiting).is_open());
    stage.cluster.network.cut_off = None;
    stage.cluster.wait(waiting).bytes();
}

/// A cell on kernel 2 that another has found to be crowded.
fn crowded_cell(stage: &mut Stage, kernel: usize) -> String {
    let (hot, firsts) = (stage.cell(2), [kernel; 6].map(|kernel| stage.cell(kernel)));
    let tickets = firsts.map(|first| stage.start(&first, &format!("call {hot} {{ set }}")));
    tickets.into_iter().for_each(|ticket| _ = stage.cluster.wait(ticket).bytes());
    stage.cluster.drain();
    hot
}

#[test]
fn requests_that_need_a_crowded_actor_do_not_take_a_round_trip_each() {
    let mut stage = Stage::new();
    let hot = crowded_cell(&mut stage, 0);
    let firsts = [0; 100].map(|kernel| stage.cell(kernel));
    // A callee whose answer depends on the call before it would still need a round trip each.
    let program = format!("emit call {hot} {{ insert 1 }}");
    let tickets = firsts.map(|first| stage.start(&first, &program));
    // One at a time, they would take over 600.
    stage.steps(200);
    for ticket in tickets {
        let Fate::Finished(finished) = stage.cluster.fate(ticket) else { panic!("it is open") };
        assert!(stage.cluster.events().any(|event| event.request == Some(finished.request)));
    }
}

#[test]
fn a_request_that_is_refused_for_a_full_callee_sends_its_kernel_nothing() {
    let mut stage = Stage::new();
    let [first, callee] = [0, 1].map(|kernel| stage.cell(kernel));
    stage.cluster.pull(&format!("cell/{callee}"), Command::Pause);
    // The first waits, and so has its kernel hear of the pause.
    let program = format!("call {callee} {{ set }}");
    stage.start(&first, &program);
    stage.cluster.drain();
    let (before, ticket) = (stage.cluster.deliveries(), stage.start(&first, &program));
    stage.cluster.drain();
    assert!(matches!(stage.cluster.fate(ticket), Fate::Refused(_)));
    assert_eq!(stage.cluster.deliveries() - before, 1);
}

#[test]
fn a_request_that_has_moved_can_fail_and_be_cancelled() {
    let mut stage = Stage::new();
    let hot = crowded_cell(&mut stage, 0);
    let [first, away] = [0, 1].map(|kernel| stage.cell(kernel));
    let failing = stage.start(&first, &format!("call {hot} {{ set }} fail"));
    stage.cluster.wait(failing).failure();

    stage.cluster.network.cut_off = Some(KernelId(1));
    let waiting = stage.start(&first, &format!("call {hot} {{ set }} call {away} {{ set }}"));
    stage.steps(30);
    let &Fate::Saved(request) = stage.cluster.fate(waiting) else { panic!("it is not open") };
    assert_eq!(stage.cluster.direct(0, Command::Cancel { request, owner: None }), Fate::Done);
    assert_eq!(stage.cluster.fate(waiting).failure().kind, FailureKind::Cancelled);
}

#[test]
fn those_who_read_a_field_and_write_a_row_before_it_do_not_wound_each_other() {
    let mut stage = Stage::new();
    let hot = stage.cell(2);
    let firsts = [0; 20].map(|kernel| stage.cell(kernel));
    let before = stage.cluster.deliveries();
    for first in firsts {
        // A message cannot move.
        stage.start(&first, &format!("send {first} {{ call {hot} {{ get swap 1 set }} }}"));
        stage.steps(3);
    }
    stage.cluster.drain();
    assert_eq!(stage.cluster.events().count(), 20);
    assert!(stage.cluster.deliveries() - before <= 20 * 9);
}

#[test]
fn a_recovery_redoes_requests_that_have_moved_in_the_order_in_which_they_were_decided() {
    let mut stage = Stage::new();
    let hot = crowded_cell(&mut stage, 1);
    let (lost, firsts) = (stage.cell(0), [1; 30].map(|kernel| stage.cell(kernel)));
    let survive = stage.cluster.members[0].log.len();
    stage.start(&lost, &format!("send {} {{ }}", firsts[0]));
    stage.cluster.drain();
    // Each answers with what the one before it has written.
    for first in &firsts {
        stage.start(first, &format!("call {hot} {{ set }}"));
        stage.start(&hot, "set");
        stage.steps(2);
    }
    stage.cluster.drain();
    let report = Logs::losing(&stage.cluster, survive).recover().1;
    assert!(report.redone >= 60 && report.changed.is_empty(), "{report:?}");
}

#[test]
fn it_finds_that_order_even_if_the_batches_that_decided_them_are_lost() {
    let mut stage = Stage::new();
    let hot = stage.cell(0);
    let firsts = Vec::from_iter((0..30).map(|nth| stage.cell(1 + nth % 2)));
    for first in &firsts {
        stage.start(first, &format!("call {hot} {{ set }}"));
    }
    stage.cluster.drain();
    let survive = stage.cluster.members[0].log.len();
    // After one of these delays, kernel 1's write is decided first but answered last.
    for delay in 1..10 {
        let [write, read] = ["insert", "row"].map(|it| format!("call {hot} {{ {it} {delay} }}"));
        stage.start(&firsts[0], &write);
        stage.steps(delay);
        stage.cluster.network.cut_off = Some(KernelId(1));
        stage.start(&firsts[1], &write);
        stage.steps(10);
        stage.cluster.network.cut_off = None;
        stage.cluster.drain();
        stage.start(&firsts[1], &read);
        stage.cluster.drain();
    }
    let report = Logs::losing(&stage.cluster, survive).recover().1;
    assert!(report.redone >= 27 && report.changed.is_empty(), "{report:?}");
}
