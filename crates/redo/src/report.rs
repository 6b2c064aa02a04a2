//! All that a recovery changes, for an operator to accept.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::HttpRequest;
use crank_kernel::{
    ActorId, BatchIndex, CausedTask, Command, Fetch, FetchKey, Hash, KernelId, Key, Notice,
    Outcome, Request, RequestId, RequestParts, RequestTag, SeenCall, Time,
};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::answers::{is_revoked, is_same};
use crate::by_key::ByKey;
use crate::comparison::{Difference, Differences};
use crate::cut::Cut;
use crate::doubts::Doubts;
use crate::finder::Finder;
use crate::first_run::FirstRun;
use crate::script::{Retry, Script, Scripted};
use crate::stage::Pass;
use crate::{Error, Survivors};

/// Of a kernel's open requests from before its floor, only the latest are looked up in the history. Millions may be asleep.
const OLD_CALLS_MAX: usize = 1000;

/// How many of one request's calls are described. A job in the background may have made millions.
const SEEN_CALLS_MAX: usize = 100;

/// Every request that survives and is not listed here keeps its first answer, and has done all that the surviving batches show of it.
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
    /// The requests that keep their answers, but have come out otherwise.
    pub differing: Vec<Differing>,
    /// The requests that were admitted in batches that survive, and may have been answered in ones that are lost. Each has the
    /// answer that it has now.
    pub in_doubt: Vec<Changed>,
    /// The tasks, calls, messages and timers that lost batches may have run, and whose requests are not among those.
    pub tasks_in_doubt: Vec<CausedTask>,
    /// The other requests with runs whose first does not survive, such as parts of transactions. All that survives agrees with them.
    pub not_compared: Vec<NotCompared>,
    /// The requests that only lost batches admitted, as far as other kernels saw them.
    pub lost: Vec<LostRequest>,
    /// The calls to the outside that were made beyond the cut, and that the new history does not make.
    pub calls: Vec<OutsideCall>,
    /// Those that the new history makes, and whose answers do not survive. Their requests wait for them.
    pub unanswered: Vec<OutsideCall>,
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
    /// How many runs of handlers there could not be compared, since no first run survives.
    pub not_compared: usize,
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

/// A request that stands, though it has not done all that it first did.
#[derive(Debug, Clone)]
pub struct Differing {
    /// What its messages and timers know it by.
    pub tag: RequestTag,
    /// Its id, unless it ended long before the cut.
    pub request: Option<RequestId>,
    /// Its actor, method and key, if those are known.
    pub call: Option<(ActorId, String, Key)>,
    /// Otherwise the calls that were first run for it beyond the cut.
    pub seen: Vec<SeenCall>,
    /// In what it differs.
    pub difference: Difference,
}

/// A request that stands, though nobody knows what some of its handlers first stored or sent.
#[derive(Debug, Clone)]
pub struct NotCompared {
    /// What its messages and timers know it by.
    pub tag: RequestTag,
    /// Its id, and its actor, method and key, unless it is from long before the cut.
    pub request: Option<(RequestId, (ActorId, String, Key))>,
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
pub struct OutsideCall {
    /// The request that has made it.
    pub request: RequestTag,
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
        (pass, differences): (&Pass, &Differences),
    ) -> Result<Self, Error> {
        let calls = cut.all_beyond().flat_map(|ran| &ran.log.fetches);
        let made = BTreeSet::from_iter(pass.fetches().map(|it| it.1.key));
        let calls = calls.filter(|it| !pass.has_called(&it.1.key) && !made.contains(&it.1.key));
        let unanswered = pass.fetches().filter(|it| !script.answers.contains_key(&it.1.key));
        let unanswered = pass.unanswered().filter(|it| !made.contains(&it.1.key)).chain(unanswered);
        let kernels = cut.runs().iter().map(|run| {
            let (kernel, ends) = (run.id, cut.ends(run.id));
            let first = cut.beyond(kernel).iter().map(|ran| ran.log.effects.len()).sum();
            let not_compared = if ends.known > ends.published {
                pass.runs_on(kernel).saturating_sub(first)
            } else {
                0
            };
            KernelEnd {
                kernel,
                batch: run.end(),
                time: run.time,
                cut: ends.cut,
                known: ends.known,
                not_compared,
            }
        });
        let changed = changed((survivors, cut), script, pass);
        let is_changed = FxHashSet::from_iter(changed.iter().map(|it| it.request));
        let mut lost = lost(cut, script, pass);
        let mut differing = differing(script, differences, &is_changed);
        // Those whose first steps were before the cut.
        let starts = FxHashSet::from_iter(
            changed
                .iter()
                .filter(|it| script.under_way.contains_key(&it.request))
                .map(|it| it.request.key.start()),
        );
        lost.retain(|it| !starts.contains(&it.digest_start()));
        // An attempt that was given up before the cut may have reached another kernel beyond it.
        let survive = identify((survivors, cut), &Vec::from_iter(lost.iter().copied()));
        lost.retain(|it| !survive.contains_key(it));
        let mut others = differences.beside(script.steps().filter(|it| it.retry.is_some()));
        others.retain(|it| !lost.contains(&it.0) && !starts.contains(&it.0.digest_start()));
        let mut seen = seen(
            (survivors, cut),
            &lost.iter().copied().chain(others.iter().map(|it| it.0)).collect(),
        )?;
        differing.extend(differing_from_before((survivors, cut), others, &mut seen));
        let mut lost = Vec::from_iter(lost.iter().filter_map(|tag| seen.remove(tag)));
        lost.sort_by_key(|it| it.time);
        let doubts = Doubts::new(cut, pass);
        let in_doubt = in_doubt((survivors, cut), script, (pass, &doubts));
        let report = Self {
            hash: Hash::default(),
            kernels: kernels.collect(),
            redone: script.requests().count() + script.under_way.len(),
            added: script.added.len(),
            changed,
            differing,
            tasks_in_doubt: doubts.beside(&in_doubt),
            not_compared: Vec::new(),
            in_doubt,
            lost,
            calls: calls.filter_map(OutsideCall::of).collect(),
            unanswered: unanswered.filter_map(OutsideCall::of).collect(),
            commands: pass.dropped_commands().cloned().collect(),
        };
        let not_compared =
            not_compared((survivors, cut), script, (&differences.not_compared, &report));
        Ok(Self { not_compared, ..report })
    }

    /// The [starts of the digests](RequestTag::digest_start) of all requests that it lists.
    pub fn named(&self) -> FxHashSet<u32> {
        let ids = self.changed.iter().chain(&self.in_doubt).map(|it| it.request.key.start());
        let tags = self.differing.iter().map(|it| it.tag);
        let tags = tags.chain(self.tasks_in_doubt.iter().map(|it| it.request));
        let tags = tags.chain(self.not_compared.iter().map(|it| it.tag));
        let tags = tags.chain(self.lost.iter().map(|it| it.tag));
        ids.chain(tags.map(RequestTag::digest_start)).collect()
    }
}

impl Changed {
    fn of(retry: &Retry, pass: &Pass) -> Self {
        let (before, after) = (retry.first.clone(), pass.outcome(retry.id).cloned());
        Self { request: retry.id, call: Some(call_of(&retry.redo.request)), before, after }
    }
}

impl OutsideCall {
    fn of((request, fetch): &(RequestTag, Fetch)) -> Option<Self> {
        let HttpRequest { method, url, .. } = serde_cbor_2::from_slice(&fetch.request).ok()?;
        Some(Self { request: *request, key: fetch.key, line: format!("{method} {url}") })
    }
}

fn call_of(request: &Request) -> (ActorId, String, Key) {
    let RequestParts { actor, method, key, .. } = request.parts();
    (actor, method, key)
}

/// Looks for requests on any kernel.
fn finders<'a>(
    (survivors, cut): (&'a dyn Survivors, &'a Cut),
) -> impl FnMut(RequestId) -> Option<Request> {
    let mut finders = Vec::from_iter(cut.runs().iter().map(|run| Finder::new(survivors, run)));
    move |id| finders[id.kernel.0 as usize].request(id)
}

fn changed(sources: (&dyn Survivors, &Cut), script: &Script, pass: &Pass) -> Vec<Changed> {
    let is_kept = |it: &Retry| match (&it.first, pass.outcome(it.id)) {
        (Some(_), after) => after.is_some_and(|after| it.is_answered_by(after)),
        (None, after) => !after.is_some_and(is_revoked),
    };
    let mut changed: Vec<_> =
        script.requests().filter(|it| !is_kept(it)).map(|it| Changed::of(it, pass)).collect();
    let mut find = finders(sources);
    for (&request, before) in &script.under_way {
        let after = pass.outcome(request).cloned();
        if !after.as_ref().is_some_and(|after| is_same(before, after)) {
            let call = find(request).as_ref().map(call_of);
            changed.push(Changed { request, call, before: Some(before.clone()), after });
        }
    }
    changed.sort_by_key(|it| it.request);
    changed
}

/// Those that were admitted beyond the cut.
fn differing(
    script: &Script,
    differences: &Differences,
    changed: &FxHashSet<RequestId>,
) -> Vec<Differing> {
    let of = |step: &Scripted| {
        let retry = step.retry.as_ref().filter(|it| step.runs() && !changed.contains(&it.id))?;
        let (tag, request, difference) = (step.request, Some(retry.id), differences.of(step)?);
        Some(Differing {
            tag,
            request,
            call: Some(call_of(&retry.redo.request)),
            seen: Vec::new(),
            difference,
        })
    };
    script.steps().filter_map(of).collect()
}

/// The others.
fn differing_from_before(
    sources: (&dyn Survivors, &Cut),
    tags: Vec<(RequestTag, Difference)>,
    seen: &mut BTreeMap<RequestTag, LostRequest>,
) -> Vec<Differing> {
    let mut known = identify(sources, &Vec::from_iter(tags.iter().map(|it| it.0)));
    let describe = |(tag, difference): (RequestTag, _)| {
        let found = known.remove(&tag);
        let seen =
            seen.remove(&tag).filter(|_| found.is_none()).map(|it| it.calls).unwrap_or_default();
        Differing {
            tag,
            request: found.as_ref().map(|it| it.0),
            call: found.map(|it| call_of(&it.1)),
            seen,
            difference,
        }
    };
    tags.into_iter().map(describe).collect()
}

/// The requests with some tags, as far as a surviving batch after the floor has admitted or ended them.
fn identify(
    (survivors, cut): (&dyn Survivors, &Cut),
    tags: &[RequestTag],
) -> BTreeMap<RequestTag, (RequestId, Request)> {
    let mut ids = FxHashMap::from_iter(tags.iter().map(|it| (it.digest_start(), None)));
    for run in cut.runs().iter().filter(|_| !tags.is_empty()) {
        let named =
            run.after(run.floor).iter().flat_map(|ran| &ran.notices).filter_map(|it| match it {
                Notice::Saved(_, id) => Some(*id),
                Notice::Finished(it) => Some(it.request),
                _ => None,
            });
        for id in named.chain(run.open.iter().copied()) {
            ids.entry(id.key.start()).and_modify(|known| *known = Some(id));
        }
    }
    let mut find = finders((survivors, cut));
    let with_request = |&tag: &RequestTag| {
        let id = ids[&tag.digest_start()]?;
        Some((tag, (id, find(id).filter(|it| it.tag() == tag)?)))
    };
    tags.iter().filter_map(with_request).collect()
}

fn in_doubt(
    (survivors, cut): (&dyn Survivors, &Cut),
    script: &Script,
    (pass, doubts): (&Pass, &Doubts<'_>),
) -> Vec<Changed> {
    let scripted: BTreeMap<_, _> =
        script.requests().filter(|it| it.first.is_none()).map(|it| (it.id, it)).collect();
    let of_kernel = |run: &FirstRun| {
        let mut finder = Finder::new(survivors, run);
        let is_touched = |it: &RequestId| cut.may_have_lost(run.id) || doubts.has(it.key.start());
        let open = Vec::from_iter(run.open.iter().copied().filter(is_touched));
        let old = open.partition_point(|it| it.batch <= run.floor).saturating_sub(OLD_CALLS_MAX);
        Vec::from_iter(open.iter().enumerate().map(
            |(nth, &request)| match scripted.get(&request) {
                Some(retry) => Changed::of(retry, pass),
                None => {
                    let call = (nth >= old)
                        .then(|| finder.request(request))
                        .flatten()
                        .as_ref()
                        .map(call_of);
                    Changed { request, call, before: None, after: pass.outcome(request).cloned() }
                }
            },
        ))
    };
    cut.runs().par_iter().flat_map_iter(of_kernel).collect()
}

/// Those of some requests that no other list names.
fn not_compared(
    sources: (&dyn Survivors, &Cut),
    script: &Script,
    (tags, report): (&[RequestTag], &Report),
) -> Vec<NotCompared> {
    let named = report.named();
    let mut tags =
        BTreeSet::from_iter(tags.iter().filter(|it| !named.contains(&it.digest_start())));
    tags.remove(&RequestTag::default());
    let of = |step: &Scripted| {
        let retry = step.retry.as_ref().filter(|_| tags.contains(&step.request))?;
        let request = Some((retry.id, call_of(&retry.redo.request)));
        Some(NotCompared { tag: step.request, request })
    };
    let mut all: Vec<_> = script.steps().filter_map(of).collect();
    all.iter().for_each(|it| _ = tags.remove(&it.tag));
    let old = Vec::from_iter(tags.into_iter().copied());
    let mut known = identify(sources, &old[..old.len().min(OLD_CALLS_MAX)]);
    let request = |(id, request): (RequestId, Request)| (id, call_of(&request));
    all.extend(
        old.into_iter().map(|tag| NotCompared { tag, request: known.remove(&tag).map(request) }),
    );
    all
}

/// The requests that do not survive, for which something ran beyond the cut and nothing has run again.
fn lost(cut: &Cut, script: &Script, pass: &Pass) -> BTreeSet<RequestTag> {
    let batches = cut.runs().par_iter().flat_map(|run| cut.beyond(run.id));
    let seen = batches.flat_map_iter(|ran| ran.observed.requests());
    // A step that has left nothing runs no code again.
    let is_known = |it: &&Scripted| it.retry.is_some() || pass.has_left_nothing(it.turn.step);
    let known =
        ByKey::new(script.steps().filter(is_known).map(|it| (it.request.to_u64(), ())).collect());
    let is_unknown = |it: &RequestTag| known.of(it.to_u64()).is_empty();
    let mut tags: BTreeSet<_> = seen.filter(is_unknown).collect();
    let again: Vec<_> = pass
        .observed()
        .into_par_iter()
        .flat_map_iter(|it| it.requests())
        .filter(is_unknown)
        .collect();
    for known in again.iter().chain(&script.refused).chain([&RequestTag::default()]) {
        tags.remove(known);
    }
    tags
}

/// What the surviving batches have run for some requests.
fn seen(
    (survivors, cut): (&dyn Survivors, &Cut),
    tags: &BTreeSet<RequestTag>,
) -> Result<BTreeMap<RequestTag, LostRequest>, Error> {
    let calls = cut.runs().par_iter().map(|run| run.calls_of(survivors, tags));
    let mut seen = BTreeMap::new();
    for (time, call) in calls.collect::<Result<Vec<_>, _>>()?.into_iter().flatten() {
        let tag = call.request;
        let request = seen.entry(tag).or_insert(LostRequest { tag, time, calls: Vec::new() });
        request.time = request.time.min(time);
        // A transaction's part runs several times.
        if request.calls.len() < SEEN_CALLS_MAX && !request.calls.contains(&call) {
            request.calls.push(call);
        }
    }
    Ok(seen)
}
