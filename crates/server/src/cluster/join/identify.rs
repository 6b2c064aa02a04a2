//! Finding out which process an address leads to. No question changes anything on the node that answers.

use crank_node::NodeId;
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::trust::{self, Trust};
use crate::listen::accept;
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, connect, within};
use crate::timeouts::join::WARNING_PAUSE;
use crate::timeouts::join_identify::{CALL_AGAIN_PAUSE, IDENTIFY_LIMIT};
use crate::{Settings, StartError};

const ANSWER_BYTES_MAX: usize = 4096;
/// Callers that have yet to say anything, to a node that waits for its own call.
const CALLS_MAX: usize = 1024;

/// One process of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// The id in its cluster's charter.
    pub cluster: u64,
    pub node: NodeId,
    /// As in its incarnation.
    pub boot: u64,
}

impl Process {
    /// Whether another process of the same node answers at an address. `caller` is the process that asks.
    pub async fn has_double_at(self, address: &str, caller: Self, trust: Option<&Trust>) -> bool {
        let question = async {
            let mut stream = trust::call(trust, connect(address).await?, self.node).await?;
            handshake::say(&mut stream, &Greeting::Identify(caller)).await?;
            handshake::hear::<Self>(&mut stream, ANSWER_BYTES_MAX).await
        };
        let is_double = |it: Self| it != self && Self { boot: self.boot, ..it } == self;
        within(IDENTIFY_LIMIT, question).await.is_ok_and(is_double)
    }

    /// Returns once a call to the node's address has reached this process. That may take a change of DNS, so it
    /// fails only if the node runs there already.
    pub async fn claim_address(
        self,
        address: &str,
        settings: &Settings,
        (listener, trust): (&TcpListener, Option<&Trust>),
    ) -> Result<(), StartError> {
        let (node, folder) = (self.node, settings.data_dir.display());
        let (dialled, nonce) = (settings.dial(address), rand::random());
        let keep_calling = async {
            let mut warned: Option<Instant> = None;
            loop {
                let call = within(HANDSHAKE_LIMIT, async {
                    let mut stream = connect(dialled).await?;
                    stream.write_u128(nonce).await?;
                    Ok::<_, crate::peer::PeerError>(stream)
                });
                let _open = call.await;
                sleep(CALL_AGAIN_PAUSE).await;
                if self.has_double_at(dialled, self, trust).await {
                    break;
                }
                if warned.is_none_or(|at| at.elapsed() >= WARNING_PAUSE) {
                    warned = Some(Instant::now());
                    tracing::warn!(
                        "node {node} waits until its address, {address}, leads to this process; \
                         if only other machines can dial that, give --via {address}=HOST:PORT"
                    );
                }
            }
        };
        tokio::select! {
            () = until_called_with(nonce, listener) => Ok(()),
            () = keep_calling => Err(StartError::Dismissed(format!(
                "node {node} still runs at {address}, so {folder} is a copy of its data; to try \
                 a backup, give an export to `crank dev --restore`"
            ))),
        }
    }
}

/// Hangs up on all other callers, who will call again.
async fn until_called_with(nonce: u128, listener: &TcpListener) {
    let hear = async |mut stream: TcpStream| timeout(HANDSHAKE_LIMIT, stream.read_u128()).await;
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            (stream, _) = accept(listener), if calls.len() < CALLS_MAX => calls.push(hear(stream)),
            Some(heard) = calls.next() => {
                if matches!(heard, Ok(Ok(heard)) if heard == nonce) {
                    return;
                }
            }
        }
    }
}
