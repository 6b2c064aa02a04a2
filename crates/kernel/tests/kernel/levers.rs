//! Pauses, quotas and rules are logged inputs, and an operator can see whom to use them on.

use crank_kernel::{
    Answer, Batch, Code, Command, Fault, Input, KernelId, Query, Quotas, RULES, StreamBacklog, Vat,
};
use probe_actors::Step::*;

use crate::cluster::{Cluster, actor};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

fn name(id: &str) -> String {
    format!("puppet/{id}")
}

#[test]
fn a_paused_vat_keeps_its_messages_in_order_and_closes_the_door_on_every_kernel() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 1);
    cluster.pull(&name(&b), Command::Pause);
    let told = |topic: &str| Send(b.clone(), vec![Emit(topic.into())]);
    cluster.tell(&a, &[told("first"), told("second"), Send(c.clone(), vec![Add(1)])]);
    cluster.drain();
    assert_eq!((cluster.topics().len(), cluster.count(&c)), (0, 1));
    let (pause, waiting) = cluster.standing(1).paused.remove(0);
    assert_eq!((pause.principal.as_deref(), &*pause.note, waiting), (Some("olga"), "a drill", 2));
    assert_eq!(cluster.query(1, &Query::Parked), Answer::Parked(Vec::new()));

    assert_eq!(cluster.perform(&b, &[Add(1)]).refusal().code, Code::Paused);
    assert_eq!(cluster.perform(&a, &[told("third")]).refusal().code, Code::Paused);
    assert_eq!(cluster.count(&b), 0, "it can still be read");

    cluster.pull(&name(&b), Command::Resume);
    cluster.drain();
    cluster.tell(&a, &[told("fourth")]);
    cluster.drain();
    assert_eq!(cluster.topics(), ["first", "second", "fourth"]);
    cluster.assert_replays(1);
}

/// A parked vat is woken when its messages have gone, and a paused one must not be.
#[test]
fn a_pause_outlasts_the_delivery_of_what_the_vat_had_sent() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let neighbour = cluster.id_on(0, "puppet", "n");
    cluster.pull(&name(&neighbour), Command::Pause);
    cluster
        .tell(&a, &[After(10, vec![Send(neighbour.clone(), vec![Send(a.clone(), vec![Add(1)])])])]);
    cluster.pass_time(100);
    cluster.pull(&name(&a), Command::Pause);
    cluster.pull(&name(&neighbour), Command::Resume);
    cluster.drain();
    assert_eq!((cluster.count(&a), cluster.standing(0).paused[0].1), (0, 1));
}

#[test]
fn quotas_and_a_vats_own_limit_decide_what_is_admitted() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let other = cluster.id_on(0, "puppet", "o");
    let admitted = |cluster: &mut Cluster, id: &str| {
        let tickets: Vec<_> = (0..20).map(|_| cluster.begin(id, &[Add(1)])).collect();
        tickets.into_iter().filter(|ticket| !cluster.wait(*ticket).is_overloaded()).count()
    };
    assert_eq!(admitted(&mut cluster, &a), 20);
    let quotas = Quotas { vat_backlog: 5, ..Quotas::default() };
    assert_eq!(cluster.direct(0, Command::SetQuotas(quotas.into())), Fate::Done);
    cluster.pull(&name(&other), |vat| Command::LimitVat(vat, Some(12)));
    assert_eq!([&a, &other].map(|id| admitted(&mut cluster, id)), [5, 12]);
    cluster.pull(&name(&other), |vat| Command::LimitVat(vat, None));
    assert_eq!(admitted(&mut cluster, &other), 5);

    let shut = Command::SetQuotas(Quotas { window_messages: 0, ..quotas }.into());
    assert_eq!(cluster.direct(0, shut).refusal().code, Code::BadArgument);
    let elsewhere = Command::Pause(Vat::nameless(cluster.vat(&actor(&name(&a)))));
    assert_eq!(cluster.direct(1, elsewhere).refusal().code, Code::WrongKernel);
    let Answer::Logbook(logbook) = cluster.query(0, &Query::Logbook) else { panic!() };
    assert_eq!(logbook.iter().filter(|entry| entry.principal == "olga").count(), 3);
    cluster.assert_replays(1);
}

#[test]
fn a_batch_pays_for_the_timers_that_it_rings() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&a, &vec![After(1000, vec![Call(b.clone(), vec![Add(1)])]); 10]);
    cluster.drain();
    let next = cluster.members[0].log.len();
    cluster.fuel = Some(1);
    cluster.pass_time(2000);
    assert_eq!(cluster.members[0].log[next].1.deliveries, 0);
    assert_eq!(cluster.count(&b), 10);
}

#[test]
fn a_replica_that_does_not_know_the_new_rules_stops_instead_of_going_its_own_way() {
    let (mut cluster, _) = stage(Calm, 0);
    let inputs = vec![Input::Command(Command::AdoptRules { rules: RULES + 1 })];
    let fault = cluster.members[0].kernel.run(&Batch { inputs, ..Batch::default() }).unwrap_err();
    assert!(matches!(fault, Fault::UnknownRules(rules) if rules == RULES + 1), "{fault}");
}

#[test]
fn the_hottest_vats_are_counted_exactly_when_quiet_and_closely_when_busy() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let [b, c] = ["b", "c"].map(|stem| cluster.id_on(0, "puppet", stem));
    let round = |cluster: &mut Cluster| {
        for (id, times) in [(&a, 60), (&b, 30), (&c, 10)] {
            (0..times).for_each(|_| _ = cluster.begin(id, &[Add(1)]));
        }
        cluster.drain();
    };
    let counts = |cluster: &Cluster| {
        let vats = cluster.traffic(0).vats.into_iter();
        vats.map(|hot| (hot.vat.name, hot.deliveries)).collect::<Vec<_>>()
    };
    round(&mut cluster);
    assert_eq!(counts(&cluster), [(name(&a), 60), (name(&b), 30), (name(&c), 10)]);

    cluster.pass_time(60_000);
    (0..200).for_each(|_| round(&mut cluster));
    for ((_, estimate), truth) in counts(&cluster).into_iter().zip([12_000, 6_000, 2_000]) {
        assert!(estimate.abs_diff(truth) < truth / 10, "{estimate} for {truth}");
    }
}

#[test]
fn long_lanes_and_full_streams_are_named() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let narrow = Quotas { window_messages: 8, ..Quotas::default() };
    cluster.direct(0, Command::SetQuotas(narrow.into()));
    cluster.pull(&name(&b), Command::Pause);
    cluster.network.cut_off = Some(KernelId(2));
    let sends = [vec![Send(b.clone(), vec![]); 3], vec![Send(c.clone(), vec![]); 30]];
    cluster.tell(&a, &sends.concat());
    (0..30).for_each(|_| cluster.step());

    let lane = |kernel| {
        let lane = cluster.traffic(kernel).lanes.remove(0);
        (lane.from, lane.to.name, lane.kernel.0, lane.messages)
    };
    assert_eq!([0, 1].map(lane), [(name(&a), name(&c), 2, 22), (name(&a), name(&b), 1, 3)]);
    let stuck = StreamBacklog { peer: KernelId(2), unacknowledged: 8, waiting: 22 };
    assert_eq!(cluster.traffic(0).streams, [stuck]);
}
