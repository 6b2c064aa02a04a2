//! A Prometheus of our own, which scrapes a secure cluster by the configuration that users are given.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::Cluster;
use crate::cluster::poll;
use crate::pen::Pen;

/// A running server, which ends when this is dropped.
pub struct Prometheus {
    promtool: PathBuf,
    url: String,
    _pen: Pen,
}

impl Prometheus {
    /// Starts the `prometheus` among the `programs`, with a copy of `deploy/prometheus` as its `settings`.
    pub fn start(programs: &Path, settings: &Path, cluster: &Cluster) -> Result<Self> {
        let mut pen = Pen::new(cluster.folder().parent().context("no folder holds the cluster")?)?;
        let (folder, credentials) = (pen.folder().to_owned(), cluster.credentials());
        let urls = cluster.urls().replace("https://", "");
        let nodes = json!([{"targets": urls.split(',').collect::<Vec<_>>()}]);
        let config = fs::read_to_string(settings.join("prometheus.yml"))?;
        fs::write(folder.join("prometheus.yml"), config.replace("15s", "1s"))?;
        fs::write(folder.join("nodes.json"), nodes.to_string())?;
        fs::write(folder.join("crank.token"), credentials.token.as_ref().context("no token")?)?;
        fs::copy(credentials.ca_cert.as_ref().context("no authority")?, folder.join("ca.pem"))?;
        fs::copy(settings.join("alerts.yml"), folder.join("alerts.yml"))?;

        let (mut command, log) = (Command::new(programs.join("prometheus")), folder.join("log"));
        command.current_dir(&folder).args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            "--web.listen-address=127.0.0.1:0",
        ]);
        let pid = pen.spawn(&mut command, &log)?;
        let url = poll("Prometheus to be ready", || {
            let said = fs::read_to_string(&log)?;
            ensure!(pen.holds(pid), "Prometheus has ended: {said}");
            let rest = said.split_once("\"Listening on\" address=").map(|(_, rest)| rest);
            let address = rest.and_then(|rest| rest.lines().next());
            Ok(address
                .filter(|_| said.contains("Server is ready"))
                .map(|it| format!("http://{it}")))
        })?;
        Ok(Self { promtool: programs.join("promtool"), url, _pen: pen })
    }

    /// The values of an expression now, one for each series.
    pub fn query(&self, expression: &str) -> Result<Vec<f64>> {
        let mut promtool = Command::new(&self.promtool);
        let output =
            promtool.args(["query", "-ojson", "instant", &self.url, expression]).output()?;
        ensure!(output.status.success(), "{expression}: {output:?}");
        let series: Vec<Value> = serde_json::from_slice(&output.stdout)?;
        let value =
            |series: &Value| Ok(series["value"][1].as_str().context("no value")?.parse()?);
        series.iter().map(value).collect()
    }
}
