//! Why a connection to a peer was not made, or has ended.

use std::io;

use super::frame;

/// Why there is no connection.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error(transparent)]
    Io(io::Error),
    #[error(transparent)]
    Frame(#[from] frame::FrameError),
    #[error("{0}")]
    Stranger(String),
    #[error("it closed the connection")]
    Closed,
    #[error("it does not answer")]
    Silent,
    #[error("it was idle")]
    Idle,
    #[error("it has been removed from the cluster")]
    Removed,
    #[error("no other node has confirmed that it is still a member")]
    Unconfirmed,
    #[error("it says that this node has been removed from the cluster")]
    Dismissed,
    #[error("a later process has taken its place, or this one's")]
    Superseded,
    #[error(
        "it has a copy of the folder or the settings of a node that was running when it first called"
    )]
    Copy,
    #[error("it has a new disk, and this node's own disk will not take a record of that")]
    Unrecorded,
}

impl From<io::Error> for PeerError {
    /// A port scan or a broken network is nobody's mistake. A handshake that TLS refuses is.
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            // A node that waits to join has no certificate to show.
            None | Some(rustls::Error::AlertReceived(_) | rustls::Error::General(_)) => {
                Self::Io(error)
            }
            Some(refusal) => Self::Stranger(format!("it fails the TLS handshake ({refusal})")),
        }
    }
}
