//! An operator who pauses vats, lowers quotas and resolves incidents while the storm goes on.
//!
//! Some commands are sent again under the same key, answered or not, and the rest are left to their fate.
//! So after the storm the operator keeps reading how each kernel is set, and puts back whatever differs.

use std::time::Duration;

use crank_kernel::{
    ActorId, Answer, Command, Directive, Incident, KernelId, Key, Outcome, Query, Quotas, Remedy,
    Standing,
};
use crank_node::{Freshness, Operation};
use serde_json::Value;

use crate::agenda::Agenda;
use crate::probe::Probe;
use crate::shape::ms;
use crate::workload::encode;
use crate::{Chance, Fault, Faults, World};

/// How often kernels are read after the storm. That is several times within the quiet that ends a seed.
const REVIEW_INTERVAL: Duration = ms(600);

/// The operator of one run.
pub(crate) struct Operator {
    chance: Chance,
    faults: Faults,
    agenda: Agenda<Plan>,
    /// How long the storm lasts.
    span: Duration,
    /// The odds that the actor of a client's action has its vat paused or limited.
    pause_odds: f64,
    has_commanded: bool,
    is_restoring: bool,
    resumes_only_held: bool,
    /// Whether there was a recovery, after which calls to the outside are withheld.
    pub minds_withheld_calls: bool,
}

enum Plan {
    Send(KernelId, Operation),
    Repeat(KernelId, Operation),
    Review,
}

impl Operator {
    pub fn new(chance: Chance, faults: Faults) -> Self {
        let (span, pause_odds, has_commanded, is_restoring) = Default::default();
        let agenda = Agenda::new();
        let resumes_only_held = false;
        Self {
            chance,
            faults,
            agenda,
            span,
            pause_odds,
            has_commanded,
            is_restoring,
            resumes_only_held,
            minds_withheld_calls: false,
        }
    }

    /// Spreads its work over a storm of this length.
    pub fn plan(&mut self, world: &World, span: Duration) {
        self.span = span;
        if self.faults.contains(&Fault::PausedVat) {
            self.pause_odds = self.chance.scale(10..=150) as f64 / 1e3;
        }
        for kernel in world.shape.placement.kernels() {
            for _ in 0..self.times(Fault::LowQuota, 3) {
                let (wait, quotas) = (self.chance.time(ms(10), span), self.low_quotas(world));
                self.command(world.now() + wait, kernel, Command::SetQuotas(quotas.into()));
            }
            for _ in 0..self.times(Fault::Remedy, 8) {
                let time = world.now() + self.chance.within(span);
                self.read(time, kernel, Query::DeadLetters { after: 0 });
                self.read(time, kernel, Query::Stalled { after: 0 });
            }
        }
    }

    /// A client has just sent an actor so many operations. Now and then its vat is paused or limited at once.
    pub fn notice(&mut self, world: &World, actor: &ActorId, operations: u64) {
        if !self.chance.odds(self.pause_odds * operations as f64) {
            return;
        }
        let (vat, kernel) = (world.app.vat(actor), world.home(actor));
        let start = world.now() + self.chance.time(Duration::from_micros(10), ms(20));
        let end = start + self.chance.time(self.span / 8, self.span * 2);
        let (command, undo) = if self.chance.one_in(5) {
            let limit = Some(self.chance.scale(1..=20));
            (Command::LimitVat(vat.clone(), limit), Command::LimitVat(vat, None))
        } else {
            (Command::Pause(vat.clone()), Command::Resume(vat))
        };
        self.command(start, kernel, command);
        self.command(end, kernel, undo);
    }

    /// Drops all plans, and leaves the kernels as they are.
    pub fn stop(&mut self) {
        (self.agenda, self.pause_odds, self.is_restoring) = (Agenda::new(), 0.0, false);
        self.resumes_only_held = false;
    }

    /// From now on, puts back all that was changed, but for `runaway_backlog`: parked vats must go on by themselves.
    pub fn restore(&mut self, world: &World) {
        self.stop();
        self.is_restoring = true;
        self.resumes_only_held = !self.has_commanded;
        if self.has_commanded || self.minds_withheld_calls {
            self.agenda.add(world.now(), Plan::Review);
        }
    }

    pub fn due(&self) -> Duration {
        self.agenda.due()
    }

    /// The next operation that is due.
    pub fn take(&mut self, world: &World) -> Option<(KernelId, Operation)> {
        loop {
            match self.agenda.take(world.now())?.1 {
                Plan::Send(kernel, operation) => {
                    if matches!(operation, Operation::Directive(_)) && self.chance.one_in(3) {
                        let again = world.now() + self.chance.time(ms(1), ms(4_000));
                        self.agenda.add(again, Plan::Repeat(kernel, operation.clone()));
                    }
                    return Some((kernel, operation));
                }
                Plan::Repeat(kernel, operation) if !self.is_restoring => {
                    return Some((kernel, operation));
                }
                Plan::Repeat(..) => {}
                Plan::Review => {
                    for kernel in world.shape.placement.kernels() {
                        self.read(world.now(), kernel, Query::Standing);
                        if self.minds_withheld_calls {
                            self.read(world.now(), kernel, Query::Stalled { after: 0 });
                        }
                    }
                    self.agenda.add(world.now() + REVIEW_INTERVAL, Plan::Review);
                }
            }
        }
    }

    /// Acts on what a kernel has answered.
    pub fn hear(&mut self, world: &mut World, kernel: KernelId, answer: Answer) {
        let commands = match answer {
            Answer::Stalled(incidents) if self.is_restoring && self.minds_withheld_calls => {
                if let Some(last) = incidents.last() {
                    self.read(world.now(), kernel, Query::Stalled { after: last.number });
                }
                incidents.iter().filter_map(|it| self.decide_withheld(world, it)).collect()
            }
            Answer::DeadLetters(incidents) | Answer::Stalled(incidents) => {
                // To accept a repeat without looking would pay twice.
                let some = incidents
                    .iter()
                    .filter(|it| !it.failure.message.contains("--accept-repeat"))
                    .take(self.chance.scale(1..=20) as usize);
                some.map(|incident| self.resolve(incident)).collect()
            }
            // Nobody has paused or limited anything, so any other vat that stands still is a bug.
            Answer::Standing(Standing { paused, .. }) if self.resumes_only_held => {
                let held =
                    paused.into_iter().filter(|(it, _)| it.note.ends_with("deploy it again"));
                held.map(|(pause, _)| Command::Resume(pause.vat)).collect()
            }
            Answer::Standing(Standing { quotas, limits, paused, .. }) if self.is_restoring => {
                let Quotas { runaway_backlog, .. } = quotas;
                let usual = Quotas { runaway_backlog, ..world.shape.settings.quotas };
                let quotas = (quotas != usual).then_some(Command::SetQuotas(usual.into()));
                let limits = limits.into_iter().map(|(vat, _)| Command::LimitVat(vat, None));
                let paused = paused.into_iter().map(|(pause, _)| Command::Resume(pause.vat));
                quotas.into_iter().chain(limits).chain(paused).collect()
            }
            _ => Vec::new(),
        };
        commands.into_iter().for_each(|command| self.command(world.now(), kernel, command));
    }

    fn times(&mut self, fault: Fault, most: u64) -> u64 {
        if self.faults.contains(&fault) { self.chance.between(1..=most) } else { 0 }
    }

    fn low_quotas(&mut self, world: &World) -> Quotas {
        let usual = world.shape.settings.quotas;
        let mut lower =
            |quota| if self.chance.one_in(3) { self.chance.scale(1..=quota) } else { quota };
        Quotas {
            vat_backlog: lower(usual.vat_backlog),
            kernel_backlog: lower(usual.kernel_backlog),
            window_messages: lower(usual.window_messages),
            window_bytes: lower(usual.window_bytes),
            runaway_backlog: self.chance.scale(1..=255),
            ..usual
        }
    }

    /// Asks the server whether it has had a call that is withheld, as the manual says.
    fn decide_withheld(&mut self, world: &mut World, incident: &Incident) -> Option<Command> {
        let (_, call) =
            incident.failure.message.split_once("succeed with the server's response: ")?;
        let remedy = match world.response_to(call.split(' ').nth(1)?) {
            Some(response) => {
                world.probes.reach(Probe::WithheldCallAnswered);
                Remedy::Decide(Outcome::Returned(response))
            }
            None => Remedy::Retry,
        };
        let key = self.chance.between(0..=u64::MAX);
        Some(Command::Resolve { incident: incident.number, key, remedy, accept_repeat: true })
    }

    fn resolve(&mut self, incident: &Incident) -> Command {
        let remedy = match (self.chance.index(8), incident.undos.first()) {
            (0, _) => Remedy::Discard,
            (1, _) => Remedy::Decide(Outcome::Returned(encode(&Value::Null))),
            (2, Some(undo)) => Remedy::Call(undo.clone()),
            _ => Remedy::Retry,
        };
        let key = self.chance.between(0..=u64::MAX);
        Command::Resolve { incident: incident.number, key, remedy, accept_repeat: true }
    }

    fn command(&mut self, time: Duration, kernel: KernelId, command: Command) {
        self.has_commanded = true;
        self.agenda.add(time, Plan::Send(kernel, directive(&mut self.chance, command)));
    }

    fn read(&mut self, time: Duration, kernel: KernelId, query: Query) {
        self.agenda.add(time, Plan::Send(kernel, Operation::Read(query, Freshness::Linearizable)));
    }
}

/// A command as an operator gives it.
pub(crate) fn directive(chance: &mut Chance, command: Command) -> Operation {
    let key = Key::Text(format!("{:x}", chance.between(0..=u64::MAX)));
    let directive = Directive { principal: "operator".into(), ..Directive::new(key, command) };
    Operation::Directive(Box::new(directive))
}
