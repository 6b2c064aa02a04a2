//! The JSON of the HTTP API, as a client sees it. Members that are not listed here are ignored.

use std::fmt;

use crank_abi::Manifest;
use serde::{Deserialize, Serialize};

/// What became of a request that has no result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It has had no effect and never will.
    Refused,
    /// It was saved and run. It left only what its code chose to keep. See [`Problem::compensated`].
    Failed,
    /// It was saved, failed midway, and waits for an operator.
    Stalled,
    /// It was confirmed once, but rested on a request that was lost. It now has no effect.
    Revoked,
    /// It may be saved: send it again with the same key.
    Unknown,
}

/// An `application/problem+json` answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// The HTTP status.
    pub status: u16,
    /// A stable name for what went wrong.
    pub code: String,
    /// What to do about it.
    pub detail: String,
    /// What became of the attempt that got this answer.
    pub outcome: Outcome,
    /// With `Failed`: a workflow's own undos took its effects back, which no node can check.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub compensated: bool,
    /// The request's name in the history, if it was saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    /// Where the history has a failure or a stall.
    #[serde(flatten)]
    pub receipt: Option<Box<Receipt>>,
}

/// The batch in which a call has ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The kernel that answered.
    pub kernel: u32,
    /// The batch of the call's last crank.
    pub batch: u64,
    /// Its chain hash, in hex.
    pub hash: String,
}

/// The answer to `GET /v1/route/{type}/{id}`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The vat that hosts the actor.
    pub vat: String,
    /// The kernel that hosts the vat.
    pub kernel: u32,
    /// The node that leads the kernel.
    pub leader: Option<u64>,
}

/// The answer to `GET /v1/cluster`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// Every node.
    pub nodes: Vec<Node>,
    /// Every kernel.
    pub kernels: Vec<Kernel>,
    /// The kernel that keeps the cluster map. Clients' requests do not need it.
    pub control: Option<Kernel>,
    /// Every site, in order of preference for leaders. There are none unless every node names one.
    #[serde(default)]
    pub sites: Vec<Site>,
    /// The longest round trip between a leader and one of its followers.
    #[serde(default)]
    pub round_trip_ms: u64,
    /// The bound on the lag of standbys, if there is one.
    #[serde(default)]
    pub max_lag_ms: Option<u32>,
    /// The version of that map.
    #[serde(default)]
    pub version: u64,
    /// So many nodes are down that none is healed around.
    #[serde(default)]
    pub outage: bool,
    /// The version of the rules that the cluster has switched to.
    #[serde(default)]
    pub rules: u8,
    /// The latest version that the answering node knows.
    #[serde(default)]
    pub latest_rules: u8,
    /// All that is not well, the gravest first.
    #[serde(default)]
    pub concerns: Vec<Concern>,
}

/// Something that is not well in a [`Cluster`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Concern {
    /// Whether something has stopped.
    pub grave: bool,
    /// A few words, such as "2 nodes down".
    pub title: String,
    /// What the lists of nodes, sites and kernels do not show, and what mends it.
    pub details: Vec<String>,
}

/// One site of a [`Cluster`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Site {
    /// What its nodes call it.
    pub name: String,
    /// How many it has.
    pub nodes: usize,
    /// How many of them answer.
    pub up: usize,
    /// How many replicas of each kernel it is to have.
    pub seats: usize,
    /// How many kernels are led from it.
    pub leads: usize,
    /// How many replicas must move into it or out of it.
    pub moves: usize,
    /// An operator has declared it lost.
    pub lost: bool,
    /// It has standbys, and no voters.
    pub standby: bool,
    /// Why the cluster cannot do without it just now, if it cannot.
    pub needed: Option<String>,
    /// Whether it may be lost now and what that would cost, in words.
    pub verdict: String,
}

/// One node of a [`Cluster`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Its number.
    pub id: u64,
    /// Where it serves clients, if it has ever said.
    pub url: Option<String>,
    /// Whether the node that answered can reach it.
    pub up: bool,
    /// Its site. Empty if it names none.
    #[serde(default)]
    pub site: String,
    /// What it may fail together with there. Empty if it names nothing.
    #[serde(default)]
    pub zone: String,
    /// `active`, `draining` or `removing`.
    #[serde(default)]
    pub standing: String,
    /// The seconds that its certificate has left, if it should have been renewed long ago.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate_left_s: Option<u64>,
}

/// One kernel of a [`Cluster`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Kernel {
    /// Its number.
    pub id: u32,
    /// The node that leads it.
    pub leader: Option<u64>,
    /// Its copies.
    pub replicas: Vec<Replica>,
    /// How many it should have.
    pub size: usize,
    /// The nodes that should have them, the preferred leader first.
    pub wanted: Vec<u64>,
    /// Those of them that may not vote yet.
    pub joining: Vec<u64>,
    /// Nodes that have yet to be voted out.
    pub leaving: Vec<u64>,
    /// Nodes that were voted out, and may have history that the replicas lack.
    #[serde(default)]
    pub former: Vec<u64>,
    /// Nodes whose replicas follow without a vote.
    pub standbys: Vec<u64>,
    /// An operator has placed it, so it is not evened out.
    pub pinned: bool,
}

/// One copy of a [`Kernel`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// The node that hosts it.
    pub node: u64,
    /// Whether it serves.
    pub state: ReplicaState,
    /// The last batch that it has reached, unless it is unreachable.
    pub batch: Option<u64>,
    /// That batch's chain hash, in hex.
    pub hash: Option<String>,
    /// Why it does not serve.
    pub reason: Option<String>,
    /// The first batch that differs, if it was outvoted.
    pub diverged_at: Option<u64>,
    /// Whether it votes and answers, as it does already while it fetches its history.
    #[serde(default)]
    pub answers: bool,
    /// Its Raft term.
    pub term: Option<u64>,
    /// The last batch that it knows to be committed.
    pub committed: Option<u64>,
    /// The batch of its newest checkpoint.
    pub checkpoint: Option<u64>,
    /// Its history holds every batch up to this one.
    pub history: Option<u64>,
    /// It knows that the cluster's shared store holds every batch up to this one.
    pub stored: Option<u64>,
    /// If it leads: the streams on which nothing has been acknowledged for long.
    #[serde(default)]
    pub stuck_streams: Vec<StuckStream>,
    /// If it leads, and refuses requests for load: how many and why, in words.
    #[serde(default)]
    pub overload: Option<String>,
}

/// Messages that wait for another kernel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StuckStream {
    /// That kernel.
    pub to: u32,
    /// Why, and what mends it.
    pub reason: String,
}

/// Whether a [`Replica`] serves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It keeps up with its group, and holds its history.
    Serving,
    /// It is behind, or still fetches its history.
    CatchingUp,
    /// It diverged or found damage, and waits for repair.
    Halted,
    /// Its node does not answer.
    Unreachable,
}

/// The answer to `GET /v1/node/kernels/{k}/batches/{n}`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHash {
    /// The batch.
    pub batch: u64,
    /// Its chain hash, in hex.
    pub hash: String,
}

/// The answer to `GET /v1/apps`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Apps {
    /// How many kernels the actors are spread over.
    pub kernels: u32,
    /// The deployed apps.
    pub apps: Vec<App>,
}

/// One deployed app.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct App {
    /// The hash of its module, in hex.
    pub module: String,
    /// What the module says about itself.
    pub manifest: Manifest,
}

/// The answer to `POST /v1/apps`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployed {
    /// The app's name.
    pub name: String,
    /// The author's version.
    pub version: String,
    /// The hash of its module, in hex.
    pub module: String,
}

impl Cluster {
    /// Every kernel, and last the control kernel.
    pub fn all_kernels(&self) -> impl Iterator<Item = &Kernel> {
        self.kernels.iter().chain(&self.control)
    }
}

impl Kernel {
    /// Whether its members are changing.
    pub fn is_moving(&self) -> bool {
        !(self.joining.is_empty() && self.leaving.is_empty())
    }
}

impl Problem {
    /// The problem of an attempt that never left this process.
    pub(crate) fn unsent(detail: impl Into<String>) -> Self {
        let (code, outcome) = ("unreachable".to_owned(), Outcome::Refused);
        Self {
            status: 503,
            code,
            detail: detail.into(),
            outcome,
            compensated: false,
            request: None,
            receipt: None,
        }
    }

    /// The problem of an attempt that never left, because it would only have added to an overload.
    pub(crate) fn held_back(detail: &str) -> Self {
        Self { status: 429, code: "overloaded".to_owned(), ..Self::unsent(detail) }
    }

    /// The problem of an attempt that left, and got no answer that could be read.
    pub(crate) fn unanswered(detail: impl Into<String>) -> Self {
        let (code, outcome) = ("unanswered".to_owned(), Outcome::Unknown);
        Self {
            status: 504,
            code,
            detail: detail.into(),
            outcome,
            compensated: false,
            request: None,
            receipt: None,
        }
    }

    /// The problem of an attempt that wanted a result, and was told only that its request is saved.
    pub(crate) fn running(request: Option<String>) -> Self {
        let name = request.as_deref().unwrap_or_default();
        let detail = format!("request {name} is saved, and has not ended");
        Self {
            status: 202,
            code: "running".to_owned(),
            detail,
            outcome: Outcome::Unknown,
            compensated: false,
            request,
            receipt: None,
        }
    }

    /// Whether the request is saved, and had not ended.
    pub fn is_running(&self) -> bool {
        self.status == 202
    }

    /// The problem of an attempt that was not made, because it might have reached another cluster.
    pub(crate) fn conflict(code: &str, detail: String) -> Self {
        Self { status: 409, code: code.to_owned(), ..Self::unsent(detail) }
    }

    /// Whether the address is at fault, because no node of this cluster answered there.
    pub(crate) fn is_of_the_address(&self) -> bool {
        matches!(&*self.code, "unreachable" | "unanswered" | "wrong_cluster")
    }

    /// Reads an error's body. One that is not ours, a proxy's for instance, proves nothing.
    pub(crate) fn from_body(status: u16, body: &[u8]) -> Self {
        serde_json::from_slice(body).unwrap_or_else(|_| {
            if matches!(status, 413 | 414 | 431) {
                let detail = "the request is too long for the node, or for a proxy before it";
                return Self { status, code: "too_large".into(), ..Self::unsent(detail) };
            }
            let start = String::from_utf8_lossy(&body[..body.len().min(200)]);
            Self::unanswered(format!("an answer of status {status} made no sense: {start}"))
        })
    }

    /// A proxy may have sent the request to another node first. A refusal that depends on the node or the moment speaks only for the last copy.
    pub(crate) fn through_a_proxy(self) -> Self {
        let is_in_doubt = (matches!(self.status, 429 | 503) && !self.is_of_the_address())
            || matches!(&*self.code, "wrong_cluster" | "token_expired" | "token_revoked");
        Self { outcome: if is_in_doubt { Outcome::Unknown } else { self.outcome }, ..self }
    }

    /// Whether a node from before `wait_ms` has refused a line for having it. Clients are upgraded before nodes.
    pub(crate) fn refuses_wait(&self) -> bool {
        self.code == "bad_json" && self.detail.contains("unknown field `wait_ms`")
    }

    /// Whether a node has more to do than it can. A full one also ends calls that wait before their time.
    pub(crate) fn is_overload(&self) -> bool {
        matches!(self.status, 202 | 429) || (self.status == 504 && self.code == "timeout")
    }

    /// Whether the same request may fare better later.
    pub fn is_transient(&self) -> bool {
        match self.outcome {
            Outcome::Refused => matches!(self.status, 429 | 503) || self.is_of_the_address(),
            Outcome::Unknown => self.status != 401,
            Outcome::Failed | Outcome::Stalled | Outcome::Revoked => false,
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Refused => "refused",
            Self::Failed => "failed",
            Self::Stalled => "stalled",
            Self::Revoked => "revoked",
            Self::Unknown => "unknown",
        })
    }
}

impl fmt::Display for ReplicaState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Serving => "serving",
            Self::CatchingUp => "catching_up",
            Self::Halted => "halted",
            Self::Unreachable => "unreachable",
        })
    }
}
