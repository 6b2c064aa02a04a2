//! Listening sockets.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use crate::absence::Mark;
use crate::timeouts::listen::ACCEPT_PAUSE;

/// Connections that may wait to be accepted: a whole cluster's clients can come back at once.
const BACKLOG: u32 = 4096;

/// How many files this process may have open. A node that cannot open a file stops, so clients get
/// half of these, strangers on the peer port a quarter, and the rest is kept for disks and peers.
pub fn open_files_max() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}

/// Takes `host:port`, at the first of the host's addresses that will do. Callers are still refused.
pub async fn bind(address: &str) -> io::Result<TcpSocket> {
    let mut bound = Err(io::Error::other("the host name has no address"));
    for address in lookup_host(address).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
        bound = socket.and_then(|socket| {
            // Lets a restarted node have its port while the last run's connections linger.
            socket.set_reuseaddr(true)?;
            socket.bind(address).map(|()| socket)
        });
        if !matches!(&bound, Err(error) if error.kind() != io::ErrorKind::AddrInUse) {
            break;
        }
    }
    bound
}

/// Begins to take connections.
pub fn open(socket: TcpSocket) -> io::Result<TcpListener> {
    socket.listen(BACKLOG)
}

/// The next connection. A failure, such as running out of descriptors, is waited out.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// A listener that knows which absences of this process a connection may have waited through.
pub struct Backlog {
    listener: TcpListener,
    /// No connection waited at this mark.
    emptied: Mark,
}

impl Backlog {
    /// Begins to take connections.
    pub fn open(socket: TcpSocket) -> io::Result<Self> {
        Ok(Self { emptied: Mark::now(), listener: open(socket)? })
    }

    /// The next connection, and a mark from before it was opened.
    pub async fn accept(&mut self) -> (TcpStream, Mark) {
        loop {
            let now = Mark::now();
            if now != self.emptied {
                match self.accept_waiting() {
                    Ok(socket) => return (socket, self.emptied),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.emptied = now,
                    Err(_) => {}
                }
            }
            tokio::select! {
                (socket, _) = accept(&self.listener) => return (socket, self.emptied),
                () = now.absent_for(Duration::ZERO) => {}
            }
        }
    }

    /// Asks the system, since what the runtime knows of the listener may be from before an absence.
    fn accept_waiting(&self) -> io::Result<TcpStream> {
        let (socket, _) = SockRef::from(&self.listener).accept()?;
        socket.set_nonblocking(true)?;
        TcpStream::from_std(socket.into())
    }
}
