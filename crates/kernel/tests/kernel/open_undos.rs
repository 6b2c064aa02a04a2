//! Undos that come too soon or too late.
//!
//! After a timeout, the kernel has a request's undos wait, and its next calls to the same server.

use std::sync::LazyLock;

use crank_abi::{Failure, FailureKind, HttpAnswer};
use crank_kernel::{Answer, Fetch, Fetched, Input, Query};
use probe_actors::Step;

use crate::cluster::{Cluster, encode};
use crate::fetches::{answer, open};
use crate::network::Weather::Calm;
use crate::puppets::stage;
use crate::typescript::build_project;

const CHARGE: &str = "http://shop/charge";
const REFUND: &str = "http://shop/refund";

/// The call to this URL that a kernel has asked of its leader.
fn asked(cluster: &Cluster, kernel: usize, url: &str) -> Option<Fetch> {
    let mut all = cluster.members[kernel].log.iter().flat_map(|(_, outputs)| &outputs.fetches);
    all.find(|it| String::from_utf8_lossy(&it.request).contains(url)).cloned()
}

fn time_out(cluster: &mut Cluster, fetch: &Fetch) {
    let answer = encode(&HttpAnswer::Failure(Failure::new(FailureKind::Timeout, "no answer")));
    let fetched = Fetched { key: fetch.key, answer, effects: true };
    cluster.submit_to(0, Input::Fetched(Box::new(fetched)));
    cluster.drain();
}

#[test]
fn an_undo_on_another_kernel_waits_for_a_call_that_has_timed_out() {
    let (mut cluster, [invoice, desk, _]) = stage(Calm, 1);
    let refund = Step::Call(desk, vec![Step::Post(REFUND.into(), vec![])]);
    cluster.begin(&invoice, &[Step::PostWithin(CHARGE.into(), 500, vec![refund])]);
    cluster.drain();
    let charge = asked(&cluster, 0, CHARGE).unwrap();
    time_out(&mut cluster, &charge);
    let at_once = asked(&cluster, 1, REFUND);
    cluster.pass_time(30_000);
    assert!(asked(&cluster, 1, REFUND).is_some());
    assert!(at_once.is_none(), "a leader that knows of no charge sends the refund at once");
}

#[test]
fn a_call_that_has_waited_for_room_names_the_same_request_as_its_undo() {
    let (mut cluster, [invoice, ..]) = stage(Calm, 1);
    let charge = Step::PostWithin(CHARGE.into(), 500, vec![Step::Post(REFUND.into(), vec![])]);
    cluster.begin(&invoice, &[Step::Sleep(60_000), charge]);
    let report = Step::Fetch("GET".into(), "http://shop/report".into(), 1000);
    cluster.tell(&invoice, &vec![Step::Send(invoice.clone(), vec![report]); 1100]);
    cluster.drain();
    cluster.pass_time(60_000);
    assert!(asked(&cluster, 0, CHARGE).is_none(), "the list is full");
    open(&cluster).iter().for_each(|report| answer(&mut cluster, report, ""));
    cluster.drain();
    let charge = asked(&cluster, 0, CHARGE).unwrap();
    time_out(&mut cluster, &charge);
    cluster.pass_time(5000);
    let (charge, refund) = (charge.requester, asked(&cluster, 0, REFUND).unwrap().requester);
    assert!(refund.request.is_some() && refund.is_undo && !charge.is_undo);
    assert_eq!(charge.request, refund.request, "the leader cannot have the refund wait");
}

fn post(url: &str) -> Step {
    Step::Fetch("POST".into(), url.into(), 1000)
}

/// Has a script's charge time out, and gives the delay of its refund. Any leader goes by that.
fn delay_of_refund(script: impl FnOnce(String, String) -> Vec<Step>) -> Option<u16> {
    let (mut cluster, [near, far, _]) = stage(Calm, 1);
    cluster.begin(&far, &script(near, far.clone()));
    delay_after_timeout(cluster)
}

fn delay_after_timeout(mut cluster: Cluster) -> Option<u16> {
    cluster.drain();
    let charge = asked(&cluster, 0, CHARGE).unwrap();
    time_out(&mut cluster, &charge);
    cluster.pass_time(100);
    let refund = (0..2).find_map(|kernel| {
        let Answer::Fetches(open) = cluster.query(kernel, &Query::Fetches) else { unreachable!() };
        open.into_iter().next()
    });
    refund.map(|it| it.delay_ms)
}

#[test]
fn a_refund_from_a_catch_waits_on_any_kernel_and_under_any_leader() {
    let after_charge = |step: fn(String) -> Step| {
        delay_of_refund(|near, far| vec![Step::Call(near, vec![post(CHARGE), step(far)])])
    };
    let delays = [
        after_charge(|_| post(REFUND)),
        after_charge(|far| Step::Call(far, vec![post(REFUND)])),
        after_charge(|far| Step::Send(far, vec![post(REFUND)])),
        after_charge(|far| Step::Forward(far, vec![post(REFUND)])),
        after_charge(|_| Step::After(1, vec![post(REFUND)])),
        delay_of_refund(|near, _| vec![Step::Call(near, vec![post(CHARGE)]), post(REFUND)]),
    ];
    assert!(delays.iter().all(|it| it.is_some_and(|it| it > 4000)), "{delays:?}");
}

#[test]
fn a_refund_waits_if_it_is_the_undo_of_a_callee_that_fails() {
    let callee = vec![Step::Undoable(1, vec![post(REFUND)]), Step::Sleep(1), Step::Refuse];
    let delay = delay_of_refund(|near, far| {
        vec![Step::Call(near, vec![post(CHARGE), Step::Join(vec![(far, callee)])])]
    });
    assert!(delay.unwrap() > 4000, "the refund goes at once");
}

/// A till on the first kernel charges, and its transaction's callee on the given kernel sends for the refund.
fn refund_from_a_transactions_callee_waits(kernel: usize) {
    static TILLS: LazyLock<Vec<u8>> = LazyLock::new(|| build_project("refunds"));
    let mut cluster = Cluster::new(2, &[], Calm, 1);
    cluster.deploy(&TILLS).unwrap();
    let (till, clerk) = (cluster.id_on(0, "till", "t"), cluster.id_on(kernel, "till", "c"));
    cluster.start(&format!("till/{till}"), "order", &clerk);
    assert!(delay_after_timeout(cluster).unwrap() > 4000, "the refund goes at once");
}

#[test]
fn a_refund_waits_if_a_transactions_callee_sends_for_it() {
    refund_from_a_transactions_callee_waits(0);
}

#[test]
#[should_panic(expected = "the refund goes at once")]
fn a_refund_waits_if_a_transactions_part_on_another_kernel_sends_for_it() {
    refund_from_a_transactions_callee_waits(1);
}

#[test]
fn a_caller_hears_that_a_charge_has_stalled_only_once_it_can_refund() {
    let (mut cluster, [near, far, _]) = stage(Calm, 1);
    let charge = Step::Join(vec![(near, vec![post(CHARGE), Step::Refuse])]);
    cluster.begin(&far, &[charge, post(REFUND)]);
    cluster.drain();
    let charge = asked(&cluster, 0, CHARGE).unwrap();
    time_out(&mut cluster, &charge);
    assert!(asked(&cluster, 1, REFUND).is_none(), "the refund goes at once");
    cluster.pass_time(5000);
    assert!(asked(&cluster, 1, REFUND).is_some());
}

#[test]
fn a_call_to_another_server_does_not_wait_for_one_that_has_timed_out() {
    let script = |near, _| vec![Step::Call(near, vec![post(CHARGE), post("http://other/charge")])];
    assert_eq!(delay_of_refund(script), Some(0));
}
