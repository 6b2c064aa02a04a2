//! Calls to the world outside, with the test in the leader's place.

use crank_abi::{HttpAnswer, HttpResponse};
use crank_kernel::{Answer, Fetch, Fetched, Input, Query};
use probe_actors::Step;

use crate::cluster::{Cluster, encode};
use crate::network::Weather;
use crate::puppets::stage;

fn post() -> Step {
    Step::Fetch("POST".into(), "http://outside/".into(), 1000)
}

fn open(cluster: &Cluster) -> Vec<Fetch> {
    let Answer::Fetches(open) = cluster.query(0, &Query::Fetches) else { unreachable!() };
    open
}

fn answer(cluster: &mut Cluster, fetch: &Fetch, body: &str) {
    let response = HttpResponse { status: 200, headers: Vec::new(), body: body.into() };
    let answer = encode(&HttpAnswer::Response(response));
    cluster
        .submit_to(0, Input::Fetched(Box::new(Fetched { key: fetch.key, answer, effects: true })));
}

#[test]
fn only_the_first_answer_counts_and_none_is_taken_for_the_next_call() {
    let (mut cluster, [a, ..]) = stage(Weather::Calm, 1);
    let ticket = cluster.begin(&a, &[post(), post()]);
    cluster.run_until(|cluster| !open(cluster).is_empty());
    let first = open(&cluster).remove(0);
    answer(&mut cluster, &first, "one");
    answer(&mut cluster, &first, "again");
    cluster.run_until(|cluster| open(cluster).iter().any(|fetch| fetch.key != first.key));
    let second = open(&cluster).remove(0);
    answer(&mut cluster, &first, "late");
    answer(&mut cluster, &second, "two");
    assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["200 one", "200 two"]);
    let asked: Vec<_> = cluster.outputs().flat_map(|outputs| &outputs.fetches).collect();
    assert_eq!(asked, [&first, &second]);
}

#[test]
fn calls_beyond_the_bound_fail_unsent_until_others_are_answered() {
    let (mut cluster, [a, ..]) = stage(Weather::Calm, 1);
    cluster.tell(&a, &vec![Step::Send(a.clone(), vec![post()]); 1100]);
    cluster.drain();
    let full = open(&cluster);
    assert!((1000..1024).contains(&full.len()), "{}", full.len());
    assert!(cluster.tell(&a, &[post()])[0].starts_with("Unsent"));

    answer(&mut cluster, &full[0], "");
    cluster.begin(&a, &[post()]);
    cluster.run_until(|cluster| open(cluster).iter().any(|fetch| !full.contains(fetch)));
}
