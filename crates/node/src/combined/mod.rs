//! Reads of split actors, which need an answer from every kernel.
//!
//! A view that answers [`Answer::NeedsBranches`](crank_kernel::Answer::NeedsBranches) is finished here, in a
//! *pass*: every branch is read, and when all have answered the home's view runs with their results. Each
//! step is a read that goes through the door. All but the last are linearizable. The last only has to see the home
//! no earlier than the branches did, so it needs no round of consensus of its own.
//!
//! Identical reads share a pass, but only one that begins after they have arrived. So each is as fresh as
//! if it were alone. Passes overlap, so that a reader does not wait for the slowest kernel twice.
//!
//! A read that has lately needed branches goes straight into a pass. The actor may have merged since, so a
//! pass also runs the plain view, beside the branches. If that has an answer, nobody waits for the branches.

mod pass;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{ActorId, BranchRead, Code, KernelId, Problem, Query};

use self::pass::{Combine, Pass, Progress};
use crate::context::Context;
use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::step::{Step, StepId};
use crate::{Effect, Freshness, Instant, Remark, Reply, Ticket};

/// The time between the starts of two passes for one read, for each branch. However many clients send that
/// read, it then costs 8,000 reads of branches a second. With 64 kernels, a reader waits up to 8 ms.
const SPACING_PER_BRANCH: Duration = Duration::from_micros(125);
/// The same for each pass that is running, if that is longer. So slow passes start further apart.
const SPACING_PER_PASS: Duration = Duration::from_millis(1);
/// The same for each byte of the last pass's results, if that is longer. The home's kernel runs nothing else
/// while it adds them up, so one read gives it about 60 MB a second at most.
const SPACING_PER_BYTE: Duration = Duration::from_nanos(16);
/// For one read. Passes that take up to about 130 ms never reach it.
const PASSES_MAX: u32 = 16;
/// Results that all passes together may hold.
const HELD_BYTES_MAX: usize = 128 << 20;
/// Reads that nobody waits for are remembered for this long, up to this many, if their argument is small.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
const REMEMBERED_MAX: usize = 1024;
const REMEMBERED_ARGUMENT_BYTES_MAX: usize = 1024;

/// All that makes two reads identical.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewRead {
    pub home: KernelId,
    pub actor: ActorId,
    pub view: String,
    pub principal: String,
    pub argument: Bytes,
}

/// A client that waits.
#[derive(Debug, Clone, Copy)]
pub struct Reader {
    pub ticket: Ticket,
    pub deadline: Instant,
}

/// A read for the door to make. It must get exactly one reply, by about the deadline.
pub struct StepRead {
    pub id: StepId,
    pub kernel: KernelId,
    pub query: Query,
    pub freshness: Freshness,
    pub deadline: Instant,
}

/// The combined reads of one door.
///
/// Invariant: a queue with readers is in `due`, unless it has [`PASSES_MAX`] passes running.
#[derive(Default)]
pub struct CombinedReads {
    queues: BTreeMap<Arc<ViewRead>, Queue>,
    due: BTreeSet<(Instant, Arc<ViewRead>)>,
    running: BTreeMap<u64, Running>,
    last_pass: u64,
    unsent: Vec<StepRead>,
    readers: usize,
    /// Steps without a reply, even of passes that have ended.
    steps: usize,
    held_bytes: usize,
}

/// Those who wait for the next pass of one read.
struct Queue {
    /// What the view last asked for. Nothing if it last answered without branches.
    wanted: Option<BranchRead>,
    readers: Vec<Reader>,
    passes: u32,
    /// The size of the results of the last pass that read all branches, or of a later one that had more.
    bytes: usize,
    next_start: Instant,
}

struct Running {
    read: Arc<ViewRead>,
    readers: Vec<Reader>,
    /// The last of the readers' deadlines.
    deadline: Instant,
    pass: Pass,
}

impl CombinedReads {
    /// How many clients wait.
    pub fn readers(&self) -> usize {
        self.readers
    }

    /// Takes a read that has just arrived, if the same read has lately needed branches.
    ///
    /// It takes none while the read's passes are stuck, since the plain view may have an answer.
    pub fn try_join(&mut self, read: &ViewRead, reader: Reader) -> bool {
        match self.queues.get_key_value(read) {
            Some((read, queue)) if queue.wanted.is_some() && queue.passes < PASSES_MAX => {
                self.readers += 1;
                self.enqueue(Arc::clone(read), None, [reader]);
                true
            }
            _ => false,
        }
    }

    /// Takes a read whose view has asked for branches.
    pub fn join(&mut self, read: ViewRead, wanted: BranchRead, reader: Reader) {
        self.readers += 1;
        self.enqueue(Arc::new(read), Some(wanted), [reader]);
    }

    /// A step has ended.
    pub fn hear(&mut self, cx: &mut Context, id: StepId, reply: Reply) {
        self.steps -= 1;
        let Some(running) = self.running.get_mut(&id.pass) else { return };
        let before = running.pass.bytes();
        let mut progress = running.pass.hear(running.read.home, id.step, reply);
        self.held_bytes += running.pass.bytes() - before;
        if self.held_bytes > HELD_BYTES_MAX && running.pass.bytes() > before {
            progress = Progress::End(overloaded());
        }
        match progress {
            Progress::Wait => {}
            Progress::Combine(combine) => {
                let queue = self.queues.get_mut(&running.read).expect("a pass keeps its queue");
                queue.bytes = running.pass.bytes();
                let freshness = combine.freshness;
                let (kernel, deadline) = (running.read.home, running.deadline);
                let (id, query) =
                    (StepId { step: Step::Combine, ..id }, running.read.with(combine));
                self.send(StepRead { id, kernel, query, freshness, deadline });
            }
            Progress::Again(wanted) => {
                if id.step == Step::Combine {
                    cx.remark(running.read.home, Remark::BranchesReadAgain);
                }
                let Running { read, readers, .. } = self.end(id.pass);
                self.enqueue(read, Some(wanted), readers);
            }
            Progress::Plain(reply) => {
                let Running { read, readers, .. } = self.end(id.pass);
                self.queues.get_mut(&read).expect("a pass keeps its queue").wanted = None;
                self.answer(cx, readers, &reply);
            }
            Progress::End(reply) => {
                let Running { readers, .. } = self.end(id.pass);
                self.answer(cx, readers, &reply);
            }
        }
    }

    /// Starts the passes that are due, and gives the reads that are to be made.
    pub fn poll(&mut self, cx: &mut Context) -> Vec<StepRead> {
        while self.deadline().is_some_and(|due| due <= cx.now.steady) {
            let (_, read) = self.due.pop_first().expect("one is due");
            self.start(cx, read);
        }
        std::mem::take(&mut self.unsent)
    }

    /// When the next pass is due.
    pub fn deadline(&self) -> Option<Instant> {
        self.due.first().map(|(due, _)| *due)
    }

    /// Answers the readers whose time is up, and forgets old reads.
    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now.steady;
        let queued = self.queues.values_mut().map(|queue| &mut queue.readers);
        let all = queued.chain(self.running.values_mut().map(|running| &mut running.readers));
        let late = all.flat_map(|readers| readers.extract_if(.., move |it| it.deadline <= now));
        let late: Vec<_> = late.collect();
        if !late.is_empty() {
            let detail = "the actor is split, and its branches were not read in time; retry later";
            self.answer(cx, late, &Reply::Refused(Problem::new(Code::Timeout, detail)));
        }
        let is_crowded = self.queues.len() > REMEMBERED_MAX;
        self.queues.retain(|read, queue| {
            let is_small = read.argument.len() <= REMEMBERED_ARGUMENT_BYTES_MAX;
            let is_recent = now < queue.next_start + REMEMBERED_FOR;
            queue.passes > 0 || !queue.readers.is_empty() || (is_small && is_recent && !is_crowded)
        });
    }

    fn enqueue(
        &mut self,
        read: Arc<ViewRead>,
        wanted: Option<BranchRead>,
        readers: impl IntoIterator<Item = Reader>,
    ) {
        let queue = self.queues.entry(Arc::clone(&read)).or_insert_with(|| Queue {
            wanted: None,
            readers: Vec::new(),
            passes: 0,
            bytes: 0,
            next_start: Instant::default(),
        });
        queue.wanted = wanted.or(queue.wanted.take());
        if queue.readers.is_empty() && queue.passes < PASSES_MAX {
            self.due.insert((queue.next_start, read));
        }
        queue.readers.extend(readers);
    }

    fn start(&mut self, cx: &mut Context, read: Arc<ViewRead>) {
        let Some(queue) = self.queues.get_mut(&read) else { return };
        let Some(deadline) = queue.readers.iter().map(|reader| reader.deadline).max() else {
            return;
        };
        let readers = std::mem::take(&mut queue.readers);
        // Steps take room at the door, and must leave most of it for calls.
        if self.steps > 0 && self.steps >= cx.config.limits.operations / 4 {
            return self.answer(cx, readers, &overloaded());
        }
        // If the actor has merged, the check is all that there is to do.
        let none = || BranchRead { branches: 0, view: String::new(), argument: Bytes::new() };
        let wanted = queue.wanted.clone().unwrap_or_else(none);
        queue.passes += 1;
        let spacing = (SPACING_PER_BRANCH * wanted.branches)
            .max(SPACING_PER_PASS * queue.passes)
            .max(SPACING_PER_BYTE * queue.bytes.min(BRANCH_RESULTS_BYTES_MAX) as u32);
        queue.next_start = cx.now.steady + spacing;
        cx.tally.passes += 1;
        self.last_pass += 1;

        let (pass, freshness) = (self.last_pass, Freshness::Linearizable);
        let step_read = |step, kernel, query| StepRead {
            id: StepId { pass, step },
            kernel,
            query,
            freshness,
            deadline,
        };
        self.send(step_read(Step::Check, read.home, ViewRead::clone(&read).into()));
        for number in 0..wanted.branches {
            let (view, argument) = (wanted.view.clone(), wanted.argument.clone());
            let query = Query::Branch { actor: read.actor.clone(), view, argument };
            self.send(step_read(Step::Branch(number), KernelId(number), query));
        }
        self.running.insert(pass, Running { read, readers, deadline, pass: Pass::new(wanted) });
    }

    fn send(&mut self, step: StepRead) {
        self.steps += 1;
        self.unsent.push(step);
    }

    fn end(&mut self, pass: u64) -> Running {
        let running = self.running.remove(&pass).expect("only a running pass ends");
        self.held_bytes -= running.pass.bytes();
        let queue = self.queues.get_mut(&running.read).expect("a pass keeps its queue");
        queue.passes -= 1;
        queue.bytes = queue.bytes.max(running.pass.bytes());
        if !queue.readers.is_empty() {
            self.due.insert((queue.next_start, Arc::clone(&running.read)));
        }
        running
    }

    fn answer(&mut self, cx: &mut Context, readers: Vec<Reader>, reply: &Reply) {
        self.readers -= readers.len();
        if matches!(reply, Reply::Combined(_)) {
            cx.tally.combined_reads += readers.len() as u64;
        }
        cx.effects.extend(readers.iter().map(|it| Effect::Reply(it.ticket, reply.clone())));
    }
}

impl ViewRead {
    /// Gives nothing if the query is not a client's view.
    pub fn new(home: KernelId, query: &Query) -> Option<Self> {
        let Query::View { principal, actor, view, argument } = query else { return None };
        let (actor, view, principal) = (actor.clone(), view.clone(), principal.clone());
        Some(Self { home, actor, view, principal, argument: argument.clone() })
    }

    fn with(&self, Combine { results, received, .. }: Combine) -> Query {
        let Self { actor, view, principal, argument, .. } = self.clone();
        Query::Combine { principal, actor, view, argument, branches: Box::new(results), received }
    }
}

impl From<ViewRead> for Query {
    fn from(ViewRead { actor, view, principal, argument, .. }: ViewRead) -> Self {
        Self::View { principal, actor, view, argument }
    }
}

fn overloaded() -> Reply {
    let detail = "this node has too many reads of split actors in progress; retry after a pause";
    Reply::Refused(Problem::new(Code::Overloaded, detail))
}
