//! Watching a kernel, and trying a candidate on it, show what happened and change none of it.

use crank_kernel::{Candidate, Delivery, Kernel, KernelId, Settings, Step as Said, Trial};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather;
use crate::puppets::stage;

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
