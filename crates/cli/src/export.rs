//! `crank history export`: fetches each kernel's history straight from the nodes that hold it.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use crank_audit::{ObjectStore, Origin};
use crank_client::api::Cluster;
use crank_client::{Endpoint, Method};
use crank_kernel::KernelId;
use crank_node::NodeId;
use tokio::runtime::{Handle, Runtime};

use crate::progress::showing_progress;
use crate::remote::Remote;
use crate::report::{Report, Usage};

/// For one file, of a few megabytes at most.
const FETCH_LIMIT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Options {
    /// A folder. If it holds an earlier export of this cluster, only what is new is added
    #[arg(value_name = "DEST", value_parser = folder)]
    destination: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

struct Nodes {
    cluster: Cluster,
    endpoints: BTreeMap<NodeId, Endpoint>,
    runtime: Handle,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let runtime = Runtime::new()?;
        let cluster: Cluster = runtime.block_on(self.remote.ask(Method::GET, "/v1/cluster"))?;
        let endpoints = cluster.nodes.iter();
        let endpoint = |url| self.remote.endpoint(url).ok();
        let endpoints =
            endpoints.filter_map(|it| Some((NodeId(it.id), endpoint(it.url.as_ref()?)?)));
        let nodes =
            Nodes { endpoints: endpoints.collect(), cluster, runtime: runtime.handle().clone() };
        if let Some(kernel) =
            (0..nodes.kernels()).find(|&id| nodes.replicas(KernelId(id)).is_empty())
        {
            bail!("no replica of kernel {kernel} serves, so its history up to now is not known");
        }
        let store = ObjectStore::create(&self.destination)?;
        let exported = showing_progress("exporting", |progress| {
            crank_audit::export(&nodes, &store, progress)
        })?;
        let batches: u64 = exported.kernels.iter().map(|end| end.batch.0).sum();
        let words = format!(
            "exported {batches} batches of {} kernels to {} ({} files, {} bytes written)",
            exported.kernels.len(),
            self.destination.display(),
            exported.files,
            exported.bytes,
        );
        let mut json = serde_json::to_value(exported)?;
        json["ok"] = true.into();
        report.result(&json, words);
        Ok(())
    }
}

/// Where an export is, or is to be.
pub fn folder(location: &str) -> Result<PathBuf, Usage> {
    match location.split_once("://") {
        Some((scheme, _)) => Err(Usage(format!("{scheme}:// is not available yet; give a folder"))),
        None => Ok(location.into()),
    }
}

impl Nodes {
    fn fetch(&self, node: NodeId, path: &str) -> io::Result<Bytes> {
        let endpoint = self.endpoints.get(&node).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let response = async { tokio::time::timeout(FETCH_LIMIT, endpoint.get(path)).await };
        let response = self.runtime.block_on(response)?.map_err(io::Error::other)?;
        match response.status {
            200 => Ok(response.body),
            _ => Err(io::Error::other(String::from_utf8_lossy(response.body.trim_ascii()))),
        }
    }
}

impl Origin for Nodes {
    fn kernels(&self) -> u32 {
        self.cluster.kernels.len() as u32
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
}
