//! Runs seeds and stories on bare kernels, and shrinks those that fail.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use crank_oracle::{App, Feature, Features, Loss, Story, Violation, explore, recover, shrink};
use rayon::prelude::*;

/// Runs random transactions on bare kernels, and looks for a serial order that explains what their clients saw.
#[derive(Parser)]
struct Arguments {
    /// Play the story in this file, and print its deliveries.
    #[arg(conflicts_with_all = ["seed", "seeds", "from"])]
    story: Option<PathBuf>,
    /// Try every interleaving of that story's requests.
    #[arg(long, requires = "story")]
    explore: bool,
    /// Have each history suffer this loss, and judge its recovery.
    #[arg(long, value_name = "LOSS", conflicts_with = "story")]
    recover: Option<Loss>,
    /// Run this one seed.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Print the deliveries of each story that is shown.
    #[arg(long, short)]
    trace: bool,
    /// Draw only from these features. With no list: only fields and calls.
    #[arg(long, value_delimiter = ',', num_args = 0.., value_name = "FEATURES", value_parser = feature)]
    only: Option<Vec<Feature>>,
    /// Leave these features out.
    #[arg(long, value_delimiter = ',', value_name = "FEATURES", value_parser = feature)]
    without: Vec<Feature>,
    /// Use so many kernels, and not a drawn number.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    kernels: Option<u8>,
    /// Run the actors that are written in TypeScript.
    #[arg(long)]
    typescript: bool,
    /// Shrink and show so many failures of each rule.
    #[arg(long, default_value_t = 1)]
    show: usize,
    /// How many seeds to run at once.
    #[arg(long, default_value_t = 6)]
    threads: usize,
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.threads)
        .stack_size(64 << 20)
        .build_global()?;
    let app = if arguments.typescript { App::build_typescript() } else { App::build() };
    let has_passed = match &arguments.story {
        Some(file) => {
            let story: Story = std::fs::read_to_string(file)?.parse()?;
            println!("{}", story.placement());
            let verdict = match arguments.explore {
                true => explore(&app, &story).map(|states| println!("{states} states")),
                false => story.run(&app, true),
            };
            verdict.inspect_err(|violation| println!("{violation}")).is_ok()
        }
        None => arguments.sweep(&app),
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Arguments {
    /// The seed also decides where the history is cut.
    fn check(
        &self,
        app: &App,
        (story, seed): (&Story, u64),
        is_traced: bool,
    ) -> Result<(), Violation> {
        match self.recover {
            Some(loss) => recover(app, story, (loss, seed), is_traced).map(drop),
            None => story.run(app, is_traced),
        }
    }

    fn sweep(&self, app: &App) -> bool {
        let mut features: Features =
            self.only.clone().map_or_else(Feature::all, Features::from_iter);
        features.retain(|feature| !self.without.contains(feature));
        let draw = |seed| Story::draw(seed, &features, self.kernels.map(usize::from));
        let seeds = self.seed.map_or(self.from..self.from + self.seeds, |seed| seed..seed + 1);

        // A panic is a failure like any other, and shrinking repeats it many times.
        let usual_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(|_| {}));
        let run = |seed| Some((seed, self.check(app, (&draw(seed), seed), false).err()?));
        let failed: Vec<_> = seeds.clone().into_par_iter().filter_map(run).collect();
        println!("{} seeds from {}: {} failed", seeds.end - seeds.start, seeds.start, failed.len());
        let mut by_rule = BTreeMap::<_, Vec<_>>::new();
        failed.iter().for_each(|failure| by_rule.entry(failure.1.rule).or_default().push(failure));
        let mut shown = Vec::new();
        for (rule, failures) in by_rule {
            let first = Vec::from_iter(failures.iter().take(8).map(|it| it.0));
            println!("{:>6} {rule}, first in {first:?}", failures.len());
            for (seed, violation) in failures.into_iter().take(self.show) {
                println!("Shrinking seed {seed}, in which {violation}");
                let check = |story: &Story| self.check(app, (story, *seed), false);
                shown.push((seed, shrink((draw(*seed), violation.clone()), check)));
            }
        }
        std::panic::set_hook(usual_hook);

        for (seed, (story, violation)) in &shown {
            println!("\n# Seed {seed}, shrunk.\n{}\n{story}", story.placement());
            if self.trace {
                _ = self.check(app, (story, **seed), true);
            }
            println!("{violation}");
        }
        if let Some(seed) = self.seed.filter(|_| shown.is_empty() && self.trace) {
            let story = draw(seed);
            println!("{}\n{story}", story.placement());
            _ = self.check(app, (&story, seed), true);
        }
        failed.is_empty()
    }
}

fn feature(name: &str) -> Result<Feature, String> {
    let all = Vec::from_iter(Feature::all().iter().map(Feature::to_string));
    name.parse().map_err(|_| format!("the features are {}", all.join(",")))
}
