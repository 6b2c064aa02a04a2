//! A task that only waited while its kernel lost batches goes on, and one that may have gone on otherwise does not.

use crank_kernel::{Answer, Code, Command, Finished, Incident, KernelId, Outcome, Query, Remedy};
use probe_actors::Step::{
    self, Add, Book, Call, Count, Join, Refuse, Send, Sleep, Undoable, Within,
};
use rand::RngExt;

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::lost_books::assert_free;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;
use crate::shops::{SHOP, order, run};

const MINUTE_MS: u64 = 60_000;

/// Has `a` begin a script, and later lose a batch that has nothing to do with it. Gives what comes of it, and the counts.
fn outlive_a_loss(outage_ms: u64, script: impl Fn([String; 3]) -> Vec<Step>) -> (Fate, [i64; 3]) {
    let (mut cluster, ids) = stage(Calm, 0);
    let ticket = cluster.begin(&ids[0], &script(ids.clone()));
    cluster.pass_time(0);
    cluster.pass_time(10);
    let survives = cluster.batch(0);
    cluster.tell(&ids[0], &[Send(ids[1].clone(), vec![Count])]);
    cluster.drain();
    cluster.time.0 += outage_ms;
    cluster.lose(0, survives);
    cluster.drain();
    (0..4).for_each(|_| cluster.pass_time(MINUTE_MS));
    let fate = cluster.wait(ticket);
    // Only a timeout that fell due in the outage could have ended it in lost batches.
    cluster.assert_go_on(0, usize::from(outage_ms > 0), "another answer");
    cluster.assert_replays(5);
    (fate, ids.map(|id| cluster.count(&id)))
}

fn slow(minutes: u64) -> Vec<Step> {
    vec![Sleep(minutes * MINUTE_MS), Add(5), Count]
}

#[test]
fn a_task_that_waits_for_several_calls_outlives_a_loss() {
    let (fate, counts) =
        outlive_a_loss(0, |[_, b, c]| vec![Join(vec![(b, slow(1)), (c, slow(2))]), Add(1)]);
    assert_eq!((fate.result::<Vec<String>>(), counts), (vec!["5".into(); 2], [1, 5, 5]));
}

#[test]
fn a_task_with_a_timeout_outlives_a_loss_whichever_comes_first() {
    for (minutes, told) in [(1, "5"), (3, "Timeout")] {
        let (fate, counts) =
            outlive_a_loss(0, |[_, b, _]| vec![Within(100_000, b, slow(minutes)), Add(1)]);
        assert!(fate.result::<Vec<String>>()[0].starts_with(told));
        assert_eq!(counts, [1, 5, 0]);
    }
}

#[test]
fn a_task_that_has_timed_out_before_outlives_a_loss() {
    let (_, counts) =
        outlive_a_loss(0, |[_, b, c]| vec![Within(5, b, slow(2)), Call(c, slow(1)), Add(1)]);
    assert_eq!(counts, [1, 5, 5]);
}

#[test]
fn a_failed_task_that_waits_for_a_late_reply_or_an_undo_outlives_a_loss() {
    for (reply_ms, undo_ms) in [(MINUTE_MS, 0), (0, MINUTE_MS)] {
        let (fate, counts) = outlive_a_loss(0, |[_, b, _]| {
            let undo = Undoable(5, vec![Sleep(undo_ms), Add(-5)]);
            vec![Within(1, b, vec![Sleep(reply_ms), undo]), Refuse]
        });
        fate.failure();
        assert_eq!(counts, [0; 3]);
    }
}

#[test]
fn a_task_whose_timeout_falls_due_during_the_outage_outlives_a_loss() {
    let (fate, _) = outlive_a_loss(MINUTE_MS, |[_, b, _]| vec![Within(30_000, b, slow(2))]);
    assert!(fate.result::<Vec<String>>()[0].starts_with("Timeout"));
}

/// Has `b` call `a` with a timeout, and then `c`. Lost batches had the reply in time, and acknowledged it.
fn lose_a_timely_reply(cluster: &mut Cluster, [a, b, c]: &[String; 3]) -> (Ticket, [usize; 2]) {
    let script = [Within(MINUTE_MS, a.clone(), vec![Sleep(1_000)]), Call(c.clone(), slow(9))];
    let ticket = cluster.begin(b, &[&[Add(1)], &script[..]].concat());
    cluster.drain();
    let survive = [0, 1].map(|kernel| cluster.batch(kernel));
    cluster.pass_time(1_000);
    cluster.lose(1, survive[1]);
    (ticket, survive)
}

#[track_caller]
fn assert_given_up(cluster: &mut Cluster, ticket: Ticket) {
    assert!(cluster.wait(ticket).stall().message.starts_with("given up"));
}

#[test]
fn a_task_does_not_time_out_while_lost_batches_may_have_had_its_reply() {
    let (mut cluster, ids) = stage(Calm, 0);
    let (ticket, _) = lose_a_timely_reply(&mut cluster, &ids);
    cluster.run_until(|cluster| cluster.members[1].kernel.pressure().era.0 == 1);
    cluster.run_until(|cluster| !cluster.members[1].kernel.pressure().reconciling);
    // The roll call cannot end.
    cluster.network.cut_off = Some(KernelId(0));
    cluster.time.0 += MINUTE_MS;
    assert_given_up(&mut cluster, ticket);
}

#[test]
fn a_task_does_not_time_out_if_its_callee_has_lost_the_reply_too() {
    let (mut cluster, ids) = stage(Calm, 0);
    let (ticket, survive) = lose_a_timely_reply(&mut cluster, &ids);
    cluster.lose(0, survive[0]);
    cluster.time.0 -= 500;
    cluster.pull(&format!("puppet/{}", ids[0]), Command::Pause);
    cluster.drain();
    cluster.time.0 += MINUTE_MS;
    assert_given_up(&mut cluster, ticket);
}

#[test]
fn a_task_whose_replies_only_lost_batches_had_goes_on_once_or_not_at_all() {
    for is_acknowledged in [false, true] {
        let (mut cluster, [a, b, c]) = stage(Calm, 0);
        let calls = vec![(a.clone(), vec![Sleep(1_000)]), (a, vec![Sleep(1_000)])];
        let ticket = cluster.begin(&b, &[Join(calls), Send(c.clone(), vec![Add(5)]), Sleep(500)]);
        cluster.drain();
        let survives = cluster.batch(1);
        cluster.network.cut_off = (!is_acknowledged).then_some(KernelId(0));
        cluster.time.0 += 1_000;
        (0..30).for_each(|_| cluster.step());
        assert_eq!(cluster.count(&c), 5);
        cluster.lose(1, survives);
        cluster.network.cut_off = None;
        cluster.drain();
        match is_acknowledged {
            true => assert_given_up(&mut cluster, ticket),
            false => _ = cluster.wait(ticket).bytes(),
        }
        assert_eq!(cluster.count(&c), 5);
    }
}

/// Makes the message of an incident again. That must make the request whole, and close its incident at `c`.
fn mend(mut cluster: Cluster, [_, b, c]: [String; 3], remedy: impl Fn(&Incident) -> Remedy) {
    cluster.drain();
    assert_eq!((cluster.count(&b), cluster.count(&c), cluster.incidents(2).len()), (0, 5, 1));
    let incident = cluster.all_incidents().remove(0);
    cluster.resolve_accepting_repeat(&incident, remedy(&incident));
    cluster.drain();
    assert_eq!((cluster.count(&b), cluster.count(&c), cluster.incidents(2).len()), (1, 5, 0));
    cluster.assert_replays(5);
}

#[test]
fn an_operator_who_makes_a_lost_call_again_does_not_repeat_what_it_had_passed_on() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    cluster.tell(&a, &[Call(b.clone(), vec![Add(1), Call(c.clone(), vec![Add(5)])])]);
    cluster.drain();
    cluster.lose(1, survives);
    mend(cluster, [a, b, c], |incident| Remedy::Call(incident.invocation.clone().unwrap()));
}

#[test]
fn nor_does_one_whose_first_attempt_fails_at_once() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    let survives = cluster.batch(1);
    cluster.tell(&b, &[Add(-1)]);
    let script = vec![Add(i64::MAX), Add(1 - i64::MAX), Call(c.clone(), vec![Add(5)])];
    cluster.tell(&a, &[Call(b.clone(), script)]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    let again = |incident: &Incident| Remedy::Call(incident.invocation.clone().unwrap());
    let incident = cluster.all_incidents().remove(0);
    cluster.resolve_accepting_repeat(&incident, again(&incident));
    cluster.drain();
    cluster.tell(&b, &[Add(-1)]);
    mend(cluster, [a, b, c], again);
}

#[test]
fn nor_does_one_whose_first_attempt_has_only_asked_another_actor() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let guard = cluster.id_on(1, "puppet", "guard");
    cluster.tell(&guard, &[Add(1)]);
    let survives = cluster.batch(1);
    cluster.tell(&guard, &[Add(-1)]);
    let ask = Call(guard.clone(), vec![Add(i64::MAX), Add(-i64::MAX)]);
    cluster.tell(&a, &[Call(b, vec![ask, Call(c.clone(), vec![Add(5)])])]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    let incident = cluster.all_incidents().remove(0);
    let again = Remedy::Call(incident.invocation.clone().unwrap());
    for attempt in [Cluster::resolve_accepting_repeat, Cluster::resolve] {
        attempt(&mut cluster, &incident, again.clone());
        cluster.drain();
        cluster.tell(&guard, &[Add(-1)]);
    }
    assert_eq!(cluster.count(&c), 5, "it was paid twice");
    assert_needs_consent(cluster, &c, &incident, again);
}

/// The repair would pay `payee` a second time. It must be refused until the operator accepts that, and the first payment be found.
#[track_caller]
fn assert_needs_consent(mut cluster: Cluster, payee: &str, incident: &Incident, remedy: Remedy) {
    let fate = cluster.resolve(incident, remedy.clone());
    cluster.drain();
    assert_eq!(cluster.count(payee), 5, "it was paid twice");
    assert_eq!(fate.refusal().code, Code::MayRepeat);
    let Answer::Stalled(stands) = cluster.query(2, &Query::LostMessages(incident.request_tag()))
    else {
        panic!()
    };
    assert!(stands.iter().map(|it| &it.invocation.as_ref().unwrap().actor.id).eq([payee]));

    assert_eq!(cluster.resolve_accepting_repeat(incident, remedy), Fate::Done);
    cluster.drain();
    assert_eq!(cluster.count(payee), 10);
    cluster.assert_replays(5);
}

#[test]
fn nor_does_one_whose_first_two_retries_were_lost() {
    let (mut cluster, [_, b, c]) = stage(Calm, 0);
    let guard = cluster.id_on(1, "puppet", "guard");
    cluster.tell(&guard, &[Add(1)]);
    let ask = Call(guard.clone(), vec![Add(i64::MAX), Add(-i64::MAX)]);
    cluster.tell(&b, &[Send(b.clone(), vec![ask, Call(c.clone(), vec![Add(5)])])]);
    cluster.drain();
    let ([letter], survives) = (cluster.incidents(1).try_into().unwrap(), cluster.batch(1));
    for _attempt in 0..2 {
        cluster.resolve(&letter, Remedy::Retry);
        cluster.drain();
        cluster.tell(&guard, &[Add(-1)]);
    }
    // This stands too, but belongs to another request.
    cluster.tell(&b, &[Call(cluster.id_on(2, "puppet", "other"), vec![Add(1)])]);
    cluster.lose(1, survives);
    cluster.drain();
    cluster.tell(&guard, &[Add(-1)]);
    assert_needs_consent(cluster, &c, &letter, Remedy::Retry);
}

#[test]
fn nor_does_one_who_makes_the_lost_calls_payment_by_hand() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    cluster.tell(&a, &[Call(b, vec![Call(c.clone(), vec![Add(5)])])]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    let [lost, payment] = cluster.all_incidents().try_into().unwrap();
    assert_needs_consent(cluster, &c, &lost, Remedy::Call(payment.invocation.unwrap()));
}

#[test]
fn nor_does_one_who_copies_that_call_as_json() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    let script = vec![Step::Remark { words: 1, by: 2 }, Add(1), Call(c.clone(), vec![Add(5)])];
    cluster.tell(&a, &[Call(b.clone(), script)]);
    cluster.drain();
    cluster.lose(1, survives);
    mend(cluster, [a, b, c], |it| crate::remedies::copied(it.invocation.as_ref().unwrap()));
}

#[test]
fn a_lost_call_is_made_again_in_its_senders_name() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    cluster.tell(&a, &[Call(b, vec![Add(1), Step::Caller])]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    let [incident] = cluster.incidents(0).try_into().unwrap();
    cluster.resolve_accepting_repeat(&incident, Remedy::Call(incident.invocation.clone().unwrap()));
    cluster.drain();
    let told = Outcome::Returned(crate::cluster::encode(&[format!("puppet/{a}")]));
    assert_eq!(cluster.incidents(0)[0].repairs[0].outcome, Some(told));
}

#[test]
fn an_operator_who_retries_a_written_off_timer_does_not_repeat_what_it_had_passed_on() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let other = cluster.id_on(1, "puppet", "other");
    let script = vec![Send(b.clone(), vec![Add(1)]), Send(c.clone(), vec![Add(5)])];
    cluster.tell(&other, &[Step::After(1_000, script)]);
    let survives = cluster.batch(1);
    cluster.pass_time(1_000);
    cluster.lose(1, survives);
    mend(cluster, [a, b, c], |_| Remedy::Retry);
}

/// Each leg adds to a puppet of its own, so that its count says how often it was made.
#[test]
fn no_leg_of_any_kind_of_task_is_made_twice_or_belies_its_answer() {
    for seed in 0..12 {
        let (mut cluster, ids) = stage(Stormy, seed);
        let (loser, mut survives, mut requests) = (seed as usize % 3, 0, Vec::new());
        for turn in 0..16 {
            if turn == 8 {
                survives = cluster.batch(loser);
                cluster.network.cut_off =
                    (seed % 2 == 0).then_some(KernelId((seed + 1) as u32 % 3));
            }
            let legs = ["w", "x", "y", "z"].map(|stem| {
                let kernel = cluster.random.random_range(0..3);
                cluster.id_on(kernel, "puppet", &format!("leg{turn}{stem}"))
            });
            let (mut script, mut joined) = (Vec::new(), Vec::new());
            for id in legs.clone() {
                let add =
                    vec![Sleep([1, 40, 150, 5_000][cluster.random.random_range(0..4)]), Book(1)];
                match cluster.random.random_range(0..3) {
                    0 => script.push(Within(0, id, add)),
                    1 => script.push(Call(id, add)),
                    _ => joined.push((id, add)),
                }
            }
            script.insert(0, Step::Saga(joined));
            script.extend(
                cluster.random.random_bool(0.5).then_some([Sleep(0), Refuse]).into_iter().flatten(),
            );
            requests.push((cluster.begin(&ids[loser], &script), legs));
            (0..20).for_each(|_| cluster.step());
        }
        requests.retain(|(ticket, _)| cluster.fate(*ticket).is_open());
        cluster.lose(loser, survives);
        cluster.network.cut_off = None;
        (0..40).for_each(|_| cluster.pass_time(700));
        let listed = format!("{:?}", cluster.all_incidents());
        for (ticket, legs) in requests {
            let wanted = match cluster.fate(ticket) {
                Fate::Finished(Finished { outcome: Outcome::Returned(_), .. }) => Some(1),
                Fate::Finished(Finished { outcome: Outcome::Failed(_), .. }) => Some(0),
                _ => None,
            };
            for leg in legs {
                let (count, is_listed) = (cluster.count(&leg), listed.contains(&leg));
                let what =
                    format!("seed {seed}: {leg} has {count}, and {:?}", cluster.fate(ticket));
                assert!(count.abs() <= 1, "{what}");
                assert!(wanted.is_none_or(|it| it == count) || is_listed, "{what}");
            }
        }
    }
}

#[test]
fn no_hold_is_left_whenever_a_loss_meets_a_handler_that_regrets_it() {
    let ways = [&["ask", "wait"][..], &["ask", "end"], &["hold", "wait"]];
    for (steps, cut) in ways.into_iter().flat_map(|it| [1, 3, 5].map(move |cut| (it, cut))) {
        for (is_home, lost) in [(false, 2), (false, 14), (true, 2), (true, 14)] {
            let mut cluster = Cluster::new(2, &["shops"], Calm, 0);
            cluster.call(SHOP, "open", &[("seats", 100)]).bytes();
            run(&mut cluster, "split");
            let away = 1 - cluster.home(&crate::cluster::actor(SHOP));
            let till = format!("till/{}", cluster.id_on(away, "till", "t"));
            let loser = if is_home { 1 - away } else { away };
            cluster.start(&till, "regret", &(order("seats", -30, 0), steps));
            (0..cut).for_each(|_| cluster.step());
            let survives = cluster.batch(loser);
            (0..lost).for_each(|_| cluster.step());
            cluster.lose(loser, survives);
            for _ in 0..2 {
                (0..3).for_each(|_| cluster.pass_time(1_000));
                cluster
                    .all_incidents()
                    .iter()
                    .for_each(|it| _ = cluster.resolve(it, Remedy::Discard));
            }
            cluster.drain();
            println!("{steps:?}, cut at {cut}, {lost} lost, home {is_home}");
            assert_free(&mut cluster, 100);
        }
    }
}
