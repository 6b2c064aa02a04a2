//! A transaction fails, or is refused, only if what that rests on stands.

use crank_abi::FailureKind;
use crank_kernel::{Code, Command, Input, KernelId};
use deals_actors::Op::{self, *};

use crate::cluster::{Cluster, Ticket};
use crate::deals::{call, firms, name, note, transfer};
use crate::fate::Fate;

#[test]
fn a_callee_that_runs_out_of_fuel_on_a_stale_value_is_called_again() {
    let (mut cluster, [root, twin, other]) = firms(3, [0, 1, 2]);
    cluster.network.stalled = Some((KernelId(0), KernelId(1)));
    let request = cluster.begin_deal(&root, &[SpinUnlessAsManyNotes(twin.clone())]);
    cluster.run_for(6);
    cluster.deal(&other, &[call(&root, &[note("x")]), call(&twin, &[note("x")])]);
    cluster.free_links();
    cluster.wait(request).bytes();

    cluster.deal(&twin, &[note("y")]);
    let request = cluster.begin_deal(&root, &[SpinUnlessAsManyNotes(twin)]);
    assert_eq!(cluster.wait(request).failure().kind, FailureKind::OutOfFuel);
}

fn cancel(cluster: &mut Cluster, ticket: Ticket) -> Fate {
    let &Fate::Saved(request) = cluster.fate(ticket) else { panic!("it is not open") };
    let command = Input::Command(Command::Cancel { request, owner: None });
    let ticket = cluster.submit_to(request.kernel.0 as usize, command);
    cluster.run_for(500);
    cluster.fate(ticket).clone()
}

#[test]
fn a_cancel_reaches_a_transaction_that_a_workflow_has_forwarded_to() {
    for (change, is_too_late) in [(ApplyUndoable(-5), false), (Apply(-5), true)] {
        let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
        let settle = [transfer(&ada, &deal, 500, Some(cluster.time.0 + 60_000))];
        let request = cluster.start(&name(&ada), "hand_on", &([change], &deal, settle));
        cluster.drain();
        let answer = cancel(&mut cluster, request);
        if is_too_late {
            assert_eq!(answer.refusal().code, Code::TooLate);
        } else {
            assert_eq!(answer, Fate::Done);
            assert_eq!(cluster.cash_of(&ada), 100);
        }
    }
}

/// A script that takes all that a firm has, and stays open for some round trips before it ends so.
fn take_all(firm: &str, elsewhere: &str, end: Op) -> Vec<Op> {
    let mut script = vec![call(firm, &[Apply(-100)])];
    script.extend(vec![call(elsewhere, &[]); 10].into_iter().chain([end]));
    script
}

#[test]
fn a_debit_is_refused_only_for_an_open_one_that_commits() {
    for (method, kernel) in [("run", 1), ("run", 2), ("work", 1)] {
        for (end, is_made) in [(Fail, true), (note("done"), false)] {
            let (mut cluster, [first, ada, second, other]) = firms(3, [0, 1, kernel, 2]);
            cluster.begin_deal(&first, &take_all(&ada, &other, end));
            cluster.run_for(9);
            let request = match method {
                "run" => cluster.begin_deal(&second, &[call(&ada, &[Apply(-100)])]),
                _ => cluster.start(&name(&ada), method, &[Apply(-100)]),
            };
            let fate = cluster.wait(request);
            if is_made {
                _ = fate.bytes()
            } else {
                _ = fate.failure()
            }
            assert_eq!(cluster.cash_of(&ada), 0);
        }
    }
}

#[test]
fn it_does_not_starve_beside_ever_newer_ones_that_fail() {
    let (mut cluster, [first, ada, second, other]) = firms(3, [0, 1, 2, 2]);
    let mut request = None;
    for round in 0.. {
        assert!(round < 200, "it starves");
        cluster.begin_deal(&first, &take_all(&ada, &other, Fail));
        cluster.run_for(15);
        let debit = [call(&ada, &[Apply(-100)])];
        let request = *request.get_or_insert_with(|| cluster.begin_deal(&second, &debit));
        if !cluster.fate(request).is_open() {
            cluster.fate(request).bytes();
            return;
        }
    }
}

#[test]
fn of_two_that_are_short_for_each_other_one_is_made() {
    let (mut cluster, [ada, bob, first, second]) = firms(4, [0, 1, 2, 3]);
    let take = |id| call(id, &[Apply(-100)]);
    let requests = [
        cluster.begin_deal(&first, &[take(&ada), take(&bob)]),
        cluster.begin_deal(&second, &[take(&bob), take(&ada)]),
    ];
    requests.into_iter().for_each(|it| _ = cluster.wait(it));
    assert_eq!([cluster.cash_of(&ada), cluster.cash_of(&bob)], [0, 0]);
}

#[test]
fn at_a_busy_asset_a_refusal_in_doubt_bars_nobody_and_waits_only_until_it_is_certain() {
    for (end, is_made) in [(Fail, true), (note("done"), false)] {
        let (mut cluster, [first, ada, other]) = firms(3, [0, 1, 2]);
        let debit = |cash: i64, trips, end| {
            let trips = vec![call(&other, &[]); trips];
            [vec![call(&ada, &[Apply(-cash)])], trips, vec![end]].concat()
        };
        let longest = cluster.begin_deal(&first, &debit(1, 60, note("done")));
        (0..8).for_each(|_| _ = cluster.begin_deal(&first, &debit(10, 10, end.clone())));
        cluster.run_for(9);
        let request = cluster.begin_deal(&ada, &[Apply(-50)]);
        cluster.deal(&other, &[call(&ada, &[Apply(-1)])]);
        assert!(cluster.fate(request).is_open());
        let fate = cluster.wait(request);
        if is_made {
            fate.bytes();
        } else {
            fate.failure();
            assert!(cluster.fate(longest).is_open());
        }
    }
}
