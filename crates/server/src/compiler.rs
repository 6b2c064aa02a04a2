//! Compiling a module on every node before any log has it.
//!
//! A kernel compiles what it installs, in the batch, and every replica on that thread waits meanwhile. But
//! all of a node's replicas share one cache of modules, so a deploy fills that first. This decides nothing:
//! a node that misses it is only slow for a moment.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::Sandbox;
use crank_node::NodeId;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use tokio::sync::Mutex;

use crate::cluster::desk::Question;
use crate::peer::Peers;
use crate::timeouts::compiler::HANDOVER;

/// Compiles one module at a time, off every thread that anything waits for.
pub struct Compiler {
    sandbox: Sandbox,
    at_work: Arc<Mutex<()>>,
}

impl Compiler {
    pub fn new(sandbox: Sandbox) -> Self {
        Self { sandbox, at_work: Arc::default() }
    }

    /// Returns once it has begun.
    pub async fn begin(&self, module: Bytes) {
        let (turn, sandbox) = (Arc::clone(&self.at_work).lock_owned().await, self.sandbox.clone());
        // If it is refused, the kernels will say why.
        tokio::task::spawn_blocking(move || drop((sandbox.load(&module), turn)));
    }

    pub async fn finish(&self) {
        drop(self.at_work.lock().await);
    }
}

/// Hands a module to so many nodes at a time, and then waits for all that took it.
pub async fn compile_on(
    peers: &Arc<Peers>,
    nodes: Vec<NodeId>,
    (module, at_once): (&Bytes, usize),
    patience: Duration,
) {
    let hand = |node| async move {
        peers.ask(node, Question::Compile(module.clone()), HANDOVER).await.map(|_| node)
    };
    let took: Vec<_> =
        stream::iter(nodes).map(hand).buffer_unordered(at_once.max(1)).collect().await;
    let wait = |node| peers.ask(node, Question::FinishCompiling, patience);
    join_all(took.into_iter().flatten().map(wait)).await;
}
