//! Operators' commands. `docs/operations/cluster.md` and `docs/operations/incidents.md` are their guides.

mod apps;
mod incidents;
mod levers;
mod nodes;
mod order;
mod placement;
pub mod sites;
mod survey;
mod table;
mod top;

use anyhow::Result;
use clap::Subcommand;

use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// List the apps, and the versions of each that kernels keep
    Apps(apps::List),
    /// Make an app's previous version active again
    Rollback(apps::Rollback),
    /// List, drain and remove nodes
    #[command(subcommand)]
    Nodes(nodes::Command),
    /// List sites, declare one lost, take it back, or switch to it
    #[command(subcommand)]
    Sites(sites::Command),
    /// Move a replica or a leader
    #[command(subcommand)]
    Move(placement::Move),
    /// Change how many replicas kernels have
    Replicas(placement::Replicas),
    /// Show or change how the cluster heals and evens itself out
    Policy(placement::Policy),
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
            Self::Nodes(command) => command.run(report).await,
            Self::Sites(command) => command.run(report).await,
            Self::Move(command) => command.run(report).await,
            Self::Replicas(replicas) => replicas.run(report).await,
            Self::Policy(policy) => policy.run(report).await,
            Self::Apps(list) => list.run(report).await,
            Self::Rollback(rollback) => rollback.run(report).await,
            Self::Top(options) => options.run(report).await,
            Self::Incidents(command) => command.run(report).await,
            Self::Vat(command) => command.run(report).await,
            Self::Quotas(quotas) => quotas.run(report).await,
            Self::Rules(rules) => rules.run(report).await,
            Self::Logbook(logbook) => logbook.run(report).await,
        }
    }
}
