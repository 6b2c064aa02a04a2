//! Brings a running cluster of the old program to checkpoints that can be converted, and converts them.
//!
//! The checkpoints must hold every batch from which a client had an answer, and be a consistent cut. The cluster need
//! not fall silent: nobody sees the batches that follow, and the new cluster does their work again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use crank_audit::{Begun, Conversion, ConversionError, ExportError, ObjectStore, OldKernel};
use crank_client::api::{Cluster, Kernel, ReplicaState};
use crank_client::{CredentialFlags, Endpoint, Method};
use crank_kernel::{BatchIndex, KernelId, NodeId, Optimize, Time};
use crank_storage::Store;
use rayon::prelude::*;
use tokio::runtime::Runtime;

use super::Job;
use super::handover::Handover;
use super::waiting::{Poll, Watchdog, wait};
use crate::export::Nodes;

const REQUEST_LIMIT: Duration = Duration::from_secs(15);

pub struct OldCluster<'a> {
    endpoints: BTreeMap<NodeId, Endpoint>,
    runtime: Runtime,
    isolated_since: Time,
    watchdog: Watchdog<'a>,
}

pub fn now() -> Time {
    Time(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

impl<'a> OldCluster<'a> {
    pub fn new<'u>(
        urls: impl Iterator<Item = (NodeId, &'u str)>,
        admin: &CredentialFlags,
        isolated_since: Time,
        watchdog: Watchdog<'a>,
    ) -> Result<Self> {
        let endpoint = |(node, url)| Ok((node, admin.config(url)?.nodes.remove(0)));
        let endpoints = urls.map(endpoint).collect::<Result<_>>()?;
        Ok(Self { endpoints, runtime: Runtime::new()?, isolated_since, watchdog })
    }

    /// Writes the converted export to a store. The old cluster's shared store is at `old_archive`, if it has one.
    pub fn convert(
        &self,
        (job, old_archive): (&Job, Option<&str>),
        store: &dyn Store,
        handover: &Handover<'_>,
    ) -> Result<()> {
        let open = |at| ObjectStore::open(at).with_context(|| format!("cannot read {at}"));
        let old_store = old_archive.map(open).transpose()?;
        let conversion = Conversion {
            sandbox: &crank_code_cache::sandbox(Optimize::Speed)?,
            isolated_since: self.isolated_since,
            accepts_gaps: job.accept_gaps,
            segment_bytes: job.segment_bytes,
            store,
        };

        eprintln!("The old program is running on copies, without clients.");
        let nodes = wait(job.timeout, self.watchdog, || self.serving()).map_err(|why| {
            let advice = advice(&why.to_string(), job.check);
            why.context(advice)
        })?;
        loop {
            let mut kernels = self.cut(&nodes, job.timeout)?;
            if let Some(old_store) = &old_store {
                kernels.par_iter_mut().try_for_each(|kernel| kernel.add_store(old_store))?;
            }
            eprintln!("Converting {} kernels.", kernels.len() - 1);
            let converted = match conversion.begin_all(&kernels) {
                Ok(begun) => {
                    warn_of_old_secrets(&begun);
                    let seams = begun[..begun.len() - 1].iter().map(Begun::seam).collect();
                    let receipts = handover.collect(seams, job, self.watchdog)?;
                    let runs =
                        |id: KernelId| handover.runs(id, receipts.get(id.0 as usize).copied());
                    conversion.finish_all(&kernels, begun, runs)
                }
                Err(error) => Err(error),
            };
            match converted {
                Ok(()) => return Ok(()),
                Err(ConversionError::FewSegments(kernel, lacking)) => {
                    // Each checkpoint ends a segment.
                    let prompt = |_| self.prompt_checkpoint(kernel, kernels.len());
                    ensure!((0..lacking).all(prompt), "kernel {kernel} takes no checkpoint");
                }
                Err(ConversionError::OpenCalls(calls)) => {
                    bail!("nothing was changed, since this stands in the way:{}", describe(&calls))
                }
                Err(error @ ConversionError::Export(ExportError::Missing(..))) => {
                    bail!(
                        "{error}; if it is in a shared store, name that with --old-archive URL; \
                         if it is lost for good, see --accept-gaps"
                    )
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// It is ready once every replica that has not halted has caught up. The control kernel is then the last kernel.
    fn serving(&self) -> Result<Poll<Nodes>> {
        let response = match self.send(Method::GET, "/v1/cluster", "") {
            Ok(response) => response,
            Err(error) => return Ok(Poll::Waiting(format!("{error:#}"))),
        };
        let mut cluster: Cluster = match response.json() {
            Ok(cluster) => cluster,
            Err(problem) if matches!(problem.status, 401 | 403) => {
                bail!("{}; give an admin's --token", problem.detail)
            }
            Err(problem) => return Ok(Poll::Waiting(problem.detail)),
        };
        cluster.kernels.extend(cluster.control.take());
        let down =
            cluster.nodes.iter().find(|it| !it.up && self.endpoints.contains_key(&NodeId(it.id)));
        let down = down.map(|node| format!("node {} does not answer", node.id));
        Ok(match down.or_else(|| cluster.kernels.iter().find_map(unsettled)) {
            Some(why) => Poll::Waiting(why),
            None => Poll::Ready(Nodes::at(cluster, self.endpoints.clone(), &self.runtime)),
        })
    }

    /// Waits for a consistent cut of checkpoints that leaves out no batch from before this call.
    fn cut<'n>(&self, nodes: &'n Nodes, limit: Duration) -> Result<Vec<OldKernel<'n>>> {
        let count = nodes.cluster.kernels.len();
        let (mut floors, mut prompted) = (Vec::new(), vec![BatchIndex(0); count]);
        let look = || {
            let surveys = (0..count as u32).into_par_iter().map(KernelId);
            let kernels: Vec<_> = match surveys.map(|id| OldKernel::survey(nodes, id)).collect() {
                Ok(kernels) => kernels,
                Err(error) => return Ok(Poll::Waiting(error.to_string())),
            };
            if floors.is_empty() {
                floors = kernels.iter().map(OldKernel::end).collect();
            }
            // Whatever one checkpoint has received, the sender's must have sent.
            for (sender, &heard) in kernels.iter().flat_map(|it| &it.checkpoint().heard) {
                let sender = sender.0 as usize;
                if heard > kernels[sender].checkpoint().moment() {
                    floors[sender] = heard.1.max(floors[sender]);
                }
            }
            let is_behind = |(kernel, &floor, prompted): (&OldKernel<'_>, _, &mut BatchIndex)| {
                let is_behind = kernel.checkpoint().batch < floor;
                if is_behind && *prompted < floor && self.prompt_checkpoint(kernel.id(), count) {
                    *prompted = floor;
                }
                is_behind.then_some(kernel.id())
            };
            let behind = (&kernels, &floors, &mut prompted).into_par_iter().filter_map(is_behind);
            Ok(match behind.min() {
                Some(kernel) => Poll::Waiting(format!("kernel {kernel} has no recent checkpoint")),
                None => Poll::Ready(kernels),
            })
        };
        wait(limit, self.watchdog, look).context(
            "the kernels do not come to rest; if actors keep each other busy, pause them in the \
             old cluster with `crank vat pause`",
        )
    }

    /// Logs two commands that change nothing, since one of any two batches ends in a checkpoint. Says whether it did.
    fn prompt_checkpoint(&self, kernel: KernelId, kernels: usize) -> bool {
        let (path, body) = match kernel.0 as usize + 1 == kernels {
            true => ("/v1/policy".to_owned(), "{}"),
            false => (format!("/v1/kernels/{kernel}/quotas"), r#"{"note": "crank upgrade"}"#),
        };
        (0..2).all(|_| self.send(Method::POST, &path, body).is_ok_and(|it| it.status == 200))
    }

    fn send(&self, method: Method, path: &str, body: &str) -> Result<crank_client::Response> {
        let (node, endpoint) = self.endpoints.first_key_value().expect("a cluster has a node");
        let exchange = async {
            let response = endpoint.exchange(method, path, &[], body.to_owned());
            anyhow::Ok(tokio::time::timeout(REQUEST_LIMIT, response).await??)
        };
        self.runtime.block_on(exchange).with_context(|| format!("node {node} does not answer"))
    }
}

/// What to do if the old program does not serve on the copies. It takes a folder that is older than another for an old disk.
fn advice(why: &str, is_rehearsal: bool) -> &'static str {
    match is_rehearsal && why.contains("was committed, but the furthest log ends") {
        true => {
            "these folders are not of one instant, as snapshots of a busy cluster seldom are; while \
             the cluster serves, rehearse on an export: `crank upgrade --check EXPORT NEW`"
        }
        false => {
            "the old cluster does not serve; start it as usual, mend what `crank status` shows, \
             stop it, and upgrade again"
        }
    }
}

/// What a kernel still lacks. A halted replica is no obstacle, and is as good as the others afterwards.
fn unsettled(Kernel { id, leader, replicas, joining, leaving, .. }: &Kernel) -> Option<String> {
    let is_awaited = |state| match state {
        ReplicaState::Serving => false,
        ReplicaState::Halted => leader.is_none(),
        ReplicaState::CatchingUp | ReplicaState::Unreachable => true,
    };
    if let Some(replica) = replicas.iter().find(|replica| is_awaited(replica.state)) {
        let reason = replica.reason.as_deref().unwrap_or("it gives no reason");
        return Some(format!(
            "kernel {id} on node {} is {}: {reason}",
            replica.node, replica.state
        ));
    }
    let is_moving = !joining.is_empty() || !leaving.is_empty();
    (leader.is_none().then(|| format!("kernel {id} has no leader")))
        .or_else(|| is_moving.then(|| format!("kernel {id} is moving to other nodes")))
}

fn describe(open_calls: &BTreeSet<String>) -> String {
    let line = |call: &String| {
        let (app, origin) = call.split_once('=').unwrap_or_default();
        format!(
            "\n  - the app {app} has a call to {origin} open or due, and an upgrade calls nobody. Start \
             the old cluster as usual, without clients, until the call has its answer. If a timer \
             keeps making calls, `crank vat pause` its actor there, and resume it after the upgrade"
        )
    };
    open_calls.iter().map(line).collect()
}

fn warn_of_old_secrets(kernels: &[Begun]) {
    for module in BTreeSet::from_iter(kernels.iter().flat_map(Begun::modules_with_old_secrets)) {
        eprintln!(
            "warning: {module} names a secret in a header's text, so such calls will be `unsent`; \
             let its tasks end, build the app with this `crank`, and deploy it once the new cluster serves"
        );
    }
}

#[test]
fn a_rehearsal_on_folders_of_several_instants_is_told_so() {
    let why = "kernel 2 on node 1 is catching up: shut: batch 557 was committed, but the furthest log ends at 543";
    assert!(advice(why, true).contains("not of one instant"));
    assert!(advice(why, false).contains("crank status"));
}
