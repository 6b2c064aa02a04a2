//! `crank call`, `crank read` and `crank lookup`.

use std::time::Duration;

use anyhow::{Context, Result};
use crank_client::api::Outcome;
use crank_client::{Answer, Error, Request};
use crank_kernel::ActorId;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::remote::Remote;
use crate::report::Report;

/// How often a node is to say that a call still runs. Several times fit in the usual timeout, so a failover does not end the wait.
const WAIT: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Call {
    #[arg(value_name = "TYPE/ID", value_parser = actor)]
    actor: ActorId,
    #[arg(value_parser = name)]
    method: String,
    /// The argument [default: null]
    #[arg(value_name = "JSON", value_parser = json::<Box<RawValue>>, allow_negative_numbers = true)]
    argument: Option<Box<RawValue>>,
    /// The idempotency key. It may have been sent before, so most refusals then leave the outcome unknown [default: a fresh one]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
    // Gains an earlier answer. Off because that has no result. Turn it on when it is enough to know
    // that the call is saved. No gain was measured, and there is no journal entry.
    /// Return once the call is saved, with its request id in place of its result
    #[arg(long = "async")]
    until_saved: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Read {
    #[arg(value_name = "TYPE/ID", value_parser = actor)]
    actor: ActorId,
    #[arg(value_parser = name)]
    view: String,
    /// The argument [default: null]
    #[arg(value_name = "JSON", value_parser = json::<Box<RawValue>>, allow_negative_numbers = true)]
    argument: Option<Box<RawValue>>,
    // Gains an answer from any replica, even one without a majority. Off because the read is then
    // not linearizable. Turn it on when an older state will do. No gain was measured, and there is
    // no journal entry.
    /// Let any replica answer that has reached this batch [default: a linearizable read]
    #[arg(long, value_name = "BATCH")]
    min_batch: Option<u64>,
    /// Read it as it was at this snapshot
    #[arg(long, value_name = "ID", value_parser = crate::snapshot::id, conflicts_with = "min_batch")]
    snapshot: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Lookup {
    /// The actor that was called
    #[arg(value_name = "TYPE/ID", value_parser = actor)]
    actor: ActorId,
    /// The call's idempotency key
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: String,
    /// Who made the call. Only auditors and admins may name another [default: the token's principal]
    #[arg(long, value_name = "NAME")]
    principal: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

impl Lookup {
    pub async fn run(self, report: Report) -> Result<()> {
        let (Self { actor, key, principal, .. }, client) = (&self, self.remote.client().await?);
        let found =
            client.look_up_for(principal.as_deref(), &actor.actor_type, &actor.id, key).await?;
        let answer = found.with_context(|| unused(actor, key))?;
        if answer.result.is_none() && answer.result_cbor.is_none() {
            eprintln!("running: the call is saved as this request, and has not ended");
        }
        print(&answer, report);
        Ok(())
    }
}

impl Call {
    pub async fn run(self, report: Report) -> Result<()> {
        let mut request = Request::call(&self.actor.actor_type, self.actor.id, &self.method);
        if let Some(key) = self.key {
            request = request.key(key);
        }
        if self.until_saved {
            request = request.until_saved();
        } else {
            request = request.answered_within(WAIT);
        }
        send(&self.remote, request.args(&self.argument)?, report).await
    }
}

impl Read {
    pub async fn run(self, report: Report) -> Result<()> {
        if let Some(snapshot) = &self.snapshot {
            let (client, actor) = (self.remote.client().await?, self.actor.address());
            print(
                &client.read_at(snapshot, actor, &self.view, self.argument.as_deref()).await?,
                report,
            );
            return Ok(());
        }
        let mut request = Request::view(&self.actor.actor_type, self.actor.id, &self.view);
        if let Some(batch) = self.min_batch {
            request = request.min_batch(batch);
        }
        send(&self.remote, request.args(&self.argument)?, report).await
    }
}

async fn send(remote: &Remote, request: Request, report: Report) -> Result<()> {
    print(&finish(remote, &request).await.map_err(|error| advise(error, &request))?, report);
    Ok(())
}

/// Waits for as long as a call is known to be running, unless the user has set a limit.
async fn finish(remote: &Remote, request: &Request) -> Result<Answer> {
    let (client, mut saved) = (remote.client().await?, None);
    loop {
        let mut error = match client.send(request).await {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        if remote.has_deadline() || !error.problem.is_running() {
            error.problem.request = error.problem.request.or(saved);
            return Err(error.into());
        }
        if let (None, Some(name)) = (&saved, &error.problem.request) {
            eprintln!(
                "waiting: the call is saved, and runs on even if you stop this; `crank cancel {name}` cancels it"
            );
        }
        saved = error.problem.request;
    }
}

fn print(answer: &Answer, report: Report) {
    let cbor = answer.result_cbor.as_ref().map(|hex| format!("cbor {hex}"));
    let result = cbor.as_deref().or(answer.result.as_deref().map(RawValue::get));
    let words = result.or(answer.request.as_deref());
    report.result(answer, words.unwrap_or_default());
}

/// Says what to do about a call that may have been saved. Under `--key`, that is so even if no node was reached.
fn advise(mut error: anyhow::Error, request: &Request) -> anyhow::Error {
    let Some(ended) = error.downcast_mut::<Error>() else { return error };
    ended.may_have_others = request.may_be_saved();
    let Some(key) = request.idempotency_key() else { return error };
    if ended.outcome() != Outcome::Unknown || ended.problem.code == "key_expired" {
        return error;
    }
    error.context(format!("call again with --key {key}"))
}

pub fn unused(actor: &ActorId, key: &str) -> String {
    format!("{actor} has never admitted a call with the key `{key}` from this principal")
}

pub fn actor(text: &str) -> Result<ActorId, &'static str> {
    let (actor_type, id) = text.split_once('/').ok_or("an actor is TYPE/ID, such as firm/f1")?;
    Ok(ActorId::new(actor_type, id))
}

/// An id may have slashes, so a path pasted from a URL shows only by the argument that then stands here.
fn name(text: &str) -> Result<String, &'static str> {
    match text.starts_with(|first: char| first.is_ascii_digit() || "\"[{".contains(first)) {
        true => Err("this is no name: write TYPE/ID, a space, the name, and then the argument"),
        false => Ok(text.to_owned()),
    }
}

/// It may be the contents of a file, with a byte order mark.
pub fn json<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let text = text.trim_start_matches(crank_files::BYTE_ORDER_MARK);
    serde_json::from_str(text).map_err(|error| match text.starts_with(char::is_alphabetic) {
        true => format!("a string needs its double quotes, as in '\"{text}\"'"),
        false => error.to_string(),
    })
}
