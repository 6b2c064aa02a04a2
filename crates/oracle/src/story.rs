//! A run of bare kernels as data, and as text that people can read and edit:
//!
//! ```text
//! kernels 3
//! network 17 storms restores
//! cell c0
//! purse p0 5
//! at 0 r1 run c0 set near p0 { add -3 }
//! at 2 cancel r1
//! ```

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::str::FromStr;

use anyhow::{Context, anyhow, bail};
use crank_kernel::Batch;
use fastrand::Rng;
use oracle_actors::{Op, Program};

use crate::cluster::Cluster;
use crate::reader::home;
use crate::{App, Feature, Features, Generator, Kind, Population, Request, Violation};

/// Kernels, actors, and what happens to them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Story {
    pub(crate) kernels: usize,
    /// Decides which kernel runs when, on how much fuel, and what befalls each packet.
    pub(crate) network_seed: u64,
    /// Some of [`Feature::CONDITIONS`].
    pub(crate) conditions: Features,
    pub(crate) population: Population,
    /// Each with the step at which it happens, in that order. A step is one batch of one kernel, and takes a millisecond.
    pub(crate) actions: Vec<(u64, Action)>,
}

/// Something that a client, an operator or a fault does.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Action {
    Request(Request),
    /// Cancels the request with this path, as soon as it is saved.
    Cancel(String),
    /// Pauses an actor's vat for so many steps.
    Pause(String, u64),
    /// A kernel runs nothing and hears nothing for so many steps.
    Down(usize, u64),
    Deploy,
}

impl Story {
    /// The story that a seed stands for.
    pub fn draw(seed: u64, allowed: &Features, kernels: Option<usize>) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut generator = Generator::new(random.u64(..), allowed);
        let (features, population) = (generator.features().clone(), generator.population().clone());
        let kernels = kernels.unwrap_or([1, 2, 2, 3, 3, 3, 4, 4][random.usize(..8)]);
        let gap_max = [1, 4, 12, 40][random.usize(..4)];

        let (mut actions, mut now) = (Vec::new(), 0);
        let most = if random.u8(..10) == 0 { 100 } else { 24 };
        for _ in 0..random.usize(3..=most) {
            now += random.u64(..=gap_max);
            let request = generator.request();
            let mut draws = |feature, times| {
                let steps = random.u64(1..=256) >> random.u8(..5);
                (random.u8(..times) == 0 && features.contains(&feature)).then_some(steps)
            };
            if let Some(steps) = draws(Feature::Cancels, 4)
                .filter(|_| matches!(request.kind, Kind::Run | Kind::Saga))
            {
                actions.push((now + steps / 4, Action::Cancel(request.path.clone())));
            }
            actions.extend(
                draws(Feature::Pauses, 8).map(|it| (now, Action::Pause(request.actor.clone(), it))),
            );
            // The others give a kernel up only after seconds.
            let outage =
                draws(Feature::Outages, 8).or_else(|| Some(draws(Feature::Outages, 40)? * 32));
            actions.extend(outage.map(|steps| (now, Action::Down(random.usize(..kernels), steps))));
            let is_deployed = features.contains(&Feature::Deploys) && random.u8(..10) == 0;
            actions.extend(is_deployed.then_some((now, Action::Deploy)));
            actions.insert(
                actions.iter().position(|it| it.0 >= now).unwrap_or(actions.len()),
                (now, Action::Request(request)),
            );
        }
        actions.sort_by_key(|action| action.0);
        let conditions = &features & &Feature::CONDITIONS.into();
        Self { kernels, network_seed: random.u64(..1000), conditions, population, actions }
    }

    /// The same, but each `set` reads the time too. A message's does not, since its notes may be dropped with its transaction.
    pub fn reading_the_time(mut self) -> Self {
        fn change(program: &mut Program) {
            for step in program.0.iter_mut().filter(|it| !matches!(it.op, Op::Send(_))) {
                if step.op == Op::Set {
                    step.op = Op::Now;
                }
                change(&mut step.body);
            }
        }
        for (_, action) in &mut self.actions {
            if let Action::Request(request) = action {
                change(&mut request.program);
            }
        }
        self
    }

    /// Runs it until the kernels are at rest, and judges what was seen. It may print each batch's deliveries.
    pub fn run(&self, app: &App, is_traced: bool) -> Result<(), Violation> {
        let run = || {
            let mut cluster = Cluster::new(app, self, is_traced);
            cluster.play(self).and_then(|()| cluster.judge())
        };
        catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().into();
            Err(Violation { rule: "something has panicked", detail })
        })
    }

    /// Runs it likewise, judges nothing, and gives each kernel's batches.
    pub fn record(&self, app: &App) -> Result<Vec<Vec<Batch>>, Violation> {
        let mut cluster = Cluster::new(app, self, false);
        cluster.play(self).map(|()| cluster.into_logs(self))
    }

    /// A comment that says on which kernel each actor lives.
    pub fn placement(&self) -> String {
        let homes = self
            .population
            .openings()
            .map(|(it, _)| format!("{} on k{}", it.id, home(&it, self.kernels)));
        format!("# {}", Vec::from_iter(homes).join(", "))
    }

    pub(crate) fn has(&self, condition: Feature) -> bool {
        self.conditions.contains(&condition)
    }

    fn parse_line(&mut self, words: &[&str]) -> anyhow::Result<()> {
        match *words {
            ["kernels", count] => self.kernels = count.parse()?,
            ["network", seed, ref flags @ ..] => {
                self.network_seed = seed.parse()?;
                self.conditions = flags.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
            }
            ["cell", id] => self.population.cells.push(id.into()),
            ["purse", id, amount] => _ = self.population.purses.insert(id.into(), amount.parse()?),
            ["at", step, ref action @ ..] => {
                self.actions.push((step.parse()?, Action::parse(action)?))
            }
            _ => bail!("a line starts with `kernels`, `network`, `cell`, `purse` or `at`"),
        }
        Ok(())
    }
}

impl Action {
    fn parse(words: &[&str]) -> anyhow::Result<Self> {
        Ok(match *words {
            ["cancel", path] => Self::Cancel(path.into()),
            ["pause", id, steps] => Self::Pause(id.into(), steps.parse()?),
            ["down", kernel, steps] => Self::Down(kernel.parse()?, steps.parse()?),
            ["deploy"] => Self::Deploy,
            [path, kind, actor, ref program @ ..] => Self::Request(Request {
                path: path.into(),
                kind: kind.parse()?,
                actor: actor.into(),
                program: program.join(" ").parse().map_err(|why: String| anyhow!(why))?,
            }),
            _ => bail!("that is no action"),
        })
    }
}

impl FromStr for Story {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let mut story = Self { kernels: 1, ..Self::default() };
        for line in text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'))
        {
            story
                .parse_line(&Vec::from_iter(line.split_whitespace()))
                .with_context(|| format!("in `{line}`"))?;
        }
        story.actions.sort_by_key(|action| action.0);
        Ok(story)
    }
}

impl fmt::Display for Story {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "kernels {}\nnetwork {}", self.kernels, self.network_seed)?;
        self.conditions.iter().try_for_each(|condition| write!(out, " {condition}"))?;
        writeln!(out)?;
        self.population.cells.iter().try_for_each(|id| writeln!(out, "cell {id}"))?;
        self.population
            .purses
            .iter()
            .try_for_each(|(id, amount)| writeln!(out, "purse {id} {amount}"))?;
        self.actions.iter().try_for_each(|(step, action)| writeln!(out, "at {step} {action}"))
    }
}

impl fmt::Display for Action {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Request(Request { path, kind, actor, program }) => {
                out.write_str(format!("{path} {kind} {actor} {program}").trim_end())
            }
            Self::Cancel(path) => write!(out, "cancel {path}"),
            Self::Pause(id, steps) => write!(out, "pause {id} {steps}"),
            Self::Down(kernel, steps) => write!(out, "down {kernel} {steps}"),
            Self::Deploy => write!(out, "deploy"),
        }
    }
}
