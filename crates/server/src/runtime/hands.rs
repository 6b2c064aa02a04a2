//! Those who carry out a node's effects.

use std::sync::Arc;

use crank_node::{Effect, Message, NodeId, Reply, Run, Ticket, Write};

use crate::cluster::inquiry::Inquirer;
use crate::indexer::Indexer;
use crate::metrics::Metrics;
use crate::outbound::Calls;
use crate::peer::{Channel, Peers};
use crate::runtime::archives::Archives;
use crate::runtime::inbox::Inbox;
use crate::runtime::log_writer::LogWriter;
use crate::runtime::runs::Runs;

pub struct Hands {
    pub me: NodeId,
    pub log: LogWriter,
    pub runs: Runs,
    pub archives: Archives,
    pub indexer: Arc<Indexer>,
    pub calls: Calls,
    pub inquirer: Arc<Inquirer>,
    pub peers: Arc<Peers>,
    /// For messages to the other shards.
    pub inbox: Inbox,
}

/// The effects of a round that cost a wake-up or a system call. They are carried out together at its end.
#[derive(Default)]
pub struct Chores {
    writes: Vec<Write>,
    runs: Vec<Run>,
    relayed: Vec<Message>,
    unflushed: Vec<(NodeId, Channel)>,
}

impl Chores {
    /// Carries an effect out, or keeps it for the end of the round. A reply is given back.
    pub fn take(
        &mut self,
        effect: Effect,
        hands: &Hands,
        metrics: &Metrics,
    ) -> Option<(Ticket, Reply)> {
        match effect {
            Effect::Reply(ticket, reply) => return Some((ticket, reply)),
            Effect::Write(write) => self.writes.push(write),
            Effect::Read(kernel, index) => hands.log.read(kernel, index),
            Effect::Run(run) => self.runs.push(run),
            Effect::Send(to, message) if to == hands.me => self.relayed.push(message),
            Effect::Send(to, message) => self.unflushed.push((to, hands.peers.send(to, message))),
            Effect::Archive(kernel, order) => hands.archives.order(kernel, order),
            Effect::Index(kernel, excerpt) => hands.indexer.add(kernel, excerpt),
            Effect::CallOut(call) => hands.calls.begin(*call),
            Effect::Inquire(kernel) => hands.inquirer.begin(kernel),
            Effect::HangUp(kernel) => hands.calls.hang_up(kernel),
            Effect::Remark(kernel, remark) => {
                metrics.remark(kernel, remark.name(), remark.level(), &remark);
            }
        }
        None
    }

    /// Ends the round. While runs are out, those that have waited long get more threads.
    pub fn carry_out(&mut self, hands: &Hands, metrics: &Metrics, has_runs_out: bool) {
        if !self.writes.is_empty() {
            hands.log.write(Vec::from_iter(self.writes.drain(..)));
        }
        if !self.relayed.is_empty() {
            hands.inbox.relay(hands.me, Vec::from_iter(self.relayed.drain(..)));
        }
        self.unflushed.sort_unstable();
        self.unflushed.dedup();
        for (to, channel) in self.unflushed.drain(..) {
            hands.peers.flush(to, channel);
        }
        metrics.runs.add(self.runs.len() as u64);
        if has_runs_out {
            hands.runs.submit(&mut self.runs);
        }
    }
}
