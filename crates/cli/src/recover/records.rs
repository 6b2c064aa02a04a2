//! Reads clients' own records of their calls: on each line a call of `/v1/batch`, with the members of its answer.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use crank_audit::RecoveryError;
use crank_json::Argument;
use crank_kernel::{ActorId, BatchIndex, Request, RequestId};
use crank_redo::ClientRecord;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

/// A member that neither a call nor an answer has may be a misspelt one, so it is refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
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
    result_cbor: Option<String>,
    status: Option<u16>,
    kernel: Option<u32>,
    #[serde(rename = "index")]
    _index: Option<IgnoredAny>,
    #[serde(rename = "hash")]
    _hash: Option<IgnoredAny>,
    #[serde(rename = "async")]
    _async: Option<IgnoredAny>,
    #[serde(rename = "wait_ms")]
    _wait_ms: Option<IgnoredAny>,
    #[serde(rename = "traceparent")]
    _traceparent: Option<IgnoredAny>,
}

/// Fails at the first line that cannot be used, since a request that is left out in silence would be lost.
pub fn read(path: &Path) -> Result<Vec<ClientRecord>> {
    let text =
        crank_files::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
    let parse = |(number, line)| {
        parse(line).with_context(|| format!("line {number} of {}", path.display()))
    };
    let records: Vec<_> = lines.map(parse).collect::<Result<_>>()?;
    ensure!(!records.is_empty(), "{} has no record", path.display());
    Ok(records)
}

/// Adds to an error about records on which lines they are.
pub fn with_lines(error: RecoveryError, paths: &[PathBuf]) -> anyhow::Error {
    let ids = match &error {
        RecoveryError::Redo(crank_redo::Error::Record(id, _)) => BTreeSet::from([*id]),
        RecoveryError::Redo(crank_redo::Error::Absent(ids)) => ids.iter().copied().collect(),
        _ => return error.into(),
    };
    let lines_in = |path: &PathBuf| {
        let text = crank_files::read_text(path).ok()?;
        let is_meant = |line| parse(line).is_ok_and(|it| ids.contains(&it.id));
        let numbers = (1_u64..).zip(text.lines()).filter(|it| is_meant(it.1));
        let numbers = Vec::from_iter(numbers.map(|it| it.0.to_string()));
        (!numbers.is_empty()).then(|| format!("line {} of {}", numbers.join(", "), path.display()))
    };
    anyhow::Error::from(error).context(Vec::from_iter(paths.iter().filter_map(lines_in)).join("; "))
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
    ensure!(
        line.status.is_none_or(|it| it == 200),
        "only a call that was answered with 200 can be added"
    );
    ensure!(line.kernel.is_none_or(|it| it == id.kernel.0), "request {id} was another `kernel`'s");
    let result = match &line.result_cbor {
        Some(hex) => from_hex(hex).context("`result_cbor` is not hex")?.into(),
        None => Argument::parse(line.result.get().as_bytes())?.0,
    };
    Ok(ClientRecord { request, id, batch: BatchIndex(line.batch), result })
}

fn from_hex(text: &str) -> Option<Vec<u8>> {
    let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
    (0..text.len()).step_by(2).map(byte).collect()
}

#[test]
fn a_line_has_only_the_members_of_a_call_and_of_its_answer() {
    let actor = ActorId::new("till", "t");
    let key = Request::new("", &"k".into(), actor.address(), "pay", &[]).digest();
    let id = RequestId { kernel: crank_kernel::KernelId(1), batch: BatchIndex(7), key };
    let call =
        format!(r#""type":"till","id":"t","method":"pay","key":"k","request":"{id}","batch":7"#);
    let with = |members: &str| parse(&format!(r#"{{{call},"result":null,{members}}}"#));
    with(r#""args":100,"index":0,"status":200,"kernel":1,"hash":"b0c0","async":true"#).unwrap();
    assert_eq!(with(r#""result_cbor":"8201""#).unwrap().result[..], [0x82, 1]);
    assert!(
        with(r#""argument":100"#).unwrap_err().to_string().contains("unknown field `argument`")
    );
    for wrong in [r#""status":202"#, r#""kernel":2"#, r#""result_cbor":"820""#] {
        assert!(with(wrong).is_err(), "{wrong}");
    }
}
