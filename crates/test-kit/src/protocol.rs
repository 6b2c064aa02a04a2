//! What a test and `crank simulate` say to each other: a line of JSON at a time, on standard input and output.
//!
//! ```text
//! > {"hello": {"test": "sums", "seeds": 100, "allows_incidents": false, "apps": ["."]}}
//! > "begin"
//! < {"seed": 0}
//! > {"start": [1, {"call": {"path": "counter/a/add", "argument": 5, "principal": ""}}]}
//! > {"start": [2, "settle"]}
//! > "wait"
//! < {"ended": [1, {"Ok": 5}]}
//! > "wait"
//! < {"ended": [2, {"Ok": null}]}
//! > {"end": null}
//! < "passed"
//! > "begin"
//! ```
//!
//! Simulated time passes only during a `wait`, so it does not matter how fast the test is. All that can
//! be decided or worded by `crank` is, which keeps each language's side short.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Request, Response};

/// The path of the test's own project.
pub const OWN_APP: &str = ".";

/// What a test says.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Said {
    /// Comes first, and has no reply.
    Hello(Hello),
    /// Begins the next seed, if there is one.
    Begin,
    /// Starts an errand, under a number of the test's choosing. It has no reply.
    Start(u64, Errand),
    /// Lets time pass until an errand ends.
    Wait,
    /// Answers a `Fetch`. The `Wait` that it interrupted goes on.
    Respond(Response),
    /// Ends the seed, with what went wrong if anything did.
    End(Option<String>),
}

/// What a test is.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Hello {
    /// Its name, for the command that repeats it.
    pub test: String,
    /// How many seeds it wants. The environment may say otherwise.
    pub seeds: u64,
    /// Whether a seed may leave dead letters and stalled tasks.
    pub allows_incidents: bool,
    /// The paths of the apps that each seed begins with.
    pub apps: Vec<String>,
}

/// Something to wait for.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Errand {
    /// A method's answer.
    Call(Target),
    /// A view's.
    Read(Target),
    /// Whether the call with this number can be cancelled, and now is.
    Cancel(u64),
    /// The deploy of the app at this path.
    Deploy(String),
    /// The events so far: all, or those in the feed of this `type/id`.
    Events(Option<String>),
    /// So many milliseconds.
    Sleep(u64),
    /// The end of all else.
    Settle,
}

/// A method or view, with its argument.
#[derive(Debug, Serialize, Deserialize)]
pub struct Target {
    /// `type/id/name`.
    pub path: String,
    /// The argument.
    pub argument: Value,
    /// Who asks.
    pub principal: String,
}

/// What the simulator says.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Heard {
    /// To `Begin`: this seed has begun.
    Seed(u64),
    /// To `Begin`: there are no more.
    Done,
    /// To `Wait`: this errand has ended.
    Ended(u64, Result<Value, Failure>),
    /// To `Wait`: first, an actor calls a server outside.
    Fetch(Request),
    /// To `Wait`: the seed cannot go on, for this reason.
    Broken(String),
    /// To `End`: all is well.
    Passed,
    /// To `End`: it is not, and this is the whole report.
    Failed(String),
}

/// What an actor has emitted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// That actor, as `type/id`.
    pub actor: String,
    /// What it is about.
    pub topic: String,
    /// Its value.
    pub data: Value,
    /// What `ctx.now_ms()` was.
    pub time_ms: u64,
}

/// Why a call has no result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What it left behind.
    pub outcome: Outcome,
    /// The actor's words, or the kernel's.
    pub detail: String,
}

/// What a call that has no result left behind. None is ever `unknown`: it is sent again until it is known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Nothing: the caller may not do this, or the rules for upgrades forbid it.
    Refused,
    /// Nothing: it had no effect, or all were undone.
    Failed,
    /// Effects that could not be undone.
    Stalled,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.detail)
    }
}

impl std::error::Error for Failure {}
