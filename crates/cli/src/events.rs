//! `crank events` and `crank feed`.

use std::fmt;
use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use crank_client::api::Apps;
use crank_client::{Client, Event, Events};
use crank_kernel::ActorId;
use futures_util::future::try_join_all;

use crate::remote::Remote;
use crate::report::printable;
use crate::report::{Report, Usage};

#[derive(clap::Args)]
pub struct Options {
    /// Only those of one type of actor, or of one actor
    #[arg(value_name = "TYPE[/ID]")]
    of: Option<String>,
    /// Only those of one kernel [default: all, each in its own order]
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
    /// Only those on one topic
    #[arg(long)]
    topic: Option<String>,
    /// Begin after one kernel's cursor, or `now` [default: with the oldest that is kept]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Wait for more, until interrupted
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Selection {
    /// One actor; or, for an auditor, 'TYPE/*' or '*/*'
    #[arg(value_name = "TYPE/ID", value_parser = crate::actors::actor)]
    actor: ActorId,
    /// Only those of one app, in '*/*'
    #[arg(long)]
    app: Option<String>,
    /// Only those on one topic
    #[arg(long)]
    topic: Option<String>,
    /// Begin after a cursor, at a time such as 2027-01-08T00:00:00Z, or `now` [default: with the oldest that is kept]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
}

#[derive(clap::Args)]
pub struct Feed {
    #[command(flatten)]
    selection: Selection,
    /// Wait for more, until interrupted
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Selection {
    fn open(&self, client: &Client, follow: bool) -> Events {
        select(self.whole(client), &None, &self.after, follow)
    }

    pub fn after(&self) -> Option<&str> {
        self.after.as_deref()
    }

    /// All of its events, with no beginning and no end.
    pub fn whole(&self, client: &Client) -> Events {
        let mut feed = client.feed(&self.actor.actor_type, &self.actor.id);
        if let Some(app) = &self.app {
            feed = feed.of_app(app);
        }
        select(feed, &self.topic, &None, true)
    }
}

/// Which events it has, wherever it begins.
impl fmt::Display for Selection {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}", self.actor)?;
        self.app.iter().try_for_each(|app| write!(out, " --app {app}"))?;
        self.topic.iter().try_for_each(|topic| write!(out, " --topic {topic}"))
    }
}

impl Feed {
    pub async fn run(self, report: Report) -> Result<()> {
        print_all([self.selection.open(&self.remote.client().await?, self.follow)], report).await
    }
}

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        let client = self.remote.client().await?;
        let actor = self.of.as_deref().and_then(|of| of.split_once('/'));
        let kernels = match (self.kernel, actor) {
            (_, Some((actor_type, "*"))) => {
                let words = format!(
                    "for all such actors, leave out `/*`, or use `crank feed '{actor_type}/*'`"
                );
                return Err(Usage(words).into());
            }
            (Some(kernel), _) => vec![kernel],
            (None, Some((actor_type, id))) => kernels_of(&client, actor_type, id).await?,
            (None, None) => client.cluster().await?.kernels.iter().map(|it| it.id).collect(),
        };
        if kernels.len() > 1 && self.after.as_deref().is_some_and(|it| !["0", "now"].contains(&it))
        {
            return Err(
                Usage("a cursor belongs to one kernel; name it with --kernel".into()).into()
            );
        }
        let streams = kernels.into_iter().map(|kernel| self.narrow(client.events(kernel)));
        print_all(streams, report).await
    }

    fn narrow(&self, mut events: Events) -> Events {
        if let Some(of) = &self.of {
            events = match of.split_once('/') {
                Some((actor_type, id)) => events.of_type(actor_type).of_id(id),
                None => events.of_type(of),
            };
        }
        select(events, &self.topic, &self.after, self.follow)
    }
}

fn select(
    mut events: Events,
    topic: &Option<String>,
    after: &Option<String>,
    follow: bool,
) -> Events {
    if let Some(topic) = topic {
        events = events.on_topic(topic);
    }
    if let Some(cursor) = after {
        events = events.after(cursor);
    }
    if follow { events } else { events.so_far() }
}

async fn print_all(streams: impl IntoIterator<Item = Events>, report: Report) -> Result<()> {
    match try_join_all(streams.into_iter().map(|events| print(events, report))).await {
        // Whoever read our output has gone, as `head` does.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
            Ok(())
        }
        ended => ended.map(drop),
    }
}

/// Where an actor may have emitted events. One that can split has had a branch on every kernel.
async fn kernels_of(client: &Client, actor_type: &str, id: &str) -> Result<Vec<u32>> {
    let home = client.kernel_of(actor_type, id).await?;
    let Apps { kernels, apps } = client.get("/v1/apps").await?;
    let mut types = apps.iter().filter_map(|app| app.manifest.actor_type(actor_type));
    let splits = types.any(|it| it.escrow.is_some());
    Ok(if splits { (0..kernels).collect() } else { vec![home] })
}

async fn print(mut events: Events, report: Report) -> Result<()> {
    while let Some(event) = events.next().await? {
        let Event { kernel, cursor, actor_type, id, topic, data, cbor_hex, .. } = &event;
        let data = cbor_hex.as_ref().map_or_else(|| data.to_string(), |hex| format!("cbor {hex}"));
        let (id, topic, data) = (id.escape_debug(), topic.escape_debug(), printable(data));
        let line = match report.json {
            true => serde_json::to_string(&event)?,
            false => {
                format!("kernel {kernel}  cursor {cursor}  {actor_type}/{id}  {topic}  {data}")
            }
        };
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(())
}
