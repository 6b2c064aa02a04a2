//! The one way to the node's thread.
//!
//! The channel itself has no bound; each kind of mail has its own. Peers and clients each have an
//! allowance of bytes and wait for it, which stops their sockets being read, and neither can starve the
//! other. The rest answers something that the node asked for, and is bounded by that.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use crank_kernel::{Command, KernelId, Query};
use crank_node::{Event, Message, Node, NodeId, Operation, Reply};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedSender, oneshot};

/// How much the peers together, and the clients together, may have waiting for the node's thread.
const ALLOWANCE_BYTES: usize = 32 << 20;
/// What any mail is reckoned to weigh besides its contents.
const OVERHEAD_BYTES: usize = 256;

/// Sends mail to the node's thread. Clones share the allowances.
#[derive(Clone)]
pub struct Inbox {
    mail: mpsc::Sender<Mail>,
    peers: Arc<Semaphore>,
    clients: Arc<Semaphore>,
}

/// Something for the node's thread. Dropping a permit returns its bytes to the allowance.
pub enum Mail {
    Event(Event),
    Messages(NodeId, Vec<Message>, OwnedSemaphorePermit),
    Errands(Vec<Errand>, OwnedSemaphorePermit),
    Inspect(Box<dyn FnOnce(&Node) + Send>, OwnedSemaphorePermit),
}

/// A client's operation, and where its reply goes.
pub struct Errand {
    pub kernel: KernelId,
    pub operation: Operation,
    pub patience: Duration,
    pub reply_to: ReplyTo,
}

/// Someone who waits for a reply.
pub enum ReplyTo {
    /// One request.
    Caller(oneshot::Sender<Reply>),
    /// A line of a `/v1/batch` stream, whose window bounds the channel.
    Line(UnboundedSender<LineReply>, u64),
}

/// The reply to one line of a stream.
pub struct LineReply {
    pub index: u64,
    pub kernel: KernelId,
    pub reply: Reply,
}

impl Inbox {
    /// An inbox, and the end of it that the node's thread reads.
    pub fn new() -> (Self, mpsc::Receiver<Mail>) {
        let (mail, receiver) = mpsc::channel();
        let allowance = || Arc::new(Semaphore::new(ALLOWANCE_BYTES));
        (Self { mail, peers: allowance(), clients: allowance() }, receiver)
    }

    /// Tells the node of an event.
    pub fn report(&self, event: Event) {
        self.post(Mail::Event(event));
    }

    /// Passes on messages that took so many bytes on the wire.
    pub async fn deliver(&self, from: NodeId, messages: Vec<Message>, bytes: usize) {
        self.post(Mail::Messages(from, messages, reserve(&self.peers, bytes).await));
    }

    /// Starts operations. Each gets exactly one reply.
    pub async fn submit(&self, errands: Vec<Errand>) {
        let bytes = errands.iter().map(Errand::bytes).sum();
        self.post(Mail::Errands(errands, reserve(&self.clients, bytes).await));
    }

    /// Starts one operation and waits for its reply.
    pub async fn perform(
        &self,
        kernel: KernelId,
        operation: Operation,
        patience: Duration,
    ) -> Reply {
        let (caller, reply) = oneshot::channel();
        let reply_to = ReplyTo::Caller(caller);
        self.submit(vec![Errand { kernel, operation, patience, reply_to }]).await;
        reply.await.expect("the node answers every operation")
    }

    /// Looks at the node, between two of its rounds.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let (inspector, seen) = oneshot::channel();
        let look = Box::new(move |node: &Node| drop(inspector.send(look(node))));
        self.post(Mail::Inspect(look, reserve(&self.clients, 0).await));
        seen.await.expect("the node's thread lives as long as the process")
    }

    fn post(&self, mail: Mail) {
        self.mail.send(mail).expect("the node's thread lives as long as the process");
    }
}

impl Errand {
    /// Roughly how much memory it holds until it is answered.
    pub fn bytes(&self) -> usize {
        let contents = match &self.operation {
            Operation::Call(request, _) => {
                request.argument.len() + request.actor.id.len() + request.method.len()
            }
            Operation::Read(Query::View { argument, actor, view, .. }, _) => {
                argument.len() + actor.id.len() + view.len()
            }
            Operation::Command(Command::Install { module }) => module.len(),
            Operation::Read(..) | Operation::Command(_) => 0,
        };
        OVERHEAD_BYTES + contents
    }
}

impl ReplyTo {
    /// Delivers the reply, unless its client has gone.
    pub fn send(self, kernel: KernelId, reply: Reply) {
        match self {
            Self::Caller(caller) => drop(caller.send(reply)),
            Self::Line(stream, index) => drop(stream.send(LineReply { index, kernel, reply })),
        }
    }
}

async fn reserve(allowance: &Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    let bytes = (OVERHEAD_BYTES + bytes).min(ALLOWANCE_BYTES) as u32;
    Arc::clone(allowance).acquire_many_owned(bytes).await.expect("allowances are never closed")
}
