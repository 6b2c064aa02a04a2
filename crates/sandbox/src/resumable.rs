//! A run that can pause in any ask, and go on in a later crank or another process.
//!
//! A guest is a function of its entry and of the answers that it gets. So those are all that must be stored: to go on, it begins again
//! and is given them once more, which the host does not see. Once that would be costly, it [keeps its stack](crate::guest_thread) instead.
//! That is only a cache. The host sees the same asks, and is told the same fuel, either way.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use crate::guest_thread::GuestThread;
use crate::{End, Fault, Host, Module, Paused, Run, Stop, Usage};

/// A guest that has spent more than this keeps its stack. To replay that takes about as long as to start a thread.
const REPLAY_FUEL_MAX: u64 = 1_000_000;

/// A guest that has yet to begin, or has paused in an ask.
#[derive(Clone, Default)]
pub struct Resumable {
    fuel: u64,
    fuel_used: u64,
    /// The entry and then each answer, with its price and its length before it.
    log: Vec<u8>,
    /// Clones share it, and the first that goes on takes it.
    thread: Arc<Mutex<Option<GuestThread>>>,
}

/// Answers from a log, and then has a host answer and adds to the log.
pub(crate) struct Recorder<'a> {
    log: &'a mut Vec<u8>,
    cursor: usize,
    host: &'a mut (dyn Host + Send),
    /// What the guest had left as the host paused it.
    paused_with: Option<u64>,
}

impl Resumable {
    /// One that is to begin with this entry, and may spend so much in all.
    pub fn new(entry: &[u8], fuel: u64) -> Self {
        let mut log = Vec::new();
        write_item(&mut log, 0, entry);
        Self { fuel, log, ..Self::default() }
    }

    /// All that must be stored of it: its fuel, what it has used of that, and its log.
    pub fn parts(&self) -> (u64, u64, &[u8]) {
        (self.fuel, self.fuel_used, &self.log)
    }

    /// The inverse.
    pub fn from_parts((fuel, fuel_used, log): (u64, u64, &[u8])) -> Self {
        Self { fuel, fuel_used, log: log.to_vec(), ..Self::default() }
    }

    /// What it had spent when it paused.
    pub fn fuel_used(&self) -> u64 {
        self.fuel_used
    }

    /// Goes on by putting again the ask in which it has paused. The fuel that this gives counts from the guest's start.
    ///
    /// If the host [pauses](Host::is_pausing) it, the run counts as stopped, and what can go on is given back.
    pub fn run(
        mut self,
        module: &Module,
        host: &mut (dyn Host + Send),
    ) -> Result<(Run<Paused>, Option<Self>), Fault> {
        let mut thread = self.thread.lock().unwrap_or_else(PoisonError::into_inner).take();
        let (mut cursor, mut entry) = (self.log.len(), Vec::new());
        if thread.is_none() {
            cursor = 0;
            let damaged = || Fault::Broken("a paused guest has no entry".into());
            entry.extend_from_slice(read_item(&self.log, &mut cursor).ok_or_else(damaged)?.1);
            if self.fuel_used > REPLAY_FUEL_MAX {
                thread = GuestThread::start(module, &entry, self.fuel);
            }
        }
        let mut recorder = Recorder { log: &mut self.log, cursor, host, paused_with: None };
        let run = match &mut thread {
            Some(thread) => thread.lend(&mut recorder).transpose()?,
            None => Some(module.run_live(&entry, None, self.fuel, &mut recorder)?),
        };
        let Some(fuel_left) = recorder.paused_with else {
            return Ok((run.expect("only a guest that is paused has no end"), None));
        };
        let (fuel_used, thread) = (self.fuel - fuel_left, Arc::new(Mutex::new(thread)));
        Ok((Run { fuel_used, end: End::Stopped }, Some(Self { fuel_used, thread, ..self })))
    }
}

impl Host for Recorder<'_> {
    fn ask(&mut self, _: &[u8], _: &mut Vec<u8>) -> Result<u64, Stop> {
        unreachable!("a guest's asks come with its usage")
    }

    fn ask_with_usage(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        usage: Usage,
    ) -> Result<u64, Stop> {
        if let Some((fuel, earlier)) = read_item(self.log, &mut self.cursor) {
            answer.extend_from_slice(earlier);
            return Ok(fuel);
        }
        let answered = self.host.ask_with_usage(question, answer, usage);
        match answered {
            Ok(fuel) => write_item(self.log, fuel, answer),
            Err(Stop) => self.paused_with = self.host.is_pausing().then_some(usage.fuel_left),
        }
        self.cursor = self.log.len();
        answered
    }

    fn counts_misses(&self) -> bool {
        self.host.counts_misses()
    }

    fn is_pausing(&self) -> bool {
        self.paused_with.is_some()
    }
}

impl fmt::Debug for Resumable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Resumable({} fuel, {} bytes)", self.fuel_used, self.log.len())
    }
}

fn write_item(log: &mut Vec<u8>, fuel: u64, bytes: &[u8]) {
    log.extend_from_slice(&fuel.to_le_bytes());
    log.extend_from_slice(&(bytes.len() as u64).to_le_bytes());
    log.extend_from_slice(bytes);
}

fn read_item<'a>(log: &'a [u8], cursor: &mut usize) -> Option<(u64, &'a [u8])> {
    let (fuel, rest) = log.get(*cursor..)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (bytes, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
    *cursor = log.len() - rest.len();
    Some((u64::from_le_bytes(*fuel), bytes))
}
