//! `crank state`, `crank changes` and `crank deliveries`: an actor or a kernel, through time.

use anyhow::Result;
use crank_audit::{Auditor, Json, Page, Paging, Part, Row, Snapshot};
use crank_kernel::{ActorId, BatchIndex, KernelId, Time};

use super::source::{Batches, Source};
use super::words;
use crate::report::Report;

#[derive(clap::Args)]
pub struct State {
    #[command(flatten)]
    source: Source,
    /// The actor
    #[arg(value_name = "TYPE/ID", value_parser = actor)]
    actor: ActorId,
    /// As it was after this batch of its kernel [default: the last]
    #[arg(long)]
    batch: Option<u64>,
    /// Show no more rows of its maps, or of each branch's, than this
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
}

#[derive(clap::Args)]
pub struct Changes {
    #[command(flatten)]
    source: Source,
    /// The actor
    #[arg(value_name = "TYPE/ID", value_parser = actor)]
    actor: ActorId,
    #[command(flatten)]
    pages: Pages,
}

#[derive(clap::Args)]
pub struct Deliveries {
    #[command(flatten)]
    source: Source,
    /// The kernel
    #[arg(long, value_name = "K")]
    kernel: u32,
    #[command(flatten)]
    pages: Pages,
}

#[derive(clap::Args)]
struct Pages {
    #[command(flatten)]
    batches: Batches,
    /// Only batches up to this time, in milliseconds since 1970
    #[arg(long, value_name = "MS")]
    until_ms: Option<u64>,
    /// Stop with the batch that makes it this many
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
    /// Show the last ones, instead of the first
    #[arg(long)]
    latest: bool,
}

impl State {
    pub fn run(self, report: Report) -> Result<()> {
        let batch = self.batch.map(BatchIndex);
        let mut arguments = vec![self.actor.to_string(), format!("--limit={}", self.limit)];
        arguments.extend(batch.map(|batch| format!("--batch={batch}")));
        let state = |it: Auditor<'_>| it.state(&self.actor, batch, self.limit);
        let Some(snapshot) = self.source.ask_or_relay(("state", &arguments), report, state)? else {
            return Ok(());
        };
        let Snapshot { home, branches, totals } = &snapshot;
        let mut text = describe(home, home.state.as_ref().map_or("does not exist", Json::text));
        for branch in branches {
            text += &format!("\n{}", describe(branch, "is a branch"));
        }
        if let Some(totals) = totals {
            text += &format!("\n{} is split, and as a whole it owns:\n", home.actor);
            text.extend(totals.iter().map(|(asset, total)| format!("{asset:?} = {total}\n")));
        } else if !branches.is_empty() {
            text += "\nA merge is moving accounts to the home. For totals, try a later batch.";
        }
        report.result(&snapshot, text);
        Ok(())
    }
}

impl Changes {
    pub fn run(self, report: Report) -> Result<()> {
        let arguments = self.pages.after_argument(self.actor.to_string());
        let changes = |it: Auditor<'_>| it.changes(&self.actor, self.pages.paging());
        if let Some(page) = self.source.ask_or_relay(("changes", &arguments), report, changes)? {
            self.pages.show(&page, report);
        }
        Ok(())
    }
}

impl Deliveries {
    pub fn run(self, report: Report) -> Result<()> {
        let kernel = KernelId(self.kernel);
        let arguments = self.pages.after_argument(format!("--kernel={kernel}"));
        let list = |it: Auditor<'_>| it.deliveries(kernel, self.pages.paging());
        if let Some(page) = self.source.ask_or_relay(("deliveries", &arguments), report, list)? {
            self.pages.show(&page, report);
        }
        Ok(())
    }
}

impl Pages {
    fn paging(&self) -> Paging {
        let until_time = self.until_ms.map(Time);
        Paging { period: self.batches.period(), until_time, limit: self.limit, latest: self.latest }
    }

    /// An argument and then these flags, for the old program.
    fn after_argument(&self, first: String) -> Vec<String> {
        let period = self.batches.period();
        let mut words =
            vec![first, format!("--after={}", period.after), format!("--limit={}", self.limit)];
        words.extend(period.until.map(|until| format!("--until={until}")));
        words.extend(self.latest.then(|| "--latest".to_owned()));
        words
    }

    fn show(&self, page: &Page, report: Report) {
        if !self.latest && page.after > self.batches.period().after {
            eprintln!(
                "This begins at `crank upgrade`. For what came before, give --until {}",
                page.after
            );
        }
        report.result(page, self.list(page));
    }

    fn list(&self, Page { kernel, after, until, end, branches, deliveries }: &Page) -> String {
        let mut text: String = deliveries.iter().map(|it| words::delivery(it) + "\n").collect();
        let (count, first, period) = (deliveries.len(), after.next(), self.batches.period());
        text += &format!("{count} in batches {first} to {until} of kernel {kernel}.");
        if *after > period.after {
            text += &format!(" For earlier ones: --latest --until {after}");
        } else if *until < period.until.unwrap_or(*end).min(*end) {
            text += &format!(" For later ones: --after {until}");
        }
        if let [first, .., last] = &branches[..] {
            text += &format!("\nIt has split, so {first} to {last} have changes of their own.");
        }
        text
    }
}

fn describe(
    Part { actor, kernel, batch, time_ms, rows, truncated, .. }: &Part,
    root: &str,
) -> String {
    let time = words::time(*time_ms);
    let mut text = format!("{actor} after batch {batch} of kernel {kernel}, at {time}\n{root}\n");
    text.extend(rows.iter().map(|Row { map, key, value }| format!("{map}[{key}] = {value}\n")));
    text + if *truncated { "There is more: raise --limit.\n" } else { "" }
}

fn actor(name: &str) -> Result<ActorId, &'static str> {
    let (actor_type, id) = name.split_once('/').ok_or("expected TYPE/ID, such as firm/f1")?;
    Ok(ActorId::new(actor_type, id))
}
