//! A workflow that has made a change with no undo sends none, and leaves them all to an operator.

use bank_actors::Op::{self, *};
use bank_actors::{End, Target};
use crank_kernel::{Outcome, Remedy};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

fn at(id: &str, ops: &[Op]) -> Op {
    Call(Target { id: id.into(), is_nearest: true }, 9000, ops.into())
}

fn cash(cluster: &Cluster) -> [i64; 2] {
    ["ledger/a", "ledger/b"].map(|it| cluster.combined::<([i64; 3], u64)>(it, "books").0[2])
}

/// Two ledgers that had 100 each, after a request has taken these steps and stalled.
fn stall(module: &[u8], is_split: bool, ops: &[Op]) -> Cluster {
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    cluster.deploy(module).unwrap();
    for name in ["ledger/a", "ledger/b"] {
        cluster.call(name, "fund", &100).bytes();
        is_split.then(|| cluster.call(name, "split", &()));
    }
    cluster.drain();
    cluster.call("ledger/deal", "run", &[ops, &[Refuse]].concat()).stall();
    cluster.drain();
    cluster
}

#[test]
fn half_of_a_payment_is_not_undone_if_the_other_half_has_no_undo() {
    let bank = &crank_forge::app("bank");
    let (debit, credit) = (at("a", &[Apply(-100, true)]), at("b", &[Apply(100, true)]));
    let b = || Target { id: "b".into(), is_nearest: false };
    for ops in [
        [debit.clone(), at("b", &[Apply(100, false)])],
        [at("c", &[Field(1, true), at("b", &[Apply(100, false)])]), debit.clone()],
        [debit.clone(), at("b", &[Apply(100, false), Sleep(1), Panic])],
        [debit.clone(), at("b", &[Apply(100, true), NoReturn])],
        [debit.clone(), at("c", &[NoReturn, credit.clone()])],
        [debit, Forward(b(), 1, b(), vec![Apply(100, false)])],
        [at("a", &[Hold(-100, vec![], End::Commit)]), credit],
    ] {
        for is_split in [false, true] {
            let cluster = stall(bank, is_split, &ops);
            assert_eq!(cash(&cluster), [0, 200], "{ops:?}");
            assert!(cluster.all_incidents().iter().any(|it| !it.failed_undos.is_empty()));
            cluster.assert_replays(1);
        }
    }
}

#[test]
fn an_operator_can_send_a_withheld_undo_in_either_language() {
    for module in [crank_forge::app("bank").to_vec(), build_project("ledgers")] {
        let ops = [at("a", &[Apply(-100, true)]), at("b", &[Apply(1, false)])];
        let mut cluster = stall(&module, false, &ops);
        assert_eq!(cash(&cluster), [0, 101]);
        cluster.resolve(&cluster.all_incidents()[0], Remedy::Retry);
        cluster.drain();
        assert_eq!(cash(&cluster), [100, 101]);
    }
}

/// What a wallet of 1,000 has after one of the shop's cases has stalled, and how many undos are withheld.
fn after_case(case: &str) -> (i64, usize) {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    cluster.call("wallet/w", "deposit", &1000).bytes();
    cluster.call("shop/s", "attempt", &case).stall();
    cluster.drain();
    let withheld = cluster.all_incidents().iter().flat_map(|it| &it.failed_undos).count();
    // This time the call by hand has an undo too.
    cluster.call("shop/s", "attempt", &"count_and_uncount").failure();
    assert_eq!(cluster.view::<(u64, i64)>("shop/s", "books", &()), (0, 0));
    cluster.assert_replays(1);
    (cluster.view("wallet/w", "cash", &()), withheld)
}

#[test]
fn an_undo_that_its_request_has_made_by_hand_is_not_made_again() {
    for way in ["call", "message", "forward", "callee", "callees_message", "stalled_callee"] {
        let case = format!("refund_by_{way}");
        // It has made two withdrawals, and has paid one back.
        assert_eq!(after_case(&case), (900, 2), "{case}");
    }
}

#[test]
fn nor_is_one_that_arrives_after_that_call() {
    for case in ["deposit_after_timeout", "deposit_in_join", "expired"] {
        assert_eq!(after_case(case), (1000, 1), "{case}");
    }
}

#[test]
fn nor_if_that_call_has_brought_another_actors_undo() {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    cluster.call("shop/s", "attempt", &"returned_order").stall();
    cluster.drain();
    assert_eq!(cluster.view::<(u64, i64)>("shop/desk", "books", &()), (0, 0));
}

#[test]
fn any_change_with_no_undo_keeps_all_of_them_back() {
    let (debit, credit) = (at("a", &[Apply(-50, true)]), at("b", &[Apply(50, true)]));
    for is_split in [false, true] {
        let ops = [debit.clone(), credit.clone(), at("c", &[Field(1, false)])];
        let mut cluster = stall(&crank_forge::app("bank"), is_split, &ops);
        assert_eq!(cash(&cluster), [50, 150]);
        let [incident] = cluster.all_incidents().try_into().unwrap();
        assert_eq!(incident.failed_undos.len(), 2);
        assert!(incident.failure.message.contains("its undos were not sent"));
        cluster.resolve(&incident, Remedy::Retry);
        cluster.drain();
        assert_eq!(cash(&cluster), [100, 100]);
    }
}

#[test]
fn a_debit_is_not_refunded_beside_a_credit_to_a_field() {
    let ops = [at("a", &[Field(-100, true)]), at("b", &[Field(100, false)])];
    let cluster = stall(&crank_forge::app("bank"), false, &ops);
    let field = |name| cluster.combined::<([i64; 3], u64)>(name, "books").0[0];
    assert_eq!([field("ledger/a"), field("ledger/b")], [-100, 100]);
}

#[test]
fn an_incident_with_a_hold_sends_no_undo_and_cannot_be_discarded() {
    let ops = [
        at("b", &[Apply(50, true)]),
        Apply(70, true),
        Hold(-50, vec![Sleep(1), Panic], End::Commit),
    ];
    let mut cluster = stall(&crank_forge::app("bank"), false, &ops);
    assert_eq!(cash(&cluster), [100, 150]);
    let [incident] = cluster.all_incidents().try_into().unwrap();
    assert_eq!(incident.holds.len(), 1);
    assert!(cluster.resolve(&incident, Remedy::Discard).refusal().detail.contains("has holds"));
    assert_eq!(cluster.all_incidents().len(), 1);
}

/// Whether the failure of these steps is said to be compensated.
fn is_compensated(ops: &[Op]) -> bool {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    let fate = cluster.call("ledger/deal", "run", &[ops, &[Refuse]].concat());
    fate.failure();
    cluster.assert_replays(1);
    matches!(fate, Fate::Finished(it) if matches!(it.outcome, Outcome::Compensated(_)))
}

#[test]
fn a_failure_is_compensated_exactly_if_an_undo_of_the_app_has_run() {
    assert!(!is_compensated(&[Field(1, true)]), "its only crank was rolled back");
    assert!(!is_compensated(&[at("a", &[Apply(5, true)])]), "the kernel wrote that undo");
    assert!(is_compensated(&[at("a", &[Field(1, true)])]));
    let a = Target { id: "a".into(), is_nearest: false };
    let caught = [Try(a, 9000, vec![Field(1, true), Sleep(1), Refuse])];
    assert!(is_compensated(&caught), "a callee has undone its own work");
    assert!(is_compensated(&[at("b", &caught)]), "so has the callee of one that succeeded");
}
