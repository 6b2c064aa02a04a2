//! The `example-loads` command.

use anyhow::Result;
use clap::{Parser, Subcommand};
use crank_client::{Client, CredentialFlags};
use example_loads::{Clearing, SmallBank};

/// Loads a cluster that runs one of the examples, checks its books, and prints one line of JSON.
#[derive(Parser)]
struct Arguments {
    /// The cluster's addresses, with commas between them.
    #[arg(long, global = true, env = "CRANK_URL", default_value = "http://127.0.0.1:7401")]
    url: String,
    #[command(flatten)]
    credentials: CredentialFlags,
    #[command(subcommand)]
    load: Load,
}

#[derive(Subcommand)]
enum Load {
    /// Trades, amendments and busts for examples/clearing, and a netting beside them.
    Clearing(Clearing),
    /// The six procedures of examples/smallbank.
    Smallbank(SmallBank),
}

fn main() -> Result<()> {
    let Arguments { url, credentials, load } = Arguments::parse();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let report = runtime.block_on(async {
        let client = Client::connect(credentials.config(&url)?).await?;
        match load {
            Load::Clearing(load) => load.run(&client).await,
            Load::Smallbank(load) => load.run(&client).await,
        }
    })?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}
