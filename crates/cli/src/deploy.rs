//! `crank deploy`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::remote::Remote;
use crate::report::Report;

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
        let app = self.remote.client().await?.deploy(module).await?;
        report
            .result(&app, format!("deployed {} {}, module {}", app.name, app.version, app.module));
        Ok(())
    }
}

pub fn read_module(file: &Path) -> Result<Vec<u8>> {
    std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}
