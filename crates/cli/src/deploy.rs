//! `crank deploy`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::remote::Remote;
use crate::report::Report;

/// The module is compiled twice in a row, each time for up to 30 s of CPU, and is sent to every node and logged by every kernel.
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Options {
    /// The app's .wasm file
    file: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        let module = read_module(&self.file)?;
        let client = self.remote.client().await?.with_timeout(self.remote.timeout_or(TIMEOUT));
        let app = client.deploy(module).await?;
        report
            .result(&app, format!("deployed {} {}, module {}", app.name, app.version, app.module));
        Ok(())
    }
}

pub fn read_module(file: &Path) -> Result<Vec<u8>> {
    std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}
