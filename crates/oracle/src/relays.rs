//! Sends a story's requests on detours: chains of forwards outside any transaction, which often come back to the same cell.

use fastrand::Rng;
use oracle_actors::{Leg, Op, Program, Step, is_purse};

use crate::story::Action;
use crate::{Kind, Population, Request, Story};

/// How many workflows and forwarders a detour has at most.
const HOPS_MAX: u8 = 4;

struct Detours<'a> {
    random: Rng,
    population: &'a Population,
}

impl Story {
    /// The same, but about half of the cells' transactions are reached by a detour. It can be recovered and audited, but not judged.
    pub fn with_relays(mut self) -> Self {
        let random = Rng::with_seed(self.network_seed + self.actions.len() as u64 * 1000);
        let mut detours = Detours { random, population: &self.population };
        for (_, action) in &mut self.actions {
            if let Action::Request(request @ Request { kind: Kind::Run, .. }) = action
                && !is_purse(&request.actor)
                && detours.random.bool()
            {
                detours.add_to(request);
            }
        }
        self
    }
}

impl Detours<'_> {
    /// Works backwards from the transaction.
    fn add_to(&mut self, request: &mut Request) {
        for hop in 0..self.random.u8(1..=HOPS_MAX) {
            let to = request.actor.clone();
            let forward = match request.kind {
                Kind::Relay => Op::Relay(to),
                Kind::Plain => Op::Pass(to),
                _ => Op::Forward(to),
            };
            let is_workflow = hop == 0 || self.random.bool();
            let mut steps =
                Vec::from_iter((0..self.random.u8(..3)).map(|_| self.step(is_workflow)));
            steps.push(Step::new(forward, std::mem::take(&mut request.program)));
            request.program = Program(steps);
            request.kind = if is_workflow { Kind::Relay } else { Kind::Plain };
            if self.random.bool() {
                request.actor = self.cell();
            }
        }
    }

    fn step(&mut self, may_wait: bool) -> Step {
        let set = || Program(vec![Step::new(Op::Set, Program::default())]);
        let (op, body) = match self.random.u8(..if may_wait { 9 } else { 4 }) {
            0 | 1 => (Op::Draw, Program::default()),
            2 => (Op::Set, Program::default()),
            3 => (Op::Timer(self.random.u64(1..30)), set()),
            4 | 5 if !self.population.purses.is_empty() => {
                let leg = Leg { from: self.purse(), to: self.purse(), amount: 1 };
                (Op::Transfer(vec![leg], None), Program::default())
            }
            _ => (Op::Sleep(self.random.u64(1..30)), Program::default()),
        };
        Step { is_caught: true, ..Step::new(op, body) }
    }

    fn cell(&mut self) -> String {
        self.random.choice(&self.population.cells).expect("there are cells").clone()
    }

    fn purse(&mut self) -> String {
        self.random.choice(self.population.purses.keys()).expect("there are purses").clone()
    }
}
