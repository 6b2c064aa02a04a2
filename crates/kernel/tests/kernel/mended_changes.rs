//! An operator can mend each lost change of an escrow exactly once, by any of its incidents.

use std::collections::{BTreeMap, BTreeSet};

use bank_actors::Op;
use crank_kernel::{ActorId, Incident, Invocation, Remedy};

use crate::cluster::{Cluster, encode};
use crate::network::Weather::Calm;

/// Tries to credit 5 by each of these incidents.
fn credit(cluster: &mut Cluster, payee: &str, incidents: &[Incident]) {
    for incident in incidents {
        let (actor, argument) =
            (ActorId::new("ledger", payee), encode(&BTreeMap::from([("cash", 5)])));
        let call = Invocation { actor, method: "#escrow".into(), argument };
        cluster.resolve_accepting_repeat(incident, Remedy::Call(call));
        cluster.drain();
    }
}

fn lose(cluster: &mut Cluster, kernel: usize, work: impl FnOnce(&mut Cluster)) {
    cluster.drain();
    let survives = cluster.batch(kernel);
    work(cluster);
    cluster.drain();
    cluster.lose(kernel, survives);
    cluster.drain();
}

fn run(cluster: &mut Cluster, id: &str, ops: &[Op]) {
    cluster.call(&format!("ledger/{id}"), "run", &ops).bytes();
}

#[test]
fn a_credit_that_two_kernels_list_is_made_once() {
    for is_reversed in [false, true] {
        let (mut cluster, [_, b, c]) = Cluster::of_ledgers(Calm, 0);
        let waits = Op::Transfer(b.clone(), c.clone(), 5, Some(600_000));
        run(&mut cluster, &b, &[Op::Apply(-100, false)]);
        cluster.start(&format!("ledger/{b}"), "run", &[waits]);
        lose(&mut cluster, 2, |it| run(it, &b, &[Op::Apply(100, false)]));
        assert_eq!([cluster.cash(&b), cluster.cash(&c)], [95, 100]);
        let mut incidents = cluster.all_incidents();
        assert_eq!(BTreeSet::from_iter(incidents.iter().map(|it| it.delivery.kernel)).len(), 2);
        if is_reversed {
            incidents.reverse();
        }
        credit(&mut cluster, &c, &incidents);
        assert_eq!(cluster.cash(&c), 105);
    }
}

#[test]
fn two_equal_credits_of_one_request_are_each_made_once() {
    for is_split in [false, true] {
        let (mut cluster, [_, b, c]) = Cluster::of_ledgers(Calm, 0);
        if is_split {
            cluster.call(&format!("ledger/{c}"), "split", &()).bytes();
        }
        let pay = || Op::Transfer(b.clone(), c.clone(), 5, None);
        lose(&mut cluster, 2, |it| run(it, &b, &[pay(), pay()]));
        let incidents = cluster.all_incidents();
        for _ in 0..2 {
            credit(&mut cluster, &c, &incidents);
            assert_eq!([cluster.cash(&b), cluster.cash(&c)], [90, 110]);
        }
    }
}

#[test]
fn a_repair_that_is_lost_is_made_again_once() {
    for is_reversed in [false, true] {
        let (mut cluster, [_, b, c]) = Cluster::of_ledgers(Calm, 0);
        lose(&mut cluster, 2, |it| run(it, &b, &[Op::Transfer(b.clone(), c.clone(), 5, None)]));
        let first = cluster.all_incidents();
        lose(&mut cluster, 2, |it| credit(it, &c, &first));
        assert_eq!(cluster.cash(&c), 100);
        let mut incidents = cluster.all_incidents();
        if is_reversed {
            incidents.reverse();
        }
        credit(&mut cluster, &c, &incidents);
        assert_eq!([cluster.cash(&b), cluster.cash(&c)], [95, 105]);
    }
}
