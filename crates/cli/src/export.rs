//! `crank history export`: fetches each kernel's history straight from the nodes that hold it.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use crank_audit::{Endorsement, ObjectStore, Origin};
use crank_client::Endpoint;
use crank_client::api::{Cluster, Problem};
use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_node::NodeId;
use crank_storage::Whereabouts;
use tokio::runtime::{Handle, Runtime};

use crate::progress::showing_progress;
use crate::remote::Remote;
use crate::report::{CheckFailed, Report, Usage};
use crate::stored_history::StoredHistory;

/// For one file, of a few megabytes at most.
const FETCH_LIMIT: Duration = Duration::from_secs(30);

const ENDORSE_TRIES: usize = 200;
const ENDORSE_PAUSE: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Options {
    /// A folder or s3://BUCKET/PREFIX. If it holds an earlier export, only what is new is added
    #[arg(value_name = "DEST", value_parser = location)]
    destination: String,
    /// Ask no node: take the history from the store that they archive to, or from an export. It will do when they are gone
    #[arg(long, value_name = "URL", value_parser = location)]
    from: Option<String>,
    /// End at this snapshot, so that a cluster can be restored to it
    #[arg(long, value_name = "ID", value_parser = crate::snapshot::id)]
    snapshot: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

/// A running cluster, as the origin of an export.
#[derive(Clone)]
pub struct Nodes {
    pub cluster: Cluster,
    endpoints: BTreeMap<NodeId, Endpoint>,
    runtime: Handle,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let runtime = Runtime::new()?;
        let (origin, shortfall, place): (Box<dyn Origin>, _, _) = match &self.from {
            Some(from) => {
                StoredHistory::at(from).map(|it| (it.origin, it.shortfall, Some(it.place)))?
            }
            None => (Box::new(Nodes::of(&self.remote, &runtime)?), None, None),
        };
        let find = |id: &String| match &place {
            Some(from) => crate::snapshot::find_at(from, id),
            None => runtime.block_on(crate::snapshot::find(&self.remote, id)),
        };
        let snapshot = self.snapshot.as_ref().map(find).transpose()?;
        let store = create_privately(&self.destination)?;
        let mut exported = showing_progress("exporting", |progress| {
            crank_audit::export_until(&*origin, &store, snapshot.as_ref(), progress)
        })?;
        exported.short.extend(shortfall);
        let cluster = (&self.remote, &runtime);
        let carried = crate::snapshot::carry_over(place.as_deref(), cluster, &self.destination);
        exported.short.extend(carried.err().map(|error| format!("it lacks a snapshot: {error:#}")));
        let batches: u64 = exported.kernels.iter().map(|end| end.batch.0).sum();
        let mut words = format!(
            "exported {batches} batches of {} kernels to {} ({} files, {} bytes written)",
            exported.kernels.len(),
            self.destination,
            exported.files,
            exported.bytes,
        );
        if !exported.unsigned.is_empty() {
            let kernels: Vec<_> = exported.unsigned.iter().map(ToString::to_string).collect();
            words += &format!(
                "\nno majority has signed where these end: kernels {}",
                kernels.join(", ")
            );
        }
        if !exported.incomplete_checkpoints.is_empty() {
            words += &format!(
                "\nthese checkpoints have no intact copy and are left out, which only slows replays: {}",
                exported.incomplete_checkpoints.join(", ")
            );
        }
        if let Some(why) = &exported.left_over {
            words += &format!("\nsome replaced files were not deleted, and only take room: {why}");
        }
        let mut json = serde_json::to_value(&exported)?;
        json["ok"] = exported.short.is_empty().into();
        report.result(&json, words);
        if !exported.short.is_empty() {
            bail!(CheckFailed(format!(
                "the export is short, though what it holds can be restored:\n{}",
                exported.short.join("\n")
            )));
        }
        Ok(())
    }
}

/// Where a history is, or is to be: an `s3://` URL, or a folder's absolute path.
pub fn location(text: &str) -> Result<String, Usage> {
    match text.split_once("://") {
        Some(("s3", _)) => Ok(text.into()),
        Some((scheme, _)) => {
            Err(Usage(format!("{scheme}:// is not supported; give a folder or s3://")))
        }
        None if text.starts_with("s3:") => {
            Err(Usage("a bucket is named as s3://BUCKET/FOLDER".into()))
        }
        None => match std::path::absolute(crank_files::expand_home(text)) {
            Ok(path) => Ok(path.display().to_string()),
            Err(error) => Err(Usage(error.to_string())),
        },
    }
}

/// The store at a [`location`]. A new folder is closed to other users, since a history holds all that an auditor's token guards.
pub fn create_privately(location: &str) -> Result<ObjectStore> {
    let folder = Path::new(location);
    let is_new = folder.is_absolute() && !folder.exists();
    let store = ObjectStore::create(location)?;
    if is_new {
        fs::set_permissions(folder, Permissions::from_mode(0o700))?;
    }
    Ok(store)
}

impl Nodes {
    /// A cluster whose nodes are not at the addresses that it names.
    pub fn at(cluster: Cluster, endpoints: BTreeMap<NodeId, Endpoint>, runtime: &Runtime) -> Self {
        Self { cluster, endpoints, runtime: runtime.handle().clone() }
    }

    /// Some kernels may have no replica to ask.
    pub fn reachable(remote: &Remote, runtime: &Runtime) -> Result<Self> {
        let cluster: Cluster = runtime.block_on(remote.survey("/v1/cluster"))?;
        let endpoints = runtime.block_on(remote.nodes(&cluster))?;
        let endpoints = endpoints.into_iter().map(|(id, it)| (NodeId(id), it)).collect();
        Ok(Self::at(cluster, endpoints, runtime))
    }

    pub fn of(remote: &Remote, runtime: &Runtime) -> Result<Self> {
        let nodes = Self::reachable(remote, runtime)?;
        if let Some(kernel) =
            (0..nodes.kernels()).find(|&id| nodes.replicas(KernelId(id)).is_empty())
        {
            bail!("no replica of kernel {kernel} serves, so its history up to now is not known");
        }
        Ok(nodes)
    }

    pub fn fetch(&self, node: NodeId, path: &str) -> io::Result<Bytes> {
        let endpoint = self.endpoints.get(&node).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let response = async { tokio::time::timeout(FETCH_LIMIT, endpoint.get(path)).await };
        let response = self.runtime.block_on(response)?.map_err(io::Error::other)?;
        match response.status {
            200 => Ok(response.body),
            status => {
                // A proxy's own 404 says nothing about the file.
                let is_absent =
                    status == 404 && serde_json::from_slice::<Problem>(&response.body).is_ok();
                let kind = if is_absent { io::ErrorKind::NotFound } else { io::ErrorKind::Other };
                Err(io::Error::new(kind, String::from_utf8_lossy(response.body.trim_ascii())))
            }
        }
    }
}

impl Origin for Nodes {
    fn duplicate(&self) -> Option<Box<dyn Origin + Send>> {
        Some(Box::new(self.clone()))
    }

    fn kernels(&self) -> u32 {
        self.cluster.kernels.len() as u32
    }

    fn whereabouts(&self) -> io::Result<Option<Whereabouts>> {
        let mut answer = Err(io::ErrorKind::AddrNotAvailable.into());
        // These have just given the history, so none keeps the export waiting.
        for node in self.replicas(KernelId(0)) {
            answer = answer.or_else(|_| self.fetch(node, "/v1/node/whereabouts"));
        }
        Ok(Some(serde_json::from_slice(&answer?)?))
    }

    /// A replica that has halted or is behind is never served from, and that includes its history.
    fn replicas(&self, kernel: KernelId) -> Vec<NodeId> {
        let replicas = self.cluster.kernels[kernel.0 as usize].replicas.iter();
        replicas.filter(|it| it.answers).map(|it| NodeId(it.node)).collect()
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        self.fetch(node, &format!("/v1/node/kernels/{kernel}/history"))
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        self.fetch(node, &format!("/v1/node/kernels/{kernel}/history/{name}"))
    }

    fn endorse(
        &self,
        node: NodeId,
        kernel: KernelId,
        batch: BatchIndex,
        cut: Hash,
    ) -> io::Result<Endorsement> {
        let ask = || self.fetch(node, &format!("/v1/node/kernels/{kernel}/cuts/{batch}/{cut}"));
        // A follower hears that a batch has passed the gate a moment after its leader knows.
        let mut answer = ask();
        for _ in 0..ENDORSE_TRIES {
            if !answer.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                break;
            }
            std::thread::sleep(ENDORSE_PAUSE);
            answer = ask();
        }
        Ok(serde_json::from_slice(&answer?)?)
    }
}
