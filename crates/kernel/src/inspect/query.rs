//! Questions that a kernel answers between batches, without changing.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_abi::{CallId, Failure};
use serde::{Deserialize, Serialize};

use crate::api::pause::ParkedVat;
use crate::apps::App;
use crate::{
    ActorFilter, ActorId, BranchRead, BranchResults, Callee, CutEnd, Era, FeedPage, Fetch,
    Finished, Framing, Imbalance, Incident, KernelId, ListedTask, LogFilter, LogPage, LogbookEntry,
    Packet, Portrait, Problem, RequestId, Revision, Since, Standing, Storer, StreamPosition,
    Subject, TaskFilter, TaskName, Traffic, Version,
};

/// A question about the state after the last batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Run an actor's view.
    View {
        /// Who asks.
        principal: String,
        /// The actor.
        actor: ActorId,
        /// The view's name.
        view: String,
        /// Its argument, as CBOR.
        argument: Bytes,
    },
    /// What has become of a request? Only the principal that sent it is told.
    ///
    /// Batch 0 admits nothing, and stands for whichever request a call with this key would repeat if it were sent now.
    /// Then `Absent` means that the key was never used, and [`Code::KeyExpired`](crate::Code) that the kernel cannot tell.
    Request(RequestId, String),
    /// Which apps are active?
    Apps,
    /// Which modules are kept, and why?
    Versions,
    /// Where does each stream that was ever used stand?
    Streams,
    /// The unacknowledged messages to a kernel, after the given number, as packets.
    Resend {
        /// The receiver.
        to: KernelId,
        /// The last number that it has.
        after: u64,
    },
    /// The next hundred failures that had no caller to hear of them.
    DeadLetters {
        /// The number of the last one seen, or 0.
        after: u64,
    },
    /// The next hundred tasks that failed midway.
    Stalled {
        /// The number of the last one seen, or 0.
        after: u64,
    },
    /// Which vats are parked?
    Parked,
    /// Where does the fuel go, and what waits?
    Traffic {
        /// How many vats, lanes and streams to name, of each.
        most: u16,
    },
    /// What does an actor hold?
    Actor(ActorId, Framing),
    /// What have operators set?
    Standing,
    /// What have they done lately?
    Logbook,
    /// What has been written to the registry?
    Registry {
        /// The version that the asker knows.
        after: u64,
    },
    /// The next page of events.
    Events(Since),
    /// Which calls to the outside have no answer yet?
    Fetches,
    /// Add up an actor's branch on this kernel. The answer is [`Answer::Branch`], unless that fails.
    Branch {
        /// The actor, not its branch.
        actor: ActorId,
        /// The view's name, from [`Answer::NeedsBranches`].
        view: String,
        /// Its argument, likewise.
        argument: Bytes,
    },
    /// The same as [`Query::View`], with the results that an [`Answer::NeedsBranches`] asked for.
    Combine {
        /// Who asks.
        principal: String,
        /// The actor.
        actor: ActorId,
        /// The view's name.
        view: String,
        /// Its argument, as CBOR.
        argument: Bytes,
        /// What the branches answered.
        branches: Box<BranchResults>,
    },
    /// Nothing. A linearizable read of it proves that the leader still leads.
    Ping,
    /// Which cut was the last, and where did the kernel stand at it?
    Cut,
    /// Which actors of a type are there?
    Actors(Box<ActorFilter>),
    /// Which tasks wait?
    Tasks(TaskFilter),
    /// Who is to answer these calls?
    Callees(BTreeSet<(TaskName, CallId)>),
    /// What have actors logged lately?
    Logs(LogFilter),
    /// Which method does this principal's request call? The answer is [`Answer::Request`] unless it runs.
    Handler(RequestId, String),
    /// Who has stored much?
    Stored,
    /// Which kernels decide the transactions that have voted here, and would change this?
    Roots(Subject),
    /// Which was the last `Commit` for that kernel, unless it has acknowledged all?
    LastCommit(KernelId),
    /// Run the [guard](crate::FEED_GUARD) of an actor that was destroyed. The answer is that of a view.
    LastGuard {
        /// Who asks.
        principal: String,
        /// The actor.
        actor: ActorId,
        /// The data of its [end](crate::Event::is_end).
        last_state: Bytes,
    },
    /// Where do the events end that came before each recovery?
    EndedEras,
    /// Was this key, which has no date, used by that batch? This is for when the history up to there is lost.
    PastUse(crate::KeyDigest, crate::BatchIndex),
    /// The same as [`Query::View`], but it shows only the commits that have reached this kernel, and so asks no transaction's root.
    StoredView {
        /// Who reads.
        principal: String,
        /// The actor.
        actor: ActorId,
        /// The view's name.
        view: String,
        /// Its argument, as CBOR.
        argument: Bytes,
    },
}

impl Query {
    /// The same question, for a reader who must do without other kernels.
    pub fn into_stored(self) -> Self {
        match self {
            Self::View { principal, actor, view, argument } => {
                Self::StoredView { principal, actor, view, argument }
            }
            other => other,
        }
    }
}

/// The answer to the [`Query`] of the same name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The view's result as CBOR, or how it failed.
    View(Result<Bytes, Failure>),
    /// The request's state.
    Request(RequestState),
    /// The active apps.
    Apps(Vec<App>),
    /// The modules.
    Versions(Vec<Version>),
    /// The streams.
    Streams(Vec<StreamPosition>),
    /// The packets to send again.
    Resend(Vec<Packet>),
    /// The dead letters, oldest first.
    DeadLetters(Vec<Incident>),
    /// The stalled tasks, oldest first.
    Stalled(Vec<Incident>),
    /// The parked vats.
    Parked(Vec<ParkedVat>),
    /// The registry's news.
    Registry {
        /// The version that it is at, which a reopening may have set back.
        version: u64,
        /// The kernel's era.
        era: Era,
        /// What the asker lacks.
        news: Revision,
    },
    /// The busiest vats, lanes and streams.
    Traffic(Traffic),
    /// The actor.
    Actor(Box<Portrait>),
    /// The rules, quotas and pauses.
    Standing(Standing),
    /// The last directives that took effect, oldest first.
    Logbook(Vec<LogbookEntry>),
    /// The events.
    Events(FeedPage),
    /// The calls.
    Fetches(Vec<Fetch>),
    /// The query names something that does not exist, or that the caller may not see.
    Refused(Problem),
    /// The view is of a split actor, and has a result only once the branches have been read.
    NeedsBranches(BranchRead),
    /// The result of a branch's view as CBOR.
    Branch(Bytes),
    /// The answer to [`Query::Ping`].
    Pong,
    /// The cut's number, and its end unless this replica was restored since.
    Cut(u64, Option<Box<CutEnd>>),
    /// Their ids, in order.
    Actors(Vec<String>),
    /// The tasks, oldest first.
    Tasks(Vec<ListedTask>),
    /// Those that this kernel knows of.
    Callees(Vec<Callee>),
    /// The lines.
    Logs(LogPage),
    /// The request's actor and method.
    Handler(ActorId, String),
    /// The answer to [`Query::Cut`] in place of [`Self::Cut`], if the kernel kept its imbalance at that cut.
    CountedCut(Box<CutEnd>, Imbalance),
    /// The bytes of each.
    Stored(Vec<(Storer, u64)>),
    /// The kernels.
    Roots(BTreeSet<KernelId>),
    /// Its number in its stream.
    LastCommit(Option<u64>),
    /// The result of a whole actor's view, and [the roots](crate::Kernel::name_roots) of the transactions that have voted there.
    ViewOfWhole(Result<Bytes, Failure>, BTreeSet<KernelId>),
    /// One for each recovery, oldest first.
    EndedEras(Vec<crate::EndedEra>),
    /// What the kernel still knows of that.
    PastUse(crate::PastUse),
}

/// What has become of a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestState {
    /// It was never admitted, or its window has passed, or it is another principal's.
    Absent,
    /// It runs.
    Running,
    /// It has ended.
    Finished(Finished),
}
