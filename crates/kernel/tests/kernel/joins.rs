//! A join's early replies wait in the kernel, and its handler cannot tell.

use crank_kernel::{Content, Delivery, Kernel, KernelId, Settings, Step as Said};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

/// How many replies kernel 0 has delivered, and after how many of them a handler had run and waited again.
fn replies_and_waits(cluster: &Cluster) -> (usize, usize) {
    let mut kernel = Kernel::new(KernelId(0), Settings::new(3), SANDBOX.clone());
    let (mut replies, mut waits) = (0, 0);
    for (batch, _) in &cluster.members[0].log {
        let mut deliveries: Vec<Delivery> = Vec::new();
        let outputs = kernel.run_observed(batch, &mut |it| deliveries.push(it)).unwrap();
        for delivery in deliveries.iter().filter(|it| matches!(it.content, Content::Reply(_))) {
            let steps = outputs.transcript.steps(delivery.transcript.start);
            replies += 1;
            waits += steps.iter().filter(|step| matches!(step, Said::Waits)).count();
        }
    }
    (replies, waits)
}

#[test]
fn only_the_last_reply_runs_the_handler_which_gets_them_all_whatever_their_order_and_ends() {
    for seed in 0..10 {
        let (mut cluster, [a, b, c]) = stage(Stormy, seed);
        let calls = [(&b, vec![Sleep(40), Add(1), Count]), (&c, vec![Refuse]), (&c, vec![Count])];
        let told = cluster.tell(&a, &[Join(calls.map(|(id, script)| (id.clone(), script)).into())]);
        assert!(told[0] == "1" && told[1].starts_with("Error") && told[2] == "0", "{told:?}");
        assert_eq!(replies_and_waits(&cluster), (3, 0));
        cluster.assert_replays(1);
    }
}

#[test]
fn replies_that_are_many_or_large_are_not_hoarded() {
    let join =
        |id: &String, count, script: &[Step]| Join(vec![(id.clone(), script.to_vec()); count]);
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let told = cluster.tell(&a, &[join(&b, 150, &[Add(1), Count])]);
    assert!(told.into_iter().eq((1..=150).map(|count| count.to_string())));
    assert_eq!(replies_and_waits(&cluster), (150, 2));

    let told = cluster.tell(&a, &[join(&b, 3, &[Put(1, "v".repeat(5000)), Get(1)])]);
    assert!(told == vec!["v".repeat(5000); 3]);
    assert_eq!(replies_and_waits(&cluster), (153, 4));
}
