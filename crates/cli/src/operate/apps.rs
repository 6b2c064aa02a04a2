//! `crank apps` and `crank rollback`.

use anyhow::{Context, Result, ensure};
use crank_client::Method;
use serde_json::{Value, json};

use super::Why;
use super::survey::{Kernels, items};
use super::table::{cell, table};
use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    kernels: Kernels,
}

#[derive(clap::Args)]
pub struct Rollback {
    /// The app's name
    app: String,
    /// The hash of its previous module. It is needed to finish a rollback, or to take one back
    #[arg(long, value_name = "MODULE")]
    to: Option<String>,
    #[command(flatten)]
    why: Why,
    #[command(flatten)]
    remote: Remote,
}

impl List {
    /// One row for each module and role. A module has two rows only while kernels differ about it.
    pub async fn run(self, report: Report) -> Result<()> {
        let (survey, mut rows) = (self.kernels.get("versions").await?, Vec::<Value>::new());
        for mut kept in survey.answers.iter().flat_map(|it| items(&it["versions"])).cloned() {
            kept["kernels"] = 1.into();
            let is_alike =
                |row: &&mut Value| ["module", "role"].iter().all(|it| row[it] == kept[it]);
            let Some(row) = rows.iter_mut().find(is_alike) else {
                rows.push(kept);
                continue;
            };
            for sum in ["kernels", "tasks"] {
                row[sum] = [&row[sum], &kept[sum]]
                    .into_iter()
                    .filter_map(Value::as_u64)
                    .sum::<u64>()
                    .into();
            }
        }
        rows.sort_by_key(|row| (cell(&row["name"]), std::cmp::Reverse(row["release"].as_u64())));
        let columns = ["name", "version", "release", "role", "kernels", "tasks", "module"];
        let words = table("modules", &columns, &rows);
        survey.report(report, json!({"versions": rows}), words)
    }
}

impl Rollback {
    pub async fn run(self, report: Report) -> Result<()> {
        let Self { app, to, why, remote } = self;
        let module = match to {
            Some(module) => module,
            None => previous(&remote.ask(Method::GET, "/v1/kernels/0/versions").await?, &app)?,
        };
        let encoded: String = app.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let (path, body) =
            (format!("/v1/apps/{encoded}/rollback"), json!({"module": module, "note": why.note}));
        let done = remote.post(&path, &body).await.map_err(|it| advise(it, &app, &module))?;
        report.result(
            &done,
            format!("rolled {app} back to {}, module {module}", cell(&done["version"])),
        );
        Ok(())
    }
}

/// The module before an app's last deploy. After a rollback there is none, since the previous module is then the newer one.
fn previous(kept: &Value, app: &str) -> Result<String> {
    let with_role = |role: &str| {
        let found = items(&kept["versions"]).find(|it| it["name"] == app && it["role"] == role);
        found.with_context(|| format!("no app `{app}` has a previous module"))
    };
    let (active, previous) = (with_role("active")?, cell(&with_role("previous")?["module"]));
    ensure!(
        active["is_rollback"] != true,
        "{app} has been rolled back already, and nothing was changed\n\
         to make sure that this has reached every kernel: crank rollback {app} --to {}\n\
         to return to the module that it replaced: crank rollback {app} --to {previous}",
        cell(&active["module"])
    );
    Ok(previous)
}

/// A plain repeat of a rollback that has begun is refused. A module that is unfit stays so.
fn advise(error: anyhow::Error, app: &str, module: &str) -> anyhow::Error {
    match error.downcast_ref::<crank_client::Error>() {
        Some(refusal) if refusal.problem.code == "bad_module" => error,
        _ => error.context(format!("to try again: crank rollback {app} --to {module}")),
    }
}
