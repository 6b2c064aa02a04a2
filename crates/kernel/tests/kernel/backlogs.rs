//! When too many messages wait on a kernel, those who add to them are refused or put off. Only one that adds much, and cannot wait, fails.

use crank_kernel::{Command, InFlight, InFlightKind, Input, KernelId, Vat};
use probe_actors::Step::*;

use crate::cluster::{Cluster, Ticket, actor, encode};
use crate::network::Weather::Calm;

const MB: usize = 1_000_000;
const DAY_MS: u64 = 86_400_000;

fn cluster(kernels: u32) -> Cluster {
    let mut cluster = Cluster::new(kernels, &["probe", "tidewater"], Calm, 0);
    // A long log has a kernel compared with a restored one less often.
    (0..100_000).for_each(|_| cluster.step());
    cluster
}

fn count_open(cluster: &Cluster, tickets: &[Ticket]) -> usize {
    tickets.iter().filter(|ticket| cluster.fate(**ticket).is_open()).count()
}

/// 600 requests on kernel 0, which each send a megabyte to a paused actor on kernel 1.
struct Flood {
    tickets: Vec<Ticket>,
    receivers: Vec<String>,
}

impl Flood {
    /// Returns about a day later, when all have woken.
    fn begin(cluster: &mut Cluster) -> Self {
        let ids = |kernel| {
            (0..600).map(|it| cluster.id_on(kernel, "puppet", &format!("p{it}-"))).collect()
        };
        let [senders, receivers]: [Vec<_>; 2] = [0, 1].map(ids);
        let script =
            |it: usize| [Sleep(DAY_MS + 50 * it as u64), LargeSend(receivers[it].clone(), MB)];
        let tickets: Vec<_> = (0..600).map(|it| cluster.begin(&senders[it], &script(it))).collect();
        cluster.drain();
        receivers.iter().for_each(|id| cluster.pull(&format!("puppet/{id}"), Command::Pause));
        cluster.time.0 += DAY_MS - 20_000;
        (0..1100).for_each(|_| cluster.pass_time(50));
        let open = count_open(cluster, &tickets);
        assert!((50..100).contains(&open), "{open} have not sent");
        Self { tickets, receivers }
    }
}

#[test]
fn senders_wait_while_another_kernel_has_too_many_of_their_messages_and_then_all_end_well() {
    let mut cluster = cluster(2);
    let [buyer, seller] = [0, 1].map(|kernel| cluster.open_firm(kernel, (100, 100), false));
    let contract = cluster.open_contract(0, &buyer, &seller);
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "other"));
    // These are of the flood's principal and method, and go on while it is stopped.
    let add = || Call(far.clone(), vec![Add(1)]);
    let wait = Call(near.clone(), vec![Sleep(2 * DAY_MS)]);
    let at_a_reply = cluster.begin(&near, &[add(), wait, add()]);
    let undo = Undoable(1, vec![Sleep(1), Call(near.clone(), vec![]), Add(-1)]);
    let undone = cluster.begin(&near, &[Call(far.clone(), vec![undo]), Sleep(2 * DAY_MS), Refuse]);
    // This one needs nothing of kernel 1, which may have died since it told of the flood.
    let elsewhere = cluster.begin(&near, &[Sleep(2 * DAY_MS), LargeSend(near.clone(), MB)]);
    let Flood { tickets, receivers } = Flood::begin(&mut cluster);

    (0..2).for_each(|_| cluster.pass_time(DAY_MS));
    cluster.fate(at_a_reply).bytes();
    cluster.fate(undone).failure();
    cluster.fate(elsewhere).bytes();
    assert_eq!(cluster.count(&far), 2);
    assert!(count_open(&cluster, &tickets) >= 50);
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
    assert!(cluster.perform(&near, &[Sleep(1)]).is_overloaded());
    let script = encode(&[Sleep(1), LargeSend(far, MB)].as_slice());
    let request = cluster.request(&format!("puppet/{near}"), "perform", script);
    cluster.send(request.with_principal("another")).bytes();

    receivers.iter().for_each(|id| cluster.pull(&format!("puppet/{id}"), Command::Resume));
    cluster.drain();
    cluster.pass_time(DAY_MS);
    tickets.into_iter().for_each(|ticket| _ = cluster.fate(ticket).bytes());
    cluster.assert_no_incidents();
}

#[test]
fn large_replies_after_a_sleep_wait_too_and_no_message_becomes_a_dead_letter() {
    let mut cluster = cluster(1);
    cluster.tell("store", &[Fill(0, 1, MB)]);
    let script = [Call("store".into(), vec![Sleep(DAY_MS), Get(0), Add(1)]), Refuse];
    (0..600).for_each(|_| _ = cluster.begin("reader", &script));
    let pay = Send("payee".into(), vec![Add(1)]);
    cluster.tell("reader", &[After(DAY_MS / 2, vec![Send("relay".into(), vec![pay; 2])])]);
    cluster.drain();
    cluster.pull("puppet/relay", Command::Pause);
    cluster.pass_time(DAY_MS / 2);
    cluster.pull("puppet/reader", Command::Pause);
    cluster.pass_time(DAY_MS);
    let replied = cluster.count("store");
    assert!((500..550).contains(&replied), "{replied} replies of a megabyte wait");
    cluster.tell("bystander", &[Sleep(1), LargeSend("store".into(), MB)]);

    cluster.pull("puppet/relay", Command::Resume);
    cluster.drain();
    assert_eq!(cluster.count("payee"), 2);
}

#[test]
fn the_messages_that_requests_send_at_a_reply_are_bounded() {
    let mut cluster = cluster(1);
    let script = [Call("clock".into(), vec![Sleep(DAY_MS)]), LargeSend("store".into(), MB)];
    let tickets: Vec<_> = (0..600).map(|it| cluster.begin(&format!("s{it}"), &script)).collect();
    cluster.drain();
    cluster.pull("puppet/store", Command::Pause);
    cluster.pass_time(DAY_MS);
    let mut sent = 0;
    let count = |work: InFlight| sent += usize::from(work.kind == InFlightKind::Message);
    cluster.members[0].kernel.visit_in_flight(count).unwrap();
    assert!(sent < 550, "{sent} messages of a megabyte wait");
    let has_failed =
        |it: &&Ticket| format!("{:?}", cluster.fate(**it)).contains("far too many messages");
    assert_eq!(tickets.iter().filter(has_failed).count(), tickets.len() - sent);
    cluster.assert_no_incidents();
}

#[test]
fn a_timer_ends_a_flood_that_goes_on_until_it_runs() {
    end_a_flood_by_a_timer(cluster(1));
}

#[test]
fn a_timer_ends_its_flood_although_a_message_waits_for_a_paused_actor() {
    let mut cluster = cluster(1);
    cluster.tell("writer", &[After(DAY_MS, vec![Send("paused".into(), vec![])])]);
    cluster.pull("puppet/paused", Command::Pause);
    end_a_flood_by_a_timer(cluster);
}

/// See `journal/bugs/k62-timer-waits-for-its-own-flood.md`.
#[test]
#[should_panic(expected = "the timer still waits")]
fn a_timer_that_sends_a_few_pages_ends_its_flood() {
    end_a_flood_by_a_timer_that_sends(cluster(1), LargeSend("other".into(), 8 << 10));
}

fn end_a_flood_by_a_timer(cluster: Cluster) {
    end_a_flood_by_a_timer_that_sends(cluster, Send("other".into(), vec![]));
}

fn end_a_flood_by_a_timer_that_sends(mut cluster: Cluster, send: probe_actors::Step) {
    let script = [Call("clock".into(), vec![Sleep(DAY_MS)]), Circle(MB)];
    let tickets: Vec<_> = (0..560).map(|_| cluster.begin("looper", &script)).collect();
    cluster.tell("looper", &[After(2 * DAY_MS, vec![Add(1), send])]);
    cluster.drain();
    cluster.time.0 += DAY_MS;
    cluster.run_until(|cluster| count_open(cluster, &tickets) == 0);
    for _ in 0..20 {
        cluster.time.0 += DAY_MS;
        (0..3).for_each(|_| cluster.step());
    }
    assert_eq!(cluster.count("looper"), 1, "the timer still waits");
}

/// Lets so many seconds pass, with a few batches in each. Unlike `pass_time`, it does not wait until all is delivered.
fn run_for(cluster: &mut Cluster, seconds: u64) {
    for _ in 0..seconds {
        cluster.time.0 += 1000;
        (0..6).for_each(|_| cluster.step());
    }
}

#[test]
fn a_timer_waits_for_a_paused_actor_that_it_reaches_through_another() {
    let mut cluster = cluster(2);
    let source = cluster.id_on(0, "puppet", "source");
    let [relay, sink] = ["relay", "p0-"].map(|name| cluster.id_on(1, "puppet", name));
    let report = Send(relay, vec![Send(sink.clone(), vec![Add(1)])]);
    cluster.tell(&source, &[After(2 * DAY_MS, vec![Add(1), report])]);
    let Flood { receivers, .. } = Flood::begin(&mut cluster);
    (0..2).for_each(|_| cluster.pass_time(DAY_MS));
    assert_eq!(cluster.count(&source), 0, "the timer adds to what waits for a paused actor");

    receivers.iter().for_each(|id| cluster.pull(&format!("puppet/{id}"), Command::Resume));
    cluster.drain();
    cluster.pass_time(DAY_MS);
    assert_eq!(cluster.count(&sink), 1);
}

/// 760 sleepers on kernel 0 each send a megabyte by way of an actor on each of these kernels, of which the last is paused.
/// Returns their requests and that actor, once all have woken.
fn relay_to_a_paused_actor(cluster: &mut Cluster, kernels: &[usize]) -> (Vec<Ticket>, String) {
    let way = Vec::from_iter(kernels.iter().map(|it| cluster.id_on(*it, "puppet", "relay")));
    let begin = |it: u64| {
        let source = cluster.id_on(0, "puppet", &format!("p{it}-"));
        cluster.begin(&source, &[Sleep(DAY_MS + 50 * it), Relay(way.clone(), MB)])
    };
    let tickets: Vec<_> = (0..760).map(begin).collect();
    cluster.drain();
    let sink = format!("puppet/{}", way.last().unwrap());
    cluster.pull(&sink, Command::Pause);
    cluster.time.0 += DAY_MS - 20_000;
    (0..1300).for_each(|_| cluster.pass_time(50));
    let sent = tickets.len() - count_open(cluster, &tickets);
    assert!((650..720).contains(&sent), "{sent} messages of a megabyte wait");
    (tickets, sink)
}

#[test]
fn senders_wait_for_a_paused_actor_at_the_end_of_a_chain_and_nobody_else_does() {
    let mut cluster = cluster(4);
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "other"));
    cluster.tell(&near, &[After(2 * DAY_MS, vec![Send(far.clone(), vec![Add(1)])])]);
    let wait = Call(near.clone(), vec![Sleep(2 * DAY_MS)]);
    let at_a_reply = cluster.begin(&near, &[wait, LargeSend(far.clone(), MB)]);
    let (tickets, sink) = relay_to_a_paused_actor(&mut cluster, &[1, 2, 3]);

    // The messages wait in this kernel's outbox, and are still there when it is back.
    cluster.network.cut_off = Some(KernelId(2));
    for _ in 0..2 {
        let request = cluster.begin(&near, &[Sleep(1)]);
        cluster.run_until(|cluster| !cluster.fate(request).is_open());
        assert!(cluster.fate(request).is_overloaded());
        cluster.time.0 += DAY_MS / 2;
    }
    cluster.run_until(|cluster| !cluster.fate(at_a_reply).is_open());
    cluster.network.cut_off = None;
    assert_eq!(cluster.count(&far), 0, "a small timer may add to them too");
    assert!(format!("{:?}", cluster.fate(at_a_reply)).contains("far too many messages"));
    let script = encode(&[Sleep(1), LargeSend(far.clone(), MB)].as_slice());
    let request = cluster.request(&format!("puppet/{near}"), "perform", script);
    cluster.send(request.with_principal("another")).bytes();

    cluster.pull(&sink, Command::Resume);
    cluster.drain();
    cluster.pass_time(DAY_MS);
    tickets.into_iter().for_each(|ticket| _ = cluster.fate(ticket).bytes());
    assert_eq!(cluster.count(&far), 1);
    cluster.assert_no_incidents();
}

#[test]
fn a_timer_waits_for_a_flood_between_kernels_only_while_that_stands_still() {
    let mut cluster = cluster(2);
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "player"));
    let counter = cluster.id_on(0, "puppet", "counter");
    (0..600).for_each(|_| _ = cluster.begin(&near, &[Sleep(DAY_MS), Volley(far.clone(), MB)]));
    let ring = |days: u64| After(days * DAY_MS, vec![Add(1), Send(far.clone(), vec![])]);
    cluster.tell(&near, &[Send(counter.clone(), [2, 3, 4, 5, 6, 7].map(ring).into())]);
    cluster.drain();
    let receiver = format!("puppet/{far}");
    cluster.pull(&receiver, Command::Pause);
    // All wake in one batch, so the flood is well over its limit.
    cluster.fuel = Some(u64::MAX / 2);
    cluster.pass_time(DAY_MS);
    cluster.fuel = None;
    let vat = Vat::nameless(cluster.vat(&actor(&receiver)));
    cluster.submit_to(1, Input::Command(Command::Resume(vat.clone())));
    let rung_a_day_later = |cluster: &mut Cluster| {
        cluster.time.0 += DAY_MS;
        run_for(cluster, 15);
        cluster.count(&counter)
    };
    let rung_while_flowing = rung_a_day_later(&mut cluster);
    // The first timer that meets a standstill may still run, since only time tells it from a flood.
    cluster.network.cut_off = Some(KernelId(1));
    let rung = rung_a_day_later(&mut cluster);
    assert_eq!(rung_a_day_later(&mut cluster), rung, "timers add to what waits for a dead kernel");
    cluster.submit_to(1, Input::Command(Command::Pause(vat)));
    cluster.network.cut_off = None;
    rung_a_day_later(&mut cluster);
    let rung = rung_a_day_later(&mut cluster);
    assert_eq!(rung_a_day_later(&mut cluster), rung, "timers add to what waits for a paused vat");
    assert_eq!(rung_while_flowing, 1, "the timer still waits");
}

#[test]
fn a_kernel_has_calls_refused_elsewhere_only_while_it_answers() {
    let mut cluster = cluster(2);
    let near = cluster.id_on(0, "puppet", "other");
    Flood::begin(&mut cluster);
    for cut_off in [None, Some(KernelId(1)), None] {
        cluster.network.cut_off = cut_off;
        let [_, is_refused] = [(); 2].map(|()| {
            let ticket = cluster.begin(&near, &[Sleep(1)]);
            run_for(&mut cluster, 60);
            cluster.fate(ticket).is_overloaded()
        });
        assert_eq!(is_refused, cut_off.is_none(), "{cut_off:?}");
    }
}
