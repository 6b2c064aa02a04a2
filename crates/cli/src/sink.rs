//! `crank sink`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use crank_client::{Client, Events};
use crank_sink::{Copied, Destination, Error, Kafka, Notice, Postgres, Source, Span};
use tokio::runtime::Builder;

use crate::events::Selection;
use crate::remote::Remote;
use crate::report::{Report, Usage, printable};

const TABLE: &str = "events";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    selection: Selection,
    /// postgres://USER@HOST/DATABASE, with any password in PGPASSWORD; or kafka://BROKER,BROKER/TOPIC
    // It is parsed later, since clap would print one that is wrong.
    #[arg(long, env = "CRANK_SINK_TO", hide_env_values = true, value_name = "URL")]
    to: String,
    /// For Postgres: the table, which is created if need be [default: events]
    #[arg(long, conflicts_with_all = ["dir", "kafka_config"])]
    table: Option<String>,
    /// For Kafka: a folder of this sink's own, in which it keeps its cursor
    #[arg(long)]
    dir: Option<PathBuf>,
    /// For Kafka: librdkafka's settings, such as those of TLS and SASL, as lines of NAME=VALUE
    #[arg(long, value_name = "FILE")]
    kafka_config: Option<PathBuf>,
    /// End once all events so far are copied, instead of waiting for more
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let url = &self.to;
        let copied = match (url.split_once("://").map(|it| it.0), &self.dir) {
            (Some("postgres" | "postgresql"), None) if self.kafka_config.is_none() => {
                self.copy(Postgres::new(url, self.table.as_deref().unwrap_or(TABLE)))
            }
            (Some("postgres" | "postgresql"), _) => {
                bail!(Usage("--dir and --kafka-config are only for Kafka".into()))
            }
            (Some("kafka"), Some(folder)) => {
                self.copy(Kafka::new(url, self.kafka_config.as_deref(), folder))
            }
            (Some("kafka"), None) => bail!(Usage("Kafka needs --dir, for the cursor".into())),
            _ => bail!(Usage("--to must begin with postgres:// or kafka://".into())),
        }?;
        report.result(&copied, format!("copied {} events", copied.events));
        Ok(())
    }

    fn copy(&self, destination: Result<impl Destination, Error>) -> Result<Copied> {
        let mut destination = destination.map_err(with_status)?;
        let notify = |notice: Notice<'_>| match notice {
            Notice::Resumed(Some(cursor)) => eprintln!("copying, after {}", printable(cursor)),
            Notice::Resumed(None) => eprintln!("copying, from the oldest event that is kept"),
            Notice::Failed(error) => eprintln!("{}; trying again", printable(error)),
        };
        // One thread reads, one drives the sockets, and this one writes.
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let span = Span { after: self.selection.after(), follows: !self.once };
        runtime
            .block_on(crank_sink::copy(self, span, &mut destination, notify))
            .map_err(with_status)
    }
}

impl Source for Options {
    async fn connect(&self) -> Result<Client, Error> {
        self.remote.client().await.map_err(|error| match error.downcast::<crank_client::Error>() {
            Ok(error) => error.into(),
            Err(error) => Error::Usage(error.to_string()),
        })
    }

    fn open(&self, client: &Client) -> Events {
        self.selection.whole(client)
    }

    fn name(&self) -> String {
        self.selection.to_string()
    }
}

fn with_status(error: Error) -> anyhow::Error {
    match error {
        Error::Usage(words) => Usage(words).into(),
        error => error.into(),
    }
}
