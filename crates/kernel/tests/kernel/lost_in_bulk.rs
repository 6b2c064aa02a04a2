//! Calls that a loss has cut in two, and that the peer no longer keeps.

use crank_kernel::{Answer, Command, Era, Input, Query, Remedy};
use probe_actors::Step::{self, Add, Call, Put, Send};

use crate::cluster::{Cluster, encode};
use crate::lost_work::flood;
use crate::network::Weather::{self, Calm, Stormy};
use crate::puppets::stage;

/// Kernel 1 calls kernel 2 three times, with a flood after each. Also gives the batches of both before that.
fn calls_among_floods(weather: Weather, seed: u64) -> (Cluster, [usize; 2]) {
    let (mut cluster, [_, b, c]) = stage(weather, seed);
    let before = [1, 2].map(|kernel| cluster.batch(kernel));
    for amount in [5, 6, 7] {
        cluster.tell(&b, &[Call(c.clone(), vec![Add(amount)])]);
        cluster.tell(&b, &flood(&c));
    }
    cluster.drain();
    (cluster, before)
}

/// How many incidents show each of those calls.
fn listed(cluster: &mut Cluster) -> [usize; 3] {
    let incidents = [1, 2].map(|kernel| cluster.incidents(kernel)).concat();
    [5, 6, 7].map(|amount| {
        let calls = incidents.iter().flat_map(|it| &it.invocation);
        calls.filter(|it| it.argument == encode(&[Add(amount)])).count()
    })
}

#[test]
fn a_call_that_is_too_old_to_be_kept_is_listed_by_itself() {
    for (weather, seed) in [(Calm, 0), (Stormy, 1), (Stormy, 2)] {
        let (mut cluster, before) = calls_among_floods(weather, seed);
        cluster.lose(1, before[0]);
        cluster.drain();
        assert_eq!(listed(&mut cluster), [1; 3]);
        for incident in cluster.incidents(1) {
            let shown = cluster.query(1, &Query::LostMessages(incident.request_tag()));
            assert!(matches!(shown, Answer::Stalled(all) if all.contains(&incident)));
            cluster.resolve(&incident, Remedy::Discard);
        }
        cluster.drain();
        assert_eq!(listed(&mut cluster), [0; 3]);
        cluster.assert_replays(1);
    }
}

#[test]
fn it_is_listed_once_though_the_kernel_is_reopened_again_meanwhile() {
    for kept in 0..24 {
        let (mut cluster, [survives, _]) = calls_among_floods(Calm, 0);
        cluster.lose(1, survives);
        cluster.drain();
        cluster.forget_after(1, (survives + kept).min(cluster.batch(1)));
        cluster.submit_to(1, Input::Command(Command::Reopen { era: Era(2) }));
        cluster.drain();
        assert_eq!(listed(&mut cluster), [1; 3], "{kept} batches were kept");
    }
}

#[test]
fn such_incidents_have_a_bound() {
    let (mut cluster, [_, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    let large: [Step; 1] = [Send(c, vec![Put(1, "x".repeat(800_000))])];
    (0..25).for_each(|_| _ = cluster.tell(&b, &large));
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    assert!((20..24).contains(&cluster.members[1].kernel.pressure().stalled_tasks));
}

/// This is what is left of the known issue K30, so the test is expected to fail.
#[test]
#[should_panic(expected = "no incident shows the call")]
fn so_is_one_that_lost_batches_took_in() {
    let (mut cluster, before) = calls_among_floods(Calm, 0);
    cluster.lose(2, before[1]);
    cluster.drain();
    assert_eq!(listed(&mut cluster), [1; 3], "no incident shows the call");
}
