//! The node's side.

use std::io;
use std::process::Stdio;
use std::sync::{Arc, OnceLock, Weak};

use crank_audit::SnapshotCut;
use crank_kernel::{ActorId, BranchBooks, Code, KernelId, Problem, Query};
use crank_node::Reply;
use futures_util::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::{PAST_READS_SUBCOMMAND, Read, Step, Unread, frame};
use crate::http::{ApiState, gentle_child, get_from_node};
use crate::indexer::{Answer, Question};
use crate::timeouts::past_reads::{IDLE_LIMIT, STEP_LIMIT};
use crate::turns::Turns;

/// One read is with the child, and the next is ready for it.
static TURNS: Turns = Turns::new(2);
/// For each principal.
const WAITING_MAX: usize = 256;
const QUESTIONS_AT_ONCE: usize = 32;
const INDEXES_ASKED_MAX: usize = 4;

type Queued = (Read, oneshot::Sender<Reply>);

/// Gives reads to one child, in turn.
#[derive(Default)]
pub(crate) struct PastReads(OnceLock<mpsc::Sender<Queued>>);

impl PastReads {
    /// If the replay outlasts the request, it goes on, and the client's next try finds it done.
    pub async fn read(
        api: &Arc<ApiState>,
        principal: &str,
        snapshot: SnapshotCut,
        kernel: KernelId,
        query: Query,
    ) -> Reply {
        if api.settings.explaining.memory_mib == 0 {
            return refusal(Code::Unavailable, "this node has --explain-mib 0; ask another");
        }
        let queue = api.past_reads.0.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(1);
            tokio::spawn(work(Arc::downgrade(api), receiver));
            sender
        });
        if TURNS.wanted_by(principal) >= WAITING_MAX {
            return refusal(
                Code::Overloaded,
                "this principal has too many reads of snapshots; retry",
            );
        }
        let answered = async {
            let (_turn, (answer, answered)) = (TURNS.take(principal).await, oneshot::channel());
            queue.send((Read { snapshot, kernel, query }, answer)).await.ok()?;
            answered.await.ok()
        };
        let reply = timeout(api.settings.request_timeout, answered).await.ok().flatten();
        reply.unwrap_or_else(|| {
            refusal(Code::Overloaded, "the snapshot is still being loaded; retry")
        })
    }
}

async fn work(api: Weak<ApiState>, mut queue: mpsc::Receiver<Queued>) {
    let mut child = None;
    loop {
        let Ok(next) = timeout(IDLE_LIMIT, queue.recv()).await else {
            child = None;
            continue;
        };
        let (Some((read, answer)), Some(api)) = (next, api.upgrade()) else { return };
        if answer.is_closed() {
            continue;
        }
        let reply = match converse(&api, &mut child, read).await {
            Ok(Ok(reply)) => reply,
            Ok(Err(Unread::Absent(words))) => refusal(Code::Conflict, words),
            Ok(Err(Unread::Unavailable(words))) => refusal(Code::Unavailable, words),
            Err(error) => {
                child = None;
                let words =
                    format!("the replay failed ({error}); it may need more than --explain-mib");
                refusal(Code::Unavailable, words)
            }
        };
        _ = answer.send(reply);
    }
}

async fn converse(
    api: &Arc<ApiState>,
    child: &mut Option<Child>,
    read: Read,
) -> io::Result<Result<Reply, Unread>> {
    let child = match child {
        Some(child) => child,
        None => child.insert(start(gentle_child(api, PAST_READS_SUBCOMMAND)?)?),
    };
    let (input, output) = child.stdin.as_mut().zip(child.stdout.as_mut()).expect("both are piped");
    let map = api.control.map();
    let groups = map.groups().take(api.settings.kernel.kernels as usize);
    let mut holders = Vec::from_iter(groups.map(|(_, group)| Vec::from_iter(group.holders())));
    holders.iter_mut().for_each(|nodes| nodes.sort_by_key(|node| *node != api.me));
    input.write_all(&frame(&(&read, holders))).await?;
    loop {
        let mut bytes = vec![0; timeout(STEP_LIMIT, output.read_u32_le()).await?? as usize];
        output.read_exact(&mut bytes).await?;
        match postcard::from_bytes(&bytes).map_err(io::Error::other)? {
            Step::Get(node, path) => {
                input.write_all(&frame(&get_from_node(api, node, path).await)).await?
            }
            Step::Branches(actor, count) => {
                let ask = |kernel| branch_books(api, &read.snapshot, KernelId(kernel), &actor);
                let all = stream::iter(0..count).map(ask).buffered(QUESTIONS_AT_ONCE);
                input.write_all(&frame(&all.collect::<Vec<_>>().await)).await?
            }
            Step::Done(outcome) => return Ok(outcome),
        }
    }
}

/// Gives nothing if no index that was asked can tell. The child then replays that kernel.
async fn branch_books(
    api: &ApiState,
    snapshot: &SnapshotCut,
    kernel: KernelId,
    actor: &ActorId,
) -> Option<BranchBooks> {
    let question = Question::Branch { kernel, batch: snapshot.batch(kernel), actor: actor.clone() };
    for turn in 0..INDEXES_ASKED_MAX {
        let node = api.indexes.choose(kernel, turn);
        if let Ok(Answer::Branch(Some(books))) = api.indexes.ask(node, question.clone(), turn).await
        {
            return Some(books);
        }
    }
    tracing::info!("no index has kernel {kernel} at snapshot {}, so it is replayed", snapshot.id);
    None
}

fn start(mut command: Command) -> io::Result<Child> {
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
}

fn refusal(code: Code, detail: impl Into<String>) -> Reply {
    Reply::Refused(Problem::new(code, detail))
}
