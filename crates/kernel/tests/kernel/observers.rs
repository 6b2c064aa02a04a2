//! Watching a kernel, and trying a candidate on it, show what happened and change none of it.

use crank_kernel::{Candidate, Delivery, Kernel, KernelId, Settings, Step as Said, Trial};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather;
use crate::puppets::stage;
use crate::typescript::build_project;

/// Every kind of effect, and every way to end.
fn eventful() -> Cluster {
    let (mut cluster, [a, b, c]) = stage(Weather::Stormy, 7);
    let scripts: [Vec<Step>; 4] = [
        vec![Add(1), Put(1, "one".into()), Random, Call(b.clone(), vec![Add(2), Sleep(5)])],
        vec![After(50, vec![Add(1)]), Cancel, After(9, vec![Emit("late".into())]), Remove(1)],
        vec![Within(3, c.clone(), vec![Book(1), Sleep(90)]), Panic],
        vec![Send(b, vec![Refuse]), Forward(c, vec![Count, Destroy])],
    ];
    for script in scripts {
        cluster.perform(&a, &script);
    }
    cluster.pass_time(1000);
    cluster
}

#[test]
fn a_module_tried_against_itself_does_the_same_and_leaves_no_mark() {
    let candidate = Candidate::load(&SANDBOX, &crank_forge::app("probe")).unwrap();
    let mut tried = 0;
    for (id, member) in (0..).zip(&eventful().members) {
        let mut kernel = Kernel::new(KernelId(id), Settings::new(3), SANDBOX.clone());
        kernel.try_out(candidate.clone());
        let mut observer = |delivery: Delivery| {
            assert!(matches!(delivery.trial, None | Some(Trial::Same)), "{delivery:?}");
            tried += u32::from(delivery.trial.is_some());
        };
        for (batch, outputs) in &member.log {
            assert_eq!(kernel.run_observed(batch, &mut observer).unwrap(), *outputs);
        }
        assert_eq!(kernel.retire_candidate(), 0);
        assert!(kernel.records() == member.kernel.records());
    }
    assert!(tried >= 12, "only {tried} deliveries were tried");
}

#[test]
fn a_transcript_can_be_read_back_crank_by_crank() {
    for (id, member) in (0..).zip(&eventful().members) {
        let mut kernel = Kernel::new(KernelId(id), Settings::new(3), SANDBOX.clone());
        for (batch, _) in &member.log {
            let mut deliveries = Vec::new();
            let outputs = kernel.run_observed(batch, &mut |it| deliveries.push(it)).unwrap();
            assert_eq!(outputs.transcript.hash(), outputs.hash);
            for delivery in deliveries {
                let steps = outputs.transcript.steps(delivery.transcript.start);
                let Some(Said::Ended { vat, fuel, .. }) = steps.last() else { panic!("{steps:?}") };
                assert_eq!((*vat, *fuel), (delivery.vat, delivery.fuel));
                let wrote = steps.iter().filter(|step| matches!(step, Said::Wrote { .. }));
                let writes = delivery.writes.into_iter();
                let writes = writes.map(|it| Said::Wrote { row: it.row, value: it.after });
                assert_eq!(wrote.cloned().collect::<Vec<_>>(), writes.collect::<Vec<_>>());
            }
        }
    }
}

#[test]
fn a_candidate_differs_if_it_leaves_isolation_or_a_waiver_out() {
    let [old, new] = ["trials/old", "trials/new"].map(build_project);
    for method in ["pay", "note"] {
        let mut cluster = Cluster::new(1, &[], Weather::Calm, 0);
        cluster.deploy(&old).unwrap();
        cluster.call("till/t", method, &()).bytes();
        let differs = |module: &[u8]| {
            let mut kernel = Kernel::new(KernelId(0), Settings::new(1), SANDBOX.clone());
            kernel.try_out(Candidate::load(&SANDBOX, module).unwrap());
            let mut trials = Vec::new();
            for (batch, _) in &cluster.members[0].log {
                kernel.run_observed(batch, &mut |it: Delivery| trials.extend(it.trial)).unwrap();
            }
            trials.iter().any(|it| !matches!(it, Trial::Same))
        };
        assert_eq!((differs(&old), differs(&new)), (false, true), "{method}");
    }
}
