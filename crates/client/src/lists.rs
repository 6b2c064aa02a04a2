//! Lists of actors, of tasks and of log lines.

use serde::{Deserialize, Serialize};

use crate::paths::{escape, query};
use crate::{Client, Error};

/// Some actors of one type.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ActorPage {
    /// Their ids, in the order of their bytes.
    pub ids: Vec<String>,
    /// What to give as `after`, if there are more.
    pub next: Option<String>,
}

/// Some of the handlers that wait.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TaskPage {
    /// Oldest first.
    pub tasks: Vec<Task>,
    /// What to give as `after`, if there are more.
    pub next: Option<String>,
    /// The kernels that did not answer, and whose tasks are missing.
    pub silent_kernels: Vec<u32>,
}

/// A handler that waits.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Task {
    /// Its kernel.
    pub kernel: u32,
    /// Its actor, as `type/id`.
    pub actor: String,
    /// Its method.
    pub method: String,
    /// The request that it is to answer, unless an actor or a timer has started it.
    pub request: Option<String>,
    /// When it began.
    pub began_ms: u64,
    /// When it last ran.
    pub waiting_since_ms: u64,
    /// Whether it has failed, and is being undone.
    pub failing: bool,
    /// Whether a cancel of its request has reached it, and has not been refused.
    pub cancelling: bool,
    /// The first few things that it waits for.
    pub waits: Vec<Wait>,
    /// How many there are in all.
    pub wait_count: u64,
}

/// One thing that a task waits for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Wait {
    /// `sleep`, `condition`, `funds`, `transfer`, `escrow` or `reply`.
    #[serde(rename = "for")]
    pub what: String,
    /// When the sleep ends, or the wait times out.
    pub until_ms: Option<u64>,
    /// Who is to reply or lacks the funds, if that was found and the token may know.
    pub actor: Option<String>,
    /// Which asset it lacks.
    pub asset: Option<String>,
    /// In which method.
    pub method: Option<String>,
    /// `in_transit`, `queued`, `paused`, `running` or `outside`, if the call was found.
    pub stage: Option<String>,
}

/// What actors have logged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LogPage {
    /// Oldest first.
    pub lines: Vec<LogLine>,
    /// What to give as `after` for later ones.
    pub next: String,
    /// Whether some since `after` may no longer be kept.
    pub gap: bool,
    /// The kernels that did not answer. Their lines come with a later page.
    pub silent_kernels: Vec<u32>,
}

/// One line that an actor has logged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LogLine {
    /// When.
    pub time_ms: u64,
    /// The crank, which can be traced.
    pub delivery: String,
    /// The actor, as `type/id`.
    pub actor: String,
    /// `debug`, `info`, `warn` or `error`.
    pub level: String,
    /// The line.
    pub text: String,
}

impl Client {
    /// Up to `limit` actors of a type whose ids begin with `prefix`, of those that the token's scopes take in.
    pub async fn actors(
        &self,
        actor_type: &str,
        prefix: &str,
        after: Option<&str>,
        limit: u16,
    ) -> Result<ActorPage, Error> {
        let wanted = query([
            ("prefix", Some(prefix)),
            ("after", after),
            ("limit", Some(&limit.to_string())),
        ]);
        self.get(&format!("/v1/actors/{}{wanted}", escape(actor_type))).await
    }

    /// Up to `limit` handlers that wait. A client's token shows only those of its own requests.
    pub async fn tasks(&self, after: Option<&str>, limit: u16) -> Result<TaskPage, Error> {
        let wanted = query([("after", after), ("limit", Some(&limit.to_string()))]);
        self.get_whole(&format!("/v1/tasks{wanted}"), |it: &TaskPage| it.silent_kernels.is_empty())
            .await
    }

    /// Every delivery that a request caused, as `crank trace --json` gives it. For auditors.
    pub async fn trace(&self, request: &str) -> Result<serde_json::Value, Error> {
        let path = format!("/v1/history/traces/{}", escape(request));
        self.json(hyper::Method::GET, &path, Default::default(), self.timeout()).await
    }

    /// The lines that all actors, those of a type or one actor have logged lately.
    pub async fn logs(
        &self,
        actor_type: Option<&str>,
        id: Option<&str>,
        after: Option<&str>,
    ) -> Result<LogPage, Error> {
        let wanted = query([("type", actor_type), ("id", id), ("after", after)]);
        self.get_whole(&format!("/v1/logs{wanted}"), |it: &LogPage| it.silent_kernels.is_empty())
            .await
    }
}
