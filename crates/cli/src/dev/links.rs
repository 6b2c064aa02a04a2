//! The links between a local cluster's sites: they delay what passes, and can be cut.
//!
//! A node dials each node of another site through a proxy here. Each line of the file `DIR/cut` names two sites whose link
//! is cut, or one that is cut off from all others. A cut holds bytes back and says nothing, as a real one does.
//!
//! The proxies use threads, since an async timer is a millisecond late.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant};

/// Between looks at the file of cuts.
const LOOK_PAUSE: Duration = Duration::from_millis(20);
/// So many reads of up to so many bytes may be on their way, in each direction of a connection.
const READS_MAX: usize = 1024;
const READ_BYTES: usize = 64 << 10;
const UNPOISONED: &str = "nothing panics under this lock";

/// All of them. They last as long as the process.
pub struct Links {
    delay: Duration,
    /// What the file of cuts says.
    cuts: Mutex<String>,
    changed: Condvar,
}

/// The link between two sites.
#[derive(Clone)]
struct Link {
    links: Arc<Links>,
    sites: [String; 2],
}

impl Links {
    /// Begins with no cuts, whatever the file said at the last run.
    pub fn start(round_trip: Duration, cuts: PathBuf) -> io::Result<Arc<Self>> {
        let _ = std::fs::remove_file(&cuts);
        let links = Arc::new(Self {
            delay: round_trip / 2,
            cuts: Mutex::default(),
            changed: Condvar::new(),
        });
        let watcher = Arc::clone(&links);
        spawn(move || {
            loop {
                let text = std::fs::read_to_string(&cuts).unwrap_or_default();
                let before =
                    std::mem::replace(&mut *watcher.cuts.lock().expect(UNPOISONED), text.clone());
                if before != text {
                    watcher.changed.notify_all();
                }
                sleep(LOOK_PAUSE);
            }
        })?;
        Ok(links)
    }

    /// The address that nodes of the first site dial, to reach a node of the second.
    pub fn proxy(self: &Arc<Self>, sites: [&str; 2], target: String) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        let link = Link { links: Arc::clone(self), sites: sites.map(str::to_owned) };
        spawn(move || {
            for dialler in listener.incoming() {
                let (link, target) = (link.clone(), target.clone());
                let served = dialler.and_then(|it| spawn(move || link.connect(it, &target)));
                // It has run out of files or threads. The node dials again.
                served.unwrap_or_else(|_| sleep(LOOK_PAUSE));
            }
            Ok(())
        })?;
        Ok(address)
    }
}

impl Link {
    fn connect(self, dialler: TcpStream, target: &str) -> io::Result<()> {
        // TCP's own handshake takes a round trip.
        self.pass(Instant::now() + self.links.delay * 2);
        let dialled = TcpStream::connect(target)?;
        self.clone().carry(dialler.try_clone()?, dialled.try_clone()?)?;
        self.carry(dialled, dialler)
    }

    /// Copies one direction. Not even the news that a connection has closed crosses a cut.
    fn carry(self, mut source: TcpStream, mut sink: TcpStream) -> io::Result<()> {
        sink.set_nodelay(true)?;
        let ((sender, arrivals), delay) = (sync_channel(READS_MAX), self.links.delay);
        spawn(move || {
            let mut buffer = vec![0; READ_BYTES];
            loop {
                let length = source.read(&mut buffer).unwrap_or(0);
                let sent = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
                if length == 0 || sent.is_err() {
                    return Ok(());
                }
            }
        })?;
        spawn(move || {
            let _ = arrivals.iter().try_for_each(|(due, bytes)| {
                self.pass(due);
                sink.write_all(&bytes)
            });
            sink.shutdown(Shutdown::Both)
        })
    }

    /// Returns at that time, or as soon after it as the link is whole.
    fn pass(&self, due: Instant) {
        sleep(due.saturating_duration_since(Instant::now()));
        let names_it = |line: &str| {
            let mut sites = line.split_whitespace().peekable();
            sites.peek().is_some() && sites.all(|site| self.sites.iter().any(|it| it == site))
        };
        let cuts = self.links.cuts.lock().expect(UNPOISONED);
        drop(self.links.changed.wait_while(cuts, |cuts| cuts.lines().any(names_it)));
    }
}

fn spawn(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    Builder::new().name("link".to_owned()).spawn(work).map(drop)
}
