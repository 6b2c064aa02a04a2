//! `crank cancel`.

use anyhow::Result;
use crank_kernel::RequestId;

use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Args)]
pub struct Options {
    /// As `crank tasks` or `crank call --async` gives it
    request: RequestId,
    /// Why, for the request's trace
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    note: String,
    #[command(flatten)]
    remote: Remote,
}

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        let (client, request) = (self.remote.client().await?, self.request.to_string());
        let cancelled = client.cancel_with_note(&request, &self.note).await?;
        report.result(&cancelled, format!("{request} is cancelled, and has left no effect"));
        Ok(())
    }
}
