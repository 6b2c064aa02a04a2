//! How actors, waits and requests end. The actors are in the TypeScript project `endings`.
//!
//! Each test that is expected to fail shows the known issue that it names.

use crank_kernel::{Command, Time};

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

fn stage(kernels: u32) -> Cluster {
    let mut cluster = Cluster::new(kernels, &[], Calm, 0);
    cluster.deploy(&build_project("endings")).unwrap();
    cluster
}

#[test]
fn a_timer_that_is_set_after_a_destroy_fires() {
    let mut cluster = stage(1);
    let [control, status] = [false, true].map(|keeps_event| {
        let round = &format!("round/{keeps_event}");
        cluster.call(round, "reset", &keeps_event).bytes();
        cluster.pass_time(1000);
        cluster.view::<String>(round, "shown", &())
    });
    assert_eq!(control, "begun");
    assert_eq!(status, "begun", "the timer never fires");
}

#[test]
fn a_split_ends_with_an_actor_that_the_same_transaction_destroys() {
    let mut cluster = stage(2);
    let clerk = &format!("clerk/{}", cluster.id_on(0, "clerk", "c"));
    let [control, payment] = [false, true].map(|splits_first| {
        let id = cluster.id_on(0, "wallet", &splits_first.to_string());
        cluster.call(&format!("wallet/{id}"), "open", &"ada").bytes();
        cluster.call(clerk, "close", &(&id, splits_first)).bytes();
        cluster.drain();
        format!("{:?}", cluster.call(clerk, "pay", &id))
    });
    assert!(control.contains("no such wallet"), "{control}");
    assert!(payment.contains("no such wallet"), "{payment}");
}

/// The time of the batch that has published an actor's end, or else an event. Feeds go by these to tell whose an event is.
fn time_of(cluster: &Cluster, is_end: bool) -> Time {
    let mut batches = cluster.members.iter().flat_map(|member| &member.log);
    batches
        .find(|(_, outputs)| outputs.emitted.iter().any(|it| it.is_end() == is_end))
        .unwrap()
        .0
        .time
}

/// `transactions-event-goes-to-the-wrong-owner`
#[test]
#[should_panic(expected = "the event comes after its recipient's end")]
fn an_event_from_another_kernel_precedes_a_later_destroy_of_the_same_transaction() {
    let [near, far] = [0, 1].map(|kernel| {
        let mut cluster = stage(2);
        let inbox = &format!("inbox/{}", cluster.id_on(0, "inbox", "i"));
        cluster.call(inbox, "open", &"ada").bytes();
        cluster.call(inbox, "close", &cluster.id_on(kernel, "clerk", "c")).bytes();
        cluster.drain();
        time_of(&cluster, false) <= time_of(&cluster, true)
    });
    assert!(near);
    assert!(far, "the event comes after its recipient's end");
}

#[test]
fn a_deadline_can_be_extended_for_a_transaction_that_has_read_the_time() {
    let mut cluster = stage(1);
    let now_ms = cluster.time.0;
    cluster.call("debtor/d", "agree", &(now_ms + 2000)).bytes();
    let payment = cluster.start("debtor/d", "settle", &());
    cluster.drain();
    cluster.call("debtor/d", "agree", &(now_ms + 60_000)).bytes();
    cluster.drain();
    assert!(cluster.fate(payment).is_open());
    cluster.pass_time(3000);
    assert!(cluster.fate(payment).is_open(), "the wait ends at its first deadline");
    cluster.call("debtor/d", "fund", &100).bytes();
    cluster.wait(payment).bytes();
}

#[test]
fn a_period_counts_from_the_first_attempt_however_often_it_is_extended_on_another_kernel() {
    let mut cluster = stage(2);
    let (clerk, id) = (cluster.id_on(0, "clerk", "c"), cluster.id_on(1, "debtor", "d"));
    let debtor = &format!("debtor/{id}");
    cluster.call(debtor, "agree", &2000).bytes();
    let payment = cluster.start(&format!("clerk/{clerk}"), "collect", &id);
    cluster.drain();
    for period_ms in [5000, 8000] {
        cluster.call(debtor, "agree", &period_ms).bytes();
        cluster.pass_time(3000);
        assert!(cluster.fate(payment).is_open(), "it has not waited for {period_ms} ms");
    }
    cluster.pass_time(2500);
    assert!(!cluster.fate(payment).is_open(), "its deadline has moved with the time");
    cluster.assert_replays(1);
}

/// What a payer has, long after its call has timed out. A broker has counted that call and forwarded it to a paused payee.
fn cash_behind_a_paused_payee(is_for_workflow: bool) -> u32 {
    let mut cluster = stage(2);
    let [payer, broker, payee] = [(0, "payer"), (0, "broker"), (1, "payee")]
        .map(|(kernel, stem)| cluster.id_on(kernel, "trader", stem));
    let payer = &format!("trader/{payer}");
    cluster.start(payer, "trade", &(broker, &payee, is_for_workflow));
    cluster.drain();
    cluster.pull(&format!("trader/{payee}"), Command::Pause);
    assert_eq!(cluster.view::<u32>(payer, "balance", &()), 0);
    (0..30).for_each(|_| cluster.pass_time(1000));
    cluster.view(payer, "balance", &())
}

#[test]
fn a_paused_transaction_behind_a_forwarder_keeps_no_undo_waiting() {
    assert_eq!(cash_behind_a_paused_payee(false), 100);
}

#[test]
fn a_paused_workflow_behind_a_forwarder_keeps_no_undo_waiting() {
    assert_eq!(cash_behind_a_paused_payee(true), 100, "the payer's cash stays reserved");
}
