//! How actors, waits and requests end. The actors are in the TypeScript project `endings`.

use crank_kernel::{Command, EventStamp, Time};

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

/// The kernel that has published an actor's end, or else an event, with its place there and its stamp. Feeds go by these to tell whose an event is.
fn place_of(cluster: &Cluster, is_end: bool) -> (usize, (Time, usize), Option<EventStamp>) {
    let batches = cluster
        .members
        .iter()
        .enumerate()
        .flat_map(|(kernel, member)| member.log.iter().map(move |it| (kernel, it)));
    let mut places = batches.flat_map(|(kernel, (batch, outputs))| {
        let events = outputs.emitted.iter().enumerate();
        events
            .filter(|it| it.1.is_end() == is_end && !it.1.is_border())
            .map(move |it| (kernel, (batch.time, it.0), it.1.stamp()))
    });
    let place = places.next().unwrap();
    assert_eq!(places.next(), None);
    place
}

#[test]
fn an_event_and_its_recipients_destroy_in_one_transaction_keep_their_order_on_any_kernels() {
    for (root, writer) in [(0, 0), (0, 1), (1, 0), (1, 1), (1, 2)] {
        for writes_first in [true, false] {
            let mut cluster = stage(3);
            let inbox = cluster.id_on(0, "inbox", "i");
            let [first, second] =
                [(root, "a"), (writer, "b")].map(|it| cluster.id_on(it.0, "clerk", it.1));
            cluster.call(&format!("inbox/{inbox}"), "open", &"ada").bytes();
            cluster
                .call(&format!("clerk/{first}"), "closeInbox", &(inbox, second, writes_first))
                .bytes();
            cluster.drain();
            let [(kernel, place, stamp), (_, end, end_stamp)] =
                [false, true].map(|it| place_of(&cluster, it));
            assert_eq!(kernel, writer, "the event has left its emitter's kernel");
            let is_first = match kernel {
                0 => place < end,
                _ => stamp.unwrap().precedes(end_stamp.unwrap()).unwrap(),
            };
            assert_eq!(is_first, writes_first, "the root is on {root}, and the writer on {writer}");
            cluster.assert_replays(1);
        }
    }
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
