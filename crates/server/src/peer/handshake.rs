//! How two nodes make sure of each other before any message passes.
//!
//! ```text
//! caller ── MAGIC, VERSION, Hello ──▶ called
//! caller ◀── MAGIC, VERSION, Hello ── called     also when they differ, so that both can say how
//! caller ── CONFIRM ────────────────▶ called
//! ```
//!
//! The third step is for a node that was paused. It wakes to a backlog of connections whose callers
//! gave up long ago, and must not take any of them for a live one.
//!
//! This guards against mistakes, not against attackers: nothing in it is secret.

use std::io;

use bytes::{BufMut, BytesMut};
use crank_node::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::frame::{self, FrameError};
use super::{Channel, PeerError};
use crate::Shape;

const MAGIC: [u8; 6] = *b"crank\0";
/// Of everything that passes between nodes.
const VERSION: u16 = 1;
const CONFIRM: u8 = b'!';
/// Room for the ids of many thousands of nodes.
const HELLO_BYTES_MAX: usize = 64 << 10;

/// What a node says of itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Hello {
    pub shape: Shape,
    pub node: NodeId,
    /// Differs at every start.
    pub boot: u64,
    /// What the caller wants the connection for.
    pub channel: Channel,
}

/// Greets the node that was dialled, which should be `peer`.
pub async fn call(stream: &mut TcpStream, ours: &Hello, peer: NodeId) -> Result<Hello, PeerError> {
    say(stream, ours).await?;
    let version = hear_version(stream).await?;
    let theirs = hear_hello(stream, version).await?;
    check(ours, &theirs)?;
    if theirs.node != peer {
        return Err(PeerError::Stranger(format!("it is node {}; check --peers", theirs.node)));
    }
    stream.write_u8(CONFIRM).await?;
    Ok(theirs)
}

/// Greets whoever has connected.
pub async fn answer(stream: &mut TcpStream, ours: &Hello) -> Result<Hello, PeerError> {
    let version = hear_version(stream).await?;
    let theirs = hear_hello(stream, version).await;
    say(stream, ours).await?;
    let theirs = theirs?;
    check(ours, &theirs)?;
    if stream.read_u8().await? != CONFIRM {
        return Err(FrameError::Damaged.into());
    }
    Ok(theirs)
}

async fn say(stream: &mut TcpStream, hello: &Hello) -> Result<(), PeerError> {
    let mut greeting = BytesMut::from(MAGIC.as_slice());
    greeting.put_u16_le(VERSION);
    frame::append(&mut greeting, hello)?;
    stream.set_nodelay(true)?;
    Ok(stream.write_all(&greeting).await?)
}

async fn hear_version(stream: &mut TcpStream) -> Result<u16, PeerError> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        let said = magic.escape_ascii();
        let why = format!("it does not speak the peer protocol (it began \"{said}\")");
        return Err(PeerError::Stranger(why));
    }
    Ok(stream.read_u16_le().await?)
}

/// Neither side sends more until it is answered, so this cannot read past the greeting.
async fn hear_hello(stream: &mut TcpStream, version: u16) -> Result<Hello, PeerError> {
    if version != VERSION {
        let why = format!("it speaks version {version} of the peer protocol, not {VERSION}");
        return Err(PeerError::Stranger(why));
    }
    let mut input = BytesMut::with_capacity(256);
    loop {
        if let Some(hello) = frame::take(&mut input, HELLO_BYTES_MAX)? {
            return Ok(hello);
        }
        if stream.read_buf(&mut input).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
    }
}

fn check(ours: &Hello, theirs: &Hello) -> Result<(), PeerError> {
    let why = if theirs.shape != ours.shape {
        format!("it belongs to {}, and this node to {}", theirs.shape, ours.shape)
    } else if theirs.node == ours.node {
        format!("it claims to be node {} too", ours.node)
    } else if !ours.shape.nodes.contains(&theirs.node) {
        format!("the cluster has no node {}", theirs.node)
    } else {
        return Ok(());
    };
    Err(PeerError::Stranger(why))
}
