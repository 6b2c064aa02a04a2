//! Deploying a project again whenever it is saved.
//!
//! A reload is an ordinary upgrade: state stays, waiting tasks finish on the code that they began with,
//! and the history replays across it. A save that does not build, or that the cluster refuses, changes
//! nothing: the last good version goes on serving.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use crank_client::Client;
use crank_project::{Error, Project, Sources};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::deploy::read_module;

const LOOK_PAUSE: Duration = Duration::from_millis(150);
const MIGRATE: &str = "To keep the state, write a migration, and list it on the actor with \
                       `actor(migrations(..))` in Rust or `@migrations(..)` in TypeScript. \
                       Each guide shows one, under \"Changing the state's shape\".";
const START_AFRESH: &str = "If the state so far does not matter, stop, delete the cluster's folder \
                            (`.crank`), and start again: the first version need fit nothing.";

pub struct Reload {
    project: Project,
    /// As they were before the last build began, so that a save during a build brings another.
    built_from: Sources,
}

impl Reload {
    /// For the project that we were started in, if any.
    pub fn here() -> Result<Option<Self>> {
        match Project::find(Path::new(".")) {
            Ok(project) => Ok(Some(Self { built_from: project.sources(), project })),
            Err(Error::NoProject(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Deploys the project as it is. If it cannot, it says why, and waits for a save as ever.
    pub async fn deploy(&mut self, client: &Client) {
        self.built_from = self.project.sources();
        let deployed = async {
            let module = self.build().await?;
            client.deploy(module).await.map_err(with_advice)
        };
        match deployed.await {
            Ok(app) => eprintln!("deployed {} {}, module {}", app.name, app.version, app.module),
            Err(error) => eprintln!("error: {error:#}\nMend that and save, and it is tried again."),
        }
    }

    /// Deploys the project at every save from now on.
    pub async fn watch(mut self, client: Client) {
        eprintln!("Watching {}: save to deploy.", self.project.folder().display());
        let mut seen = self.built_from.clone();
        loop {
            sleep(LOOK_PAUSE).await;
            // Wait for a lull, since an editor or Git may be writing several files.
            let before = std::mem::replace(&mut seen, self.project.sources());
            if seen == before && seen != self.built_from {
                self.deploy(&client).await;
            }
        }
    }

    /// On a thread that nobody joins, so that Ctrl-C does not wait for the compiler.
    async fn build(&self) -> Result<Vec<u8>> {
        let (project, (done, built)) = (self.project.clone(), oneshot::channel());
        std::thread::spawn(move || done.send(project.draft()));
        let built = built.await??;
        built.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        read_module(&built.module)
    }
}

/// Only a module that does not fit is a reason to give up the state.
fn with_advice(error: crank_client::Error) -> anyhow::Error {
    match error.problem.code.as_str() {
        "incompatible" if error.problem.detail.contains("needs a migration") => {
            anyhow!("{error}\n{MIGRATE}\n{START_AFRESH}")
        }
        "incompatible" => anyhow!("{error}\n{START_AFRESH}"),
        _ => error.into(),
    }
}
