//! Old keys are read from the disk, so nobody may have many read at once.

use crank_kernel::{BATCH_FUEL, Code, Query, Settings};
use probe_actors::Step::Add;

use crate::cluster::{Cluster, encode};
use crate::fate::Fate;
use crate::network::Weather::Calm;

#[test]
fn a_batch_reads_only_so_many_old_keys_for_one_principal() {
    let mut cluster = Cluster::with_settings(&Settings::new(1), &["probe"], Calm, 0);
    let mut request = || cluster.request("puppet/a", "perform", encode(&[Add(1)].as_slice()));
    let mut requests = Vec::from_iter((0..300).map(|_| request()));
    requests.push(request().with_principal("another"));
    let send_all = |cluster: &mut Cluster| {
        let tickets = Vec::from_iter(requests.iter().map(|it| cluster.submit(it.clone())));
        Vec::from_iter(tickets.into_iter().map(|it| cluster.wait(it)))
    };
    let first = send_all(&mut cluster);
    cluster.pass_time(30 * 60_000);
    let again = send_all(&mut cluster);
    assert_eq!(first[..128], again[..128]);
    assert!(again[128..300].iter().all(|it| it.refusal().code == Code::Overloaded));
    assert_eq!(first[300], again[300]);
    assert_eq!(cluster.send(requests[299].clone()), first[299]);
}

#[test]
fn a_look_up_of_an_outcome_takes_from_its_readers_turn() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    let Fate::Finished(finished) = cluster.perform("a", &[Add(1)]) else { panic!("refused") };
    let (query, mut fuel) = (Query::Request(finished.request, "exchange".into()), 0);
    cluster.members[0].kernel.query_counting(&query, &mut fuel).unwrap();
    assert!(fuel > BATCH_FUEL / 100);
}
