//! `crank token`: making, showing and revoking bearer tokens.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use crank_client::Method;
use crank_trust::{Authority, Role, Scope, Terms, TokenId};
use serde_json::{Value, json};

use crate::remote::Remote;
use crate::report::Report;
use crate::security::span;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token, and print it
    New(New),
    /// Revoke one token, or all that a principal has now
    Revoke(Revoke),
    /// Say what the cluster makes of the token that is shown to it
    Show(Remote),
}

#[derive(clap::Args)]
pub struct New {
    /// Whom it speaks for, in the log and to actors
    #[arg(long, value_name = "NAME")]
    principal: String,
    /// client, monitor, auditor, operator or admin
    #[arg(long, default_value = "client")]
    role: Role,
    /// What a client may reach, such as 'firm/f1/*'. Give as many as it needs
    #[arg(long = "scope", value_name = "TYPE/ID/METHOD")]
    scopes: Vec<Scope>,
    /// How long it lasts, such as 90s, 15m, 12h or 30d
    #[arg(long, value_name = "TIME", default_value = "30d", value_parser = span)]
    lifetime: Duration,
    /// Requests a second on each node [default: the node's --principal-rate; none for an admin]
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// Sign it with the key in this folder, and ask no cluster. This is how the first admin is made
    #[arg(long, value_name = "DIR")]
    authority: Option<PathBuf>,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The token's id, as `new` and `show` give it
    #[arg(required_unless_present = "principal", conflicts_with = "principal")]
    id: Option<TokenId>,
    /// All of this principal's tokens. Those that are made later are good
    #[arg(long, value_name = "NAME")]
    principal: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

impl Command {
    pub async fn run(self, report: Report) -> Result<()> {
        match self {
            Self::New(new) => {
                let made = new.make().await?;
                if !report.json {
                    eprintln!("To take it back: crank token revoke {}", text(&made["id"]));
                }
                report.result(&made, text(&made["token"]));
            }
            Self::Revoke(Revoke { id, principal, remote }) => {
                let revoked = id.map_or(json!({"principal": principal}), |id| json!({"id": id}));
                let saved: Value = remote.post("/v1/revocations", &revoked).await?;
                report.result(&saved, "revoked: every node that can be reached knows in seconds");
            }
            Self::Show(remote) => {
                let grant: Value = remote.ask(Method::GET, "/v1/token").await?;
                report.result(&grant, format!("{grant:#}"));
            }
        }
        Ok(())
    }
}

impl New {
    async fn make(self) -> Result<Value> {
        let Self { principal, role, scopes, lifetime, rate, authority, remote } = self;
        let terms = Terms { principal, role, scopes, lifetime_s: lifetime.as_secs(), rate };
        let Some(folder) = authority else { return remote.post("/v1/tokens", &json!(terms)).await };
        let (token, grant) = Authority::load(&folder)?.grant(terms)?;
        let mut made = grant.describe();
        made["token"] = token.into();
        Ok(made)
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
