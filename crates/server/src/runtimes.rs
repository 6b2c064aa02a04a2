//! The threads that read sockets, in three sets that never wait for each other.
//!
//! Whoever can reach a port can keep the threads that parse its bytes busy. Heartbeats must be read in time
//! all the same, so the threads that read them parse only what a known peer has sent.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// One runtime for each kind of caller.
pub struct Runtimes {
    /// For peers' connections, and for all of the node's own work.
    pub peers: Runtime,
    /// For callers on the peer port, until they have shown who they are: one for strangers, and one for the hosts of peers.
    pub greetings: [Runtime; 2],
    /// For the door.
    pub clients: Runtime,
}

impl Runtimes {
    /// Peers and clients get so many threads each.
    pub fn start(threads: usize) -> io::Result<Self> {
        let start = |name, threads| {
            Builder::new_multi_thread()
                .worker_threads(threads)
                .thread_name(name)
                .enable_all()
                .build()
        };
        Ok(Self {
            peers: start("peers", threads)?,
            greetings: [start("greetings", 1)?, start("greetings", 1)?],
            clients: start("clients", threads)?,
        })
    }

    /// Waits for none of their tasks.
    pub fn stop(self) {
        [self.clients]
            .into_iter()
            .chain(self.greetings)
            .chain([self.peers])
            .for_each(Runtime::shutdown_background);
    }
}
