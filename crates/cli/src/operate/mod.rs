//! The commands that look into kernels and set them. `docs/incidents.md` is their guide.

mod incidents;
mod levers;
mod survey;
mod table;
mod top;

use anyhow::Result;
use clap::Subcommand;

use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Show the hottest vats, the longest lanes and the fullest streams
    Top(top::Options),
    /// List dead letters and stalled tasks, and resolve them
    #[command(subcommand)]
    Incidents(incidents::Command),
    /// Pause, resume or limit a vat
    #[command(subcommand)]
    Vat(levers::Vat),
    /// Show or change how much may wait in kernels
    Quotas(levers::Quotas),
    /// Show which rules the kernels run under, or switch to later ones
    Rules(levers::Rules),
    /// Show what operators have done to kernels, and why
    Logbook(levers::Logbook),
}

/// The flag of every command that is logged.
#[derive(clap::Args)]
pub struct Why {
    /// Why you do this. It is logged, beside your principal
    #[arg(long, default_value = "", hide_default_value = true)]
    pub note: String,
}

impl Command {
    pub async fn run(self, report: Report) -> Result<()> {
        match self {
            Self::Top(options) => options.run(report).await,
            Self::Incidents(command) => command.run(report).await,
            Self::Vat(command) => command.run(report).await,
            Self::Quotas(quotas) => quotas.run(report).await,
            Self::Rules(rules) => rules.run(report).await,
            Self::Logbook(logbook) => logbook.run(report).await,
        }
    }
}
