//! A transaction holds nothing while it waits for what is paused or down, and one that is only slow keeps what it has.

use crank_kernel::{Answer, Command, Packet, Query};
use deals_actors::{Op, Report};

use crate::cluster::{Cluster, Ticket, cramped};
use crate::deals::{call, firms, make_scarce, name, note};
use crate::fate::Fate;
use crate::network::Weather::Calm;

const NOTICED_MS: u64 = 2_000;

fn mill(kernels: u32) -> Cluster {
    Cluster::new(kernels, &["mill"], Calm, 0)
}

/// Ends an outage, after which these requests must succeed.
fn end_well(mut cluster: Cluster, tickets: &[Ticket]) {
    assert!(tickets.iter().all(|it| cluster.fate(*it).is_open()));
    cluster.stopped = None;
    tickets.iter().for_each(|it| _ = cluster.wait(*it).bytes());
    cluster.drain();
    cluster.assert_replays(50);
}

#[test]
fn a_call_to_a_kernel_that_is_known_to_be_down_locks_its_first_callee_only_for_a_round_trip() {
    let mut cluster = mill(3);
    let [clerk, well, gone] = cluster.accounts([0, 1, 2]);
    cluster.stopped = Some(2);
    let mut tickets = vec![cluster.ask(&clerk, "post_each", &[&well, &gone])];
    cluster.run_for_ms(NOTICED_MS);
    for _ in 0..3 {
        tickets.push(cluster.ask(&clerk, "post_each", &[&well, &gone]));
        cluster.run_for_ms(5);
        assert!(cluster.serves_within(&well, 30));
    }
    end_well(cluster, &tickets);
}

#[test]
fn the_end_of_a_chain_is_freed_whenever_its_middle_goes_down() {
    for ms in 1..10 {
        let mut cluster = mill(3);
        let [desk, broker, firm] = cluster.accounts([0, 1, 2]);
        let ticket = cluster.ask(&desk, "post_chain", &[&broker, &firm]);
        cluster.run_for_ms(ms);
        cluster.stopped = Some(1);
        cluster.run_for_ms(NOTICED_MS);
        assert!(cluster.serves_within(&firm, 30), "after {ms} ms");
        cluster.stopped = None;
        cluster.wait(ticket).bytes();
        cluster.drain();
        assert_eq!([&desk, &broker, &firm].map(|it| cluster.posts(it)), [1, 1, 2]);
    }
}

#[test]
fn one_that_waits_for_the_lock_of_a_dead_root_lets_go_of_its_own() {
    let mut cluster = mill(4);
    let [clerk, well, locked, dead] = cluster.accounts([0, 1, 2, 3]);
    let first = cluster.ask(&dead, "post_each", &[&locked]);
    cluster.run_until(|it| *it.fate(first) != Fate::Unheard);
    cluster.stopped = Some(3);
    cluster.run_for_ms(10);
    let second = cluster.ask(&clerk, "post_each", &[&well, &locked]);
    cluster.run_for_ms(NOTICED_MS);
    assert!(cluster.serves_within(&well, 30));
    end_well(cluster, &[first, second]);
}

#[test]
fn a_call_behind_a_message_that_waits_for_a_paused_actor_holds_nothing() {
    let mut cluster = mill(3);
    let [desk, firm, office, tax] = cluster.accounts([0, 1, 2, 2]);
    cluster.pull(&format!("account/{tax}"), Command::Pause);
    cluster.ask(&desk, "order", &(&office, [&tax], 1));
    cluster.drain();
    let trade = cluster.ask(&desk, "post_each", &[&firm, &office]);
    cluster.run_for_ms(NOTICED_MS);
    assert!(cluster.serves_within(&firm, 30));
    assert_eq!(cluster.posts(&office), 0, "it has passed the message");
    cluster.pull(&format!("account/{tax}"), Command::Resume);
    cluster.wait(trade).bytes();
}

#[test]
fn a_call_behind_messages_for_a_dead_kernel_holds_nothing() {
    let mut settings = crank_kernel::Settings::new(3);
    settings.quotas.window_messages = 16;
    let mut cluster = Cluster::with_settings(&settings, &["mill"], Calm, 0);
    let [desk, firm, office] = cluster.accounts([0, 1, 2]);
    cluster.stopped = Some(2);
    cluster.ask(&desk, "order", &(&office, [&office; 0], 20));
    let trade = cluster.ask(&desk, "post_each", &[&firm, &office]);
    cluster.run_for_ms(NOTICED_MS);
    assert!(cluster.serves_within(&firm, 30));
    end_well(cluster, &[trade]);
}

#[test]
fn the_partners_of_a_hot_actor_are_freed_whenever_it_is_paused() {
    for ms in 20..26 {
        let mut cluster = mill(2);
        let [shop] = cluster.accounts([0]);
        let payers =
            Vec::from_iter((0..12).map(|it| cluster.id_on(1, "account", &format!("p{it}-"))));
        for nth in 0..ms {
            cluster.ask(&payers[nth % payers.len()], "post_chain", &[&shop]);
            cluster.ask(&payers[(nth + 6) % payers.len()], "post_chain", &[&shop]);
            cluster.step();
        }
        cluster.pull(&format!("account/{shop}"), Command::Pause);
        cluster.run_for_ms(200);
        assert!(payers.iter().all(|it| cluster.serves_within(it, 30)), "after {ms} ms");
    }
}

#[test]
fn a_call_that_takes_seconds_ends_beside_requests_that_change_what_it_has_read() {
    let mut cluster = mill(3);
    let [ledger, auditor, firm] = cluster.accounts([0, 1, 2]);
    let audit = cluster.ask(&ledger, "audit", &(&auditor, vec![&firm; 30]));
    for _ in 0..150 {
        cluster.ask(&ledger, "post", &());
        cluster.time.0 += 100;
        cluster.run_for_ms(6);
    }
    cluster.fate(audit).bytes();
}

#[test]
fn a_parked_sender_serves_the_calls_of_its_own_messages_though_they_send() {
    let mut cluster = Cluster::with_settings(&cramped(2), &["mill"], Calm, 0);
    let [sender, receiver] = cluster.accounts([0, 1]);
    cluster.ask(&sender, "invoice", &(&receiver, 2_000));
    // Messages that leave for a blocked lane free their sender in the end, but only up to millions.
    cluster.run_for_ms(12);
    assert!(matches!(cluster.query(0, &Query::Parked), Answer::Parked(vats) if vats.len() == 1));
    assert!(cluster.posts("receipts") > 0);
    cluster.drain();
    assert_eq!(cluster.posts("receipts"), 2_000);
}

#[test]
fn a_call_ends_though_its_kernel_is_silent_for_seconds_whenever_it_runs() {
    let mut cluster = mill(2);
    let [desk, book] = cluster.accounts([0, 1]);
    let close = cluster.ask(&desk, "post_each", &[&book]);
    let sent = |cluster: &Cluster| cluster.streams(0).iter().map(|it| it.sent).sum::<u64>();
    // Its kernel is quick with all else. It takes four seconds over each batch that follows one of the root's attempts.
    let is_attempt = |cluster: &Cluster| {
        let (_, outputs) = cluster.members[0].log.last().unwrap();
        let is_call = |it: &Packet| it.messages.windows(book.len()).any(|it| it == book.as_bytes());
        outputs.packets.iter().any(is_call)
    };
    for _ in 0..5 {
        let before = sent(&cluster);
        cluster.run_until(|it| !it.fate(close).is_open() || sent(it) > before && is_attempt(it));
        cluster.stopped = Some(1);
        cluster.run_for_ms(4_000);
        cluster.stopped = None;
    }
    cluster.fate(close).bytes();
}

/// A root holds most of such a firm's cash, and then calls a firm on its own kernel that cannot answer. A debit of all the cash must still be made.
#[track_caller]
fn assert_frees_its_hold(cluster: &mut Cluster, [root, firm, callee]: [&str; 3]) {
    let script = [Op::Near(firm.into(), vec![Op::Apply(-90)]), call(callee, &[note("second")])];
    let stuck = cluster.begin_deal(root, &script);
    cluster.run_for_ms(20);
    let debit = cluster.begin_deal(firm, &[Op::ApplyUntil(-100, cluster.time.0 + 60_000)]);
    cluster.run_for_ms(NOTICED_MS);
    assert!(!cluster.fate(debit).is_open(), "the cash is still held");
    assert_eq!(cluster.fate(debit).result::<Report>().lines, ["made"]);
    assert!(cluster.fate(stuck).is_open());
}

#[test]
fn one_that_waits_for_the_lock_of_a_dead_root_lets_go_of_its_hold() {
    for dead_for_ms in [NOTICED_MS, 10] {
        let (mut cluster, [root, locked, firm, dead]) = firms(3, [0, 0, 1, 2]);
        make_scarce(&mut cluster, &firm, &root);
        let first = cluster.begin_deal(&dead, &[call(&locked, &[note("first")])]);
        cluster.run_until(|it| *it.fate(first) != Fate::Unheard);
        cluster.stopped = Some(2);
        cluster.run_for_ms(dead_for_ms);
        assert_frees_its_hold(&mut cluster, [&root, &firm, &locked]);
    }
}

#[test]
fn a_call_behind_a_message_that_waits_for_a_paused_actor_lets_go_of_its_hold() {
    let (mut cluster, [root, office, firm, tax]) = firms(3, [0, 0, 1, 2]);
    make_scarce(&mut cluster, &firm, &root);
    cluster.pull(&name(&tax), Command::Pause);
    cluster.deal(&root, &[Op::Send(office.clone(), vec![call(&tax, &[])])]);
    cluster.drain();
    assert_frees_its_hold(&mut cluster, [&root, &firm, &office]);
}
