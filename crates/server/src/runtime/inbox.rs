//! The one way to the node's threads: a mailbox for each of its shards.
//!
//! The mailboxes themselves have no bound; each kind of mail has its own. Peers and clients each have an
//! allowance of bytes and wait for it, which stops their sockets being read, and neither can starve the
//! other. The rest answers something that the node asked for, and is bounded by that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crank_kernel::KernelId;
use crank_node::{
    Event, Message, Node, NodeId, Operation, ReplicaStatus, Reply, Shards, Stop, Tally, Write,
};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::absence::Arrival;
use crate::runtime::leaders::Leaders;
use crate::runtime::mailbox::{Mailbox, Urgency};
use crate::runtime::outlets::{LineTag, Outlet, OutletId};
use crate::runtime::packed::Packed;
use crate::runtime::shared_worker::SharedWorker;
use crate::timeouts::inbox::STOP_POLL;

/// How much the peers together, and the clients together, may have waiting for the node's thread.
const ALLOWANCE_BYTES: usize = 32 << 20;
/// What any mail is reckoned to weigh besides its contents.
const OVERHEAD_BYTES: usize = 256;

/// Sends mail to the node's thread. Clones share the allowances.
#[derive(Clone)]
pub struct Inbox {
    shards: Shards,
    mail: Arc<[Arc<Mailbox<Mail>>]>,
    peers: Arc<Semaphore>,
    clients: Arc<Semaphore>,
    leaders: Arc<Leaders>,
    worker: Arc<SharedWorker>,
}

/// Wakes the shards that still have urgent mail when it is dropped, even with a task that was about to see to that mail.
struct WakeOnDrop<'a>(&'a Inbox);

/// Something for the node's thread.
#[allow(clippy::large_enum_variant, reason = "a box would cost every event an allocation")]
pub enum Mail {
    Event(Event),
    Messages(NodeId, Vec<Message>, Allowance),
    /// With the outlet of their stream, if they are its lines.
    Errands(Errands, Option<Outlet>),
    Inspect(Box<dyn FnOnce(&Node) + Send>, Allowance),
}

/// Bytes of an allowance, which go back to it when the last shard has read its part of the mail.
pub type Allowance = Option<Arc<OwnedSemaphorePermit>>;

/// Operations that were read together.
pub struct Errands {
    pub list: Vec<Errand>,
    pub arrival: Arrival,
    pub submitted: Instant,
    pub _allowance: Allowance,
}

/// A client's operation, and where its reply goes.
pub struct Errand {
    pub kernel: KernelId,
    pub operation: Packed,
    pub patience: Duration,
    pub reply_to: ReplyTo,
}

/// Someone who waits for a reply.
pub enum ReplyTo {
    /// One request.
    Caller(oneshot::Sender<Reply>),
    /// A line of a `/v1/batch` stream.
    Line(OutletId, LineTag),
}

impl Inbox {
    /// An inbox, and the ends of it that the shards' threads read.
    pub fn new(shards: Shards) -> (Self, Vec<Arc<Mailbox<Mail>>>) {
        let mail: Vec<_> = shards.iter().map(|_| Arc::default()).collect();
        let allowance = || Arc::new(Semaphore::new(ALLOWANCE_BYTES));
        let (peers, clients) = (allowance(), allowance());
        let leaders = Arc::new(Leaders::new(shards.kernels()));
        let worker = Arc::default();
        (Self { shards, mail: mail.clone().into(), peers, clients, leaders, worker }, mail)
    }

    pub fn shard_count(&self) -> usize {
        self.mail.len()
    }

    pub(super) fn shared_worker(&self) -> &SharedWorker {
        &self.worker
    }

    /// Whence the last replies have come.
    pub fn leaders(&self) -> &Leaders {
        &self.leaders
    }

    /// Tells the node of an event that concerns one kernel.
    pub fn report(&self, kernel: KernelId, event: Event) {
        self.post(self.shards.of_kernel(kernel), Mail::Event(event));
    }

    /// The same, but only at the node's next round or at [`hurry`](Self::hurry).
    pub fn leave(&self, kernel: KernelId, event: Event) {
        let _ = self.mail[self.shards.of_kernel(kernel)].put(Mail::Event(event), Urgency::Later);
    }

    /// Has the node take what was left for it, perhaps on this thread.
    pub fn hurry(&self) {
        let is_urgent = self.mail.iter().filter(|mailbox| mailbox.hurry()).count() > 0;
        if is_urgent && !self.worker.serve_in_passing() {
            self.wake();
        }
    }

    /// The same, on its own threads.
    pub fn hurry_elsewhere(&self) {
        self.mail.iter().filter(|mailbox| mailbox.hurry()).for_each(|mailbox| mailbox.wake());
    }

    /// Tells it of one that concerns them all.
    pub fn announce(&self, event: impl Fn() -> Event) {
        (0..self.mail.len()).for_each(|shard| self.post(shard, Mail::Event(event())));
    }

    /// Tells it that these writes are synced. It may act on that on this thread.
    pub fn written(&self, writes: &[Write]) {
        for shard in 0..self.mail.len() {
            if let Some(last) =
                writes.iter().rfind(|write| self.shards.of_kernel(write.kernel) == shard)
            {
                let _ = self.mail[shard].put(Mail::Event(Event::Written(last.id)), Urgency::Later);
            }
        }
        self.hurry();
    }

    /// Passes on messages that took so many bytes on the wire.
    pub async fn deliver(&self, from: NodeId, messages: Vec<Message>, bytes: usize) {
        if self.distribute(from, messages, reserve(&self.peers, bytes).await) {
            self.serve_after_other_tasks().await;
        }
    }

    /// Passes on messages between this node's shards. Doors and stream windows bound those.
    pub fn relay(&self, me: NodeId, messages: Vec<Message>) {
        if self.distribute(me, messages, None) {
            self.wake();
        }
    }

    /// Starts operations. Each gets exactly one reply.
    pub async fn submit(&self, errands: Vec<Errand>, arrival: Arrival, outlet: Option<&Outlet>) {
        let submitted = Instant::now();
        let allowance = reserve(&self.clients, errands.iter().map(Errand::bytes).sum()).await;
        let sort = |errand: Errand, piles: &mut [Vec<_>]| {
            piles[self.shards.of_kernel(errand.kernel)].push(errand)
        };
        let is_urgent = self.deal(errands, sort, |list| {
            let errands = Errands { list, arrival, submitted, _allowance: allowance.clone() };
            Mail::Errands(errands, outlet.cloned())
        });
        if is_urgent {
            self.serve_after_other_tasks().await;
        }
    }

    /// Starts one operation of this node's own, and waits for its reply.
    pub async fn perform(
        &self,
        kernel: KernelId,
        operation: Operation,
        patience: Duration,
    ) -> Reply {
        self.perform_for(Arrival::now(), kernel, operation, patience).await
    }

    /// The same for a request that came earlier.
    pub async fn perform_for(
        &self,
        arrival: Arrival,
        kernel: KernelId,
        operation: Operation,
        patience: Duration,
    ) -> Reply {
        let (caller, reply) = oneshot::channel();
        let (operation, reply_to) = (Packed::new(operation), ReplyTo::Caller(caller));
        self.submit(vec![Errand { kernel, operation, patience, reply_to }], arrival, None).await;
        reply.await.expect("the node answers every operation")
    }

    /// Looks at the shard that has a kernel, between two of its rounds.
    pub async fn inspect<T: Send + 'static>(
        &self,
        kernel: KernelId,
        look: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        self.inspect_shard(self.shards.of_kernel(kernel), look).await
    }

    /// How each replica on this node is doing.
    pub async fn status(&self) -> Vec<ReplicaStatus> {
        let shards = (0..self.mail.len()).map(|shard| self.inspect_shard(shard, Node::status));
        let mut replicas = futures_util::future::join_all(shards).await.concat();
        replicas.sort_by_key(|replica| replica.kernel);
        replicas
    }

    /// The last batch that each replica on this node knows to be committed.
    pub async fn reaches(&self) -> Vec<(KernelId, crank_storage::Moment)> {
        let shards = (0..self.mail.len()).map(|shard| self.inspect_shard(shard, Node::reaches));
        futures_util::future::join_all(shards).await.concat()
    }

    /// Has every shard take a step of a clean stop, and returns once all have.
    pub async fn stop(&self, step: Stop) {
        self.announce(|| Event::Stop(step));
        for shard in 0..self.mail.len() {
            while !self.inspect_shard(shard, move |node| node.has_done(step)).await {
                tokio::time::sleep(STOP_POLL).await;
            }
        }
    }

    /// What the shards have counted, all together.
    pub async fn tally(&self) -> Tally {
        let mut all = Tally::default();
        for shard in 0..self.mail.len() {
            all.add(&self.inspect_shard(shard, |node| node.tally().clone()).await);
        }
        all
    }

    async fn inspect_shard<T: Send + 'static>(
        &self,
        shard: usize,
        look: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let (inspector, seen) = oneshot::channel();
        let look = Box::new(move |node: &Node| drop(inspector.send(look(node))));
        self.post(shard, Mail::Inspect(look, reserve(&self.clients, 0).await));
        seen.await.expect("the node's threads live as long as the process")
    }

    fn distribute(&self, from: NodeId, messages: Vec<Message>, allowance: Allowance) -> bool {
        let sort = |message: Message, piles: &mut [Vec<_>]| match self.shards.of_message(&message) {
            Some(shard) => piles[shard].push(message),
            None => piles.iter_mut().for_each(|pile| pile.push(message.clone())),
        };
        self.deal(messages, sort, |pile| Mail::Messages(from, pile, allowance.clone()))
    }

    /// Sorts things into a pile for each shard, and puts each pile in as one piece of mail. Says whether any is urgent.
    fn deal<T>(
        &self,
        things: Vec<T>,
        sort: impl Fn(T, &mut [Vec<T>]),
        wrap: impl Fn(Vec<T>) -> Mail,
    ) -> bool {
        if self.mail.len() == 1 {
            return self.put(0, wrap(things));
        }
        let share = things.len().div_ceil(self.mail.len());
        let mut piles: Vec<_> = self.mail.iter().map(|_| Vec::with_capacity(2 * share)).collect();
        things.into_iter().for_each(|thing| sort(thing, &mut piles));
        let piles = piles.into_iter().enumerate().filter(|(_, pile)| !pile.is_empty());
        piles.fold(false, |is_urgent, (shard, pile)| is_urgent | self.put(shard, wrap(pile)))
    }

    fn post(&self, shard: usize, mail: Mail) {
        if self.put(shard, mail) {
            self.mail[shard].wake();
        }
    }

    fn put(&self, shard: usize, mail: Mail) -> bool {
        let is_input = match &mail {
            Mail::Errands(..) => true,
            Mail::Messages(_, messages, _) => messages.iter().all(Message::is_input),
            _ => false,
        };
        self.mail[shard].put(mail, if is_input { Urgency::NextBeat } else { Urgency::Now })
    }

    /// Sees that urgent mail gets a round. If the node has little to do, that is on this thread, once the other sockets that
    /// are ready have been read.
    async fn serve_after_other_tasks(&self) {
        let waker = WakeOnDrop(self);
        // A thread that only blocks on this may have a low priority, or catch a panic of the node's.
        if self.worker.is_light() && tokio::task::try_id().is_some() {
            // Among several threads, a task that yields wakes another. Those read their sockets side by side anyway.
            if Handle::current().metrics().num_workers() == 1 {
                tokio::task::yield_now().await;
            }
            if self.worker.serve_in_passing() {
                std::mem::forget(waker);
            }
        }
    }

    fn wake(&self) {
        self.mail.iter().for_each(|mailbox| mailbox.wake());
    }
}

impl Drop for WakeOnDrop<'_> {
    fn drop(&mut self) {
        self.0.wake();
    }
}

impl Errand {
    /// Roughly how much memory it holds until it is answered.
    pub fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.operation.bytes()
    }
}

async fn reserve(allowance: &Arc<Semaphore>, bytes: usize) -> Allowance {
    let bytes = (OVERHEAD_BYTES + bytes).min(ALLOWANCE_BYTES) as u32;
    let permit = Arc::clone(allowance).acquire_many_owned(bytes).await;
    Some(Arc::new(permit.expect("allowances are never closed")))
}
