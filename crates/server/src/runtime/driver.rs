//! The thread that owns the node, or one shard of it.
//!
//! Each round takes in all the mail that has come, polls once, and hands out the effects. So the
//! busier the node, the more a round carries, and each round costs at most one wake-up of the log and
//! one system call for each peer. A busy node also rests a little between rounds, so that there are fewer.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crank_kernel::{Code, KernelId, Problem, Time};
use crank_node::{
    Config, Effect, Event, Instant, Node, NodeId, Now, Operation, Reply, SavedLog, Ticket,
};
use rustc_hash::FxHashMap;

use crate::cluster::inquiry::Inquirer;
use crate::indexer::Indexer;
use crate::metrics::Metrics;
use crate::outbound::Calls;
use crate::peer::{Channel, Peers};
use crate::runtime::archives::Archives;
use crate::runtime::inbox::{Allowance, Errand, Inbox, Mail, ReplyTo};
use crate::runtime::log_writer::LogWriter;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::outlets::{LineReply, Outlets};
use crate::runtime::pool::PATIENCE;
use crate::runtime::runs::Runs;
use crate::runtime::usage::UsageMeter;

/// Clients can send far more than a node can take. The rest waits, so that peers, the log and the kernels are still heard.
const ERRANDS_PER_ROUND: usize = 1024;
/// The node bounds how many operations are in progress. This bounds their size.
const OPERATION_BYTES_MAX: usize = 128 << 20;
const _: () = assert!(2 * crank_node::sizes::INPUT_BYTES_MAX <= OPERATION_BYTES_MAX);

/// All shards count their time from this moment, so that their beats fall together.
static STARTED: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

/// Those who carry out the node's effects.
pub struct Hands {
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

/// The node and its loop.
pub struct Driver {
    node: Node,
    me: NodeId,
    hands: Arc<Hands>,
    metrics: Arc<Metrics>,
    /// Clients' operations that have yet to begin, with when they came.
    errands: VecDeque<(Vec<Errand>, std::time::Instant, Allowance)>,
    /// The operations in progress. Tickets are ours, so no client can choose their hashes.
    waiting: FxHashMap<Ticket, Waiting>,
    waiting_bytes: usize,
    next_ticket: u64,
    outlets: Outlets,
    /// The runs that were handed out and have not come back.
    runs_out: usize,
    /// Empty between rounds, and kept for their capacity.
    unflushed: Vec<(NodeId, Channel)>,
    replies: Vec<(Ticket, Reply)>,
}

struct Waiting {
    kernel: KernelId,
    reply_to: ReplyTo,
    bytes: usize,
    is_read: bool,
}

impl Driver {
    /// Starts the node on a thread of its own.
    pub fn start(
        config: Config,
        logs: BTreeMap<KernelId, SavedLog>,
        mail: Arc<Mailbox<Mail>>,
        hands: Arc<Hands>,
        metrics: Arc<Metrics>,
    ) -> io::Result<()> {
        let live = move || {
            let driver = Self {
                me: config.me,
                node: Node::new(config, logs, now()),
                hands,
                metrics,
                errands: VecDeque::new(),
                waiting: FxHashMap::default(),
                waiting_bytes: 0,
                next_ticket: 0,
                outlets: Outlets::default(),
                runs_out: 0,
                unflushed: Vec::new(),
                replies: Vec::new(),
            };
            driver.run(&mail)
        };
        std::thread::Builder::new().name("node".to_owned()).spawn(live).map(drop)
    }

    fn run(mut self, mail: &Mailbox<Mail>) {
        let (mut letters, mut effects) = (VecDeque::new(), Vec::new());
        let mut meter = UsageMeter::new();
        loop {
            let sleep = self.node.deadline() - Instant(STARTED.elapsed());
            let sleep = if self.runs_out > 0 { sleep.min(PATIENCE) } else { sleep };
            let sleep = if self.errands.is_empty() { sleep } else { Duration::ZERO };
            let due = Instant(STARTED.elapsed()) + sleep;
            mail.take(sleep, self.node.awaits_beat(), &mut letters);
            let now = now();
            meter.note_wake(now.steady - due);
            if let Some(usage) = meter.read(*STARTED + now.steady.0) {
                static TRIALS: std::sync::LazyLock<Vec<u32>> = std::sync::LazyLock::new(|| {
                    std::env::var("CRANK_TRIALS")
                        .unwrap_or_default()
                        .split(',')
                        .filter_map(|it| it.parse().ok())
                        .collect()
                });
                if let Some(turn) = (now.wall.0 as usize / 3_000).checked_rem(TRIALS.len()) {
                    self.node.set_trial(TRIALS[turn]);
                }
                self.node.handle(now, Event::Usage(usage));
                self.metrics.is_contended.store(self.node.is_contended(), Relaxed);
            }
            letters.drain(..).for_each(|letter| self.open(now, letter));
            self.begin_errands(now, ERRANDS_PER_ROUND);
            self.node.poll(now, &mut effects);
            self.carry_out(&mut effects);
            self.metrics.rounds.add(1);
            if self.errands.is_empty() {
                // Nobody has to wake a thread that sleeps so, and one round then serves all that has come.
                std::thread::sleep(self.node.rests_until() - Instant(STARTED.elapsed()));
            }
        }
    }

    fn open(&mut self, now: Now, letter: Mail) {
        match letter {
            Mail::Event(event) => {
                // Their tokens were checked before the revocation, and the door must not say otherwise.
                if matches!(event, Event::Revoked(_)) {
                    self.begin_errands(now, usize::MAX);
                }
                self.runs_out -= usize::from(matches!(event, Event::Ran(_)));
                self.node.handle(now, event);
            }
            Mail::Messages(from, messages, _allowance) => {
                for message in messages {
                    self.node.handle(now, Event::Message(from, message));
                }
            }
            Mail::Errands(errands, outlet, came, allowance) => {
                outlet.into_iter().for_each(|outlet| self.outlets.owe(outlet, errands.len()));
                self.errands.push_back((errands, came, allowance))
            }
            Mail::Inspect(look, _allowance) => {
                self.node.set_time(now);
                look(&self.node)
            }
        }
    }

    /// Stops once it has begun about so many.
    fn begin_errands(&mut self, now: Now, mut most: usize) {
        while let Some((errands, came, _allowance)) = self.errands.pop_front_if(|_| most > 0) {
            let waited = (*STARTED + now.steady.0).saturating_duration_since(came);
            self.metrics.door.count(waited, errands.len() as u64);
            most = most.saturating_sub(errands.len());
            errands.into_iter().for_each(|errand| self.begin(now, errand));
        }
    }

    fn begin(&mut self, now: Now, errand: Errand) {
        let bytes = errand.bytes();
        let Errand { kernel, operation, arrival, patience, reply_to } = errand;
        if self.waiting_bytes + bytes > OPERATION_BYTES_MAX {
            let detail = "this node has too many requests in progress; try again shortly";
            let refusal = Reply::Refused(Problem::new(Code::Overloaded, detail));
            return self.reply(reply_to, kernel, refusal);
        }
        let ticket = Ticket(self.next_ticket);
        self.next_ticket += 1;
        self.waiting_bytes += bytes;
        let operation = operation.unpack();
        let is_read = matches!(operation, Operation::Read(..));
        self.waiting.insert(ticket, Waiting { kernel, reply_to, bytes, is_read });
        let age = arrival.age();
        self.node.handle(now, Event::Client { ticket, kernel, operation, age, patience });
    }

    fn end(&mut self, ticket: Ticket, reply: Reply) {
        let waiting = self.waiting.remove(&ticket).expect("an operation has exactly one reply");
        self.waiting_bytes -= waiting.bytes;
        let elsewhere = self.node.leader(waiting.kernel).filter(|&leader| leader != self.me);
        self.hands.inbox.leaders().note(waiting.kernel, elsewhere);
        let reply = match reply {
            // Whatever became of a read, it had no effect.
            Reply::Unknown(problem) if waiting.is_read => Reply::Refused(problem),
            reply => reply,
        };
        self.reply(waiting.reply_to, waiting.kernel, reply);
    }

    fn reply(&mut self, to: ReplyTo, kernel: KernelId, reply: Reply) {
        match to {
            ReplyTo::Caller(caller) => drop(caller.send(reply)),
            ReplyTo::Line(outlet, line) => {
                self.outlets.add(outlet, LineReply { line, kernel, reply })
            }
        }
    }

    /// What takes longest is set going first: the sync, the network, the kernels, and replies last.
    fn carry_out(&mut self, effects: &mut Vec<Effect>) {
        let (mut writes, mut runs, mut relayed) = (Vec::new(), Vec::new(), Vec::new());
        for effect in effects.drain(..) {
            match effect {
                Effect::Write(write) => writes.push(write),
                Effect::Read(kernel, index) => self.hands.log.read(kernel, index),
                Effect::Run(run) => runs.push(run),
                Effect::Send(to, message) if to == self.me => relayed.push(message),
                Effect::Send(to, message) => {
                    self.unflushed.push((to, self.hands.peers.send(to, message)));
                }
                Effect::Reply(ticket, reply) => self.replies.push((ticket, reply)),
                Effect::Archive(kernel, order) => self.hands.archives.order(kernel, order),
                Effect::Index(kernel, excerpt) => self.hands.indexer.add(kernel, excerpt),
                Effect::CallOut(call) => self.hands.calls.begin(*call),
                Effect::Inquire(kernel) => self.hands.inquirer.begin(kernel),
                Effect::HangUp(kernel) => self.hands.calls.hang_up(kernel),
                Effect::Remark(kernel, remark) => {
                    self.metrics.remark(kernel, remark.name(), remark.level(), &remark);
                }
            }
        }
        if !writes.is_empty() {
            self.hands.log.write(writes);
        }
        if !relayed.is_empty() {
            self.hands.inbox.relay(self.me, relayed);
        }
        self.unflushed.sort_unstable();
        self.unflushed.dedup();
        for (to, channel) in self.unflushed.drain(..) {
            self.hands.peers.flush(to, channel);
        }
        self.runs_out += runs.len();
        self.metrics.runs.add(runs.len() as u64);
        if self.runs_out > 0 {
            self.hands.runs.submit(runs);
        }
        let mut replies = std::mem::take(&mut self.replies);
        replies.drain(..).for_each(|(ticket, reply)| self.end(ticket, reply));
        self.replies = replies;
        self.outlets.flush();
    }
}

fn now() -> Now {
    let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Now { steady: Instant(STARTED.elapsed()), wall: Time(wall.as_millis() as u64) }
}
