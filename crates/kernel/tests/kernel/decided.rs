//! A transaction has happened once its root has decided, however late its `Commit` is.

use crank_abi::FailureKind;
use crank_kernel::{Answer, Command, KernelId, Query, Subject};
use deals_actors::Op::*;
use deals_actors::Report;

use crate::cluster::actor;
use crate::deals::{call, firms, name, note};

#[test]
fn its_timer_can_be_cancelled() {
    let (mut cluster, [shop, ada]) = firms(2, [0, 1]);
    let set = At(cluster.time.0 + 1000, vec![note("fired")]);
    let timer = cluster.deal_with_late_commit(&shop, &ada, &[set]).timers[0];
    let cancel = cluster.begin_deal(&ada, &[Cancel(timer)]);
    cluster.run_for(50);
    cluster.free_links();
    assert_eq!(cluster.wait(cancel).result::<Report>().lines, ["true"]);
    cluster.pass_time(1000);
    assert_eq!(cluster.notes_of(&ada), [""; 0]);
}

#[test]
fn an_actors_first_undo_waits_for_it() {
    let (mut cluster, [agent, desk, trip]) = firms(3, [0, 1, 2]);
    let script = [call(&agent, &[call(&desk, &[Book(1)])]), Fail];
    let request = cluster.start(&name(&trip), "work", &script);
    cluster.stall_commit(&agent, &desk);
    cluster.run_for(50);
    cluster.free_links();
    cluster.wait(request).failure();
    assert_eq!(cluster.bookings_of(&desk), [0; 0]);
}

#[test]
fn its_row_overtakes_an_isolated_workflow() {
    let (mut cluster, [desk, card]) = firms(2, [0, 1]);
    let pay = cluster.start(&name(&card), "work_alone", &[IsBooked(1), Sleep(100), Apply(-5)]);
    cluster.drain();
    cluster.deal_with_late_commit(&desk, &card, &[Book(1)]);
    cluster.run_for(200);
    cluster.free_links();
    assert_eq!(cluster.wait(pay).failure().kind, FailureKind::Conflict);
}

#[test]
fn its_funds_have_come_in_time() {
    for has_later_deposit in [false, true] {
        let (mut cluster, [teller, ada]) = firms(2, [0, 1]);
        let deadline_ms = cluster.time.0 + 200;
        let pay = cluster.begin_deal(&ada, &[ApplyUntil(-150, deadline_ms)]);
        cluster.drain();
        cluster.deal_with_late_commit(&teller, &ada, &[Apply(50)]);
        cluster.run_for(300);
        if has_later_deposit {
            cluster.deal(&ada, &[Apply(50)]);
            cluster.run_for(10);
        }
        cluster.free_links();
        assert_eq!(cluster.wait(pay).result::<Report>().lines, ["made"]);
    }
}

#[test]
fn a_pause_ends_the_attempts_that_have_voted_at_its_vat() {
    let (mut cluster, [payroll, firm, person]) = firms(3, [0, 1, 2]);
    let vat = cluster.vat(&actor(&name(&firm)));
    let is_open = |cluster: &crate::cluster::Cluster| {
        cluster.query(1, &Query::Roots(Subject::Vat(vat))) != Answer::Roots(Default::default())
    };
    let mut script = vec![call(&firm, &[Apply(-50)])];
    script.extend(vec![call(&person, &[Apply(1)]); 50]);
    let request = cluster.begin_deal(&payroll, &script);
    cluster.run_until(is_open);
    cluster.order_for_firm(&firm, Command::Pause);
    assert_eq!(cluster.cash_of(&firm), 100);
    assert!(cluster.fate(request).is_open() && !is_open(&cluster));
    cluster.order_for_firm(&firm, Command::Resume);
    cluster.wait(request).bytes();
    assert_eq!(cluster.cash_of(&firm), 50);
}

#[test]
fn its_event_comes_before_that_of_a_later_request() {
    for later_root in 1..3 {
        let (mut cluster, [shop, ada, other]) = firms(3, [0, 1, later_root]);
        cluster.deal_with_late_commit(&shop, &ada, &[Emit("opened".into())]);
        cluster.begin_deal(&other, &[call(&ada, &[Emit("closed".into())])]);
        cluster.run_for(50);
        cluster.free_links();
        cluster.drain();
        assert_eq!(Vec::from_iter(cluster.events().map(|it| &*it.topic)), ["opened", "closed"]);
    }
}

#[test]
fn its_message_comes_before_a_later_reply() {
    let (mut cluster, [shop, ada, bob]) = firms(2, [0, 1, 1]);
    cluster.deal_with_late_commit(&shop, &ada, &[Send(bob.clone(), vec![note("message")])]);
    cluster.start(&name(&bob), "work", &[call(&ada, &[]), note("reply")]);
    cluster.run_for(50);
    cluster.free_links();
    assert_eq!(cluster.notes_of(&bob), ["message", "reply"]);
}

#[test]
fn whoever_sees_its_row_finds_the_actor_that_it_has_opened() {
    let (mut cluster, [auditor, clerk, register]) = firms(3, [0, 0, 1]);
    let (account, slow) = (cluster.id_on(0, "firm", "new"), cluster.id_on(2, "firm", "slow"));
    cluster.call(&name(&slow), "open", &0).bytes();
    cluster.network.stalled = Some((KernelId(0), KernelId(2)));
    let script = [IsAbsent(account.clone()), call(&slow, &[]), call(&register, &[IsBooked(1)])];
    let audit = cluster.begin_deal(&auditor, &script);
    cluster.deal(&clerk, &[Open(account), call(&register, &[Book(1)])]);
    cluster.free_links();
    assert_eq!(cluster.wait(audit).result::<Report>().lines, ["false", "true"]);
}
