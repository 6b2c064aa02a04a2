//! A network that can be cut, without privileges: a proxy for each node to dial each other node by.
//!
//! A cut holds bytes back and says nothing, as a real one does. They may arrive long after.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::Cluster;

/// From one node to another.
pub type Way = (u64, u64);

/// The proxies between a cluster's nodes. They close when it is dropped.
pub struct Network {
    runtime: Runtime,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    cut: BTreeSet<Way>,
    /// Connections from an earlier era are closed.
    era: u64,
}

impl Cluster {
    /// Starts every node again, to reach its peers through a new network.
    pub fn interpose(&mut self) -> anyhow::Result<Network> {
        let (network, nodes) = (Network::new()?, self.all());
        self.terminate(&nodes)?;
        for &from in &nodes {
            let mut detours = Vec::new();
            for &to in nodes.iter().filter(|&&to| to != from) {
                let own = &self.node(to).peer;
                detours.push(format!("{own}={}", network.proxy((from, to), own.parse()?)?));
            }
            self.set_flag(from, "--via", &detours.join(","))?;
        }
        self.restart(&nodes)?;
        Ok(network)
    }
}

impl Network {
    fn new() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        Ok(Self { runtime, state: watch::Sender::default() })
    }

    /// Returns the address that one node is to dial, to reach another that listens at `target`.
    fn proxy(&self, way: Way, target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = self.runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let (address, state) = (listener.local_addr()?, self.state.subscribe());
        self.runtime.spawn(async move {
            loop {
                if let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(connect(socket, target, way, state.clone()));
                }
            }
        });
        Ok(address)
    }

    /// Holds back all that is sent these ways from now on.
    pub fn cut(&self, ways: impl IntoIterator<Item = Way>) {
        self.state.send_modify(|state| state.cut.extend(ways));
    }

    /// Ends some cuts, and delivers what they held back.
    pub fn mend(&self, ways: impl IntoIterator<Item = Way>) {
        let ways = BTreeSet::from_iter(ways);
        self.state.send_modify(|state| state.cut.retain(|way| !ways.contains(way)));
    }

    /// Ends all cuts. What they held back is either delivered late, or lost with its connection.
    pub fn heal(&self, lose: bool) {
        self.state.send_modify(|state| {
            state.era += u64::from(lose && !state.cut.is_empty());
            state.cut.clear();
        });
    }

    /// Groups nodes so that no byte can pass between groups, in either direction.
    pub fn sides(&self, nodes: &[u64]) -> Vec<Vec<u64>> {
        let cut = &self.state.borrow().cut;
        let linked = |one, other| !cut.contains(&(one, other)) || !cut.contains(&(other, one));
        let mut sides: Vec<Vec<u64>> = Vec::new();
        for &node in nodes {
            let reached = sides.extract_if(.., |side| side.iter().any(|&it| linked(node, it)));
            let side = reached.flatten().chain([node]).collect();
            sides.push(side);
        }
        sides
    }
}

async fn connect(
    mut dialler: TcpStream,
    target: SocketAddr,
    (from, to): Way,
    mut state: watch::Receiver<State>,
) -> io::Result<()> {
    let era = state.borrow().era;
    passable((from, to), era, &mut state).await?;
    let mut dialled = TcpStream::connect(target).await?;
    dialler.set_nodelay(true)?;
    dialled.set_nodelay(true)?;
    let (dialler, dialled) = (dialler.split(), dialled.split());
    tokio::select! {
        ended = carry(dialler.0, dialled.1, (from, to), era, state.clone()) => ended,
        ended = carry(dialled.0, dialler.1, (to, from), era, state) => ended,
    }
}

async fn carry(
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    way: Way,
    era: u64,
    mut state: watch::Receiver<State>,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let read = source.read(&mut buffer).await;
        // Not even the news that a connection has closed crosses a cut.
        passable(way, era, &mut state).await?;
        match read? {
            0 => return Ok(()),
            length => sink.write_all(&buffer[..length]).await?,
        }
    }
}

async fn passable(way: Way, era: u64, state: &mut watch::Receiver<State>) -> io::Result<()> {
    match state.wait_for(|state| !state.cut.contains(&way)).await {
        Ok(state) if state.era == era => Ok(()),
        _ => Err(io::ErrorKind::ConnectionReset.into()),
    }
}
