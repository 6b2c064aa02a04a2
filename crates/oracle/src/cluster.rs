//! Bare kernels that play a story. This does what nodes do, less consensus: it cuts batches, carries packets, and sends
//! again what was not acknowledged.

use std::collections::BTreeMap;

use crank_kernel::{
    Answer, Batch, Command, Content, Delivery, Input, Kernel, KernelId, Notice, Outcome, Outputs,
    Query, QuotaChanges, RULES, RecoveryInput, StreamPosition, Time,
};
use fastrand::Rng;

use crate::deadlines::Clock;
use crate::generator::WAIT_MS_MAX;
use crate::network::Network;
use crate::reader::{dead_letters, decode, home, vat};
use crate::recorder::{Purpose, Recorder, input};
use crate::request::actor_id;
use crate::story::Action;
use crate::{App, Feature, Population, Story, Violation};

pub(crate) const START: Time = Time(1_800_000_000_000);
pub(crate) const AMPLE_FUEL: u64 = 200_000_000;
/// How many of its own batches a kernel waits for an ack before it sends again.
const RESEND_AFTER_BATCHES: u64 = 16;
/// Kernels that run so many steps without any answer or event are stuck.
const SILENT_STEPS_MAX: u64 = 20_000;
/// Idle kernels are at rest if nothing falls due this long after their last answer or event.
const REST_MS: u64 = 40 * WAIT_MS_MAX;

pub(crate) struct Cluster<'a> {
    app: &'a App,
    members: Vec<Member>,
    network: Network,
    recorder: Recorder,
    random: Rng,
    /// Milliseconds since the story began.
    now: u64,
    /// When the last answer or event came out, and how many steps have been taken since.
    last_news: (u64, u64),
    /// The paths of the requests to cancel once they are saved.
    cancels: Vec<String>,
    deploys: usize,
    is_traced: bool,
}

struct Member {
    kernel: Kernel,
    /// The batches that it has run since its actors were opened.
    log: Vec<Batch>,
    /// The same as a replica that had just restarted would have it.
    twin: Option<Kernel>,
    /// Each input with the time from which a batch may take it.
    inbox: Vec<(u64, Purpose, Input)>,
    /// How far its clock is ahead.
    skew_ms: u64,
    down_until: u64,
    last_dead_letter: u64,
    /// For each peer, its last ack, and for how many batches it has owed another.
    silence: BTreeMap<KernelId, (u64, u64)>,
}

/// Kernels with the app and its actors.
pub(crate) fn populate(app: &App, kernels: usize, population: &Population) -> Vec<Kernel> {
    let populated = |index| {
        let mut kernel = app.kernel(index, kernels);
        for batch in first_batches(index, kernels, population) {
            let notices = kernel.run(&batch).expect("a new kernel is sound").notices;
            assert!(!notices.iter().any(|it| matches!(it, Notice::Refused(..))), "{notices:?}");
        }
        kernel
    };
    (0..kernels).map(populated).collect()
}

/// They deploy the app on one kernel, and open its actors.
pub(crate) fn first_batches(index: usize, kernels: usize, population: &Population) -> [Batch; 2] {
    let own = population.openings().filter(|(actor, _)| home(actor, kernels) == index);
    let openings = own.map(|(actor, argument)| input("open", actor, "open", &argument));
    let commands = [Command::AdoptRules { rules: RULES }].into_iter().chain(App::deploy(0));
    [commands.map(Input::Command).collect(), openings.collect()].map(|inputs| Batch {
        time: START,
        fuel: AMPLE_FUEL,
        inputs,
        ..Batch::default()
    })
}

impl<'a> Cluster<'a> {
    pub fn new(app: &'a App, story: &Story, is_traced: bool) -> Self {
        let mut random = Rng::with_seed(story.network_seed);
        let (mut skews, mut quotas) = (random.fork(), random.fork());
        let quotas = QuotaChanges {
            vat_backlog: Some(quotas.u64(2..=16)),
            kernel_backlog: Some(quotas.u64(8..=64)),
            window_messages: Some(quotas.u64(1..=8)),
            runaway_backlog: Some(quotas.u64(1..=12)),
            ..QuotaChanges::default()
        };
        let cramping = (0, Purpose::Other, Input::Command(Command::SetQuotas(quotas)));
        let member = |kernel| Member {
            kernel,
            inbox: Vec::from_iter(story.has(Feature::Quotas).then(|| cramping.clone())),
            skew_ms: if story.has(Feature::Skews) {
                skews.u64(..2_000) >> skews.u8(..8)
            } else {
                0
            },
            log: Vec::new(),
            twin: None,
            down_until: 0,
            last_dead_letter: 0,
            silence: BTreeMap::new(),
        };
        let kernels = populate(app, story.kernels, &story.population);
        let members = Vec::from_iter(kernels.into_iter().map(member));
        let skews = || members.iter().map(|it| it.skew_ms);
        let skew_ms = skews().max().unwrap_or(0) - skews().min().unwrap_or(0);
        Self {
            app,
            members,
            network: Network::new(random.fork(), story.has(Feature::Storms)),
            recorder: Recorder::new(&story.population)
                .with_clock(Clock { ticks_per_ms: 2, skew_ms }),
            random,
            now: 0,
            last_news: (0, 0),
            cancels: Vec::new(),
            deploys: 0,
            is_traced,
        }
    }

    pub fn play(&mut self, story: &Story) -> Result<(), Violation> {
        let mut actions = story.actions.iter().peekable();
        loop {
            while let Some((_, action)) = actions.next_if(|action| action.0 <= self.now) {
                self.act(action);
            }
            self.try_reads();
            if actions.peek().is_none() && self.is_idle() {
                let due = |it: &Member| {
                    Some(it.kernel.pressure().next_due?.0.saturating_sub(START.0 + it.skew_ms))
                };
                match self.members.iter().filter_map(due).min() {
                    Some(due) if due <= self.last_news.0 + REST_MS => self.now = self.now.max(due),
                    _ => break,
                }
            }
            if self.last_news.1 > SILENT_STEPS_MAX {
                let open = Vec::from_iter(self.recorder.open());
                return Err(Violation {
                    rule: "the kernels never come to rest",
                    detail: format!("{open:?} are open"),
                });
            }
            self.step(story)?;
        }
        Ok(())
    }

    pub fn judge(self) -> Result<(), Violation> {
        let kernels = Vec::from_iter(self.members.iter().map(|it| &it.kernel));
        self.recorder.judge(&kernels, 2 * self.now)
    }

    /// Plays a story, and gives each kernel's batches since its actors were opened.
    pub fn logs(mut self, story: &Story) -> Result<Vec<Vec<Batch>>, Violation> {
        self.play(story)?;
        Ok(self.members.into_iter().map(|it| it.log).collect())
    }

    /// All batches of each kernel.
    pub fn into_logs(self, story: &Story) -> Vec<Vec<Batch>> {
        let log = |(index, member): (_, Member)| {
            let first = first_batches(index, story.kernels, &story.population);
            first.into_iter().chain(member.log).collect()
        };
        self.members.into_iter().enumerate().map(log).collect()
    }

    /// In the history, clients act at even times, and batches run at the odd ones between.
    fn act(&mut self, action: &Action) {
        self.trace(|| action.to_string());
        let (now, kernels) = (self.now, self.members.len());
        self.last_news = (now, 0);
        match action {
            Action::Request(request) => {
                let inbox = &mut self.members[home(&request.actor_id(), kernels)].inbox;
                inbox.extend(
                    self.recorder
                        .send(request, 2 * now)
                        .map(|(purpose, input)| (now, purpose, input)),
                );
            }
            Action::Cancel(path) => self.cancels.push(path.clone()),
            Action::Pause(id, steps) => {
                let (vat, home) = (vat(&actor_id(id)), home(&actor_id(id), kernels));
                self.command(home, now, Command::Pause(vat.clone()));
                self.command(home, now + steps, Command::Resume(vat));
            }
            Action::Down(kernel, steps) => {
                let member = &mut self.members[kernel % kernels];
                member.down_until = member.down_until.max(now + steps);
            }
            Action::Deploy => {
                self.deploys += 1;
                for kernel in 0..kernels {
                    App::deploy(self.deploys)
                        .into_iter()
                        .for_each(|it| self.command(kernel, now, it));
                }
            }
        }
    }

    fn command(&mut self, kernel: usize, from: u64, command: Command) {
        self.members[kernel].inbox.push((from, Purpose::Other, Input::Command(command)));
    }

    fn try_reads(&mut self) {
        let kernels = Vec::from_iter(self.members.iter().map(|it| &it.kernel));
        for (path, result) in self.recorder.try_reads(&kernels, 2 * self.now) {
            self.trace(|| format!("{path} reads {result:?}"));
        }
    }

    fn is_idle(&self) -> bool {
        let is_idle = |Member { kernel, inbox, .. }: &Member| {
            inbox.is_empty() && !kernel.pressure().runnable && kernel.pressure().unacknowledged == 0
        };
        self.network.is_empty() && self.members.iter().all(is_idle)
    }

    /// Runs one batch on one kernel.
    fn step(&mut self, story: &Story) -> Result<(), Violation> {
        let (now, kernels) = (self.now, self.members.len());
        let index = self.random.usize(..kernels);
        let packets = self.network.collect(index, now);
        self.last_news.1 += 1;
        if self.members[index].down_until > now {
            self.now += 1;
            return Ok(());
        }
        for path in std::mem::take(&mut self.cancels) {
            match self.recorder.cancel(&path) {
                Some((kernel, purpose, input)) => {
                    self.members[kernel].inbox.push((now, purpose, input))
                }
                None => self.cancels.push(path),
            }
        }
        let asked_again = packets.iter().filter(|packet| packet.resend);
        let mut resends = BTreeMap::from_iter(asked_again.map(|packet| (packet.from, packet.ack)));
        let due = self.members[index].inbox.extract_if(.., |it| it.0 <= now);
        let (purposes, mut inputs): (Vec<_>, Vec<_>) = due.map(|it| (it.1, it.2)).unzip();
        inputs.extend(packets.into_iter().map(Input::Packet));

        let budgets = [0, 1, 30_000, 300_000, 3_000_000];
        let fuel = if story.has(Feature::Storms) {
            budgets[self.random.usize(..budgets.len())]
        } else {
            AMPLE_FUEL
        };
        let batch = Batch {
            time: Time(START.0 + now + self.members[index].skew_ms),
            fuel,
            seed: now,
            inputs,
            ..Batch::default()
        };
        let outputs = self.run(index, &batch)?;
        let member = &mut self.members[index];
        let dead_letters = dead_letters(&member.kernel, member.last_dead_letter);
        member.last_dead_letter =
            dead_letters.last().map_or(member.last_dead_letter, |it| it.number);
        self.recorder.hear(index, purposes, &outputs, &dead_letters, 2 * now + 1);
        if !outputs.notices.is_empty() || !outputs.events.is_empty() {
            self.last_news = (now, 0);
        }
        if story.has(Feature::Restores) {
            self.check_twin(index, &batch, &outputs)?;
        }
        self.members[index].log.push(batch);

        outputs.packets.into_iter().for_each(|packet| self.network.send(packet, now));
        resends.extend(self.overdue(index));
        for (to, after) in resends {
            if let Ok(Answer::Resend(packets)) =
                self.members[index].kernel.query(&Query::Resend { to, after })
            {
                packets.into_iter().for_each(|packet| self.network.send(packet, now));
            }
        }
        self.now += 1;
        Ok(())
    }

    fn run(&mut self, index: usize, batch: &Batch) -> Result<Outputs, Violation> {
        let kernel = &mut self.members[index].kernel;
        let mut observe = |delivery: &Delivery| self.recorder.observe(delivery, 2 * self.now + 1);
        let outputs = match self.is_traced {
            true => run_traced(kernel, batch, &format!("{:>5} k{index}", self.now), observe),
            false => kernel.run_observed(batch, &mut |delivery| observe(&delivery)),
        };
        outputs.map_err(|fault| Violation {
            rule: "a kernel has faulted",
            detail: format!("k{index}: {fault}"),
        })
    }

    /// Has a kernel's twin run the same batch, which must come to the same. The next twin is restored from the records.
    fn check_twin(
        &mut self,
        index: usize,
        batch: &Batch,
        outputs: &Outputs,
    ) -> Result<(), Violation> {
        let kernels = self.members.len();
        let Member { kernel, twin, .. } = &mut self.members[index];
        let mut difference = twin.as_mut().and_then(|twin| {
            let is_alike = twin.run(batch).is_ok_and(|own| own == *outputs);
            (!is_alike).then(|| "its outputs differ".to_owned())
        });
        if outputs.fuel_used > 0 || !batch.inputs.is_empty() {
            difference = difference.or_else(|| kernel.difference(twin.as_ref()?));
            let restored = twin.insert(self.app.restore(kernel.records(), index, kernels));
            difference = difference.or_else(|| kernel.difference(restored));
        }
        difference
            .map_or(Ok(()), |detail| Err(Violation { rule: "a restored kernel differs", detail }))
    }

    /// Whom a kernel sends to again unasked, and after which number.
    fn overdue(&mut self, index: usize) -> Vec<(KernelId, u64)> {
        let member = &mut self.members[index];
        let Ok(Answer::Streams(streams)) = member.kernel.query(&Query::Streams) else {
            panic!("a kernel lists its streams");
        };
        let overdue = |StreamPosition { peer, sent, acked, .. }| {
            let (last_ack, batches) = member.silence.entry(peer).or_default();
            *batches = if acked == sent || acked != *last_ack { 0 } else { *batches + 1 };
            *last_ack = acked;
            (*batches > 0 && batches.is_multiple_of(RESEND_AFTER_BATCHES)).then_some((peer, acked))
        };
        streams.into_iter().filter_map(overdue).collect()
    }

    fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:>5} {}", self.now, line());
        }
    }
}

/// Runs a batch, and prints what goes in, each delivery, and what comes out.
pub(crate) fn run_traced(
    kernel: &mut Kernel,
    batch: &Batch,
    label: &str,
    mut observe: impl FnMut(&Delivery),
) -> Result<Outputs, crank_kernel::Fault> {
    for input in &batch.inputs {
        match input {
            Input::Packet(it) if it.count > 0 => {
                println!(
                    "{label} takes in {}..{} from k{}",
                    it.first,
                    it.first + u64::from(it.count),
                    it.from.0
                );
            }
            Input::Command(command) => println!("{label} takes in {command:?}"),
            Input::Redo(it) => println!("{label} admits again: {:?}", it.outcome),
            Input::Recovery(it) => match &**it {
                RecoveryInput::Turns(turns) => println!("{label} gives {turns:x?}"),
                RecoveryInput::EndEra(_) => println!("{label} begins its redo"),
                _ => {}
            },
            _ => {}
        }
    }
    let outputs = kernel.run_observed(batch, &mut |delivery: Delivery| {
        observe(&delivery);
        let Delivery { content, writes, sends, failure, is_held_back, outcome, .. } = delivery;
        let failure = failure.map_or(String::new(), |it| format!(", fails ({it})"));
        let held_back = if is_held_back { ", is held back" } else { "" };
        let outcome =
            outcome.map_or(String::new(), |it| format!(", ends: {}", describe_outcome(&it)));
        println!(
            "{label} delivers {}: {} writes{failure}{held_back}{outcome}",
            describe(&content),
            writes.len()
        );
        sends.iter().for_each(|it| {
            println!("{label}     sends k{} {}", it.kernel.0, describe(&it.content))
        });
    })?;
    for notice in &outputs.notices {
        match notice {
            Notice::Finished(it) => println!("{label} answers {}", describe_outcome(&it.outcome)),
            Notice::Refused(_, problem) => println!("{label} refuses: {problem}"),
            _ => {}
        }
    }
    for it in outputs.packets.iter().filter(|it| it.count > 0) {
        println!(
            "{label} puts out {}..{} for k{}",
            it.first,
            it.first + u64::from(it.count),
            it.to.0
        );
    }
    Ok(outputs)
}

fn describe(content: &Content) -> String {
    match content {
        Content::Start(it) => {
            format!("{} {} {}", it.actor.id, it.method, decode(&it.argument)["path"])
        }
        Content::Reply(outcome) => format!("a reply: {}", describe_outcome(outcome)),
        other => format!("{other:?}"),
    }
}

fn describe_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Returned(result) => decode(result).to_string(),
        other => format!("{other:?}"),
    }
}
