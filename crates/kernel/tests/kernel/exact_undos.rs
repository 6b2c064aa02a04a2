//! An undo is sent exactly if its change was made and its request has failed.

use bank_actors::{Op, Target};
use probe_actors::Step::*;

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::puppets::stage;
use crate::typescript::build_project;

fn books(cluster: &Cluster, id: &str) -> [i64; 3] {
    cluster.combined::<([i64; 3], u64)>(&format!("ledger/{id}"), "books").0
}

#[test]
fn a_step_that_leaves_its_rows_as_they_were_or_only_keeps_some_has_no_undo() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[Put(1, "old".into())]);
    let old = || (1, Some("old".to_owned()));
    for (edit, undos) in [
        (Edit(vec![(2, None)], false), 0),
        (Edit(vec![old()], false), 0),
        (Edit(vec![(1, None), old()], false), 0),
        (Edit(vec![], true), 0),
        (Edit(vec![(1, None)], true), 1),
    ] {
        cluster.perform(&a, &[edit.clone(), Sleep(1), Refuse]).failure();
        assert_eq!(cluster.count(&a), 100 * undos, "{edit:?}");
    }
}

#[test]
fn nor_has_a_typescript_step_that_changes_nothing() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    for how in ["absent", "same", "unset", "back", "keptRow", "keptField", "around", "overtaken"] {
        let pot = &format!("pot/{how}");
        cluster.call(pot, "fill", &()).bytes();
        let request = cluster.start(pot, "regret", &how);
        cluster.drain();
        (how == "overtaken").then(|| cluster.call(pot, "fill", &()));
        cluster.pass_time(5000);
        assert_eq!(cluster.wait(request).failure().message, "no, after all", "{how}");
        assert_eq!(cluster.view::<f64>(pot, "total", &()), 0.0, "{how}");
    }
}

#[test]
fn a_request_that_succeeds_with_a_hold_unheard_keeps_what_its_late_callees_do() {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    let callee = Target { id: "b".into(), is_nearest: false };
    let ops = [
        Op::Try(callee, 2, vec![Op::Field(1, true), Op::Sleep(1000)]),
        Op::Abandon(vec![Op::Transfer("c".into(), "b".into(), 7, Some(2000))]),
        Op::Abandon(vec![Op::Await(-5, true, 2000)]),
    ];
    cluster.call("ledger/a", "run", &ops).bytes();
    cluster.drain();
    cluster.call("ledger/c", "fund", &7).bytes();
    (0..6).for_each(|_| cluster.pass_time(500));
    assert_eq!(books(&cluster, "b"), [1, 0, 7]);
}

#[test]
fn a_transfer_after_the_point_of_no_return_stands_though_the_crank_that_hears_of_it_fails() {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    cluster.call("ledger/a", "fund", &100).bytes();
    let ops = [Op::NoReturn, Op::Transfer("a".into(), "b".into(), 100, None), Op::Refuse];
    cluster.call("ledger/a", "run", &ops).stall();
    assert_eq!(["a", "b"].map(|id| books(&cluster, id)[2]), [0, 100]);
}

#[test]
fn a_typescript_step_does_not_pay_for_fields_that_it_leaves_alone() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    cluster.call("pot/a", "mark", &1000).bytes();
    cluster.call("pot/a", "takeSteps", &1000).bytes();
}
