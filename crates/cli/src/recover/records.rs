//! Reads clients' own records of their calls: on each line a call of `/v1/batch`, with the members of its answer.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use crank_json::Argument;
use crank_kernel::{ActorId, BatchIndex, Request, RequestId};
use crank_redo::ClientRecord;
use serde::Deserialize;
use serde_json::value::RawValue;

#[derive(Deserialize)]
struct Line<'a> {
    #[serde(default)]
    principal: String,
    #[serde(rename = "type")]
    actor_type: String,
    id: String,
    method: String,
    #[serde(borrow)]
    args: Option<&'a RawValue>,
    key: String,
    request: String,
    batch: u64,
    #[serde(borrow)]
    result: &'a RawValue,
}

/// Fails at the first line that cannot be used, since a request that is left out in silence would be lost.
pub fn read(path: &Path) -> Result<Vec<ClientRecord>> {
    let text =
        crank_files::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
    let parse = |(number, line)| {
        parse(line).with_context(|| format!("line {number} of {}", path.display()))
    };
    lines.map(parse).collect()
}

fn parse(line: &str) -> Result<ClientRecord> {
    let line: Line<'_> = serde_json::from_str(line)?;
    let id: RequestId = line.request.parse().map_err(|why| anyhow!("`request`: {why}"))?;
    let argument = Argument::parse(line.args.map_or("", RawValue::get).as_bytes())?.0;
    let (key, actor) = (line.key.as_str().into(), ActorId::new(&line.actor_type, &line.id));
    let request = Request::new(&line.principal, &key, actor.address(), &line.method, &argument);
    ensure!(
        request.digest() == id.key,
        "request {id} had another `principal`, `type`, `id` or `key`"
    );
    ensure!(
        line.batch >= id.batch.0,
        "request {id} cannot have been answered in batch {}",
        line.batch
    );
    let result = Argument::parse(line.result.get().as_bytes())?.0;
    Ok(ClientRecord { request, id, batch: BatchIndex(line.batch), result })
}
