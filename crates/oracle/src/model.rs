//! What programs do when they run one at a time, on one machine. A savepoint is a copy of everything.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use oracle_actors::{Job, Leg, Notes, Op, Program, SCAN_ROWS, Step, TOO_LATE, is_purse};

use crate::Population;

const AMOUNT_MAX: i128 = i64::MAX as i128;

/// All actors, and the messages and timers that wait for them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Model {
    cells: BTreeMap<String, Cell>,
    purses: BTreeMap<String, i128>,
    /// By sender and receiver. None is empty.
    lanes: BTreeMap<(String, String), VecDeque<Job>>,
    /// By path, how the messages have ended that were delivered within their own transactions, until they have a place in the order.
    early: BTreeMap<String, String>,
    /// By path, each with its cell.
    timers: BTreeMap<String, (String, Job)>,
    /// By an undo's path, what it has to take back at each purse, or nothing once it has been made.
    owed: BTreeMap<String, Option<BTreeMap<String, i128>>>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Cell {
    field: String,
    rows: BTreeMap<u8, String>,
    /// The path of the timer that was set last.
    timer: Option<String>,
    /// The time that was last read here.
    time_ms: u64,
}

/// How a program has ended, with its notes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Ending {
    Returned(String),
    Failed(String),
}

/// One transaction, as it runs on a copy of the model.
pub(crate) struct Run<'a> {
    pub model: Model,
    pub events: Vec<String>,
    pub refusals: Vec<Refusal>,
    /// The paths of the messages that its calls have passed in their lanes.
    pub passed: Vec<String>,
    /// The same for its own messages.
    pub overtaken: Vec<String>,
    /// The time that it has read.
    time_ms: Option<u64>,
    before: &'a Model,
    /// The real run's notes. A refusal that need not be true in the serial order is taken from these, and checked later.
    witness: &'a str,
    /// Whether any refusal may be such, since it is a workflow's, or may be for a workflow's hold. One at a deadline always is.
    trusts_refusals: bool,
}

/// A change that an escrow has refused.
#[derive(Debug, Clone)]
pub(crate) struct Refusal {
    pub path: String,
    pub purse: String,
    /// The change, together with those that its transaction had made to this purse before.
    pub total: i128,
    /// The change alone.
    pub change: i128,
}

enum Stop {
    Fail,
    RollBack,
    Forward(Ending),
}

impl Model {
    pub fn new(population: &Population) -> Self {
        let cell = |id: &String| (id.clone(), Cell { field: id.clone(), ..Cell::default() });
        let purses = population.purses.iter().map(|(id, amount)| (id.clone(), i128::from(*amount)));
        Self {
            cells: population.cells.iter().map(cell).collect(),
            purses: purses.collect(),
            ..Self::default()
        }
    }

    pub fn purses(&self) -> &BTreeMap<String, i128> {
        &self.purses
    }

    /// All values of fields and rows.
    pub fn values(&self) -> impl Iterator<Item = &String> {
        self.cells.values().flat_map(|cell| cell.rows.values().chain([&cell.field]))
    }

    /// The paths of all messages and timers that wait.
    pub fn waiting(&self) -> impl Iterator<Item = &String> {
        self.lanes
            .values()
            .flatten()
            .map(|job| &job.path)
            .chain(self.timers.keys())
            .chain(self.early.keys())
    }

    /// The timers that wait, by path, each with its cell.
    pub fn timers(&self) -> &BTreeMap<String, (String, Job)> {
        &self.timers
    }

    pub fn is_early(&self, path: &str) -> bool {
        self.early.contains_key(path)
    }

    /// The model without a message that was delivered within its own transaction, and how that has ended.
    pub fn take_early(&self, path: &str) -> Option<(Self, Ending)> {
        let (notes, mut rest) = (self.early.get(path)?.clone(), self.clone());
        rest.early.remove(path);
        Some((rest, Ending::Returned(notes)))
    }

    /// The model without this timer or message, and its cell and job. Nothing, unless it waits and may be delivered next.
    pub fn deliver(&self, path: &str) -> Option<(Self, String, Job)> {
        let place = |jobs: &VecDeque<Job>| {
            let place = jobs.iter().position(|job| job.path == path)?;
            jobs.range(..place).all(may_be_passed).then_some(place)
        };
        let lane = self.lanes.iter().find_map(|(lane, jobs)| Some((lane, place(jobs)?)));
        if lane.is_none() && !self.timers.contains_key(path) {
            return None;
        }
        let mut rest = self.clone();
        let (cell, job) = match lane {
            Some((lane, place)) => (lane.1.clone(), rest.lanes.get_mut(lane)?.remove(place)?),
            None => rest.timers.remove(path)?,
        };
        rest.lanes.retain(|_, jobs| !jobs.is_empty());
        Some((rest, cell, job))
    }
}

impl<'a> Run<'a> {
    pub fn new(before: &'a Model, witness: &'a str, trusts_refusals: bool) -> Self {
        let (events, refusals, passed, overtaken, time_ms) = Default::default();
        Self {
            model: before.clone(),
            events,
            refusals,
            passed,
            overtaken,
            time_ms,
            before,
            witness,
            trusts_refusals,
        }
    }

    /// Runs a step of a saga, and notes what this undo then owes. Gives nothing if that has been made already.
    pub fn undoable(&mut self, actor: &str, job: &Job, undo: &str) -> Option<Ending> {
        let mut owed = self.model.owed.get(undo).cloned().unwrap_or(Some(BTreeMap::new()))?;
        let ending = self.method(actor, job);
        if self.model.purses != self.before.purses {
            for (purse, amount) in &self.model.purses {
                *owed.entry(purse.clone()).or_default() += self.before.purses[purse] - amount;
            }
            self.model.owed.insert(undo.into(), Some(owed));
        }
        Some(ending)
    }

    /// Takes back all that an undo owes, or nothing.
    pub fn undo(&mut self, path: &str) -> Ending {
        let owed = self.model.owed.insert(path.into(), None).flatten().unwrap_or_default();
        match self.change(path, owed.iter().map(|(purse, sum)| (&**purse, *sum)).collect(), false) {
            None => Ending::Returned(String::new()),
            Some(_) => Ending::Failed(self.witness.into()),
        }
    }

    /// Runs a method, which leaves nothing if it fails or rolls back.
    pub fn method(&mut self, actor: &str, job: &Job) -> Ending {
        let savepoint = (self.model.clone(), self.events.clone());
        let program: Program = job.program.parse().expect("that is a program");
        let is_late = self.witness == TOO_LATE
            || self.witness.contains(&format!("{TOO_LATE} {}=failed", job.path));
        if is_late && may_be_late(&program) {
            return Ending::Failed(TOO_LATE.into());
        }
        let mut notes = Notes::new(job);
        let stop = program.steps(&job.path).find_map(|(path, step)| {
            let runs = !step.is_conditional || notes.is_odd();
            runs.then(|| self.step(actor, &mut notes, &path, step).err())?
        });
        let (ending, is_kept) = match stop {
            None => (Ending::Returned(notes.text().into()), true),
            Some(Stop::RollBack) => (Ending::Returned(notes.text().into()), false),
            Some(Stop::Fail) => (Ending::Failed(notes.text().into()), false),
            Some(Stop::Forward(ending @ Ending::Returned(_))) => (ending, true),
            Some(Stop::Forward(ending)) => (ending, false),
        };
        if !is_kept {
            (self.model, self.events) = savepoint;
        }
        ending
    }

    fn step(
        &mut self,
        actor: &str,
        notes: &mut Notes,
        path: &str,
        step: &Step,
    ) -> Result<(), Stop> {
        let (value, mut is_good) = (notes.value(path), true);
        match &step.op {
            Op::Get => notes.note(path, &self.cell(actor)?.field),
            Op::Set => notes.note(path, std::mem::replace(&mut self.cell(actor)?.field, value)),
            Op::Now => {
                notes.note(path, std::mem::replace(&mut self.cell(actor)?.field, value));
                let path = &format!("{path}t");
                let read = self.witnessed(path).parse().unwrap_or(0);
                let (time_ms, cell) = (*self.time_ms.get_or_insert(read), self.cell(actor)?);
                // One that goes back, or differs from the transaction's first, is thus not what the real run has noted.
                cell.time_ms = cell.time_ms.max(time_ms);
                notes.note(path, cell.time_ms);
            }
            Op::Exists => notes.note(path, is_purse(actor) || self.cell(actor).is_ok()),
            Op::Row(key) => notes.note_option(path, self.cell(actor)?.rows.get(key)),
            Op::Swap(key) => notes.note_option(path, self.cell(actor)?.rows.insert(*key, value)),
            Op::Insert(key) => _ = self.cell(actor)?.rows.insert(*key, value),
            Op::Remove(key) => _ = self.cell(actor)?.rows.remove(key),
            Op::Scan(key) => {
                let rows = self.cell(actor)?.rows.range(key..).take(SCAN_ROWS);
                notes.note_rows(path, rows.map(|(key, value)| (*key, value.clone())));
            }
            Op::Emit => self.events.push(value),
            Op::Carry => notes.carry(),
            Op::Fail | Op::Panic => return Err(Stop::Fail),
            Op::RollBack => return Err(Stop::RollBack),
            Op::Destroy => {
                self.model.cells.remove(actor).ok_or(Stop::Fail)?;
                self.model.timers.retain(|_, (cell, _)| cell != actor);
            }
            Op::Open(id) if let Some(failed) = self.deliver_sends(actor, &[id]) => {
                is_good = note_reply(notes, path, &failed);
            }
            Op::Open(id) => {
                is_good = self.cell(id).is_err();
                self.model
                    .cells
                    .entry(id.clone())
                    .or_insert(Cell { field: value, ..Cell::default() });
                if !is_good {
                    notes.note(path, "failed");
                }
            }
            Op::Call(..) => {
                let ending = self.call(actor, step, &notes.job(path, &step.body));
                is_good = note_reply(notes, path, &ending);
            }
            Op::Join | Op::Arms => {
                let joined = step.body.0.iter().filter(|_| step.op == Op::Join);
                // If that fails, each call delivers its own.
                self.deliver_sends(actor, &Vec::from_iter(joined.map(callee_of)));
                for (path, call) in step.body.steps(path) {
                    let job = notes.job(&path, &call.body);
                    let ending = self.call(actor, call, &job);
                    is_good &= note_reply(notes, &path, &ending) || call.is_caught;
                }
            }
            Op::Forward(_) => {
                let job = Job { notes: notes.text().into(), ..notes.job(path, &step.body) };
                return Err(Stop::Forward(self.call(actor, step, &job)));
            }
            Op::Send(id) => {
                let lane = self.model.lanes.entry((actor.into(), id.clone())).or_default();
                lane.push_back(notes.job(path, &step.body));
            }
            Op::Timer(_) => {
                self.cell(actor)?.timer = Some(path.into());
                self.model.timers.insert(path.into(), (actor.into(), notes.job(path, &step.body)));
            }
            Op::Cancel => {
                let timer = self.cell(actor)?.timer.take();
                notes.note_option(path, timer.map(|it| self.model.timers.remove(&it).is_some()));
            }
            Op::Add(amount, wait_ms) | Op::Hold(amount, wait_ms) => {
                let refusal = self.change(
                    path,
                    BTreeMap::from([(actor, i128::from(*amount))]),
                    wait_ms.is_some(),
                );
                is_good = refusal.is_none();
                notes.note(path, refusal.map_or("done", |(why, _)| why));
            }
            Op::Transfer(_, Some(_)) if self.witnessed(path) == "late" => {
                is_good = false;
                notes.note(path, "late");
            }
            Op::Transfer(legs, wait_ms) => {
                let refusal = self.change(path, net(legs), wait_ms.is_some());
                is_good = refusal.is_none();
                notes.note(path, refusal.map_or("done".into(), |(why, id)| format!("{why}:{id}")));
            }
            Op::Stage(..) | Op::Sleep(_) | Op::Draw | Op::Relay(_) | Op::Pass(_) => {
                unreachable!("only workflows and their forwarders can `{}`", step.op)
            }
        }
        if is_good || step.is_caught { Ok(()) } else { Err(Stop::Fail) }
    }

    fn call(&mut self, caller: &str, step: &Step, job: &Job) -> Ending {
        let id = callee_of(step);
        if let Some(failed) = self.deliver_sends(caller, &[id]) {
            return failed;
        }
        let lane = self.before.lanes.get(&(caller.into(), id.clone()));
        let ahead = lane.into_iter().flatten().filter(|job| !may_be_passed(job));
        self.passed.extend(ahead.map(|job| job.path.clone()));
        self.method(id, job)
    }

    /// Delivers what this transaction has sent from a caller to its callees, one message for each at a time. If any fails, none is delivered.
    fn deliver_sends(&mut self, caller: &str, callees: &[&String]) -> Option<Ending> {
        let (mut savepoint, mut seen) = (None, BTreeSet::new());
        let mut callees =
            Vec::from_iter(callees.iter().filter(|it| **it != caller && seen.insert(**it)));
        while !callees.is_empty() {
            let mut jobs = Vec::new();
            callees.retain(|id| {
                let lane = (caller.to_owned(), (**id).clone());
                let earlier = self.before.lanes.get(&lane).cloned().unwrap_or_default();
                if self.model.lanes.get(&lane).is_none_or(|it| it.len() == earlier.len()) {
                    return false;
                }
                savepoint.get_or_insert_with(|| (self.model.clone(), self.events.clone()));
                let ahead = earlier.into_iter().filter(|job| !may_be_passed(job));
                let own = self.before.lanes.get(&lane).map_or(0, VecDeque::len);
                self.overtaken.extend(ahead.map(|job| job.path));
                jobs.extend(
                    self.model.lanes.get_mut(&lane).and_then(|it| Some((lane.1, it.remove(own)?))),
                );
                self.model.lanes.retain(|_, jobs| !jobs.is_empty());
                true
            });
            for (id, job) in jobs {
                match self.method(&id, &job) {
                    Ending::Returned(notes) => _ = self.model.early.insert(job.path, notes),
                    failed => {
                        (self.model, self.events) = savepoint.expect("it was taken");
                        return Some(failed);
                    }
                }
            }
        }
        None
    }

    /// Makes all of the changes, or says why not and names the purse.
    fn change<'p>(
        &mut self,
        path: &str,
        changes: BTreeMap<&'p str, i128>,
        has_deadline: bool,
    ) -> Option<(&'static str, &'p str)> {
        let seen = self.witnessed(path);
        let was_refused = |why: &str, purse: &str| seen == why || seen == format!("{why}:{purse}");
        for (&purse, &change) in &changes {
            let why = reason(change);
            if change != 0 && was_refused(why, purse) {
                if !self.trusts_refusals && !has_deadline {
                    // A transfer may name any party that is short.
                    match self.fits(purse, change) {
                        true => continue,
                        false => return Some((why, purse)),
                    }
                }
                let total = self.model.purses[purse] - self.before.purses[purse] + change;
                self.refusals.push(Refusal {
                    path: path.into(),
                    purse: purse.into(),
                    total,
                    change,
                });
                return Some((why, purse));
            }
        }
        for (&purse, &change) in &changes {
            if !self.fits(purse, change) {
                return Some((reason(change), purse));
            }
        }
        for (purse, change) in changes {
            *self.model.purses.get_mut(purse).expect("the purse was opened") += change;
        }
        None
    }

    fn fits(&self, purse: &str, change: i128) -> bool {
        (0..=AMOUNT_MAX).contains(&(self.model.purses[purse] + change))
    }

    /// What the real run has noted at a step.
    fn witnessed(&self, path: &str) -> &'a str {
        let mut words = self.witness.split(' ');
        words.find_map(|word| word.strip_prefix(path)?.strip_prefix('=')).unwrap_or("")
    }

    fn cell(&mut self, id: &str) -> Result<&mut Cell, Stop> {
        self.model.cells.get_mut(id).ok_or(Stop::Fail)
    }
}

impl Ending {
    pub fn notes(&self) -> &str {
        let (Self::Returned(notes) | Self::Failed(notes)) = self;
        notes
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Returned(notes) => write!(out, "returned [{notes}]"),
            Self::Failed(notes) => write!(out, "failed [{notes}]"),
        }
    }
}

/// Each purse's sum of the legs.
pub(crate) fn net(legs: &[Leg]) -> BTreeMap<&str, i128> {
    let mut changes = BTreeMap::new();
    for Leg { from, to, amount } in legs {
        *changes.entry(&**from).or_default() -= i128::from(*amount);
        *changes.entry(&**to).or_default() += i128::from(*amount);
    }
    changes
}

/// A message that waits for funds lets the rest of its lane go on, since those may bring them.
fn may_be_passed(message: &Job) -> bool {
    may_wait(&message.program.parse().expect("that is a program"))
}

pub(crate) fn may_wait(program: &Program) -> bool {
    program.0.iter().any(|step| match step.op {
        Op::Add(_, wait_ms) | Op::Transfer(_, wait_ms) => wait_ms.is_some(),
        Op::Send(_) | Op::Timer(_) => false,
        _ => may_wait(&step.body),
    })
}

fn callee_of(step: &Step) -> &String {
    let (Op::Call(_, id) | Op::Forward(id)) = &step.op else { unreachable!("that is no call") };
    id
}

fn reason(change: i128) -> &'static str {
    if change < 0 { "short" } else { "overflow" }
}

/// Whether its handler, or one that it forwards to, takes funds with a deadline.
fn may_be_late(program: &Program) -> bool {
    program.0.iter().any(|step| match step.op {
        Op::Add(..0, Some(_)) | Op::Hold(..0, Some(_)) => true,
        Op::Forward(_) => may_be_late(&step.body),
        _ => false,
    })
}

/// Says whether the callee has returned.
fn note_reply(notes: &mut Notes, path: &str, ending: &Ending) -> bool {
    notes.append(ending.notes());
    if let Ending::Failed(_) = ending {
        notes.note(path, "failed");
    }
    matches!(ending, Ending::Returned(_))
}
