//! All that a recovery changes, for an operator to accept.

use std::collections::BTreeSet;

use crank_abi::HttpRequest;
use crank_kernel::{
    ActorId, BatchIndex, Command, FetchKey, Hash, KernelId, Key, Outcome, Request, RequestId, Time,
};

use crate::cut;
use crate::first_run::FirstRun;
use crate::script::{Script, is_revoked, is_same};
use crate::stage::Stage;

/// Every request that survives and is not listed here keeps its first answer.
#[derive(Debug, Clone)]
pub struct Report {
    /// Stands for the whole new history.
    pub hash: Hash,
    /// Where each kernel's old history ends.
    pub kernels: Vec<KernelEnd>,
    /// How many requests lay beyond the cut.
    pub redone: usize,
    /// The requests whose answers are no longer the first.
    pub changed: Vec<Changed>,
    /// The calls to the outside that were made beyond the cut, and that the new history does not make.
    pub calls: Vec<DroppedCall>,
    /// The commands that were carried out beyond the cut, and not again.
    pub commands: Vec<DroppedCommand>,
}

/// How much of one kernel survives.
#[derive(Debug, Clone)]
pub struct KernelEnd {
    /// The kernel.
    pub kernel: KernelId,
    /// Its last batch that survives. Any request that it admitted later is lost.
    pub batch: BatchIndex,
    /// That batch's time.
    pub time: Time,
    /// Its last batch that stays as it is.
    pub cut: BatchIndex,
    /// Its last batch that any other kernel has heard from, if that is later.
    pub known: BatchIndex,
}

/// A request whose client was told something that is no longer true.
#[derive(Debug, Clone)]
pub struct Changed {
    /// Its id.
    pub request: RequestId,
    /// Its actor, method and key, unless the batch that brought it in cannot be found.
    pub call: Option<(ActorId, String, Key)>,
    /// Its first answer, unless it had only been confirmed as saved.
    pub before: Option<Outcome>,
    /// Its answer now, unless it is still running.
    pub after: Option<Outcome>,
}

/// A call that a server outside may have had.
#[derive(Debug, Clone)]
pub struct DroppedCall {
    /// Its idempotency key.
    pub key: FetchKey,
    /// Its method and URL.
    pub line: String,
}

/// A command that has no effect any more.
#[derive(Debug, Clone)]
pub struct DroppedCommand {
    /// Where it was given.
    pub kernel: KernelId,
    /// What it was.
    pub command: Command,
    /// Why it was not carried out again.
    pub reason: String,
}

impl Report {
    pub(crate) fn of(
        (runs, cut): (&[FirstRun], &[BatchIndex]),
        script: &Script,
        stage: &Stage,
    ) -> Self {
        let name = |it: &Request| (it.actor.clone(), it.method.clone(), it.key.clone());
        let mut changed = Vec::new();
        let scripted = BTreeSet::from_iter(script.requests().map(|it| it.id));
        for (&request, before) in script.under_way.iter().filter(|it| !scripted.contains(it.0)) {
            let after = stage.outcome(request);
            if after.is_none_or(|after| !is_same(before, after)) {
                changed.push(Changed {
                    request,
                    call: None,
                    before: Some(before.clone()),
                    after: after.cloned(),
                });
            }
        }
        for retry in script.requests() {
            let after = stage.outcome(retry.id);
            let is_kept = match (&retry.first, after) {
                (Some(before), Some(after)) => is_same(before, after),
                (Some(_), None) => false,
                (None, after) => !after.is_some_and(is_revoked),
            };
            if !is_kept {
                let (call, before) = (Some(name(&retry.redo.request)), retry.first.clone());
                changed.push(Changed { request: retry.id, call, before, after: after.cloned() });
            }
        }
        changed.sort_by_key(|it| it.request);

        let beyond = runs.iter().zip(cut).flat_map(|(run, &cut)| run.after(cut));
        let calls = beyond.flat_map(|ran| &ran.fetches).filter(|it| !stage.calls.contains(&it.key));
        let calls = calls.filter_map(|fetch| {
            let HttpRequest { method, url, .. } = serde_cbor_2::from_slice(&fetch.request).ok()?;
            Some(DroppedCall { key: fetch.key, line: format!("{method} {url}") })
        });
        let kernels = runs.iter().zip(cut).map(|(run, &cut)| {
            let (kernel, batch, time, known) =
                (run.id, run.end(), run.time, cut::last_known(runs, run));
            KernelEnd { kernel, batch, time, cut, known }
        });
        Self {
            hash: Hash::of(&Vec::from_iter(stage.hashes().flat_map(|hash| hash.0))),
            kernels: kernels.collect(),
            redone: script.requests().count(),
            changed,
            calls: calls.collect(),
            commands: stage.dropped_commands.clone(),
        }
    }
}
