//! A local cluster's shape and ports: chosen at its first run, and remembered.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::{Ipv4Addr, TcpListener};
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, Result, bail};
use crank_audit::Export;
use crank_control::{Profile, Sites, Zone};
use crank_server::Shape;
use serde::{Deserialize, Serialize};

use super::links::Links;
use super::{Options, write_json};
use crate::node::default_replicas;
use crate::report::Usage;

/// The folder in which all nodes keep their program.
pub const PROGRAMS: &str = "programs";

const DEFAULT_PORT: u16 = 7401;
const SEEDS: u16 = 5;
/// Fewer, so that even a small cluster has a node that must ask for its certificate.
const ISSUERS: u16 = 3;
/// Below the ports that systems give to outgoing connections, one of which could otherwise take the
/// port of a node that is down.
const FREE_PORTS: Range<u16> = 10_000..30_000;
/// A port that is free may be another local cluster's, whose node is down or has yet to start. So each
/// cluster keeps to one block of this many ports, and marks it as taken by listening on the first.
const BLOCK: u16 = 200;
/// Left free in the block after the last node's, for nodes that join later.
const SPARE_PORTS: u16 = 20;

#[derive(Serialize, Deserialize)]
pub struct Plan {
    cluster: String,
    nodes: u16,
    kernels: u32,
    replicas: usize,
    /// 0 if the nodes name none.
    #[serde(default)]
    sites: u8,
    #[serde(default)]
    site_rtt_ms: u16,
    key_window_ms: Option<NonZeroU64>,
    #[serde(default)]
    pub secure: bool,
    /// The export that it was founded on.
    #[serde(default)]
    origin: Option<Origin>,
    /// The first node's HTTP port.
    port: u16,
    /// Whether `port` was picked for it, and not given.
    picked: bool,
    /// The first port of its block.
    #[serde(skip)]
    mark: Option<TcpListener>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Origin {
    location: String,
    fingerprint: String,
}

impl Origin {
    fn of(options: &Options) -> Result<Option<Self>> {
        let Some(location) = options.tuning.restore.clone() else { return Ok(None) };
        let export = Export::at(&location).with_context(|| format!("cannot restore {location}"))?;
        Ok(Some(Self { location, fingerprint: export.fingerprint().to_string() }))
    }
}

/// One node, as `cluster.json` lists it.
#[derive(Serialize)]
pub struct Launch {
    pub id: u16,
    pub site: Option<String>,
    pub pid: u32,
    pub url: String,
    pub peer: String,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    pub command: Vec<String>,
}

impl Plan {
    /// The plan that is in the folder, or else a new one. Its ports were free a moment ago.
    pub fn for_run(dir: &Path, options: &Options) -> Result<Self> {
        let path = dir.join("plan.json");
        let mut plan = match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(anyhow::Error::from),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::new(options),
            Err(error) => Err(error.into()),
        }
        .with_context(|| format!("cannot plan the cluster in {}", path.display()))?;
        plan.check(dir, options)?;
        plan.check_origin(dir, options)?;
        plan.secure |= options.secure;
        plan.site_rtt_ms = options.site_rtt_ms.unwrap_or(plan.site_rtt_ms);
        if let Some(port @ 1..) = options.port {
            (plan.port, plan.picked) = (port, false);
        }
        if plan.port == 0 || (options.port == Some(0) && plan.try_ports().is_err()) {
            plan.pick_ports()?;
        } else {
            plan.try_ports()?;
            plan.mark = if plan.picked { plan.mark_block() } else { None };
        }
        write_json(&path, &plan)?;
        Ok(plan)
    }

    /// How to start each node.
    pub fn launches(&self, dir: &Path, options: &Options) -> Result<Vec<Launch>> {
        let program = env::current_exe().context("cannot find this program's own path")?;
        let http = |id: u16| format!("127.0.0.1:{}", self.port + (id - 1));
        let peer = |id: u16| format!("127.0.0.1:{}", self.port + self.peer_offset() + (id - 1));
        let url = |id| format!("{}://{}", if self.secure { "https" } else { "http" }, http(id));
        // Founders are numbered by their addresses, and so as they are here.
        let seeds: Vec<_> = (1..=self.nodes.min(SEEDS)).map(peer).collect();
        let mut tuning = options.tuning.clone();
        tuning.key_window_ms = self.key_window_ms;
        tuning.share_cores(self.nodes.into());
        let detours = self.detours(dir, peer).context("cannot link the sites")?;

        let launch = |id: u16| {
            let data_dir = dir.join(format!("node-{id}"));
            let mut command = vec![program.display().to_string(), "node".to_owned()];
            for (flag, value) in [
                ("--cluster", self.cluster.clone()),
                ("--seeds", seeds.join(",")),
                ("--nodes", self.nodes.to_string()),
                ("--kernels", self.kernels.to_string()),
                ("--replicas", self.replicas.to_string()),
                ("--data-dir", data_dir.display().to_string()),
                ("--programs", dir.join(PROGRAMS).display().to_string()),
                ("--http", http(id)),
                ("--advertise", peer(id)),
            ] {
                command.extend([flag.to_owned(), value]);
            }
            let site = self.site(id);
            if let Some(site) = &site {
                command
                    .extend(["--site", site, "--via", &detours[site].join(",")].map(str::to_owned));
            }
            command.push("--auto-init".to_owned());
            command.extend(tuning.restore.is_some().then(|| "--drill".to_owned()));
            command.extend(options.allow_faults.then(|| "--allow-faults".to_owned()));
            if self.secure {
                let secret = super::keys::join_secret(dir, id <= ISSUERS);
                command.extend(["--join-secret".to_owned(), secret.display().to_string()]);
            }
            command.extend(options.limits.flags().chain(tuning.flags()));
            let log = data_dir.with_extension("log");
            Launch { id, site, pid: 0, url: url(id), peer: peer(id), data_dir, log, command }
        };
        Ok((1..=self.nodes).map(launch).collect())
    }

    fn site(&self, node: u16) -> Option<String> {
        let place = (node - 1).checked_rem(self.sites.into())?;
        Some(char::from(b'a' + place as u8).into())
    }

    /// Starts the links between sites, and gives each site's `--via`.
    fn detours(
        &self,
        dir: &Path,
        peer: impl Fn(u16) -> String,
    ) -> io::Result<BTreeMap<String, Vec<String>>> {
        let mut detours = BTreeMap::<_, Vec<_>>::new();
        if self.sites == 0 {
            return Ok(detours);
        }
        let links = Links::start(Duration::from_millis(self.site_rtt_ms.into()), dir.join("cut"))?;
        for from in (1..=self.sites.into()).filter_map(|node| self.site(node)) {
            for node in 1..=self.nodes {
                let Some(to) = self.site(node).filter(|to| *to != from) else { continue };
                let proxy = links.proxy([&from, &to], peer(node))?;
                detours.entry(from.clone()).or_default().push(format!("{}={proxy}", peer(node)));
            }
        }
        Ok(detours)
    }

    fn new(options: &Options) -> Result<Self> {
        let nodes = options.nodes.unwrap_or(3 * u16::from(options.sites.unwrap_or(1)));
        let export = options.tuning.restore.as_deref().map(Export::at).transpose()?;
        let restored = export.as_ref().map(|export| export.settings());
        let key_window_ms = restored.and_then(|it| NonZeroU64::new(it.key_window_ms));
        Ok(Self {
            // So that no node or disk of one local cluster can pass for another's.
            cluster: format!("dev-{:08x}", rand::random::<u32>()),
            nodes,
            kernels: restored.map(|it| it.kernels).or(options.kernels).unwrap_or(4),
            replicas: options.replicas.unwrap_or(default_replicas(nodes.into())),
            sites: options.sites.unwrap_or(0),
            site_rtt_ms: 0,
            key_window_ms: key_window_ms.or(options.tuning.key_window_ms),
            port: options.port.unwrap_or(DEFAULT_PORT),
            secure: false,
            origin: Origin::of(options)?,
            picked: false,
            mark: None,
        })
    }

    fn check(&self, dir: &Path, options: &Options) -> Result<()> {
        let mut kernel = crank_kernel::Settings::new(self.kernels);
        kernel.key_window_ms = self.key_window_ms.map_or(kernel.key_window_ms, u64::from);
        let key_window_ms = options.tuning.key_window_ms.map(u64::from);
        unchanged(dir, "--nodes", self.nodes, options.nodes)?;
        unchanged(dir, "--kernels", self.kernels, options.kernels)?;
        unchanged(dir, "--replicas", self.replicas, options.replicas)?;
        unchanged(dir, "--sites", self.sites, options.sites)?;
        if self.nodes < self.sites.into() {
            bail!(Usage(format!("{} sites need as many nodes", self.sites)));
        }
        if self.sites == 0 && options.site_rtt_ms.is_some() {
            bail!(Usage("--site-rtt-ms needs --sites".to_owned()));
        }
        let zone = |node| Zone { site: self.site(node).unwrap_or_default(), ..Zone::default() };
        let founders = (1..=self.nodes).map(|it| Profile { zone: zone(it), ..Profile::default() });
        Sites::check_founders(&Vec::from_iter(founders), self.replicas).map_err(Usage)?;
        unchanged(dir, "--key-window-ms", kernel.key_window_ms, key_window_ms)?;
        let (seeds, founders) = (vec![String::new()], self.nodes.into());
        let shape =
            Shape { name: self.cluster.clone(), seeds, founders, replicas: self.replicas, kernel };
        Ok(shape.check().map_err(Usage)?)
    }

    /// Nodes restore only as they are founded, so a rehearsal in a used folder would prove nothing.
    fn check_origin(&self, dir: &Path, options: &Options) -> Result<()> {
        match Origin::of(options)? {
            Some(given) if self.origin.as_ref() != Some(&given) => bail!(
                "{} holds a cluster that was not founded on what {} holds now; choose another \
                 --dir to restore that, or leave --restore out to resume the cluster",
                dir.display(),
                given.location
            ),
            _ => Ok(()),
        }
    }

    fn peer_offset(&self) -> u16 {
        self.nodes.max(100)
    }

    fn pick_ports(&mut self) -> Result<()> {
        self.picked = true;
        for _ in 0..1000 {
            let block = rand::random_range(FREE_PORTS) / BLOCK * BLOCK;
            // Anywhere in it, so that a cluster that is stopped seldom loses its ports.
            let slack = BLOCK.saturating_sub(self.peer_offset() + self.nodes + SPARE_PORTS).max(1);
            self.port = block + rand::random_range(1..=slack);
            self.mark = self.mark_block();
            if self.mark.is_some() && self.try_ports().is_ok() {
                return Ok(());
            }
        }
        bail!("found no free ports in {FREE_PORTS:?}")
    }

    fn mark_block(&self) -> Option<TcpListener> {
        TcpListener::bind((Ipv4Addr::LOCALHOST, self.port / BLOCK * BLOCK)).ok()
    }

    fn try_ports(&self) -> Result<()> {
        let offsets = (0..self.nodes).flat_map(|node| [node, self.peer_offset() + node]);
        for offset in offsets {
            let too_high = || Usage(format!("--port {} leaves no room for the rest", self.port));
            let port = self.port.checked_add(offset).ok_or_else(too_high)?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(|| {
                format!("cannot use port {port}; stop what holds it, or choose another --port")
            })?;
        }
        Ok(())
    }
}

fn unchanged<T: PartialEq + Display>(
    dir: &Path,
    flag: &str,
    was: T,
    given: Option<T>,
) -> Result<()> {
    match given {
        Some(given) if given != was => bail!(
            "{} holds a cluster with {flag} {was}, which cannot become {given}; \
             leave the flag out to resume it, or choose another --dir",
            dir.display()
        ),
        _ => Ok(()),
    }
}

#[test]
fn picked_ports_are_distinct_before_any_node_listens_on_them() {
    let pick = |_| {
        let (cluster, key_window_ms) = (String::new(), None);
        let (nodes, secure, port, picked, mark) = (40, false, 0, false, None);
        let mut plan = Plan {
            cluster,
            nodes,
            kernels: 1,
            replicas: 1,
            sites: 0,
            site_rtt_ms: 0,
            key_window_ms,
            secure,
            origin: None,
            port,
            picked,
            mark,
        };
        plan.pick_ports().unwrap();
        plan
    };
    let mut plans: Vec<Plan> = (0..30).map(pick).collect();
    plans.sort_by_key(|plan| plan.port);
    assert!(plans.windows(2).all(|pair| pair[0].port + 140 <= pair[1].port));
}
