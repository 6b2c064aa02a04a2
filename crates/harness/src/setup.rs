//! What cluster to start.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::Cluster;

/// The options of a `crank dev`: three nodes, with three replicas of four kernels, unless changed.
#[derive(Debug, Clone)]
pub struct Setup {
    pub(crate) crank: PathBuf,
    pub(crate) parent: PathBuf,
    pub(crate) project: Option<PathBuf>,
    shape: (u32, u32, u32),
    flags: Vec<OsString>,
    pub(crate) environment: Vec<(String, String)>,
}

impl Setup {
    /// Uses the given `crank` program, and the system's folder for temporary files.
    pub fn new(crank: impl Into<PathBuf>) -> Self {
        let parent = std::env::temp_dir();
        Self {
            crank: crank.into(),
            parent,
            project: None,
            shape: (3, 4, 3),
            flags: Vec::new(),
            environment: Vec::new(),
        }
    }

    /// Sets how many nodes, kernels, and replicas of each kernel there are.
    pub fn shape(self, nodes: u32, kernels: u32, replicas: u32) -> Self {
        Self { shape: (nodes, kernels, replicas), ..self }
    }

    /// Deploys a module.
    pub fn app(self, module: impl Into<PathBuf>) -> Self {
        self.flags(["--app".into(), module.into()])
    }

    /// Runs in a project's folder, so that its app is deployed, and again at every save.
    pub fn project(self, folder: impl Into<PathBuf>) -> Self {
        Self { project: Some(folder.into()), ..self }
    }

    /// Deploys nothing after all.
    pub fn without_app(mut self) -> Self {
        if let Some(at) = self.flags.iter().position(|flag| flag == "--app") {
            self.flags.drain(at..at + 2);
        }
        self
    }

    /// Adds to the environment of its nodes, and of every command that is run for it.
    pub fn environment<'a>(mut self, more: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        self.environment.extend(more.into_iter().map(|(name, value)| (name.into(), value.into())));
        self
    }

    /// Adds to the command line.
    pub fn flags(mut self, flags: impl IntoIterator<Item = impl Into<OsString>>) -> Self {
        self.flags.extend(flags.into_iter().map(Into::into));
        self
    }

    /// Makes the cluster's folder inside this one. A temporary folder may be in memory.
    pub fn inside(self, parent: impl Into<PathBuf>) -> Self {
        Self { parent: parent.into(), ..self }
    }

    /// Starts the cluster on free ports, and waits until it serves.
    pub fn start(self) -> Result<Cluster> {
        self.start_after(|_| {})
    }

    /// The same, once `prepare` has filled the cluster's empty folder.
    pub fn start_after(self, prepare: impl FnOnce(&Path)) -> Result<Cluster> {
        Cluster::start(self, prepare)
    }

    pub(crate) fn arguments(&self) -> Vec<OsString> {
        let (nodes, kernels, replicas) = self.shape;
        let shape = format!("dev --nodes {nodes} --kernels {kernels} --replicas {replicas}");
        shape.split(' ').map(Into::into).chain(self.flags.iter().cloned()).collect()
    }
}
