//! All that was seen of a cluster from outside: a file with one JSON [`Entry`] on each line, in no
//! particular order.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use crank_client::api::ReplicaState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::market::{Action, Actor, Round};

/// The kind of the fault that is written while the cluster is sealed for a recovery.
pub const FORCED_RECOVERY: &str = "forced_recovery";

/// Microseconds since the Unix epoch, by a clock that never jumps.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub i64);

/// One line of a record.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Entry {
    /// For each kernel, the nodes that hold it at first.
    Groups(Vec<Vec<u64>>),
    /// From this moment to the next such entry, a kernel's members are one of these groups, or both.
    Regrouped { at: Moment, kernel: u32, groups: Vec<Vec<u64>> },
    /// A request that was sent once, and what came back.
    Attempt(Attempt),
    /// A look-up of a request's key, and what came back.
    LookUp(Attempt),
    /// A firm's events, as one who followed them and later resumed got them, and as they were read anew at the close.
    Feed { round: Round, firm: usize, followed: Vec<Heard>, reread: Vec<Heard> },
    /// One node's own hash for a batch.
    Hash { node: u64, kernel: u32, batch: u64, hash: String },
    /// Where an offline replay ended.
    Replayed { kernel: u32, batch: u64, hash: String },
    /// What `/v1/cluster` said of each replica.
    Survey { sent: Moment, ended: Moment, replicas: Vec<Standing> },
    /// A fault, by name. It is only counted.
    Fault { at: Moment, kind: String, nodes: Vec<u64> },
    /// A time in which some nodes could not reach others.
    Outage(Outage),
    /// Some kernels had no majority for this time. The trades that were sent in these rounds meanwhile
    /// needed nothing from those kernels.
    KernelsDown { from: Moment, until: Moment, rounds: Vec<Round> },
    /// A replica that was made to diverge, and then repaired.
    Divergence(Divergence),
    /// A node's files were damaged, so its replicas may halt.
    Damaged { node: u64, at: Moment },
    /// The report of the `tidewater load` that ran alongside, and checked itself.
    Crowd { ok: bool, settled: u64, findings: Vec<String> },
    /// Something that should have happened and did not, or a node that ended by itself.
    Trouble(String),
    /// The run went on to its end.
    Closed,
}

/// What is asked, of whom, and under which key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The actor's round.
    pub round: Round,
    /// The actor.
    pub actor: Actor,
    /// What it is asked.
    pub action: Action,
    /// Numbers the idempotency key within the round. A read has none.
    pub key: Option<u32>,
    /// Whether to answer as soon as it is saved.
    pub until_saved: bool,
}

/// A request that was sent once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Attempt {
    /// What was sent.
    pub request: Request,
    /// To which node.
    pub node: u64,
    /// Before its first byte left.
    pub sent: Moment,
    /// After its last byte came back, or the wait was given up.
    pub ended: Moment,
    /// What came back.
    pub reply: Reply,
}

/// What came of an attempt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Reply {
    /// No connection could be made.
    Unsent,
    /// The connection broke, or stayed silent.
    Unanswered,
    /// The outcome `refused`.
    Refused { status: u16, code: String },
    /// The outcome `unknown`.
    Unknown,
    /// A 202.
    Saved(Receipt),
    /// A call's result, or the code with which it failed.
    Ended(Receipt, Result<Value, String>),
    /// A view, and the batch that it claims to reflect. A combined read also names each kernel's.
    Seen {
        kernel: u32,
        batch: u64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        batches: Vec<Position>,
        view: Value,
    },
    /// Anything else, which is never right for these requests.
    Other { status: u16, body: String },
}

/// A batch of a kernel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the members of an answer")]
pub struct Position {
    pub kernel: u32,
    pub batch: u64,
}

/// Where in the history a call is said to be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the members of an answer")]
pub struct Receipt {
    pub request: String,
    pub kernel: u32,
    pub batch: u64,
    pub hash: String,
}

/// An event of a feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the members of an event")]
pub struct Heard {
    pub cursor: String,
    pub request: Option<String>,
    pub kernel: u32,
    pub batch: u64,
    pub id: String,
    pub data: Value,
}

/// How one replica was reported.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the members of `/v1/cluster`")]
pub struct Standing {
    pub kernel: u32,
    pub node: u64,
    pub state: ReplicaState,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub diverged_at: Option<u64>,
}

/// A time in which no byte passed between nodes on different sides.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Outage {
    /// When it had certainly begun.
    pub from: Moment,
    /// When it had certainly not yet ended.
    pub until: Moment,
    /// A node on no side was dead or paused.
    pub sides: Vec<Vec<u64>>,
}

/// A replica that was made to diverge.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Divergence {
    /// Its node.
    pub node: u64,
    /// Its kernel.
    pub kernel: u32,
    /// Before it was told to diverge.
    pub from: Moment,
    /// Before its repair was ordered.
    pub repaired: Moment,
    /// After it was seen to serve again.
    pub until: Moment,
}

impl Moment {
    /// So many milliseconds later.
    pub fn plus_ms(self, ms: i64) -> Self {
        Self(self.0 + ms * 1000)
    }
}

impl Request {
    /// A read of a firm or a contract.
    pub fn read(round: Round, actor: Actor, min_batch: Option<u64>) -> Self {
        Self { round, actor, action: Action::Read { min_batch }, key: None, until_saved: false }
    }

    /// Its idempotency key, or nothing for a read.
    pub fn key_text(&self) -> String {
        self.key.map(|key| format!("key-{key}")).unwrap_or_default()
    }

    /// Whether it is a read that must reflect all that ended before it began.
    pub fn is_linearizable_read(&self) -> bool {
        self.action == Action::Read { min_batch: None }
    }
}

impl Reply {
    /// Whether the attempt is promised to have had no effect.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Unsent | Self::Refused { .. })
    }

    /// The receipt, if the call is said to be saved.
    pub fn receipt(&self) -> Option<&Receipt> {
        match self {
            Self::Saved(receipt) | Self::Ended(receipt, _) => Some(receipt),
            _ => None,
        }
    }

    /// The reason, if a trade was rejected.
    pub fn rejection(&self) -> Option<&str> {
        let Self::Ended(_, Ok(result)) = self else { return None };
        (result["status"] == "rejected").then(|| result["reason"].as_str().unwrap_or_default())
    }

    /// The batches that a combined read names. Any other reply has none.
    pub fn batches(&self) -> &[Position] {
        if let Self::Seen { batches, .. } = self { batches } else { &[] }
    }

    /// The kernel and the batch that it names.
    pub fn position(&self) -> Option<(u32, u64)> {
        match self {
            Self::Seen { kernel, batch, .. } => Some((*kernel, *batch)),
            _ => self.receipt().map(|receipt| (receipt.kernel, receipt.batch)),
        }
    }
}

/// Writes a record, and tells its time.
pub struct Recorder {
    file: Mutex<BufWriter<File>>,
    began: (Instant, Moment),
}

impl Recorder {
    /// Begins a record.
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let wall = Moment(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64);
        Ok(Self { file: Mutex::new(BufWriter::new(file)), began: (Instant::now(), wall) })
    }

    /// The time.
    pub fn now(&self) -> Moment {
        Moment(self.began.1.0 + self.began.0.elapsed().as_micros() as i64)
    }

    /// Adds a line. A record with a line missing could pass wrongly, so a failure ends the process.
    pub fn write(&self, entry: &Entry) {
        let mut line = serde_json::to_vec(entry).expect("every entry has a JSON form");
        line.push(b'\n');
        if let Err(error) = self.file.lock().write_all(&line) {
            eprintln!("cannot write the record: {error}");
            std::process::exit(1);
        }
    }

    /// Hands all lines to the system.
    pub fn flush(&self) -> Result<()> {
        Ok(self.file.lock().flush()?)
    }
}

/// Reads a record.
pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |(line, number): (std::io::Result<String>, u64)| {
        serde_json::from_str(&line?).with_context(|| format!("{}:{number}", path.display()))
    };
    BufReader::new(file).lines().zip(1..).map(parse).collect()
}
