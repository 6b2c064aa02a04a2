//! A replica that diverges halts and is reported, and no other does.
//!
//! That nothing it computed was served follows from the checks on hashes and reads.

use crank_client::api::ReplicaState::{Halted, Serving};

use super::{Check, Verdict};
use crate::record::{Divergence, Entry, Moment, Standing};

/// How a replica stood, at some time between two moments.
type Report = (Moment, Moment, Standing);

pub fn check(record: &[Entry], verdict: &mut Verdict) {
    let (mut reports, mut divergences, mut damaged) = (Vec::<Report>::new(), vec![], vec![]);
    for entry in record {
        match entry {
            Entry::Survey { sent, ended, replicas } => {
                reports.extend(replicas.iter().map(|standing| (*sent, *ended, *standing)));
            }
            Entry::Divergence(divergence) => divergences.push(divergence),
            Entry::Damaged { node, at } => damaged.push((*node, *at)),
            _ => {}
        }
    }
    for divergence in &divergences {
        check_divergence(divergence, &reports, verdict);
    }
    for &(sent, ended, standing) in reports.iter().filter(|(.., it)| it.state == Halted) {
        let was_told = divergences.iter().any(|it| {
            (it.node, it.kernel) == (standing.node, standing.kernel)
                && (it.from <= ended && sent <= it.until)
        });
        // Damage is to be noticed as such, and never to be run.
        let was_damaged = standing.diverged_at.is_none()
            && damaged.iter().any(|&(node, at)| node == standing.node && at <= ended);
        verdict.demand(Check::Halts, was_told || was_damaged, || {
            format!("halted without reason at {ended:?}: {standing:?}")
        });
    }
}

fn check_divergence(divergence: &Divergence, reports: &[Report], verdict: &mut Verdict) {
    let Divergence { node, kernel, from, repaired, .. } = *divergence;
    let reports = reports.iter().filter(|(sent, ended, it)| {
        (it.node, it.kernel) == (node, kernel) && from <= *sent && *ended <= repaired
    });
    let halts = reports.clone().filter(|(.., it)| it.state == Halted && it.diverged_at.is_some());
    let halted = halts.map(|(_, ended, _)| *ended).min();
    verdict.demand(Check::Halts, halted.is_some(), || format!("never reported: {divergence:?}"));
    for (sent, _, standing) in reports.filter(|(sent, ..)| halted.is_some_and(|it| it < *sent)) {
        verdict.demand(Check::Halts, standing.state != Serving, || {
            format!("serves again at {sent:?}, unrepaired: {divergence:?}")
        });
    }
}
