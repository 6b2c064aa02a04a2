use crank_abi::CallId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::api::id::TaskId;
use crate::api::origin::Account;
use crate::checkpoint::shadow::Shadow;
use crate::messages::message::{Body, Lane, Letter, Verdict, Waiter};
use crate::{Attempt, BatchIndex, DRAIN_TIME_MS, ParkedVat, Source};

const QUOTAS: Quotas = Quotas {
    vat_backlog: 100,
    kernel_backlog: 400,
    runaway_backlog: 5000,
    window_messages: 20,
    window_bytes: 1 << 20,
    result_bytes: 1 << 20,
};

/// One of two kernels. Even vats live on kernel 0, and odd ones on kernel 1.
fn mail(id: u32, saved: &mut Saved) -> Mail {
    Mail::restore(KernelId(id), Slots { epoch: 0, kernels: 2 }, QUOTAS, saved).unwrap()
}

fn pair() -> [Mail; 2] {
    [0, 1].map(|id| mail(id, &mut Saved::default()))
}

fn sized(from: u64, to: u64, number: u64, bytes: usize) -> Message {
    let verdict = Verdict::Returned {
        result: &vec![0; bytes],
        handover: Default::default(),
        account: Account::default(),
    };
    let body = Body::Reply(Waiter::Task(TaskId(number), CallId(0).into()), verdict);
    let source = Source::Request(Attempt { batch: BatchIndex(1), position: 0 });
    let lane = Lane { to: VatId(to), from: Sender::Vat(VatId(from)) };
    Message::new(lane, &Letter { source, body }, &mut Vec::new())
}

fn message(from: u64, to: u64, number: u64) -> Message {
    sized(from, to, number, 0)
}

/// Sends messages from a crank of the given vat, which must be the next to run.
fn send(mail: &mut Mail, from: u64, to: u64, count: u64) {
    mail.post(message(from, from, 0));
    while mail.next().unwrap().lane.to != VatId(from) {
        mail.delivered(TURN_FUEL);
    }
    (0..count).for_each(|number| mail.post(message(from, to, number)));
    mail.delivered(TURN_FUEL);
}

fn deliver(mail: &mut Mail) -> Option<Message> {
    mail.next().inspect(|_| _ = mail.delivered(TURN_FUEL))
}

/// Passes packets back and forth until both kernels are silent.
fn exchange([a, b]: &mut [Mail; 2]) {
    loop {
        let packets = [a.flush(Time(0)).unwrap(), b.flush(Time(0)).unwrap()];
        if packets.iter().all(Vec::is_empty) {
            return;
        }
        packets[0].iter().for_each(|packet| _ = b.receive(packet, &mut Needs::default()));
        packets[1].iter().for_each(|packet| _ = a.receive(packet, &mut Needs::default()));
    }
}

#[test]
fn messages_arrive_once_and_in_order_through_loss_repeats_reordering_and_restores() {
    let mut random = SmallRng::seed_from_u64(3);
    let (mut mails, mut shadows) = (pair(), [Shadow::default(), Shadow::default()]);
    let (mut sent, mut taken) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    let mut network = Vec::<Packet>::new();
    for step in 0..12_000 {
        let side = random.random_range(0..2);
        let (mine, peer) = (&mut mails[side], KernelId(1 - side as u32));
        for _ in 0..if step < 3000 { random.random_range(0..3) } else { 0 } {
            let (from, to) = (side as u64 + 2 * random.random_range(0..2), u64::from(peer.0));
            let number = sent.entry((from, to)).or_default();
            mine.post(message(from, to, *number));
            *number += 1;
        }
        let arrived = |packet: &mut Packet| packet.to != peer && random.random_bool(0.5);
        for packet in network.extract_if(.., arrived).collect::<Vec<_>>() {
            (0..random.random_range(0..3))
                .for_each(|_| _ = mine.receive(&packet, &mut Needs::default()));
        }
        // Slow at first, so that the vats grow busy and full.
        for got in (0..step / 1500).map_while(|_| deliver(mine)) {
            let Lane { from: Sender::Vat(VatId(from)), to: VatId(to) } = got.lane else { panic!() };
            let number = taken.entry((from, to)).or_default();
            assert_eq!(got, message(from, to, *number));
            *number += 1;
        }
        network.extend(mine.flush(Time(0)).unwrap());
        if random.random_bool(0.2) {
            network.extend(mine.streams.pack(peer, 0).unwrap());
        }
        if random.random_bool(0.01) {
            shadows[side].follow(mine);
            *mine = mail(side as u32, &mut shadows[side].saved());
        }
    }
    assert_eq!(taken, sent);
    assert!(mails.iter().all(|mail| mail.streams.unacknowledged() == 0));
}

#[test]
fn an_ack_is_not_acked_but_a_probe_and_a_gap_are_answered() {
    let [mut a, mut b] = pair();
    a.post(message(0, 1, 0));
    b.receive(&a.flush(Time(0)).unwrap()[0], &mut Needs::default());
    let ack = b.flush(Time(0)).unwrap().remove(0);
    assert_eq!((ack.ack, ack.count, ack.resend), (1, 0, false));
    a.receive(&ack, &mut Needs::default());
    assert_eq!((a.flush(Time(0)).unwrap(), a.streams.unacknowledged()), (vec![], 0));

    a.receive(&Packet { probe: true, ..ack.clone() }, &mut Needs::default());
    assert!(matches!(a.flush(Time(0)).unwrap()[..], [Packet { first: 2, resend: false, .. }]));
    a.receive(&Packet { first: 2, ..ack }, &mut Needs::default());
    assert!(matches!(a.flush(Time(0)).unwrap()[..], [Packet { ack: 0, resend: true, .. }]));
}

/// Whether a vat with 2,800 messages from so many senders is busy, once it has been timed at so many a period.
fn is_busy_at_pace(senders: u64, pace: u64) -> bool {
    let (slots, quotas) = (Slots { epoch: 0, kernels: 2 }, Quotas::default());
    let mut mail = Mail::restore(KernelId(0), slots, quotas, &mut Saved::default()).unwrap();
    (0..2_801 + pace).for_each(|number| mail.post(message(2 + number % senders * 2, 0, number)));
    for (period, deliveries) in [(0, 1), (1, pace)] {
        assert_eq!(mail.overload(VatId(0)), None, "its pace is not known yet");
        (0..deliveries).for_each(|_| _ = deliver(&mut mail));
        mail.flush(Time(period * DRAIN_TIME_MS)).unwrap();
    }
    let is_busy = mail.overload(VatId(0)).is_some();
    while deliver(&mut mail).is_some() {}
    assert_eq!(mail.backlog_limit(VatId(0)), quotas.vat_backlog);
    is_busy
}

#[test]
fn a_vat_is_busy_if_a_newcomer_would_wait_too_long_for_its_turn() {
    assert!(is_busy_at_pace(10_000, 500));
    assert!(!is_busy_at_pace(10_000, 3_000), "it is quick enough");
    assert!(!is_busy_at_pace(2, 500), "a newcomer waits for only one message of each sender");
    assert!(is_busy_at_pace(2, 100), "it is far behind");
}

#[test]
fn a_kernel_whose_vats_wait_too_long_for_a_turn_has_its_senders_refuse_what_needs_it() {
    for (pace, refusal) in [(300, Some("kernel")), (1_500, None)] {
        let (slots, quotas) = (Slots { epoch: 0, kernels: 2 }, Quotas::default());
        let mut mails = [0, 1]
            .map(|id| Mail::restore(KernelId(id), slots, quotas, &mut Saved::default()).unwrap());
        let [sender, receiver] = &mut mails;
        (0..1_000 + pace).for_each(|vat| receiver.post(message(1, 2 * vat + 1, 0)));
        for (period, deliveries) in [(0, 0), (1, pace)] {
            (0..deliveries).for_each(|_| _ = deliver(receiver));
            receiver.review_backlog(deliveries);
            receiver.flush(Time(period * DRAIN_TIME_MS)).unwrap();
        }
        sender.post(message(0, 1, 0));
        exchange(&mut mails);
        assert_eq!([9, 2].map(|vat| mails[0].overload(VatId(vat))), [refusal, None]);

        while deliver(&mut mails[1]).is_some() {}
        exchange(&mut mails);
        assert_eq!(mails[0].overload(VatId(9)), None);
    }
}

#[test]
fn a_flood_waits_at_its_sender_and_closes_the_door_to_its_vat_alone() {
    let mut mails = pair();
    send(&mut mails[0], 0, 1, 2000);
    exchange(&mut mails);
    assert!(mails[1].run_queue.backlog(VatId(1)) < 2 * QUOTAS.vat_backlog);
    for mail in &mails {
        assert_eq!((mail.overload(VatId(1)), mail.overload(VatId(3))), (Some("vat"), None));
    }
    let mut delivered = 0;
    while deliver(&mut mails[1]).is_some() {
        delivered += 1;
        exchange(&mut mails);
    }
    assert_eq!((delivered, mails[0].overload(VatId(1))), (2000, None));
}

#[test]
fn a_flood_leaves_room_in_the_window_for_others() {
    let [mut a, mut b] = pair();
    send(&mut a, 0, 1, 2000);
    let mut packets = a.flush(Time(0)).unwrap();
    a.post(message(2, 3, 0));
    packets.extend(a.flush(Time(0)).unwrap());
    packets.iter().for_each(|packet| _ = b.receive(packet, &mut Needs::default()));
    assert_eq!(b.run_queue.backlog(VatId(3)), 1);
}

#[test]
fn a_vat_flooded_from_its_own_kernel_still_hears_from_others() {
    let mut mails = pair();
    send(&mut mails[1], 3, 1, 2000);
    for number in 0..200 {
        mails[0].post(message(0, 1, number));
        exchange(&mut mails);
        assert_eq!(mails[0].overload(VatId(1)), Some("vat"));
        let next_two = [deliver(&mut mails[1]), deliver(&mut mails[1])];
        assert!(next_two.contains(&Some(message(0, 1, number))));
    }
}

#[test]
fn a_silent_kernel_closes_the_door_to_all_its_vats() {
    let [mut a, _] = pair();
    (0..QUOTAS.kernel_backlog).for_each(|vat| a.post(message(0, 2 * vat + 3, 0)));
    assert_eq!((a.overload(VatId(1)), a.overload(VatId(2))), (Some("kernel"), None));
}

/// An empty outbox has no records, so a restored kernel lacks it.
#[test]
fn the_door_does_not_depend_on_whether_an_empty_outbox_exists() {
    let quotas = Quotas { kernel_backlog: 5, ..QUOTAS };
    let restore = |saved: &mut Saved| {
        Mail::restore(KernelId(0), Slots { epoch: 0, kernels: 2 }, quotas, saved).unwrap()
    };
    let (mut steady, mut shadow) = (restore(&mut Saved::default()), Shadow::default());
    (0..5).for_each(|number| steady.post(message(0, 1, number)));
    steady.flush(Time(0)).unwrap();
    // As news of one of the peer's vats does.
    steady.queue(KernelId(1)).resume(VatId(3));
    shadow.follow(&mut steady);
    let restored = restore(&mut shadow.saved());
    assert_eq!((steady.outboxes.len(), restored.outboxes.len()), (1, 0));
    for mail in [steady, restored] {
        assert_eq!(mail.overload(VatId(1)), Some("kernel"));
    }
}

#[test]
fn a_runaway_is_parked_until_half_of_its_messages_have_gone() {
    let [mut a, _] = pair();
    send(&mut a, 0, 2, QUOTAS.runaway_backlog);
    a.post(message(4, 0, 0));
    assert_eq!(a.parked(), [ParkedVat { vat: VatId(0), sent: QUOTAS.runaway_backlog, waiting: 1 }]);
    let mut delivered = std::iter::from_fn(|| deliver(&mut a));
    let waited = delivered.position(|message| message.lane.to == VatId(0)).unwrap() as u64;
    assert!(waited.abs_diff(QUOTAS.runaway_backlog / 2) <= 1, "{waited}");
    assert_eq!(a.parked(), []);
}

#[test]
fn vats_that_have_sent_too_much_to_each_other_or_to_themselves_get_all_of_it() {
    let count = 2 * QUOTAS.runaway_backlog;
    // One vat; two and three on one kernel; two on different kernels.
    for ring in [&[0][..], &[0, 2], &[0, 2, 4], &[0, 1]] {
        let (mut mails, mut delivered) = (pair(), 0);
        ring.iter().for_each(|&vat| mails[vat as usize % 2].post(message(vat, vat, 0)));
        for (&from, &to) in ring.iter().zip(ring.iter().cycle().skip(1)) {
            let mail = &mut mails[from as usize % 2];
            assert_eq!(mail.next().unwrap().lane.to, VatId(from));
            (0..count).for_each(|number| mail.post(message(from, to, number)));
            mail.delivered(TURN_FUEL);
        }
        exchange(&mut mails);
        while mails.iter_mut().filter_map(deliver).inspect(|_| delivered += 1).count() > 0 {
            exchange(&mut mails);
        }
        assert_eq!(delivered, count * ring.len() as u64, "{ring:?}");
        assert!(mails.iter().all(|mail| mail.parked().is_empty()));
    }
}

#[test]
fn a_vat_that_was_holding_back_a_peer_stops_that_when_it_is_parked() {
    let mut mails = pair();
    send(&mut mails[0], 0, 1, 2 * QUOTAS.runaway_backlog);
    exchange(&mut mails);
    assert_eq!(mails[0].parked().len(), 1);
    send(&mut mails[1], 1, 3, QUOTAS.runaway_backlog);
    exchange(&mut mails);
    assert_eq!(mails.map(|mail| mail.parked().len()), [0, 1]);
}

#[test]
fn a_vat_that_floods_itself_without_end_is_still_parked() {
    let ([mut a, _], large) = (pair(), sized(0, 0, 0, 1 << 20));
    a.post(large.clone());
    for _ in 0..10_000 {
        let Some(_) = a.next() else { return assert_eq!(a.parked().len(), 1) };
        (0..2).for_each(|_| a.post(large.clone()));
        a.delivered(TURN_FUEL);
    }
    panic!("it runs on");
}

#[test]
fn a_higher_quota_wakes_a_parked_vat() {
    let [mut a, _] = pair();
    send(&mut a, 0, 2, QUOTAS.runaway_backlog);
    a.set_quotas(Quotas { runaway_backlog: 2 * QUOTAS.runaway_backlog, ..QUOTAS });
    assert_eq!(a.parked(), []);
}

#[test]
fn windows_and_packets_are_bounded_in_bytes() {
    let [mut a, _] = pair();
    (0..15).for_each(|number| a.post(sized(0, 1, number, 200 << 10)));
    let packets = a.flush(Time(0)).unwrap();
    assert_eq!(Vec::from_iter(packets.iter().map(|packet| packet.count)), [2, 1]);
}

#[test]
fn no_packet_panics_a_kernel() {
    let mut random = SmallRng::seed_from_u64(4);
    for _ in 0..3000 {
        let [mut a, mut b] = pair();
        send(&mut a, 0, 1, 3);
        send(&mut b, 1, 0, 30);
        let packet = a.flush(Time(0)).unwrap().remove(0);
        b.flush(Time(0)).unwrap();
        for _ in 0..4 {
            let mut packet = packet.clone();
            let mut bytes = packet.messages.to_vec();
            let number = [0, 1, 2, 20, 25, 30, u64::MAX][random.random_range(0..7)];
            match random.random_range(0..6) {
                0 => packet.first = number,
                1 => packet.count = number as u32,
                2 => packet.from = KernelId(number as u32),
                3 => bytes.truncate(random.random_range(0..bytes.len())),
                _ => bytes[random.random_range(0..packet.messages.len())] = random.random(),
            }
            b.receive(
                &Packet { messages: bytes.into(), ack: number, ..packet },
                &mut Needs::default(),
            );
        }
        while let Some(message) = deliver(&mut b) {
            message.open().expect("only letters that open are taken in");
        }
        b.flush(Time(0)).unwrap();
    }
}

/// Begins a turn of vat 0, and has it send to these vats.
fn turn_that_sends(mail: &mut Mail, receivers: &[u64]) {
    mail.post(message(100, 0, 0));
    while mail.next().unwrap().lane.to != VatId(0) {
        mail.delivered(TURN_FUEL);
    }
    (0..).zip(receivers).for_each(|(number, to)| mail.post(message(0, *to, number)));
}

#[test]
fn a_message_for_an_idle_vat_is_delivered_in_the_turn_that_sent_it() {
    let mut mail = mail(0, &mut Saved::default());
    turn_that_sends(&mut mail, &[2]);
    assert_eq!(mail.next_direct(0), Some(message(0, 2, 0)));
    mail.post(message(2, 0, 7));
    assert_eq!(mail.next_direct(0), Some(message(2, 0, 7)));
    mail.delivered(0);
    assert!(!mail.is_runnable());
}

#[test]
fn direct_delivery_keeps_the_order_of_sends_however_many_there_are_and_wherever_the_turn_ends() {
    for (count, direct) in (1..8).flat_map(|count| (0..8).map(move |direct| (count, direct))) {
        let mut mail = mail(0, &mut Saved::default());
        turn_that_sends(&mut mail, &vec![2; count]);
        let mut got: Vec<_> = (0..direct).map_while(|_| mail.next_direct(0)).collect();
        mail.post(message(0, 2, count as u64));
        mail.delivered(0);
        got.extend(std::iter::from_fn(|| deliver(&mut mail)));
        assert_eq!(got, Vec::from_iter((0..=count as u64).map(|number| message(0, 2, number))));
    }
}

#[test]
fn a_message_waits_if_its_vat_has_a_backlog_or_no_turns_or_the_turn_is_spent() {
    let obstacles: [fn(&mut Mail) -> u64; 3] = [
        |mail| {
            mail.run_queue.push(message(4, 2, 0));
            0
        },
        |mail| {
            mail.run_queue.suspend(VatId(2));
            0
        },
        |_| crate::api::rules::DIRECT_FUEL,
    ];
    for obstacle in obstacles {
        let mut mail = mail(0, &mut Saved::default());
        turn_that_sends(&mut mail, &[2]);
        let spent = obstacle(&mut mail);
        assert_eq!(mail.next_direct(spent), None);
        mail.delivered(0);
        assert_eq!(mail.queued_in(message(0, 2, 0).lane).count(), 1);
    }
}

#[test]
fn after_a_costly_direct_delivery_the_rest_of_the_batch_is_queued() {
    let mut mail = mail(0, &mut Saved::default());
    for is_direct in [true, false] {
        turn_that_sends(&mut mail, &[2]);
        assert_eq!(mail.next_direct(0).is_some(), is_direct);
        mail.count_direct(TURN_FUEL + 1);
        mail.delivered(0);
    }
    mail.end_batch();
    turn_that_sends(&mut mail, &[4]);
    assert!(mail.next_direct(0).is_some());
}

/// The vats whose turns come, in order, if these have each got a request in one batch, and every turn costs so much.
fn order_of_turns(requests: &[u64], fuel: u64, is_idle: bool) -> Vec<u64> {
    let mut mail = mail(0, &mut Saved::default());
    mail.expect_arrivals(requests.len());
    assert!(mail.arrivals.is_open());
    if !is_idle {
        mail.queue_arrivals();
    }
    for (number, &vat) in (0..).zip(requests) {
        let lane = Lane { to: VatId(vat), from: Sender::Client(1) };
        mail.arrive(Message { lane, ..message(0, vat, number) });
    }
    let turn = || mail.next().inspect(|_| _ = mail.delivered(fuel));
    let turns = Vec::from_iter(std::iter::from_fn(turn));
    let number = |it: &Message| match it.open().unwrap().body {
        Body::Reply(Waiter::Task(TaskId(number), _), _) => number,
        _ => unreachable!("each is a reply"),
    };
    for &vat in requests {
        assert!(turns.iter().filter(|it| it.lane.to.0 == vat).map(number).is_sorted());
    }
    assert_eq!((turns.len(), mail.queued_requests()), (requests.len(), 0));
    turns.iter().map(|it| it.lane.to.0).collect()
}

#[test]
fn requests_to_an_idle_kernel_go_in_their_order_and_hold_nobody_up_for_more_than_a_few_turns() {
    assert_eq!(order_of_turns(&[2, 2, 2, 4], TURN_FUEL, true), [2, 2, 2, 4]);
    assert_eq!(order_of_turns(&[2, 2, 2, 4], TURN_FUEL, false), [2, 4, 2, 2]);
    assert_eq!(order_of_turns(&[2, 2, 2, 4], TURN_FUEL + 1, true), [2, 2, 4, 2]);
    let flood = [&[2; 50][..], &[4]].concat();
    assert_eq!(order_of_turns(&flood, TURN_FUEL, true)[..3], [2, 4, 2]);
}

#[test]
fn a_request_that_is_held_back_at_once_stays_the_first_of_its_lane() {
    let mut mail = mail(0, &mut Saved::default());
    mail.expect_arrivals(2);
    let lane = Lane { to: VatId(2), from: Sender::Client(1) };
    let requests = [0, 1].map(|number| Message { lane, ..message(0, 2, number) });
    requests.iter().for_each(|request| _ = mail.arrive(request.clone()));
    let (vat, note) = (crate::Vat::nameless(VatId(2)), String::new());
    let pause =
        Pause { vat, time: Time(0), principal: None, note, branches: 0, is_inherited: false };
    let first = mail.next();
    mail.hold_back(first, pause);
    assert!(mail.next().is_none() && mail.queued_in(lane).eq(&requests));
}
