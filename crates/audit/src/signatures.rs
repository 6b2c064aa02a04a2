//! Checks that a history is the one that its replicas signed, without running it.
//!
//! Each segment's digest is worked out from its bytes and the digest before it, so one signature covers
//! all earlier batches. The signature at the cut therefore proves the whole export. Those at checkpoints
//! prove the state there, say where a forgery begins, and are all that there is if the cluster is gone.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{BatchIndex, Hash, KernelId, Time};
use crank_node::NodeId;
use crank_storage::checkpoint::landmark;
use crank_storage::segment::Span;
use crank_storage::{IndexDigest, Signature, Statement, Summary};
use rayon::prelude::*;
use serde::Serialize;

use crate::index::INDEX;
use crate::{Export, Finding, Keyring, Progress};

/// A kernel whose whole history a majority has signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Signed {
    /// The kernel.
    pub kernel: KernelId,
    /// Its last batch.
    pub batch: BatchIndex,
    /// The trusted nodes that signed for that as the end.
    pub signers: BTreeSet<NodeId>,
    /// They say that no batch is left out that is older than this. If it is long before the export was
    /// asked for, the export is an old one.
    pub as_of: Time,
    /// Most of them say that the next batch, if there was one, is no later than this.
    #[serde(skip)]
    pub(crate) next_by: Time,
    /// How many checkpoints a majority signed on the way.
    pub checkpoints: usize,
}

/// What one segment says, taken by itself.
struct Link {
    span: Span,
    before: Summary,
    after: Summary,
    /// The trusted nodes that signed it, or else why it is a forgery.
    signers: Result<BTreeSet<NodeId>, String>,
    /// If it is from before an upgrade: the hash of its runs of the old index and, at the seam, what it says of all runs.
    index: Option<(Hash, Option<IndexDigest>)>,
}

impl Export {
    /// For each kernel, who signed it, or else the first batch that no majority is known to stand behind.
    pub fn check_signatures(
        &self,
        keyring: &Keyring,
        progress: &Progress,
    ) -> Vec<Result<Signed, Finding>> {
        progress.expect(self.index.kernels.iter().map(|listing| listing.batch.0).sum());
        let kernels: Vec<_> = self.kernels().collect();
        let mut results: Vec<_> =
            kernels.into_par_iter().map(|id| self.check_kernel(id, keyring, progress)).collect();
        if results.iter().all(Result::is_ok) && self.index.hash_of_cut() != self.index.cut.0 {
            let error = "the kernels' ends are not those that were signed together";
            let finding =
                |listing: &crate::index::Listing| Err(listing.finding(BatchIndex(1), INDEX, error));
            results = self.index.kernels.iter().map(finding).collect();
        }
        results
    }

    fn check_kernel(
        &self,
        kernel: KernelId,
        keyring: &Keyring,
        progress: &Progress,
    ) -> Result<Signed, Finding> {
        let listing = self.listing(kernel);
        let links = self.spans(kernel).into_par_iter().map(|span| {
            progress.advance(span.last.0 + 1 - span.first.0);
            self.link(kernel, span, keyring)
        });
        let (mut summary, mut vouched, mut checkpoints) = (Summary::default(), BatchIndex(0), 0);
        let mut succession = keyring.succession(kernel);
        let mut runs = Vec::new();
        for link in links.collect::<Vec<_>>() {
            let Link { span, before, after, signers, index } = link?;
            let follows = (before == summary)
                .then_some(())
                .ok_or("it does not follow from the batches before it".to_owned());
            let finding = |error| listing.finding(vouched.next(), &span.name(), error);
            let signers = follows.and(signers).map_err(finding)?;
            runs.extend(index.map(|it| it.0));
            if let Some((_, Some(signed))) = index {
                let mut found = IndexDigest::default();
                runs.drain(..).rev().for_each(|it| found.add(it));
                if found != signed {
                    let error = "the events or answers from before the upgrade were changed";
                    return Err(listing.finding(BatchIndex(1), &span.name(), error));
                }
            }
            if keyring.is_majority(&signers, &after.members)
                && succession.follow(&signers, &after.members)
            {
                (vouched, checkpoints) = (span.last, checkpoints + 1);
            }
            summary = after;
        }

        let (digest, cut) = (summary.digest, self.index.cut.0);
        let settings = Statement::hash_of_settings(self.settings());
        let mut known = Vec::new();
        for endorsement in listing.endorsements.iter().filter(|it| keyring.knows(&it.signature)) {
            match keyring.replaced_at(&endorsement.signature) {
                Some(time) if endorsement.as_of.max(self.latest_time(kernel)?) >= time => {}
                _ => known.push(endorsement),
            }
        }
        let endorsed = known.iter().filter(|it| {
            it.signature.is_for(&Statement::Cut { kernel, digest, settings, cut, as_of: it.as_of })
        });
        let endorsed = Vec::from_iter(endorsed.map(|it| (it.signature.node, it.as_of)));
        let as_of = endorsed.iter().map(|&(_, time)| time).min().unwrap_or_default();
        let (signers, mut times): (BTreeSet<_>, Vec<_>) =
            BTreeMap::from_iter(endorsed).into_iter().unzip();
        times.sort_unstable();
        // One that lacks the next batch signs the time of its own clock.
        let next_by = times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        // Former members could sign any `as_of`, so the batches themselves must be from their time too.
        let is_former = succession.version_of(&signers, Time(u64::MAX)).is_none();
        let dated = if is_former { as_of.max(self.latest_time(kernel)?) } else { as_of };
        let version = succession.version_of(&signers, dated);
        // A later group could sign any later end, and that would cover this one.
        let are_successors =
            version > Some(summary.members.epoch) && signers.len() > keyring.replicas / 2;
        if !are_successors && !keyring.is_majority(&signers, &summary.members) {
            let error = match known.len() > signers.len() {
                true => {
                    "its end or its settings are not what was signed: it was changed or cut off"
                        .into()
                }
                false => format!(
                    "no majority of {} has signed its end with a key that is trusted; {} did",
                    summary.members,
                    signers.len()
                ),
            };
            return Err(listing.finding(vouched.next(), INDEX, error));
        }
        if version.is_none() {
            let error = format!(
                "its end is signed by nodes {}, who are not known to have held this kernel then; \
                 if it has moved, run `crank history keys` again",
                signers.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
            );
            return Err(listing.finding(vouched.next(), INDEX, error));
        }
        Ok(Signed { kernel, batch: listing.batch, signers, as_of, next_by, checkpoints })
    }

    /// The latest time of any of a kernel's batches since the upgrade.
    fn latest_time(&self, kernel: KernelId) -> Result<Time, Finding> {
        let spans = self.spans(kernel).into_par_iter().filter(|it| it.last > self.seam(kernel));
        let latest = spans.map(|span| {
            let batches = self.segment(kernel, span)?.batches().into_iter().flatten();
            let times =
                batches.flat_map(|it| crank_kernel::Batch::decode(&it.batch)).map(|it| it.time);
            Ok(times.max().unwrap_or_default())
        });
        latest.try_reduce(Time::default, |one, other| Ok(one.max(other)))
    }

    fn link(&self, kernel: KernelId, span: Span, keyring: &Keyring) -> Result<Link, Finding> {
        let (listing, segment) = (self.listing(kernel), self.segment(kernel, span)?);
        let finding = |error| listing.finding(span.first, &span.name(), error);
        let after = segment.summary(span.last).map_err(|damage| finding(damage.0))?;
        if after.digest != segment.digest() {
            return Err(finding("its batches were changed: they do not give its digest".into()));
        }
        let name = landmark::name(span.last);
        if listing.files.contains_key(&name) {
            let manifest = self.manifest(kernel, span.last)?;
            let root = manifest.checkpoint.root;
            if manifest.summary != after || segment.root().is_some_and(|signed| signed != root) {
                return Err(listing.finding(
                    span.last,
                    &name,
                    "it does not belong to this history",
                ));
            }
        }
        let signers =
            segment.signatures().map_or(Ok(BTreeSet::new()), |(statement, signatures)| {
                let trusted: Vec<&Signature> =
                    signatures.iter().filter(|it| keyring.knows(it)).collect();
                match trusted.iter().find(|signature| !signature.is_for(&statement)) {
                    Some(false_one) => Err(format!(
                        "the history up to batch {} is not the one that node {} signed",
                        span.last, false_one.node
                    )),
                    None => Ok(trusted.iter().map(|it| it.node).collect()),
                }
            });
        let earlier = segment.earlier().ok();
        let index = earlier.map(|it| (Hash::of(&it.index), it.seam.map(|_| it.index_digest)));
        Ok(Link { span, before: segment.before().clone(), after, signers, index })
    }
}
