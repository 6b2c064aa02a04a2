//! Where a node answers operators' questions, whether they come through its own door or a peer's.

use crank_kernel::KernelId;
use crank_node::{Event, Intervention, ReplicaState, ReplicaStatus};
use serde::{Deserialize, Serialize};

use crate::Settings;
use crate::inbox::Inbox;

/// For one node.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Question {
    /// How are your replicas?
    Status,
    /// Do this to one of them.
    Intervene(KernelId, Intervention),
}

/// What that node says.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Response {
    Status(NodeStatus),
    /// The node has taken the intervention in. Its effects may still be to come.
    Done,
    /// The node does not run with `--allow-faults`.
    FaultsNotAllowed,
    /// The replica has not halted, so there is nothing to repair.
    NotHalted,
    /// Its kernel was reopened without it, which no repair mends.
    LeftOut,
}

/// One node's view of itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    pub url: String,
    pub replicas: Vec<ReplicaStatus>,
}

/// Answers [`Question`]s.
pub struct Desk {
    url: String,
    allow_faults: bool,
    inbox: Inbox,
}

impl Desk {
    /// A desk for the node behind `inbox`.
    pub fn new(settings: &Settings, inbox: Inbox) -> Self {
        let url = settings.urls[&settings.me].clone();
        Self { url, allow_faults: settings.allow_faults, inbox }
    }

    /// Answers one question.
    pub async fn respond(&self, question: Question) -> Response {
        let replicas = self.inbox.status().await;
        let halted = |kernel| {
            let replica = replicas.iter().find(|replica| replica.kernel == kernel);
            replica.is_some_and(|replica| replica.state == ReplicaState::Halted)
        };
        let left_out = |kernel| replicas.iter().any(|it| it.kernel == kernel && it.left_out);
        match question {
            Question::Status => Response::Status(NodeStatus { url: self.url.clone(), replicas }),
            Question::Intervene(_, Intervention::Diverge) if !self.allow_faults => {
                Response::FaultsNotAllowed
            }
            Question::Intervene(kernel, Intervention::Repair) if !halted(kernel) => {
                Response::NotHalted
            }
            Question::Intervene(kernel, Intervention::Repair) if left_out(kernel) => {
                Response::LeftOut
            }
            Question::Intervene(kernel, intervention) => {
                tracing::warn!(%kernel, "an operator intervenes: {intervention:?}");
                // Mail is read in order, so whatever the operator does next comes after this.
                self.inbox.report(kernel, Event::Intervene(kernel, intervention));
                Response::Done
            }
        }
    }
}

impl NodeStatus {
    /// Its replica of a kernel.
    pub fn replica(&self, kernel: KernelId) -> Option<&ReplicaStatus> {
        self.replicas.iter().find(|replica| replica.kernel == kernel)
    }
}
