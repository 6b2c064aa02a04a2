//! Draws actors and programs. Few actors, rows and funds make most transactions meet.

use std::collections::BTreeMap;

use crank_kernel::ActorId;
use fastrand::Rng;
use oracle_actors::{Leg, Method, Op, Program, SCAN_ROWS, Step, is_purse};
use serde_json::{Value, json};

use crate::request::actor_id;
use crate::{Feature, Features, Kind, Request};

/// The keys of rows are below this.
const KEYS: u8 = 4;
/// How deeply calls nest.
const DEPTH_MAX: u8 = 4;
/// The longest timer, timeout and wait for funds.
pub(crate) const WAIT_MS_MAX: u64 = 256;

/// The actors that exist when a history begins. Each cell's field is its own id.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Population {
    /// The ids of the cells.
    pub cells: Vec<String>,
    /// Those of the purses, with their amounts.
    pub purses: BTreeMap<String, u64>,
}

/// A stream of requests.
pub struct Generator {
    random: Rng,
    features: Features,
    population: Population,
    drawn: u64,
    /// How many more calls and messages the request that is being drawn may have.
    calls_left: u8,
}

/// Where a program runs, which limits its steps.
#[derive(Clone, Copy)]
struct Place<'a> {
    actor: &'a str,
    method: Method,
    depth: u8,
    /// Whether it may end in a forward or a roll-back. A message's notes would be lost.
    may_leave: bool,
}

impl Population {
    /// The calls of `open` that make it.
    pub fn openings(&self) -> impl Iterator<Item = (ActorId, Value)> {
        let cells = self.cells.iter().map(|id| (actor_id(id), json!(id)));
        cells.chain(self.purses.iter().map(|(id, amount)| (actor_id(id), json!(amount))))
    }

    /// Reads that together show all of its state.
    pub(crate) fn final_reads(&self) -> impl Iterator<Item = Request> {
        let scans = (0..KEYS).step_by(SCAN_ROWS).map(Op::Scan);
        let steps = [Op::Exists, Op::Get].into_iter().chain(scans);
        let everything = Program(steps.map(|op| Step::new(op, Program::default())).collect());
        let cells = self.cells.iter().map(move |id| (id, Kind::Look, everything.clone()));
        let purses = self.purses.keys().map(|id| (id, Kind::Books, Program::default()));
        cells.chain(purses).map(|(id, kind, program)| Request {
            path: format!("final-{id}"),
            kind,
            actor: id.clone(),
            program,
        })
    }
}

impl Generator {
    /// Each seed uses only some of the allowed features, so that those meet more often.
    pub fn new(seed: u64, allowed: &Features) -> Self {
        let mut random = Rng::with_seed(seed);
        let odds = [0.3, 0.5, 0.8][random.usize(..3)];
        let mut features = Feature::all();
        features.retain(|feature| random.f64() < odds && allowed.contains(feature));

        // Ids decide where actors live.
        let mut population = Population::default();
        let first = random.u8(..20);
        population.cells.extend((first..first + random.u8(2..=5)).map(|it| format!("c{it}")));
        if features.contains(&Feature::Escrows) || features.contains(&Feature::Transfers) {
            for number in first..first + random.u8(1..=3) {
                let most = [3, 12, 60, 100_000][random.usize(..4)];
                let mut amount = random.u64(..=most);
                if features.contains(&Feature::Overflows) && random.u8(..3) == 0 {
                    amount = i64::MAX.unsigned_abs() - amount;
                }
                population.purses.insert(format!("p{number}"), amount);
            }
        }
        Self { random, features, population, drawn: 0, calls_left: 0 }
    }

    /// The features that this seed uses.
    pub fn features(&self) -> &Features {
        &self.features
    }

    /// The actors that its requests need.
    pub fn population(&self) -> &Population {
        &self.population
    }

    /// The next request.
    pub fn request(&mut self) -> Request {
        self.drawn += 1;
        let mut draws = std::iter::repeat_with(|| self.any_request());
        draws.find(|it| can_be_judged(&it.program)).expect("the draws never end")
    }

    fn any_request(&mut self) -> Request {
        self.calls_left = self.random.u8(1..=6);
        let actor = if self.has_purses() && self.one_in(4) { self.purse() } else { self.cell() };
        let place = |method, may_leave| Place { actor: &actor, method, depth: 0, may_leave };
        let (kind, program) = if self.draws(Feature::Reads, 4) {
            match is_purse(&actor) {
                true => (Kind::Books, Program::default()),
                false => (Kind::Look, self.program(place(Method::View, false))),
            }
        } else if is_purse(&actor) && self.draws(Feature::Splits, 2) {
            (if self.one_in(3) { Kind::Merge } else { Kind::Split }, Program::default())
        } else if !is_purse(&actor) && self.draws(Feature::Plain, 5) {
            (Kind::Plain, self.program(place(Method::Plain, true)))
        } else if self.hosts_sagas(&actor) && self.one_in(2) {
            (Kind::Saga, self.saga())
        } else if self.hosts_workflows(&actor) && self.draws(Feature::Workflows, 3) {
            (Kind::Flow, Program((0..self.random.u8(1..=3)).map(|_| self.stage()).collect()))
        } else {
            (Kind::Run, self.program(place(Method::Transaction, true)))
        };
        Request { path: format!("r{}", self.drawn), kind, actor, program }
    }

    fn saga(&mut self) -> Program {
        let mut steps = Vec::new();
        for _ in 0..self.random.u8(1..=3) {
            steps.push(match self.draws(Feature::Joins, 2) {
                true => {
                    let arms = (0..self.random.u8(2..=3)).map(|_| self.movement()).collect();
                    Step::new(Op::Arms, Program(arms))
                }
                false => self.movement(),
            });
        }
        steps.extend(self.one_in(2).then(|| Step::new(Op::Fail, Program::default())));
        Program(steps)
    }

    /// One step of a saga, which is made whole or not at all: its own transfer, a workflow at a purse, or a transaction there.
    fn movement(&mut self) -> Step {
        let bare = |op| Step::new(op, Program::default());
        let (op, body) = match self.random.u8(..5) {
            0 | 1 => (self.transfer(), Vec::new()),
            2 | 3 => {
                let (change, wait_ms) = (self.change(), self.wait(Feature::Waits));
                let op = [Op::Add, Op::Hold][self.random.usize(..2)](change, wait_ms);
                (Op::Call(Method::Workflow, self.purse()), vec![bare(op)])
            }
            _ => {
                let add = bare(Op::Add(self.change(), self.wait(Feature::Waits)));
                let transfer = self.one_in(2).then(|| bare(self.transfer()));
                (
                    Op::Call(Method::Nearest, self.purse()),
                    [add].into_iter().chain(transfer).collect(),
                )
            }
        };
        Step { is_caught: true, ..Step::new(op, Program(body)) }
    }

    fn transfer(&mut self) -> Op {
        let legs = (0..self.random.u8(1..=3)).map(|_| self.leg()).collect();
        Op::Transfer(legs, self.wait(Feature::Waits))
    }

    fn change(&mut self) -> i64 {
        self.amount().cast_signed() * if self.one_in(2) { 1 } else { -1 }
    }

    fn stage(&mut self) -> Step {
        if self.one_in(3) {
            let op = if self.draws(Feature::Rows, 2) { Op::Swap(self.key()) } else { Op::Set };
            return Step::new(op, Program::default());
        }
        let (cell, timeout_ms) = (self.cell(), self.wait(Feature::Timeouts));
        let place = Place { actor: &cell, method: Method::Transaction, depth: 1, may_leave: false };
        let body = self.program(place);
        Step::new(Op::Stage(cell, timeout_ms), body)
    }

    fn program(&mut self, place: Place<'_>) -> Program {
        let mut steps = Vec::new();
        for _ in 0..self.random.u8(1..=if place.depth == 0 { 4 } else { 3 }) {
            let step = std::iter::repeat_with(|| self.step(place)).flatten().next();
            steps.push(step.expect("the draws never end"));
        }
        steps.extend(self.last_step(place));
        for step in &mut steps {
            step.is_conditional = self.draws(Feature::Branches, 5);
        }
        Program(steps)
    }

    /// Nothing, if what was drawn cannot be done here.
    fn step(&mut self, place: Place<'_>) -> Option<Step> {
        let may_call = self.calls_left > 0 && place.depth < DEPTH_MAX;
        let may_wait = matches!(place.method, Method::Transaction | Method::Nearest);
        let may_write = place.method != Method::View;
        let is_cell = !is_purse(place.actor);
        let has = |feature| self.features.contains(&feature);
        let op = match self.random.u8(..34) {
            0..=1 if is_cell => Op::Get,
            2..=4 if is_cell && may_write => Op::Set,
            5 if is_cell && has(Feature::Rows) => Op::Row(self.key()),
            6..=7 if is_cell && may_write && has(Feature::Rows) => Op::Swap(self.key()),
            8 if is_cell && may_write && has(Feature::Rows) => {
                [Op::Insert, Op::Remove][self.random.usize(..2)](self.key())
            }
            9 if is_cell && has(Feature::Ranges) => Op::Scan(self.key()),
            10 if may_write && has(Feature::Events) => Op::Emit,
            11 if has(Feature::Branches) => Op::Carry,
            12 if is_cell && has(Feature::Lifetimes) => match self.random.u8(..4) {
                0 if may_write && !self.hosts_workflows(place.actor) => Op::Destroy,
                1 | 2 if may_wait => Op::Open(self.cell()),
                _ => Op::Exists,
            },
            13 if is_cell && may_write && has(Feature::Timers) => {
                if !may_call || self.one_in(2) {
                    Op::Cancel
                } else {
                    let body = self.message(place.actor, place.depth);
                    return Some(Step::new(Op::Timer(self.duration_ms()), body));
                }
            }
            14..=16 if is_cell && may_write && may_call && has(Feature::Sends) => {
                let cell = self.cell();
                let body = self.message(&cell, place.depth);
                return Some(Step::new(Op::Send(cell), body));
            }
            17..=24 if may_wait && may_call && (is_cell || self.random.u8(..3) == 0) => {
                return Some(self.call(place.depth));
            }
            25..=26 if may_wait && may_call && has(Feature::Joins) => {
                let calls = (0..self.random.u8(2..=3)).map(|_| self.call(place.depth)).collect();
                return Some(Step::new(
                    if self.one_in(3) { Op::Arms } else { Op::Join },
                    Program(calls),
                ));
            }
            27..=28 if may_wait && has(Feature::Transfers) => self.transfer(),
            29.. if !is_cell => Op::Add(self.change(), self.wait(Feature::Waits)),
            _ => return None,
        };
        let is_caught =
            matches!(op, Op::Open(_) | Op::Add(..) | Op::Transfer(..)) && self.one_in(2);
        Some(Step { is_caught, ..Step::new(op, Program::default()) })
    }

    fn last_step(&mut self, place: Place<'_>) -> Option<Step> {
        let may_leave = place.may_leave && place.method != Method::View;
        let op = if self.draws(Feature::Failures, 7) {
            if self.one_in(4) { Op::Panic } else { Op::Fail }
        } else if may_leave && self.draws(Feature::RollBacks, 8) {
            Op::RollBack
        } else if may_leave && self.calls_left > 0 && self.draws(Feature::Forwards, 6) {
            self.calls_left -= 1;
            let (cell, depth) = (self.cell(), place.depth + 1);
            // Whether a roll-back there takes the forwarder's changes too is left open.
            let body = self.program(Place {
                actor: &cell,
                method: Method::Transaction,
                depth,
                may_leave: false,
            });
            return Some(Step::new(Op::Forward(cell), body));
        } else {
            return None;
        };
        Some(Step::new(op, Program::default()))
    }

    fn call(&mut self, depth: u8) -> Step {
        self.calls_left = self.calls_left.saturating_sub(1);
        let (method, actor) = if self.draws(Feature::Escrows, 2) {
            (if self.one_in(4) { Method::Transaction } else { Method::Nearest }, self.purse())
        } else if self.draws(Feature::Plain, 3) {
            (if self.one_in(2) { Method::Plain } else { Method::View }, self.cell())
        } else {
            (Method::Transaction, self.cell())
        };
        let body = self.program(Place { actor: &actor, method, depth: depth + 1, may_leave: true });
        Step {
            is_caught: self.draws(Feature::Failures, 2),
            ..Step::new(Op::Call(method, actor), body)
        }
    }

    fn message(&mut self, actor: &str, depth: u8) -> Program {
        self.calls_left -= 1;
        self.program(Place {
            actor,
            method: Method::Transaction,
            depth: depth + 1,
            may_leave: false,
        })
    }

    fn leg(&mut self) -> Leg {
        Leg { from: self.purse(), to: self.purse(), amount: self.amount() }
    }

    fn amount(&mut self) -> u64 {
        let most = [3, 3, 8, 40_000][self.random.usize(..4)];
        self.random.u64(1..=most)
    }

    fn wait(&mut self, feature: Feature) -> Option<u64> {
        self.draws(feature, 3).then(|| self.duration_ms())
    }

    fn duration_ms(&mut self) -> u64 {
        let most = WAIT_MS_MAX >> self.random.u8(..7);
        self.random.u64(1..=most)
    }

    fn key(&mut self) -> u8 {
        self.random.u8(..KEYS)
    }

    fn cell(&mut self) -> String {
        self.random.choice(&self.population.cells).expect("there are cells").clone()
    }

    fn purse(&mut self) -> String {
        self.random.choice(self.population.purses.keys()).expect("there are purses").clone()
    }

    /// A workflow fails once its actor has been destroyed, so a cell has either workflows or destroys.
    fn hosts_workflows(&self, id: &str) -> bool {
        let mut hosts = self.population.cells.iter().step_by(2);
        let has_any =
            [Feature::Workflows, Feature::Sagas].iter().any(|it| self.features.contains(it));
        has_any && hosts.any(|it| it == id)
    }

    /// Beside a purse that is nearly full, the undo of a cancel could overflow.
    fn hosts_sagas(&self, id: &str) -> bool {
        self.features.contains(&Feature::Sagas)
            && !self.features.contains(&Feature::Overflows)
            && self.has_purses()
            && self.hosts_workflows(id)
    }

    fn has_purses(&self) -> bool {
        !self.population.purses.is_empty()
    }

    fn draws(&mut self, feature: Feature, times: u8) -> bool {
        self.features.contains(&feature) && self.one_in(times)
    }

    fn one_in(&mut self, times: u8) -> bool {
        self.random.u8(..times) == 0
    }
}

/// A message is delivered within its transaction if a call to the same cell follows. The judge would then know nothing of its refusals,
/// should that be dropped. And if the transaction is itself a message to that cell, the call may fail for what else is in that lane.
fn can_be_judged(program: &Program) -> bool {
    fn all_steps(program: &Program) -> Vec<&Step> {
        program.0.iter().flat_map(|step| all_steps(&step.body).into_iter().chain([step])).collect()
    }
    let steps = all_steps(program);
    steps.iter().all(|step| {
        let Op::Send(cell) = &step.op else { return true };
        let calls = |it: &&Step| matches!(&it.op, Op::Call(_, id) | Op::Forward(id) | Op::Open(id) if id == cell);
        let is_hard = |it: &&Step| matches!(it.op, Op::Add(..) | Op::Transfer(..)) || it.op == step.op;
        !steps.iter().any(calls) || !all_steps(&step.body).iter().any(is_hard)
    })
}
