//! The processes of a local cluster, and what can be done to them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use crank_client::{Client, CredentialFlags, Credentials, Endpoint};
use rustix::process::Signal;
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};

use crate::pen::Pen;
use crate::{PATIENCE, Setup};

/// How much of each log is shown when a test fails.
const LOG_LINES_SHOWN: usize = 25;

/// A running cluster. Nodes are named by their ids.
pub struct Cluster {
    pub(crate) client: Client,
    pub(crate) runtime: Runtime,
    nodes: BTreeMap<u64, Node>,
    flags: CredentialFlags,
    credentials: Credentials,
    setup: Setup,
    dev: u32,
    pen: Pen,
}

/// One node, as `cluster.json` describes it.
#[derive(Debug, Clone, Deserialize)]
pub struct Node {
    /// Its number.
    pub id: u64,
    /// Its process, when it last had one.
    pub pid: u32,
    /// Where it serves clients.
    pub url: String,
    /// Where it listens for its peers.
    pub peer: String,
    /// Its data folder.
    pub data_dir: PathBuf,
    /// What starts it again.
    pub command: Vec<String>,
    #[serde(skip)]
    state: State,
}

/// What we last made of a node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Running,
    Paused,
    /// It runs, and may end by itself.
    Leaving,
    Down,
}

impl Cluster {
    pub(crate) fn start(setup: Setup, prepare: impl FnOnce(&Path)) -> Result<Self> {
        let mut pen = Pen::new(&setup.parent)?;
        prepare(pen.folder());
        pen.environment.clone_from(&setup.environment);
        let (dev, nodes, flags) = run_dev(&mut pen, &setup, &["--port", "0"])?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let config = flags.config(&urls(&nodes))?.timeout(PATIENCE);
        let client = runtime.block_on(Client::connect(config))?;
        Ok(Self { client, runtime, nodes, credentials: flags.load()?, flags, setup, dev, pen })
    }

    /// The folder that holds the nodes' data and logs. Other files may be put there too.
    pub fn folder(&self) -> &Path {
        self.pen.folder()
    }

    /// Every node's URL, with commas between them.
    pub fn urls(&self) -> String {
        urls(&self.nodes)
    }

    /// An admin's token and the authority's certificate, if the cluster was started with `--secure`.
    pub fn credentials(&self) -> &CredentialFlags {
        &self.flags
    }

    /// One node's door, with those credentials.
    pub fn endpoint(&self, id: u64) -> Result<Endpoint> {
        Ok(self.node(id).url.parse::<Endpoint>()?.with_credentials(&self.credentials))
    }

    /// Every node.
    pub fn all(&self) -> Vec<u64> {
        self.nodes.keys().copied().collect()
    }

    /// The nodes that have been neither paused nor stopped.
    pub fn running(&self) -> Vec<u64> {
        self.nodes
            .values()
            .filter(|node| node.state == State::Running)
            .map(|node| node.id)
            .collect()
    }

    /// One node.
    pub fn node(&self, id: u64) -> &Node {
        &self.nodes[&id]
    }

    /// All that a node has logged, through all its restarts.
    pub fn log(&self, id: u64) -> Result<String> {
        Ok(fs::read_to_string(log_path(self.folder(), id))?)
    }

    /// Kills nodes with `SIGKILL`, all at once, and waits until they are gone.
    pub fn kill(&mut self, nodes: &[u64]) -> Result<()> {
        self.end(nodes, Signal::KILL)
    }

    /// Asks nodes to shut down, and waits until they have.
    pub fn terminate(&mut self, nodes: &[u64]) -> Result<()> {
        self.end(nodes, Signal::TERM)
    }

    /// Freezes nodes. Their connections stay open.
    pub fn pause(&mut self, nodes: &[u64]) -> Result<()> {
        self.signal(nodes, Signal::STOP, State::Paused)?;
        // One thread takes the signal for all. Until it gets a core, the others go on working.
        let have_stopped = || nodes.iter().all(|&id| has_stopped(self.node(id).pid));
        poll("the nodes to stop", || Ok(have_stopped().then_some(())))
    }

    /// Wakes paused nodes.
    pub fn resume(&mut self, nodes: &[u64]) -> Result<()> {
        self.signal(nodes, Signal::CONT, State::Running)
    }

    /// Starts nodes that are down, without waiting for them to serve.
    pub fn restart(&mut self, nodes: &[u64]) -> Result<()> {
        nodes.iter().try_for_each(|&id| self.restart_with(id, &[]))
    }

    /// Starts one node that is down, with more in its environment.
    pub fn restart_with(&mut self, id: u64, environment: &[(&str, &Path)]) -> Result<()> {
        let log = log_path(self.folder(), id);
        let node = self.nodes.get_mut(&id).context("no such node")?;
        ensure!(node.state == State::Down, "node {id} is not down");
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).envs(environment.iter().copied());
        node.pid = self.pen.spawn(&mut command, &log)?;
        node.state = State::Running;
        Ok(())
    }

    /// Gives a flag in a node's command this value, from its next start on.
    pub fn set_flag(&mut self, id: u64, flag: &str, value: &str) -> Result<()> {
        let command = &mut self.nodes.get_mut(&id).context("no such node")?.command;
        match command.iter().position(|word| word == flag) {
            Some(at) => command[at + 1] = value.to_owned(),
            None => command.extend([flag, value].map(str::to_owned)),
        }
        Ok(())
    }

    /// Has a node run another program, from its next start on.
    pub fn set_program(&mut self, id: u64, program: &Path) -> Result<()> {
        self.nodes.get_mut(&id).context("no such node")?.command[0] = program.display().to_string();
        Ok(())
    }

    /// Takes a flag that has no value out of a node's command, from its next start on.
    pub fn remove_switch(&mut self, id: u64, flag: &str) -> Result<()> {
        self.nodes.get_mut(&id).context("no such node")?.command.retain(|word| word != flag);
        Ok(())
    }

    /// Takes a flag and its value from a node's command.
    pub fn remove_flag(&mut self, id: u64, flag: &str) -> Result<()> {
        let command = &mut self.nodes.get_mut(&id).context("no such node")?.command;
        let at = command.iter().position(|word| word == flag).context("no such flag")?;
        command.drain(at..at + 2);
        Ok(())
    }

    /// Lets a node open only so many files, from its next start on.
    pub fn limit_open_files(&mut self, id: u64, files: u32) -> Result<()> {
        self.ulimit(id, &format!("-n {files}"))
    }

    /// Has a node start under `ulimit` with these words.
    pub fn ulimit(&mut self, id: u64, words: &str) -> Result<()> {
        let command = &mut self.nodes.get_mut(&id).context("no such node")?.command;
        let script = format!("ulimit {words} && exec \"$@\"");
        command.splice(..0, ["sh", "-c", &script, "sh"].map(str::to_owned));
        Ok(())
    }

    /// Starts one more node with the first one's command, but for its own ports, folder and these flags.
    /// Returns its id once it has joined, or else what it said.
    pub fn add_node(&mut self, flags: &[(&str, &str)]) -> Result<u64> {
        let (first, id) = (self.node(1).clone(), self.nodes.len() as u64 + 1);
        // The ports after the last node's are in the block that `crank dev` has marked as ours.
        let shifted = |address: &str| -> Result<String> {
            let (host, port) = address.rsplit_once(':').context("no port")?;
            Ok(format!("{host}:{}", port.parse::<u64>()? + id - 1))
        };
        let (url, peer) = (shifted(&first.url)?, shifted(&first.peer)?);
        let data_dir = self.folder().join(format!("node-{id}"));
        let (folder, http) =
            (data_dir.display().to_string(), url.rsplit('/').next().map(str::to_owned));
        let own = [
            ("--data-dir", &*folder),
            ("--advertise", &peer),
            ("--http", &http.context("no host")?),
        ];
        let node = Node { id, url, peer: peer.clone(), data_dir, state: State::Down, ..first };
        self.nodes.insert(id, node);
        own.iter().chain(flags).try_for_each(|(flag, value)| self.set_flag(id, flag, value))?;
        self.restart(&[id])?;
        let joined = poll("a node to join", || {
            ensure!(self.pen.holds(self.nodes[&id].pid), "{}", self.log(id)?);
            Ok(self.get(id, "/healthz").ok())
        });
        joined.map(|_| id).inspect_err(|_| drop(self.nodes.remove(&id)))
    }

    /// From now on these nodes may end by themselves, and are not asked anything.
    pub fn expect_to_end(&mut self, nodes: &[u64]) {
        let ours = self.nodes.values_mut().filter(|node| nodes.contains(&node.id));
        ours.for_each(|node| node.state = State::Leaving);
    }

    /// Waits for a node to end by itself.
    pub fn wait_until_ended(&mut self, id: u64) -> Result<()> {
        let node = self.nodes.get_mut(&id).context("no such node")?;
        node.state = State::Down;
        poll("a node to end", || Ok((!self.pen.holds(node.pid)).then_some(())))
    }

    /// Deletes the data of a node that is down.
    pub fn wipe(&mut self, id: u64) -> Result<()> {
        ensure!(self.node(id).state == State::Down, "node {id} is not down");
        Ok(fs::remove_dir_all(&self.node(id).data_dir)?)
    }

    /// Shuts every node down, and `crank dev` too.
    pub fn close(&mut self) -> Result<()> {
        self.terminate(&self.running())?;
        if self.pen.holds(self.dev) {
            self.pen.signal(self.dev, Signal::TERM)?;
        }
        poll("crank dev to end", || Ok((!self.pen.holds(self.dev)).then_some(())))
    }

    /// Closes it, and has a new `crank dev` resume the folder.
    pub fn reopen(&mut self) -> Result<()> {
        self.close()?;
        (self.dev, self.nodes, self.flags) = run_dev(&mut self.pen, &self.setup, &[])?;
        self.credentials = self.flags.load()?;
        Ok(())
    }

    /// Changes the program that [`crank`](Self::crank) runs.
    pub fn set_command(&mut self, program: &Path) {
        self.setup.crank = program.to_owned();
    }

    /// A `crank` command that talks to this cluster and cannot outlive it.
    pub fn crank(&self) -> Command {
        let mut command = Command::new(&self.setup.crank);
        self.enclose(self.flags.pass_to(&mut command)).env("CRANK_URL", self.urls());
        command
    }

    /// Keeps any command from outliving the cluster.
    pub fn enclose<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        self.pen.enclose(command)
    }

    /// Runs a command line to its end.
    pub fn run(&self, words: &[String]) -> Result<Output> {
        Ok(self.enclose(Command::new(&words[0]).args(&words[1..])).output()?)
    }

    /// Fails if a node has ended although nobody stopped it.
    pub fn check_alive(&mut self) -> Result<()> {
        for Node { id, pid, state, .. } in self.nodes.values() {
            let alive = matches!(state, State::Down | State::Leaving) || self.pen.holds(*pid);
            ensure!(alive, "node {id} has ended by itself{}", log_tails(self.pen.folder()));
        }
        Ok(())
    }

    fn end(&mut self, nodes: &[u64], signal: Signal) -> Result<()> {
        self.signal(nodes, signal, State::Down)?;
        let ended = || Ok(nodes.iter().all(|id| !self.pen.holds(self.nodes[id].pid)).then_some(()));
        poll("nodes to end", ended)
    }

    fn signal(&mut self, nodes: &[u64], signal: Signal, state: State) -> Result<()> {
        for id in nodes {
            let node = self.nodes.get_mut(id).context("no such node")?;
            self.pen
                .signal(node.pid, signal)
                .with_context(|| format!("cannot signal node {id}"))?;
            node.state = state;
        }
        Ok(())
    }
}

/// Whether every thread of a process has stopped or ended. Without `/proc`, that is assumed.
fn has_stopped(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut states = threads.filter_map(|it| fs::read_to_string(it.path().join("stat")).ok());
    states.all(|stat| stat.rsplit(") ").next().is_some_and(|it| it.starts_with(['T', 'Z', 'X'])))
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", log_tails(self.folder()));
        }
    }
}

/// Starts `crank dev`, and waits until it says that the cluster serves.
fn run_dev(
    pen: &mut Pen,
    setup: &Setup,
    flags: &[&str],
) -> Result<(u32, BTreeMap<u64, Node>, CredentialFlags)> {
    #[derive(Deserialize)]
    struct Description {
        nodes: Vec<Node>,
        token: Option<String>,
        ca_cert: Option<PathBuf>,
    }

    let folder = pen.folder().to_owned();
    let description = folder.join("cluster.json");
    let _ = fs::remove_file(&description);
    let mut command = Command::new(&setup.crank);
    command.args(setup.arguments()).args(flags).arg("--dir").arg(&folder);
    command.current_dir(setup.project.as_deref().unwrap_or(Path::new(".")));
    let dev = pen.spawn(&mut command, &folder.join("dev.log"))?;
    let json = poll("the cluster to serve", || {
        ensure!(pen.holds(dev), "crank dev has ended");
        Ok(fs::read(&description).ok())
    });
    let json = json.map_err(|error| anyhow::anyhow!("{error}{}", log_tails(&folder)))?;
    let Description { nodes, token, ca_cert } = serde_json::from_slice(&json)?;
    Ok((
        dev,
        nodes.into_iter().map(|node| (node.id, node)).collect(),
        CredentialFlags { token, ca_cert },
    ))
}

/// Asks until there is an answer, or [`PATIENCE`] runs out.
pub(crate) fn poll<T>(what: &str, mut ask: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let start = Instant::now();
    loop {
        if let Some(answer) = ask()? {
            return Ok(answer);
        }
        ensure!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
        std::thread::sleep((start.elapsed() / 8).clamp(Duration::from_millis(2), PATIENCE / 1000));
    }
}

fn urls(nodes: &BTreeMap<u64, Node>) -> String {
    nodes.values().map(|node| node.url.as_str()).collect::<Vec<_>>().join(",")
}

/// Where `crank dev` has a node log.
fn log_path(folder: &Path, node: u64) -> PathBuf {
    folder.join(format!("node-{node}.log"))
}

fn log_tails(folder: &Path) -> String {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut logs: Vec<_> = files.filter(|path| path.extension() == Some("log".as_ref())).collect();
    logs.sort();
    let tail = |log: &PathBuf| {
        let text = fs::read_to_string(log).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        let last = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
        format!("\n--- {}\n{}", log.display(), last.join("\n"))
    };
    logs.iter().map(tail).collect()
}
