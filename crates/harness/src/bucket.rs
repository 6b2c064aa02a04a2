//! An S3 server of our own: moto, as a process on loopback, with one bucket.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use crank_client::{Endpoint, Method};
use rustix::process::Signal;

use crate::cluster::poll;
use crate::pen::Pen;

const LOG: &str = "moto.log";

/// A running server. It keeps its objects in memory, and ends when this is dropped.
pub struct Bucket {
    endpoint: String,
    pid: u32,
    pen: Pen,
}

impl Bucket {
    /// Starts the given `moto_server`, with its log in a new folder inside `parent`.
    pub fn start(moto_server: &Path, parent: &Path) -> Result<Self> {
        let mut pen = Pen::new(parent)?;
        let log = pen.folder().join(LOG);
        let pid =
            pen.spawn(Command::new(moto_server).args(["-H", "127.0.0.1", "-p", "0"]), &log)?;
        let endpoint = poll("moto to listen", || {
            let said = fs::read_to_string(&log)?;
            ensure!(pen.holds(pid), "moto has ended: {said}");
            let rest = said.split_once("Running on ").and_then(|(_, rest)| rest.split_once('\n'));
            Ok(rest.map(|(url, _)| url.trim().to_owned()))
        })?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let server: Endpoint = endpoint.parse()?;
        let made = runtime.block_on(server.exchange(Method::PUT, "/bucket", &[], ""))?;
        ensure!(made.status == 200, "cannot make a bucket: {made:?}");
        Ok(Self { endpoint, pid, pen })
    }

    /// The URL of a folder in the bucket.
    pub fn url(&self, folder: &str) -> String {
        format!("s3://bucket/{folder}")
    }

    /// What a process needs to reach it.
    pub fn environment(&self) -> [(&str, &str); 4] {
        [
            ("AWS_ENDPOINT_URL", &self.endpoint),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ACCESS_KEY_ID", "test"),
            ("AWS_SECRET_ACCESS_KEY", "test"),
        ]
    }

    /// Freezes the server, so that every request hangs, or wakes it.
    pub fn set_frozen(&mut self, is_frozen: bool) -> Result<()> {
        self.pen.signal(self.pid, if is_frozen { Signal::STOP } else { Signal::CONT })
    }

    /// The objects that were written, once for each time.
    pub fn written(&self) -> Result<Vec<String>> {
        let log = fs::read_to_string(self.pen.folder().join(LOG))?;
        let puts = log.lines().filter(|line| line.contains("\" 200 "));
        let name = |line: &str| Some(line.split_once("PUT /bucket/")?.1.split(' ').next()?.into());
        Ok(puts.filter_map(name).collect())
    }
}
