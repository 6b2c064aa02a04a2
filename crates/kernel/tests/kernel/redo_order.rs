//! A recovery redoes transactions in their first order, though the batches that have decided them are lost.

use crank_kernel::KernelId;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::network::Weather::{self, Calm, Stormy};
use crate::progress::Stage;
use crate::recovery::Logs;

/// At how many batches one history is cut.
const CUTS: usize = 12;

/// Each transaction answers with what the one before it has written at a few hot cells. So only one order gives all their answers.
/// The hottest is on kernel 0, which decides many of them, but at which none begins.
fn keep_every_answer(weather: Weather, seed: u64) {
    let mut stage = Stage::of(4, weather, seed);
    let hot = [0, 0, 1, 2].map(|kernel| stage.cell(kernel));
    let mut firsts = Vec::from_iter((0..24).map(|nth| stage.cell(1 + nth % 3)));
    firsts.extend_from_slice(&hot[2..]);
    let opened = stage.cluster.members[0].log.len();
    for _ in 0..80 {
        let random = &mut stage.cluster.random;
        let mut callees = vec![&hot[0], hot[1..].choose(random).unwrap()];
        callees.shuffle(random);
        callees.truncate(random.random_range(1..=2));
        let mut call =
            |cell| format!("call {cell} {{ {} }} ", ["get", "set", "set"].choose(random).unwrap());
        let program = String::from_iter(callees.into_iter().map(&mut call)) + "set";
        let (first, steps) = (firsts.choose(random).unwrap(), random.random_range(0..6));
        stage.start(first, &program);
        stage.steps(steps);
    }
    stage.cluster.drain();
    // Each cut meets other transactions that are open, and that must not be decided before their turn.
    let (batches, mut redone) = (stage.cluster.members[0].log.len(), 0);
    for survive in (opened..batches).step_by((batches - opened) / CUTS) {
        let logs = Logs::losing(&stage.cluster, survive);
        let report = crank_redo::recover(&logs, &Default::default()).unwrap().report;
        let changed = report.changed.len();
        assert_eq!(changed, 0, "{weather:?} {seed}, cut at {survive}, of {}", report.redone);
        redone += report.redone;
    }
    assert!(redone > 20 * CUTS, "{redone}");
}

#[test]
fn no_answer_changes_when_a_crowded_kernel_loses_its_last_batches() {
    keep_every_answer(Calm, 0);
    keep_every_answer(Stormy, 1);
}

#[test]
fn a_request_that_has_overtaken_a_message_keeps_its_answer() {
    let mut stage = Stage::new();
    let [lost, sender, receiver] = [0, 1, 2].map(|kernel| stage.cell(kernel));
    let survive = stage.cluster.members[0].log.len();
    for cell in [&sender, &receiver] {
        stage.start(cell, &format!("call {lost} {{ get }}"));
    }
    stage.cluster.drain();
    stage.cluster.network.cut_off = Some(KernelId(2));
    stage.start(&sender, &format!("send {receiver} {{ set }}"));
    stage.steps(6);
    stage.start(&receiver, "get");
    stage.steps(6);
    stage.cluster.network.cut_off = None;
    stage.cluster.drain();
    let report = Logs::losing(&stage.cluster, survive).recover().1;
    assert!(report.changed.is_empty() && report.differing.is_empty(), "{report:?}");
}
