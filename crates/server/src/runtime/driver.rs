//! One shard of the node, with its mail and the operations that it has yet to answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crank_kernel::{Code, KernelId, Problem, Time};
use crank_node::{
    Config, Effect, Event, Instant, Node, Now, Operation, Reply, SavedLog, Ticket, Usage,
};
use slab::Slab;

use crate::metrics::Metrics;
use crate::runtime::bell::Bell;
use crate::runtime::hands::{Chores, Hands};
use crate::runtime::inbox::{Errand, Errands, Mail, ReplyTo};
use crate::runtime::mailbox::Mailbox;
use crate::runtime::outlets::{LineReply, Outlets};

/// Clients can send far more than a node can take. The rest waits, so that peers, the log and the kernels are still heard.
const ERRANDS_PER_ROUND: usize = 1024;
/// The node bounds how many operations are in progress. This bounds their size.
const OPERATION_BYTES_MAX: usize = 128 << 20;
const _: () = assert!(2 * crank_node::sizes::INPUT_BYTES_MAX <= OPERATION_BYTES_MAX);

/// All shards count their time from this moment, so that their beats fall together.
static STARTED: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

/// Any thread may drive it, in [rounds](super::worker).
pub struct Driver {
    node: Node,
    mail: Arc<Mailbox<Mail>>,
    metrics: Arc<Metrics>,
    /// When it needs a round if no mail comes, and whether that is for a beat.
    due: Instant,
    awaits_beat: bool,
    /// Clients' operations that have yet to begin.
    errands: VecDeque<Errands>,
    /// The operations in progress, by ticket.
    waiting: Slab<Waiting>,
    waiting_bytes: usize,
    outlets: Outlets,
    /// The runs that were handed out and have not come back.
    runs_out: usize,
    /// Empty between rounds, and kept for their capacity.
    letters: VecDeque<Mail>,
    effects: Vec<Effect>,
    replies: Vec<(Ticket, Reply)>,
}

struct Waiting {
    kernel: KernelId,
    reply_to: ReplyTo,
    bytes: usize,
    is_read: bool,
}

impl Driver {
    pub fn new(
        config: Config,
        logs: BTreeMap<KernelId, SavedLog>,
        mail: Arc<Mailbox<Mail>>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            node: Node::new(config, logs, Self::now()),
            mail,
            metrics,
            due: Instant::default(),
            awaits_beat: false,
            errands: VecDeque::new(),
            waiting: Slab::new(),
            waiting_bytes: 0,
            outlets: Outlets::default(),
            runs_out: 0,
            letters: VecDeque::new(),
            effects: Vec::new(),
            replies: Vec::new(),
        }
    }

    pub fn now() -> Now {
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Now { steady: Instant(STARTED.elapsed()), wall: Time(wall.as_millis() as u64) }
    }

    /// From now on its mail rings this bell.
    pub(super) fn receive_at(&self, bell: &Arc<Bell>) {
        self.mail.receive_at(bell);
    }

    /// When it needs a round, if no mail calls for one before.
    pub fn due(&self) -> std::time::Instant {
        *STARTED + self.due.0
    }

    /// Whether its mail can wait until then.
    pub fn may_sleep(&self) -> bool {
        self.mail.can_wait(self.awaits_beat)
    }

    pub fn rests_until(&self) -> std::time::Instant {
        *STARTED + self.node.rests_until().0
    }

    pub fn runs_out(&self) -> usize {
        self.runs_out
    }

    /// Takes in its mail and polls the node, unless there is no cause to.
    pub fn poll(&mut self, now: Now, usage: Option<Usage>, hands: &Hands, chores: &mut Chores) {
        self.mail.take_now(&mut self.letters);
        if self.letters.is_empty() && usage.is_none() && now.steady < self.due {
            return;
        }
        if let Some(usage) = usage {
            self.node.handle(now, Event::Usage(usage));
            self.metrics.is_contended.store(self.node.is_contended(), Relaxed);
        }
        while let Some(letter) = self.letters.pop_front() {
            self.open(now, letter);
        }
        let mut runs = Vec::from_iter(self.node.take_runs());
        if !runs.is_empty() {
            self.runs_out += runs.len();
            self.metrics.runs.add(runs.len() as u64);
            hands.runs.submit(&mut runs);
        }
        self.begin_errands(now, ERRANDS_PER_ROUND);
        self.node.poll(now, &mut self.effects);
        for effect in self.effects.drain(..) {
            self.runs_out += usize::from(matches!(effect, Effect::Run(_)));
            self.replies.extend(chores.take(effect, hands, &self.metrics));
        }
        self.awaits_beat = self.node.awaits_beat();
        self.due = if self.errands.is_empty() { self.node.deadline() } else { now.steady };
    }

    /// Gathers the replies of the last poll for their streams.
    pub fn sort_replies(&mut self, hands: &Hands) {
        let mut replies = std::mem::take(&mut self.replies);
        replies.drain(..).for_each(|(ticket, reply)| self.end(ticket, reply, hands));
        self.replies = replies;
    }

    pub fn send_replies(&mut self) {
        self.outlets.flush();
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
            Mail::Errands(errands, outlet) => {
                outlet.into_iter().for_each(|outlet| self.outlets.owe(outlet, errands.list.len()));
                self.errands.push_back(errands)
            }
            Mail::Inspect(look, _allowance) => {
                self.node.set_time(now);
                look(&self.node)
            }
        }
    }

    /// Stops once it has begun about so many.
    fn begin_errands(&mut self, now: Now, mut most: usize) {
        while let Some(errands) = self.errands.pop_front_if(|_| most > 0) {
            let waited = (*STARTED + now.steady.0).saturating_duration_since(errands.submitted);
            self.metrics.door.count(waited, errands.list.len() as u64);
            most = most.saturating_sub(errands.list.len());
            let age = errands.arrival.age();
            errands.list.into_iter().for_each(|errand| self.begin(now, errand, age));
        }
    }

    fn begin(&mut self, now: Now, errand: Errand, age: Duration) {
        let bytes = errand.bytes();
        let Errand { kernel, operation, patience, reply_to } = errand;
        if self.waiting_bytes + bytes > OPERATION_BYTES_MAX {
            let detail = "this node has too many requests in progress; try again shortly";
            let refusal = Reply::Refused(Problem::new(Code::Overloaded, detail));
            return self.reply(reply_to, kernel, refusal);
        }
        self.waiting_bytes += bytes;
        let operation = operation.unpack();
        let is_read = matches!(operation, Operation::Read(..));
        let ticket =
            Ticket(self.waiting.insert(Waiting { kernel, reply_to, bytes, is_read }) as u64);
        self.node.handle(now, Event::Client { ticket, kernel, operation, age, patience });
    }

    fn end(&mut self, ticket: Ticket, reply: Reply, hands: &Hands) {
        let waiting = self.waiting.try_remove(ticket.0 as usize).expect("it has exactly one reply");
        self.waiting_bytes -= waiting.bytes;
        let elsewhere = self.node.leader(waiting.kernel).filter(|&leader| leader != hands.me);
        hands.inbox.leaders().note(waiting.kernel, elsewhere);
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
}
