//! How two nodes make sure of each other before any message passes.
//!
//! ```text
//! caller ── MAGIC, PROTOCOL, Hello ──▶ called
//! caller ◀── MAGIC, PROTOCOL, Hello ── called     also when they differ, so that both can say how
//! caller ── CONFIRM ─────────────────▶ called
//! ```
//!
//! The third step is for a node that was paused. It wakes to a backlog of connections whose callers
//! gave up long ago, and must not take any of them for a live one.
//!
//! A node that has yet to join begins with a [`Knock`] instead, and one that checks its map with an [`Inquiry`].
//! Any node may ask [which process an address leads to](crate::cluster::join::identify).
//!
//! In a secure cluster TLS comes first, and a caller can only claim to be what
//! its certificate says.

use std::io;

use bytes::{BufMut, BytesMut};
use crank_control::Charter;
use crank_node::{NodeId, PROTOCOL};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::frame::{self, FrameError};
use super::{Channel, PeerError, Socket};
use crate::cluster::control::Incarnation;
use crate::cluster::join::check_newcomer;
use crate::cluster::join::identify::Process;
use crate::cluster::join::knock::{Knock, Reception};
use crate::cluster::trust::{self, Inquiry, Trust};
use crate::succession::Notice;

const MAGIC: [u8; 6] = *b"crank\0";
const CONFIRM: u8 = b'!';
const GREETING_BYTES_MAX: usize = 64 << 10;

/// What a caller begins with.
#[derive(Debug, Serialize, Deserialize)]
pub enum Greeting {
    Peer(Hello),
    Knock(Knock),
    Inquiry(Inquiry),
    /// Which process is this? The caller names itself.
    Identify(Process),
    /// In which generation does this node run, unless it is sealed? The caller is starting.
    Runs(Process),
    /// The caller's cluster has taken the place of one that had this address. It needs no answer.
    Succeeds(Notice),
}

/// What a node says of itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Hello {
    pub charter: Charter,
    pub generation: crank_kernel::Generation,
    pub node: NodeId,
    /// Which start of that node it is, and where it can be dialled.
    pub incarnation: Incarnation,
    /// The node that it takes the other for.
    pub to: NodeId,
    /// The latest start of that node that it knows of.
    pub knows: Option<Incarnation>,
    /// Random, and neither saved nor passed on. It tells this process from one that has a copy of its disk.
    pub secret: u64,
    /// What the caller wants the connection for.
    pub channel: Channel,
    /// In an answer: the caller has been removed from the cluster.
    pub dismisses: bool,
}

/// Greets the node that was dialled, which should be `peer`. The caller must heed a dismissal.
pub async fn call(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ours: &Hello,
    peer: NodeId,
) -> Result<Hello, PeerError> {
    say(stream, &Greeting::Peer(ours.clone())).await?;
    let theirs: Hello = hear(stream, GREETING_BYTES_MAX).await?;
    check(ours, &theirs)?;
    if theirs.node != peer {
        return Err(PeerError::Stranger(format!("it is node {}", theirs.node)));
    }
    if !theirs.dismisses {
        stream.write_u8(CONFIRM).await?;
        stream.flush().await?;
    }
    Ok(theirs)
}

/// Takes a call, as far as a greeting that its caller has the right to. Nothing if it was for the issuer.
pub async fn open(
    trust: Option<&Trust>,
    tcp: TcpStream,
) -> Result<Option<(Socket, Greeting)>, PeerError> {
    let host = tcp.peer_addr()?.ip();
    let Some((mut stream, caller)) = trust::answer(trust, tcp).await? else { return Ok(None) };
    match (greeting(&mut stream).await?, caller.bar_to_joining()) {
        (
            Greeting::Peer(Hello { node, .. })
            | Greeting::Inquiry(Inquiry { node, .. })
            | Greeting::Identify(Process { node, .. })
            | Greeting::Runs(Process { node, .. }),
            _,
        ) if !caller.may_be(node) => {
            Err(PeerError::Stranger(format!("its certificate is not that of node {node}")))
        }
        (Greeting::Succeeds(_), _) if trust.is_some() && !stream.is_issuers() => {
            Err(PeerError::Stranger("only the authority's key can end a cluster".to_owned()))
        }
        // A member may call on a seed, which admits nobody.
        (Greeting::Knock(Knock { member, .. }), Some(why))
            if !member.as_ref().is_some_and(|member| caller.may_be(member.node)) =>
        {
            say(&mut stream, &Reception::Refused(why.to_owned())).await?;
            Err(PeerError::Stranger(why.to_owned()))
        }
        (greeting, _) => {
            if let Greeting::Knock(Knock { member: None, profile, .. }) = &greeting
                && let Err(why) = check_newcomer(&profile.peer, host).await
            {
                say(&mut stream, &Reception::Refused(why.clone())).await?;
                return Err(PeerError::Stranger(why));
            }
            Ok(Some((stream, greeting)))
        }
    }
}

/// Hears whoever has connected. One of another version is told ours, so that it too can say what is wrong.
pub async fn greeting(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<Greeting, PeerError> {
    let version = hear_version(stream).await?;
    if version != PROTOCOL {
        say(stream, &()).await?;
    }
    hear_frame(stream, version, GREETING_BYTES_MAX).await
}

/// Answers a peer's greeting.
pub async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ours: &Hello,
    theirs: &Hello,
) -> Result<(), PeerError> {
    say(stream, ours).await?;
    check(ours, theirs)?;
    if ours.dismisses {
        return Err(PeerError::Stranger(format!("it is node {}, which was removed", theirs.node)));
    }
    if stream.read_u8().await? != CONFIRM {
        return Err(FrameError::Damaged.into());
    }
    Ok(())
}

/// Says the first thing on a connection.
pub async fn say(
    stream: &mut (impl AsyncWrite + Unpin),
    words: &impl Serialize,
) -> Result<(), PeerError> {
    let mut greeting = BytesMut::from(MAGIC.as_slice());
    greeting.put_u16_le(PROTOCOL);
    frame::append(&mut greeting, words)?;
    stream.write_all(&greeting).await?;
    Ok(stream.flush().await?)
}

/// Hears it.
pub async fn hear<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> Result<T, PeerError> {
    let version = hear_version(stream).await?;
    hear_frame(stream, version, bytes_max).await
}

async fn hear_version(stream: &mut (impl AsyncRead + Unpin)) -> Result<u16, PeerError> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    // A TLS alert, or the start of a TLS handshake.
    if let [0x15 | 0x16, 3, ..] = magic {
        return Err(PeerError::Stranger(
            "it speaks TLS, and this node has no --join-secret".into(),
        ));
    }
    if magic != MAGIC {
        let said = magic.escape_ascii();
        let why = format!("it does not speak the peer protocol (it began \"{said}\")");
        return Err(PeerError::Stranger(why));
    }
    Ok(stream.read_u16_le().await?)
}

/// Neither side sends more until it is answered, so this cannot read past the greeting.
async fn hear_frame<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    version: u16,
    bytes_max: usize,
) -> Result<T, PeerError> {
    if version != PROTOCOL {
        let older = if version < PROTOCOL { "it" } else { "this node" };
        return Err(PeerError::Stranger(format!(
            "it speaks version {version} of the peer protocol, not {PROTOCOL}; {older} must be upgraded"
        )));
    }
    let mut input = BytesMut::with_capacity(256);
    loop {
        if let Some(words) = frame::take(&mut input, bytes_max)? {
            return Ok(words);
        }
        if stream.read_buf(&mut input).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
    }
}

/// A node that is not in our map may be newer than the map, so its number is no reason to refuse it.
fn check(ours: &Hello, theirs: &Hello) -> Result<(), PeerError> {
    let why = if theirs.charter != ours.charter {
        format!("it belongs to {}, and this node to {}", theirs.charter, ours.charter)
    } else if theirs.node == ours.node {
        format!("it claims to be node {} too", ours.node)
    } else {
        return Ok(());
    };
    Err(PeerError::Stranger(why))
}
