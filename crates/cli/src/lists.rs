//! `crank actors`, `crank tasks` and `crank logs`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use crank_client::{LogLine, Task, Wait};

use crate::remote::Remote;
use crate::report::{Report, printable};

const FOLLOW_PAUSE: Duration = Duration::from_millis(200);
/// The end of the year 9999. A sleep may last for longer than a date can say.
const LAST_DATE_MS: u64 = 253_402_300_799_999;

#[derive(clap::Args)]
pub struct Actors {
    #[arg(value_name = "TYPE")]
    actor_type: String,
    /// Only those whose ids begin so
    #[arg(long, value_name = "P", default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    page: Page,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Tasks {
    #[command(flatten)]
    page: Page,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
struct Page {
    /// Go on where an earlier page has ended
    #[arg(long, value_name = "NEXT", allow_hyphen_values = true)]
    after: Option<String>,
    /// How many to list
    #[arg(long, value_name = "N", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=10_000))]
    limit: u16,
}

#[derive(clap::Args)]
pub struct Logs {
    /// Only those of one type of actor, or of one actor
    #[arg(value_name = "TYPE[/ID]")]
    of: Option<String>,
    /// Wait for more, until interrupted
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Actors {
    pub async fn run(self, report: Report) -> Result<()> {
        let (client, Page { after, limit }) = (self.remote.client().await?, self.page);
        let page = client.actors(&self.actor_type, &self.prefix, after.as_deref(), limit).await?;
        let line = |id| format!("{}/{}\n", self.actor_type, printable(id));
        if report.json || !page.ids.is_empty() {
            report.result(&page, page.ids.iter().map(line).collect::<String>());
        }
        mention_more(page.next, report);
        Ok(())
    }
}

impl Tasks {
    pub async fn run(self, report: Report) -> Result<()> {
        let Page { after, limit } = self.page;
        let page = self.remote.client().await?.tasks(after.as_deref(), limit).await?;
        let words: String = page.tasks.iter().map(describe_task).collect();
        report.result(&page, if words.is_empty() { "no handler waits" } else { &words });
        mention_silent(&page.silent_kernels);
        mention_more(page.next, report);
        Ok(())
    }
}

impl Logs {
    pub async fn run(self, report: Report) -> Result<()> {
        let (client, of) = (self.remote.client().await?, self.of.as_deref());
        let actor = of.and_then(|of| of.split_once('/'));
        let (actor_type, id) = (actor.map(|it| it.0).or(of), actor.map(|it| it.1));
        let (mut after, mut silent) = (None, Vec::new());
        loop {
            let page = client.logs(actor_type, id, after.as_deref()).await?;
            if page.gap {
                eprintln!("some lines may be missing here; `crank deliveries` shows them all");
            }
            if page.silent_kernels != silent {
                mention_silent(&page.silent_kernels);
            }
            for line in &page.lines {
                if report.try_result(line, describe_line(line)).is_err() {
                    return Ok(());
                }
            }
            if !self.follow {
                return Ok(());
            }
            (after, silent) = (Some(page.next), page.silent_kernels);
            tokio::time::sleep(FOLLOW_PAUSE).await;
        }
    }
}

fn mention_more(next: Option<String>, report: Report) {
    if let Some(next) = next.filter(|_| !report.json) {
        eprintln!("there are more: add --after {next:?}");
    }
}

fn mention_silent(kernels: &[u32]) {
    if !kernels.is_empty() {
        eprintln!("kernels {kernels:?} did not answer, so theirs are missing");
    }
}

fn describe_task(task: &Task) -> String {
    let (actor, method, began) = (printable(&task.actor), &task.method, date(task.began_ms));
    let request = task.request.as_ref().map(|request| format!(", request {request}"));
    let failing = match (task.cancelling, task.failing) {
        (true, _) => ", being cancelled",
        (_, true) => ", being undone",
        _ => "",
    };
    let mut waits = Vec::from_iter(task.waits.iter().map(describe_wait));
    let unlisted = task.wait_count.saturating_sub(waits.len() as u64);
    waits.extend((unlisted > 0).then(|| format!("{unlisted} more")));
    format!(
        "{actor} {method}  began {began}{}{failing}\n    waits since {} for {}\n",
        request.unwrap_or_default(),
        date(task.waiting_since_ms),
        waits.join(", ")
    )
}

fn describe_wait(wait: &Wait) -> String {
    let what =
        match (&*wait.what, wait.stage.as_deref(), wait.actor.as_ref().zip(wait.method.as_ref())) {
            ("sleep", ..) => "a sleep".into(),
            ("condition", ..) => "a condition on its actor".into(),
            ("transfer", ..) => "the parties to a transfer".into(),
            ("funds", ..) => wait.asset.as_ref().zip(wait.actor.as_ref()).map_or_else(
                || "funds".into(),
                |(asset, actor)| format!("enough {} at {}", printable(asset), printable(actor)),
            ),
            ("escrow", ..) => "the other parts of its actor".into(),
            (_, Some("outside"), _) => "a server outside".into(),
            (_, Some(stage), Some((actor, method))) => {
                format!("{} {method} ({})", printable(actor), stage.replace('_', " "))
            }
            _ => "a reply".into(),
        };
    what + &wait.until_ms.map(|until| format!(" until {}", date(until))).unwrap_or_default()
}

fn describe_line(LogLine { time_ms, delivery, actor, level, text }: &LogLine) -> String {
    format!("{} {level:5} {} {}  [{delivery}]", date(*time_ms), printable(actor), printable(text))
}

pub fn date(time_ms: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms.min(LAST_DATE_MS)))
}
