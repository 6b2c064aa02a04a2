//! A call within a kernel needs no queue and no image, and yet ends as any other would.

use crank_kernel::{Delivery, Kernel, KernelId, Settings, Step as Said, TURN_FUEL};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather::Calm;

fn one_kernel() -> Cluster {
    Cluster::new(1, &["probe"], Calm, 0)
}

/// For each crank so far, its actor and how many images it saved.
fn cranks(cluster: &Cluster) -> Vec<(String, usize)> {
    let mut kernel = Kernel::new(KernelId(0), Settings::new(1), SANDBOX.clone());
    let mut cranks = Vec::new();
    for (batch, _) in &cluster.members[0].log {
        let mut deliveries: Vec<Delivery> = Vec::new();
        let outputs = kernel.run_observed(batch, &mut |it| deliveries.push(it)).unwrap();
        for Delivery { handler, transcript, .. } in deliveries {
            let steps = outputs.transcript.steps(transcript.start);
            let images = steps.iter().filter(|step| matches!(step, Said::Saved { .. })).count();
            cranks.push((handler.unwrap().actor.id, images));
        }
    }
    cranks
}

fn call(id: &str, script: &[Step]) -> Step {
    Call(id.into(), script.to_vec())
}

#[test]
fn a_caller_gets_an_image_only_if_its_batch_ends_before_the_reply() {
    for (fuel, images) in [(None, 0), (Some(1), 1)] {
        let mut cluster = one_kernel();
        cluster.fuel = fuel;
        assert_eq!(cluster.tell("a", &[call("b", &[Add(2), Count])]), ["2"]);
        assert_eq!(cranks(&cluster), [("a".into(), images), ("b".into(), 0), ("a".into(), 0)]);
        cluster.assert_replays(1);
    }
}

#[test]
fn a_chain_of_any_depth_that_fails_at_its_end_is_undone_wherever_its_batches_end() {
    for fuel in [1, TURN_FUEL, 3 * TURN_FUEL, 1000 * TURN_FUEL] {
        let mut cluster = one_kernel();
        cluster.fuel = Some(fuel);
        let ids = Vec::from_iter((0..12).map(|depth| format!("p{depth}")));
        let inner = ids
            .iter()
            .rev()
            .fold(vec![], |rest, id| vec![call(id, &[vec![Book(1)], rest].concat())]);
        cluster.perform("first", &[inner, vec![Refuse]].concat()).failure();
        assert!(ids.iter().all(|id| cluster.count(id) == 0));
        cluster.assert_replays(1);
    }
}

#[test]
fn many_callers_of_one_costly_actor_do_not_put_its_work_before_a_bystander() {
    let mut cluster = one_kernel();
    cluster.fuel = Some(u64::MAX / 2);
    for caller in 0..50 {
        cluster.begin(&format!("caller{caller}"), &[call("costly", &[Fill(0, 200, 10)])]);
    }
    cluster.tell("bystander", &[Count]);
    let before = cranks(&cluster).into_iter().take_while(|(id, _)| id != "bystander");
    assert_eq!(before.filter(|(id, _)| id == "costly").count(), 1);
}
