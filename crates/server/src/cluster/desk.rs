//! Where a node answers questions about itself, whether they come through its own door or a peer's.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use crank_control::{Delta, Setting, Version};
use crank_kernel::KernelId;
use crank_node::{Event, Intervention, NodeId, ReplicaState};
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::absence::Deadline;
use crate::cluster::control::Control;
use crate::cluster::inquiry::{self, Findings, Proofs};
use crate::cluster::survey::{NodeStatus, SQUAD, Survey, Surveyor};
use crate::compiler::Compiler;
use crate::indexer::{self, Indexer};
use crate::metrics::Metrics;
use crate::peer::Peers;
use crate::runtime::inbox::Inbox;
use crate::tail_sending::StandIns;
use crate::tracer::{Context, Tracer};

/// For one node. A version is that of the asker's map.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Question {
    /// How are your replicas?
    Status(Version),
    /// How are these nodes? Wait no longer than this for them.
    Squad(Version, Vec<NodeId>, Duration),
    /// What does your map say that mine does not?
    News(Version),
    /// Begin to compile this module, which has passed its trial and is about to be deployed.
    Compile(Bytes),
    /// Say when you have.
    FinishCompiling,
    /// Name the moment that is so far from now, by your clocks.
    Deadline(Duration),
    /// Do this to one of your replicas, unless an operator's permit has lapsed.
    Intervene(KernelId, Intervention, Option<Permit>),
    /// Answer this path below `/v1/node/`, for a client whose token I have checked.
    Get(String),
    /// What does your index say?
    Index(indexer::Question),
    /// What is the latest batch of this kernel that you know to be committed?
    Reach(KernelId),
    /// Ask these nodes that. Wait no longer than this for them.
    SquadReach(KernelId, Vec<NodeId>, Duration),
    /// Give this request's deliveries spans, below that one.
    Follow(crank_kernel::RequestTag, Context),
    /// Send this kernel's history to the shared store for a while, since I cannot.
    StandIn(KernelId),
    /// Do you have a shared store?
    HasStore,
    /// Fetch this version of the map, and say once it is on your disk.
    Keep(Version),
}

/// What a door knew when it let an operator's order pass.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Permit {
    pub deadline: Deadline,
    /// The last revocation that it heeded. A later one may be of that operator's token.
    pub revocation: Version,
}

/// What that node says.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Response {
    Status(NodeStatus),
    Squad(Survey),
    News(Delta),
    Deadline(Deadline),
    /// The order was held up until its deadline had passed, or its door had missed a revocation.
    TooLate,
    /// The node has taken the order in. Its effects may still be to come.
    Done,
    /// The node does not run with `--allow-faults`.
    FaultsNotAllowed,
    /// The replica has not halted, so there is nothing to repair.
    NotHalted,
    Relayed(Relayed),
    /// The node does not serve HTTP yet.
    Starting,
    Index(indexer::Answer),
    Reach(crank_storage::Moment),
    SquadReach(Findings),
    HasStore(bool),
}

/// An HTTP response, on its way to the node that the client asked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Relayed {
    pub status: u16,
    pub content_type: String,
    pub body: Bytes,
}

/// A node's own HTTP routes, as its peers use them.
pub trait NodeRoutes: Send + Sync {
    fn get(self: Arc<Self>, path: String) -> BoxFuture<'static, Relayed>;
}

/// Answers [`Question`]s.
pub struct Desk {
    pub me: NodeId,
    pub allow_faults: bool,
    /// Those that this node would use as a leader.
    pub settings: BTreeSet<Setting>,
    pub inbox: Inbox,
    pub compiler: Compiler,
    pub control: Arc<Control>,
    pub surveyor: Arc<Surveyor>,
    pub indexer: Arc<Indexer>,
    pub proofs: Proofs,
    pub stand_ins: Arc<StandIns>,
    pub has_store: bool,
    pub metrics: Arc<Metrics>,
    /// Set once the node serves HTTP.
    pub routes: Arc<OnceLock<Weak<dyn NodeRoutes>>>,
}

impl Desk {
    /// Answers one question. That may take questions of its own, which is why the future is boxed.
    pub fn respond<'a>(
        &'a self,
        peers: &'a Arc<Peers>,
        asker: NodeId,
        question: Question,
    ) -> BoxFuture<'a, Response> {
        Box::pin(async move {
            match question {
                Question::Status(theirs) => {
                    Response::Status(self.status(peers, asker, theirs).await)
                }
                Question::Squad(theirs, squad, patience) => {
                    self.surveyor.note_asked();
                    self.surveyor.catch_up(peers, asker, theirs).await;
                    Response::Squad(self.surveyor.relay(peers, squad, patience).await)
                }
                Question::Keep(theirs) => {
                    self.surveyor.catch_up(peers, asker, theirs).await;
                    self.control.until_kept().await;
                    let is_kept = self.control.watch_kept().borrow().version() >= theirs;
                    if is_kept { Response::Done } else { Response::TooLate }
                }
                Question::News(theirs) => Response::News(self.control.map().since(theirs)),
                Question::Compile(module) => {
                    self.compiler.begin(module).await;
                    Response::Done
                }
                Question::Follow(tag, context) => {
                    Tracer::get().inspect(|tracer| tracer.follow(tag, context));
                    Response::Done
                }
                Question::StandIn(kernel) => {
                    self.stand_ins.add(kernel);
                    Response::Done
                }
                Question::HasStore => Response::HasStore(self.has_store),
                Question::FinishCompiling => {
                    self.compiler.finish().await;
                    Response::Done
                }
                Question::Get(path) => match self.routes.get().and_then(Weak::upgrade) {
                    Some(routes) => Response::Relayed(routes.get(path).await),
                    None => Response::Starting,
                },
                Question::Index(question) => Response::Index(self.indexer.answer(question).await),
                Question::Reach(kernel) => {
                    Response::Reach(self.proofs.of(kernel, &self.inbox).await)
                }
                Question::SquadReach(kernel, mut nodes, patience) => {
                    nodes.truncate(SQUAD);
                    Response::SquadReach(inquiry::ask_each(peers, kernel, nodes, patience).await)
                }
                Question::Deadline(span) => Response::Deadline(Deadline::after(span)),
                Question::Intervene(kernel, intervention, permit) => {
                    self.intervene(kernel, intervention, permit).await
                }
            }
        })
    }

    async fn status(&self, peers: &Arc<Peers>, asker: NodeId, theirs: Version) -> NodeStatus {
        let version = self.control.map().version();
        if asker != self.me {
            self.surveyor.note_asked();
        }
        if theirs > version {
            let (surveyor, peers) = (Arc::clone(&self.surveyor), Arc::clone(peers));
            tokio::spawn(async move { surveyor.catch_up(&peers, asker, theirs).await });
        }
        let replicas = self.inbox.status().await;
        self.surveyor.note_round_trips(&replicas);
        let is_issuer = peers.is_issuing_seed();
        let certificate_left_s = peers.certificate_overdue_s();
        let reading = self.metrics.pulse.latest();
        let is_short_of_room = self.metrics.disk_short.load(Relaxed)
            || self.metrics.memory.lock().0 != crank_kernel::Memory::Enough;
        let fetched = self.metrics.files_fetched.lock().clone();
        NodeStatus {
            version,
            replicas,
            reading,
            certificate_left_s,
            is_issuer,
            is_short_of_room,
            fetched,
            unreached: self.surveyor.links.unreached(),
            settings: self.settings.clone(),
        }
    }

    async fn intervene(
        &self,
        kernel: KernelId,
        intervention: Intervention,
        permit: Option<Permit>,
    ) -> Response {
        let replicas = self.inbox.status().await;
        let replica = replicas.iter().find(|replica| replica.kernel == kernel);
        let revocation = self.control.map().last_revocation();
        match intervention {
            _ if permit
                .is_some_and(|it| it.deadline.has_passed() || it.revocation < revocation) =>
            {
                Response::TooLate
            }
            Intervention::Diverge | Intervention::Panic | Intervention::Flip(_)
                if !self.allow_faults =>
            {
                Response::FaultsNotAllowed
            }
            Intervention::Repair if replica.is_none_or(|it| it.state != ReplicaState::Halted) => {
                Response::NotHalted
            }
            _ => {
                tracing::warn!(%kernel, "an operator intervenes: {intervention:?}");
                // Mail is read in order, so whatever the operator does next comes after this.
                self.inbox.report(kernel, Event::Intervene(kernel, intervention));
                Response::Done
            }
        }
    }
}
