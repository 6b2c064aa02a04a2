//! `crank console`: the console's pages for requests and actors, on an export.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use crank_audit::Export;
use crank_kernel::Optimize;
use crank_server::Offline;
use serde_json::json;
use tokio::net::TcpListener;

use super::source::{Machine, runtime};
use crate::export::location;
use crate::report::Report;

#[derive(clap::Args)]
#[group(id = "console")]
pub struct Options {
    /// What `crank history export` wrote, in a folder or at s3://BUCKET/PREFIX
    #[arg(value_name = "EXPORT", value_parser = location)]
    location: String,
    /// The port on 127.0.0.1 [default: any that is free]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    #[command(flatten)]
    machine: Machine,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let Self { location, port, machine } = self;
        machine.yield_if_asked()?;
        let export = Export::at(&location).with_context(|| format!("cannot read {location}"))?;
        let (sandbox, budget) = (crank_code_cache::sandbox(Optimize::Speed)?, machine.budget());
        runtime()?.block_on(async {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
            let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
            let url = format!("http://{}/", listener.local_addr()?);
            report
                .result(&json!({"url": url}), format!("Open {url} in a browser. Ctrl-C ends it."));
            Ok(Offline { location, export, sandbox, budget }.serve(listener).await?)
        })
    }
}
