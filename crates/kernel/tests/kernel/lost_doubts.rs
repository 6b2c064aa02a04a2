//! An incident that says `this goes on` has no part in how its request ends.

use crank_kernel::{Code, Outcome, Remedy};
use probe_actors::Step::{self, Book, Call, LargeTimers, Put, Refuse, Sleep, Within};

use crate::cluster::{Cluster, Ticket, encode};
use crate::network::Weather::Calm;
use crate::puppets::stage;

/// Begins a script with a reply and a timeout that are both due when its kernel is reopened, if it is.
fn race(cluster: &mut Cluster, id: &str, is_reopened: bool, [first, then]: [&[Step]; 2]) -> Ticket {
    let race = Within(900, cluster.id_on(0, "puppet", "local"), vec![Sleep(500)]);
    let ticket = cluster.begin(id, &[first, &[race], then].concat());
    cluster.drain();
    cluster.time.0 += 1_000;
    if is_reopened {
        cluster.lose(0, cluster.batch(0));
    }
    cluster.drain();
    cluster.assert_go_on(0, usize::from(is_reopened), "seen otherwise");
    ticket
}

#[test]
fn no_remedy_repeats_a_leg_or_ends_a_request_that_goes_on() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let leg = [Call(b.clone(), vec![Book(5)])];
    let ticket = race(&mut cluster, &a, true, [&leg, &[Sleep(5_000), Refuse]]);
    let [incident] = cluster.incidents(0).try_into().unwrap();
    for remedy in [Remedy::Retry, Remedy::Decide(Outcome::Returned(encode(&0)))] {
        let problem = cluster.resolve(&incident, remedy).refusal().clone();
        assert_eq!(problem.code, Code::Conflict);
        assert!(problem.detail.contains("discard it"), "bad advice: {}", problem.detail);
    }
    cluster.resolve(&incident, Remedy::Discard);
    cluster.drain();
    assert!(cluster.fate(ticket).is_open());
    assert_eq!(cluster.count(&b), 5);
    cluster.pass_time(5_000);
    cluster.wait(ticket).failure();
    assert_eq!(cluster.count(&b), 0);
    cluster.assert_no_incidents();
}

/// With so many kernels a request may hold 16 MiB. This one comes closer to that than the size of its argument.
#[test]
fn a_request_that_goes_on_has_as_much_room_as_it_had() {
    for is_reopened in [false, true] {
        let mut cluster = Cluster::new(16, &["probe"], Calm, 0);
        let a = cluster.id_on(0, "puppet", "p");
        let (large, timers) =
            ([Put(1, "x".repeat(900_000))], vec![[LargeTimers(1, 500_000), Sleep(10)]; 32]);
        let ticket = race(&mut cluster, &a, is_reopened, [&large, &timers.concat()]);
        timers.iter().for_each(|_| cluster.pass_time(10));
        cluster.wait(ticket).bytes();
    }
}
