//! Undos that come too soon or too late.
//!
//! After a timeout, the kernel has a request's undos wait, and its leader holds back that request's next calls to the same server.

use crank_abi::{Failure, FailureKind, HttpAnswer};
use crank_kernel::{Fetch, Fetched, Input};
use probe_actors::Step;

use crate::cluster::{Cluster, encode};
use crate::fetches::{answer, open};
use crate::network::Weather::Calm;
use crate::puppets::stage;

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
