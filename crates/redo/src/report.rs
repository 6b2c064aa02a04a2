//! All that a recovery changes, for an operator to accept.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::HttpRequest;
use crank_kernel::{
    ActorId, BatchIndex, Command, FetchKey, Hash, KernelId, Key, Outcome, RequestId, RequestParts,
    RequestTag, SeenCall, Time,
};
use rayon::prelude::*;

use crate::answers::{is_revoked, is_same};
use crate::by_request::ByRequest;
use crate::cut::Cut;
use crate::first_run::FirstRun;
use crate::script::{Finder, Retry, Script};
use crate::stage::Pass;
use crate::{Error, Survivors};

/// Of a kernel's open requests from before its floor, only the latest are looked up in the history. Millions may be asleep.
const OLD_CALLS_MAX: usize = 1000;

/// Every request that survives and is not listed here keeps its first answer.
#[derive(Debug, Clone)]
pub struct Report {
    /// Stands for the whole new history.
    pub hash: Hash,
    /// Where each kernel's old history ends.
    pub kernels: Vec<KernelEnd>,
    /// How many requests lay beyond the cut.
    pub redone: usize,
    /// How many of those come from clients' records.
    pub added: usize,
    /// The requests whose answers are no longer the first.
    pub changed: Vec<Changed>,
    /// The requests that were admitted in batches that survive, and may have been answered in ones that are lost. Each has the
    /// answer that it has now.
    pub in_doubt: Vec<Changed>,
    /// The requests that only lost batches admitted, as far as other kernels saw them.
    pub lost: Vec<LostRequest>,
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

/// A request that no source holds. It has no effect any more.
#[derive(Debug, Clone)]
pub struct LostRequest {
    /// All that is known of its id.
    pub tag: RequestTag,
    /// When another kernel first saw it.
    pub time: Time,
    /// The calls that other kernels ran for it.
    pub calls: Vec<SeenCall>,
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
    /// Its hash is still to be filled in.
    pub(crate) fn of(
        (survivors, cut): (&dyn Survivors, &Cut),
        script: &Script,
        pass: &Pass,
    ) -> Result<Self, Error> {
        let calls =
            cut.all_beyond().flat_map(|ran| &ran.fetches).filter(|it| !pass.has_called(&it.key));
        let calls = calls.filter_map(|fetch| {
            let HttpRequest { method, url, .. } = serde_cbor_2::from_slice(&fetch.request).ok()?;
            Some(DroppedCall { key: fetch.key, line: format!("{method} {url}") })
        });
        let kernels = cut.runs().iter().map(|run| {
            let ends = cut.ends(run.id);
            KernelEnd {
                kernel: run.id,
                batch: run.end(),
                time: run.time,
                cut: ends.cut,
                known: ends.known,
            }
        });
        Ok(Self {
            hash: Hash::default(),
            kernels: kernels.collect(),
            redone: script.par_requests().count(),
            added: script.added,
            changed: changed(script, pass),
            in_doubt: in_doubt((survivors, cut), script, pass),
            lost: lost((survivors, cut), script, pass)?,
            calls: calls.collect(),
            commands: pass.dropped_commands().cloned().collect(),
        })
    }
}

impl Changed {
    fn of(retry: &Retry, pass: &Pass) -> Self {
        let RequestParts { actor, method, key, .. } = retry.redo.request.parts();
        let (before, after) = (retry.first.clone(), pass.outcome(retry.id).cloned());
        Self { request: retry.id, call: Some((actor, method, key)), before, after }
    }
}

fn changed(script: &Script, pass: &Pass) -> Vec<Changed> {
    let is_kept = |before: Option<&Outcome>, request| match (before, pass.outcome(request)) {
        (Some(before), after) => after.is_some_and(|after| is_same(before, after)),
        (None, after) => !after.is_some_and(is_revoked),
    };
    let scripted = script.par_requests().filter(|it| {
        !is_kept(it.first.as_ref(), it.id)
            && !pass.outcome(it.id).is_some_and(|now| it.is_answered_by(now))
    });
    let mut changed: BTreeMap<_, _> = scripted.map(|it| (it.id, Changed::of(it, pass))).collect();
    for (&request, before) in script.under_way.iter().filter(|it| !is_kept(Some(it.1), *it.0)) {
        let (before, after) = (Some(before.clone()), pass.outcome(request).cloned());
        changed.entry(request).or_insert(Changed { request, call: None, before, after });
    }
    changed.into_values().collect()
}

fn in_doubt(
    (survivors, cut): (&dyn Survivors, &Cut),
    script: &Script,
    pass: &Pass,
) -> Vec<Changed> {
    let scripted = BTreeMap::from_iter(
        script.requests().filter(|it| it.first.is_none()).map(|it| (it.id, it)),
    );
    let of_kernel = |run: &FirstRun| {
        let mut finder = Finder::new(survivors, run);
        let old =
            run.open.partition_point(|it| it.batch <= run.floor).saturating_sub(OLD_CALLS_MAX);
        Vec::from_iter(run.open.iter().enumerate().map(|(nth, &request)| {
            let retry = scripted.get(&request).map(|&it| it.clone());
            match retry.or_else(|| (nth >= old).then(|| finder.under_way(request))?) {
                Some(retry) => Changed::of(&retry, pass),
                None => Changed {
                    request,
                    call: None,
                    before: None,
                    after: pass.outcome(request).cloned(),
                },
            }
        }))
    };
    cut.runs().par_iter().filter(|run| cut.may_have_lost(run.id)).flat_map_iter(of_kernel).collect()
}

/// Whatever ran beyond the cut for a request that does not survive, and has not run again.
fn lost(
    (survivors, cut): (&dyn Survivors, &Cut),
    script: &Script,
    pass: &Pass,
) -> Result<Vec<LostRequest>, Error> {
    if cut.all_beyond().next().is_none() {
        return Ok(Vec::new());
    }
    let batches = cut.runs().par_iter().flat_map(|run| cut.beyond(run.id));
    let seen = batches.flat_map_iter(|ran| ran.observed.requests());
    let scripted = ByRequest::new(script.par_requests().map(|it| (it.tag, ())).collect());
    let mut tags: BTreeSet<_> = seen.filter(|it| scripted.of(*it).is_empty()).collect();
    let again = pass.observed().into_par_iter().flat_map_iter(|it| it.requests());
    let again: Vec<_> = again.filter(|it| scripted.of(*it).is_empty()).collect();
    for known in again.iter().chain(&script.refused).chain([&RequestTag::default()]) {
        tags.remove(known);
    }

    let calls = cut.runs().par_iter().map(|run| run.calls_of(survivors, &tags));
    let mut lost = BTreeMap::new();
    for (time, call) in calls.collect::<Result<Vec<_>, _>>()?.into_iter().flatten() {
        let tag = call.request;
        let request = lost.entry(tag).or_insert(LostRequest { tag, time, calls: Vec::new() });
        request.time = request.time.min(time);
        // A transaction's part runs several times.
        if !request.calls.contains(&call) {
            request.calls.push(call);
        }
    }
    let mut lost = Vec::from_iter(lost.into_values());
    lost.sort_by_key(|it| it.time);
    Ok(lost)
}
