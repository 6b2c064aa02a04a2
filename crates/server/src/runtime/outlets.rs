//! The way from a node's thread back to the `/v1/batch` streams.
//!
//! A stream gets all of a round's replies at once. Sent one by one, the first would wake it, and it would then race the node
//! for the rest: each would pass between their caches alone, and the client would get them in many small packets.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crank_kernel::KernelId;
use crank_node::Reply;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Where a stream takes its replies. Its window bounds them.
#[derive(Clone)]
pub struct Outlet {
    id: OutletId,
    sender: UnboundedSender<Vec<LineReply>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct OutletId(u64);

/// What a stream must know of a line when its reply comes.
pub struct LineTag {
    pub index: u64,
    /// When the line was read.
    pub came: tokio::time::Instant,
    pub type_hash: u64,
}

/// The reply to one line of a stream.
pub struct LineReply {
    pub line: LineTag,
    pub kernel: KernelId,
    pub reply: Reply,
}

/// The outlets that one thread owes replies.
#[derive(Default)]
pub struct Outlets {
    open: FxHashMap<OutletId, Open>,
    /// Those with replies that are ready.
    unflushed: Vec<OutletId>,
}

struct Open {
    outlet: Outlet,
    owed: usize,
    ready: Vec<LineReply>,
}

impl Outlet {
    pub fn new() -> (Self, UnboundedReceiver<Vec<LineReply>>) {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let (sender, replies) = unbounded_channel();
        (Self { id: OutletId(COUNT.fetch_add(1, Relaxed)), sender }, replies)
    }

    /// Answers a line that has not reached the node's threads.
    pub fn send(&self, reply: LineReply) {
        let _ = self.sender.send(vec![reply]);
    }

    pub fn id(&self) -> OutletId {
        self.id
    }
}

impl Outlets {
    /// Notes that so many more replies will be added for an outlet.
    pub fn owe(&mut self, outlet: Outlet, replies: usize) {
        let entry = self.open.entry(outlet.id);
        entry.or_insert(Open { outlet, owed: 0, ready: Vec::new() }).owed += replies;
    }

    pub fn add(&mut self, id: OutletId, reply: LineReply) {
        let open = self.open.get_mut(&id).expect("a reply is owed before it is added");
        if open.ready.is_empty() {
            open.ready.reserve(open.owed.min(32));
            self.unflushed.push(id);
        }
        open.ready.push(reply);
        open.owed -= 1;
    }

    /// Sends what was added, except to streams that have ended.
    pub fn flush(&mut self) {
        for id in self.unflushed.drain(..) {
            let open = self.open.get_mut(&id).expect("it has replies");
            let _ = open.outlet.sender.send(std::mem::take(&mut open.ready));
            if open.owed == 0 {
                self.open.remove(&id);
            }
        }
    }
}

#[test]
fn a_stream_gets_a_rounds_replies_together_and_is_forgotten_after_its_last() {
    let ((outlet, mut replies), mut outlets) = (Outlet::new(), Outlets::default());
    outlets.owe(outlet.clone(), 3);
    for round in [vec![0, 1], vec![2]] {
        for &index in &round {
            let line = LineTag { index, came: tokio::time::Instant::now(), type_hash: 0 };
            let reply = Reply::Done(Default::default());
            outlets.add(outlet.id(), LineReply { line, kernel: KernelId(0), reply });
        }
        assert!(replies.is_empty());
        outlets.flush();
        assert!(replies.try_recv().unwrap().iter().map(|it| it.line.index).eq(round));
    }
    assert!(outlets.open.is_empty());
}
