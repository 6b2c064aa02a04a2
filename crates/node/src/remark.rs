//! Things worth knowing about: the server logs and counts them, and the simulator uses them as probes.

use crank_kernel::{BatchIndex, KernelId};
use strum::{IntoStaticStr, VariantNames};
use tracing::Level;

use crate::NodeId;

/// Something that happened to one kernel on this node. `Display` is its log line.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's log line says what it means")]
pub enum Remark {
    #[error("has heard from enough peers to take part")]
    Joined,
    #[error("stays shut: {0}")]
    Shut(String),
    #[error("its log is damaged, and will be rebuilt from its peers")]
    LogDamaged,
    #[error("withheld a vote from node {0}, whose log may lack entries that this replica forgot")]
    VoteWithheld(NodeId),
    #[error("ignored a message from node {0} that no correct peer would send")]
    Implausible(NodeId),

    #[error("leads in term {0}")]
    Elected(u64),
    #[error("leads in term {0} without a kernel, only to pass its log on")]
    Caretaker(u64),
    #[error("no longer leads in term {0}")]
    SteppedDown(u64),
    #[error("has not heard from a majority, and resigns")]
    LostMajority,
    #[error("makes no progress, and steps down: {0}")]
    Stuck(&'static str),
    #[error("gives up the lead, because this machine is much slower than a follower's")]
    TooSlow,
    #[error(
        "gives up the lead, because its host takes more of this machine's time than of a follower's"
    )]
    BusyHost,
    #[error("learns from node {0} that this machine has lost time, as a suspended one does")]
    Overslept(NodeId),
    #[error("its leader, node {0}, has gone")]
    LeaderLost(NodeId),
    #[error("hands leadership to node {0}")]
    HandingOver(NodeId),
    #[error("its successor did not take over")]
    HandoverFailed,

    #[error("takes up a new placement: {0}")]
    Aimed(String),
    #[error("gives up on node {0} as a learner")]
    LearnerDropped(NodeId),
    #[error("has its learners ready, and begins the change: {0}")]
    EnteredJoint(String),
    #[error("demotes a voter that is away, so that the others can restart without it: {0}")]
    Demoting(String),
    #[error("promotes a voter that is back: {0}")]
    Promoting(String),
    #[error("ends the change: {0}")]
    LeftJoint(String),
    #[error("is no member any more, and deletes its data")]
    Retired,
    #[error("had left its group, and is wanted again")]
    Recalled,

    #[error("loaded the checkpoint of batch {0}")]
    Loaded(BatchIndex),
    #[error("kept the checkpoint of batch {0}")]
    CheckpointKept(BatchIndex),
    #[error("needs a peer's checkpoint, for the log now starts after batch {0}")]
    LeftBehind(BatchIndex),
    #[error("had run up to batch {0}, which a new leader replaced, and loads its kernel again")]
    RolledBack(BatchIndex),
    #[error("must load its kernel again: {0}")]
    ArchiveBroken(String),
    #[error(
        "found {0} damaged in memory, and will load its kernel again; test this machine's memory"
    )]
    MemoryDamaged(String),
    #[error("will load its kernel again, and needs more memory on this node: {0}")]
    OutOfMemory(String),
    #[error("halted: {0}")]
    Halted(String),
    #[error("halted before the restart, and stays so until it is repaired: {0}")]
    StillHalted(String),
    #[error("is being rebuilt")]
    Repairing,

    #[error("the stream to kernel {0} has had no ack for a while")]
    StreamStalled(KernelId),
    #[error("sends kernel {0} what it missed")]
    StreamResent(KernelId),
    #[error("had no room for a packet from kernel {0}")]
    PacketDropped(KernelId),

    #[error("refused an operation, because the node has too many")]
    DoorFull,
    #[error("refused an operation, because the kernel has too many")]
    Overloaded,
    #[error("refused an operation, because the kernel cannot make progress")]
    InputRefused,
    #[error("sent a call again that may already be saved")]
    ForwardedAgain,
    #[error("dropped a forward that was repeated or overtaken")]
    ForwardRepeated,
    #[error("could not tell a client whether its call was saved")]
    OutcomeUnknown,
    #[error("reads an actor's branches again, since they did not add up to one state")]
    BranchesReadAgain,
}

impl Remark {
    /// A stable `snake_case` name for each kind.
    pub const NAMES: &[&str] = Self::VARIANTS;

    /// This remark's kind: one of [`NAMES`](Self::NAMES).
    pub fn name(&self) -> &'static str {
        self.into()
    }

    /// How loudly to log it. What can happen once a request is only counted.
    pub fn level(&self) -> Level {
        use Remark::*;
        match self {
            Shut(_) | Halted(_) | StillHalted(_) | MemoryDamaged(_) | OutOfMemory(_) => {
                Level::ERROR
            }
            LogDamaged | Implausible(_) | Caretaker(_) | LostMajority | Overslept(_)
            | HandoverFailed | TooSlow | Stuck(_) | ArchiveBroken(_) => Level::WARN,
            Elected(_) | SteppedDown(_) | LeftBehind(_) | RolledBack(_) | Repairing => Level::INFO,
            Aimed(_) | LearnerDropped(_) | EnteredJoint(_) | LeftJoint(_) | Retired | Recalled => {
                Level::INFO
            }
            Demoting(_) | Promoting(_) | BusyHost => Level::INFO,
            Joined | VoteWithheld(_) | LeaderLost(_) | HandingOver(_) | Loaded(_)
            | CheckpointKept(_) | StreamStalled(_) | StreamResent(_) => Level::DEBUG,
            PacketDropped(_) | DoorFull | Overloaded | InputRefused | ForwardedAgain
            | ForwardRepeated | OutcomeUnknown | BranchesReadAgain => Level::TRACE,
        }
    }
}
