//! A reply to a call of lost batches is never taken for that of another call with the same numbers.

use crank_kernel::{Invocation, KernelId, Outcome, Remedy};
use probe_actors::Step::{self, Add, Book, Call, Count, Forward, Refuse, Sleep};

use crate::cluster::{actor, encode};
use crate::network::Weather::Calm;
use crate::puppets::stage;

/// The log that survives ends in batches that were never committed, whose task has the number of one in the lost batches.
#[test]
fn a_task_of_uncommitted_batches_does_not_take_the_reply_to_a_lost_one() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let fork = cluster.batch(0);
    cluster.begin(&a, &[Call(b, vec![Sleep(1_000), Add(1)])]);
    cluster.drain();
    cluster.forget_after(0, fork);
    cluster.network.cut_off = Some(KernelId(2));
    let ticket = cluster.begin(&a, &[Call(c, vec![Sleep(5_000), Refuse]), Add(100)]);
    (0..3).for_each(|_| cluster.step());
    cluster.lose(0, cluster.batch(0));
    (0..6).for_each(|_| cluster.step());
    cluster.network.cut_off = None;
    cluster.drain();
    [1_000, 5_000].into_iter().for_each(|ms| cluster.pass_time(ms));
    assert_eq!(cluster.count(&a), 0, "it has gone on as if its call had succeeded");
    cluster.wait(ticket).failure();
    cluster.assert_replays(1);
}

/// The reply reaches the deposed leader by way of a third kernel, so no ack tells that it is for the successor.
#[test]
fn a_deposed_leader_does_not_take_a_forwarded_reply_to_its_successor() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let local = cluster.id_on(0, "puppet", "local");
    let fork = cluster.batch(0);
    cluster.begin(&a, &[Call(b, vec![Forward(c, vec![Sleep(1_000), Add(1)])])]);
    cluster.drain();
    cluster.forget_after(0, fork);
    let ticket = cluster.begin(&a, &[Call(local, vec![Sleep(5_000), Refuse]), Add(100)]);
    cluster.drain();
    cluster.pass_time(1_000);
    cluster.lose(0, cluster.batch(0));
    cluster.drain();
    cluster.pass_time(5_000);
    assert_eq!(cluster.count(&a), 0, "it has gone on as if its call had succeeded");
    cluster.wait(ticket).failure();
    cluster.assert_replays(1);
}

#[test]
fn a_repair_does_not_take_the_reply_to_a_lost_one() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.perform(&a, &[Add(1), Sleep(1), Refuse]).stall();
    let [incident] = cluster.incidents(0).try_into().unwrap();
    let repair = |to: &str, script: &[Step]| {
        let (actor, method) = (actor(&format!("puppet/{to}")), "perform".into());
        Remedy::Call(Invocation { actor, method, argument: encode(&script) })
    };
    let survives = cluster.batch(0);
    cluster.resolve_accepting_repeat(&incident, repair(&b, &[Sleep(1_000), Count]));
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    cluster.resolve_accepting_repeat(&incident, repair(&c, &[Sleep(5_000), Refuse]));
    cluster.drain();
    cluster.pass_time(1_000);
    assert_eq!(cluster.incidents(0)[0].repairs[0].outcome, None, "the repair is still under way");
    cluster.pass_time(5_000);
    let outcome = &cluster.incidents(0)[0].repairs[0].outcome;
    assert!(matches!(outcome, Some(Outcome::Failed(_))), "it is said to have come to {outcome:?}");
}

/// The reply that set a task going comes again, so it makes its calls anew, with other stamps. It must hear of each.
#[test]
fn a_call_that_is_made_again_is_answered() {
    for (fails, lost_steps, count) in [(false, 3, 11), (false, 9, 11), (true, 3, 11), (true, 9, 0)]
    {
        let (mut cluster, [a, b, c]) = stage(Calm, 0);
        let third = cluster.id_on(2, "puppet", "third");
        let mut script = vec![
            Call(b, vec![Sleep(1_000)]),
            Step::Join(vec![
                (c.clone(), vec![Book(10)]),
                (third, vec![Forward(c.clone(), vec![Book(1)])]),
            ]),
        ];
        script.extend(fails.then_some(Refuse));
        let request = cluster.request(&format!("puppet/{a}"), "perform", encode(&script));
        cluster.submit(request.clone());
        cluster.drain();
        let survives = cluster.batch(0);
        cluster.time.0 += 1_000;
        cluster.run_until(|cluster| cluster.members[1].kernel.pressure().unacknowledged > 0);
        cluster.network.cut_off = Some(KernelId(1));
        (0..lost_steps).for_each(|_| cluster.step());
        cluster.lose(0, survives);
        (0..6).for_each(|_| cluster.step());
        cluster.network.cut_off = None;
        cluster.drain();
        let fate = cluster.send(request);
        match fails {
            true => _ = fate.stall(),
            false => assert_eq!(fate.result::<Vec<String>>()[1], "", "the last call must succeed"),
        }
        assert_eq!(cluster.count(&c), count, "{fails}, {lost_steps}");
        assert!(format!("{:?}", cluster.incidents(2)).contains("this stands"));
    }
}
