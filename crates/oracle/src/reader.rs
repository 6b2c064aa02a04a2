//! Questions to bare kernels.

use bytes::Bytes;
use crank_abi::{Failure, VatRule, Vats};
use crank_kernel::{
    ActorId, Answer, BranchResults, Incident, Kernel, Query, TaskFilter, Time, Vat,
};
use serde_json::Value;

use crate::{Request, is_refused_undo};

/// How often a view may ask for its branches at one moment.
const READ_PASSES_MAX: usize = 4;

/// The kernel on which an actor lives, in a cluster of so many.
pub(crate) fn home(actor: &ActorId, kernels: usize) -> usize {
    vat(actor).id.slot().home(kernels as u32) as usize
}

pub(crate) fn vat(actor: &ActorId) -> Vat {
    let rule = VatRule::new(&actor.actor_type, Vats::OneEach);
    Vat { id: rule.vat_of(&actor.id), name: rule.vat_name(actor.address()) }
}

/// All dead letters after the one with this number.
pub fn dead_letters(kernel: &Kernel, mut after: u64) -> Vec<Incident> {
    let mut all = Vec::new();
    while let Ok(Answer::DeadLetters(page)) = kernel.query(&Query::DeadLetters { after })
        && let Some(last) = page.last()
    {
        after = last.number;
        all.extend(page);
    }
    all
}

/// The work that a kernel lists as open, in words, if there is any.
pub(crate) fn open_work(kernel: &Kernel) -> Option<String> {
    running_work(kernel).or_else(|| {
        let all = stalled(kernel);
        all.iter().any(|it| !is_refused_undo(&it.failure)).then(|| format!("{all:?}"))
    })
}

/// The same without its stalled tasks.
pub(crate) fn running_work(kernel: &Kernel) -> Option<String> {
    match kernel.query(&Query::Tasks(TaskFilter { principal: None, from: (Time(0), 0), most: 10 }))
    {
        Ok(Answer::Tasks(tasks)) if tasks.is_empty() => None,
        open => Some(format!("{open:?}")),
    }
}

/// The first page of those.
pub(crate) fn stalled(kernel: &Kernel) -> Vec<Incident> {
    match kernel.query(&Query::Stalled { after: 0 }) {
        Ok(Answer::Stalled(all)) => all,
        other => panic!("a kernel lists its stalled tasks, and has given {other:?}"),
    }
}

/// Reads all kernels at one moment, as a node's fences make it seem. Nothing if the read must wait.
pub(crate) fn read(kernels: &[&Kernel], request: &Request) -> Option<Result<Value, Failure>> {
    let (actor, view, argument) =
        (request.actor_id(), request.kind.to_string(), encode(&request.argument()));
    let home = kernels[home(&actor, kernels.len())];
    let ask = |kernel: &Kernel, query| kernel.query(&query).expect("a query does not fault");
    let mut answer = ask(
        home,
        Query::View {
            principal: String::new(),
            actor: actor.clone(),
            view: view.clone(),
            argument: argument.clone(),
        },
    );
    for _ in 0..READ_PASSES_MAX {
        let Answer::NeedsBranches(read) = answer else { break };
        let branch = |kernel: &&Kernel| {
            let (actor, view, argument) = (actor.clone(), read.view.clone(), read.argument.clone());
            let Answer::Branch(result) = ask(kernel, Query::Branch { actor, view, argument })
            else {
                return None;
            };
            Some(result)
        };
        let results =
            kernels[..read.branches as usize].iter().map(branch).collect::<Option<_>>()?;
        let branches = Box::new(BranchResults { read, results });
        let (actor, view, argument) = (actor.clone(), view.clone(), argument.clone());
        answer =
            ask(home, Query::Combine { principal: String::new(), actor, view, argument, branches });
    }
    let Answer::View(result) = answer else { return None };
    Some(result.map(|bytes| decode(&bytes)))
}

pub(crate) fn encode(value: &Value) -> Bytes {
    serde_cbor_2::to_vec(value).expect("CBOR can express all that JSON can").into()
}

pub(crate) fn decode(bytes: &[u8]) -> Value {
    serde_cbor_2::from_slice(bytes).unwrap_or(Value::Null)
}
