//! A thread that only keeps the stack of a [guest that pauses](crate::resumable).
//!
//! The engine ties a running guest to its thread. So the host is lent to that thread, and its owner waits until it comes back.
//! The two never run at once, and the order of events is that of a plain call.

#![allow(unsafe_code, reason = "a thread that outlives a borrow cannot be given it safely")]

use std::panic::resume_unwind;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use crate::{Fault, Host, Module, Paused, Run, Stop, Usage};

/// Each keeps an instance, and those of its callees. Further guests of this process are replayed.
const THREADS_MAX: usize = 128;
/// The guest and its host run on [another stack](crate::stack), so this needs room only to make an instance.
const STACK_BYTES: usize = 512 << 10;

static THREADS: AtomicUsize = AtomicUsize::new(0);

/// How the guest has ended, or nothing if it has paused.
type Report = Option<Result<Run<Paused>, Fault>>;

/// To drop it stops its guest.
pub struct GuestThread {
    loans: SyncSender<Loan>,
    reports: Receiver<Report>,
    handle: Option<JoinHandle<()>>,
}

/// An exclusive borrow of a host, which lasts until the next report.
struct Loan(NonNull<dyn Host + Send>);

// SAFETY: it stands for an exclusive reference to something that is `Send`.
unsafe impl Send for Loan {}

/// The guest's side.
struct Borrower {
    /// Invariant: it is given up before each report.
    loan: Option<Loan>,
    loans: Receiver<Loan>,
    reports: SyncSender<Report>,
    _place: Place,
}

/// One of the [`THREADS_MAX`].
struct Place;

impl GuestThread {
    /// The guest begins once it is lent a host. Gives nothing if there is no thread to be had.
    pub fn start(module: &Module, entry: &[u8], fuel: u64) -> Option<Self> {
        let place = Place::take()?;
        let ((loans, lent), (reported, reports)) = (sync_channel(1), sync_channel(1));
        let mut borrower = Borrower { loan: None, loans: lent, reports: reported, _place: place };
        let (module, entry) = (module.clone(), entry.to_vec());
        #[expect(clippy::disallowed_methods, reason = "it runs only while its caller waits")]
        let builder = thread::Builder::new().name("paused guest".into()).stack_size(STACK_BYTES);
        let handle = builder.spawn(move || {
            if borrower.await_loan() {
                let run = module.run_live(&entry, None, fuel, &mut borrower);
                borrower.report(Some(run));
            }
        });
        Some(Self { loans, reports, handle: Some(handle.ok()?) })
    }

    /// Lets the guest run against a host, until it pauses or ends.
    pub fn lend(&mut self, host: &mut (dyn Host + Send)) -> Report {
        type Lent<'a> = NonNull<dyn Host + Send + 'a>;
        // SAFETY: only the lifetime changes. This returns only after a report, or after the thread has ended.
        let host = unsafe { std::mem::transmute::<Lent<'_>, Lent<'static>>(NonNull::from(host)) };
        _ = self.loans.send(Loan(host));
        self.reports.recv().unwrap_or_else(|_| {
            let ended = self.handle.take().expect("nothing is lent after a panic").join();
            resume_unwind(ended.expect_err("it has ended without a report"))
        })
    }
}

impl Borrower {
    /// Says whether one has come. Otherwise the guest is no longer wanted.
    fn await_loan(&mut self) -> bool {
        self.loan = self.loans.recv().ok();
        self.loan.is_some()
    }

    fn report(&mut self, report: Report) {
        self.loan = None;
        _ = self.reports.send(report);
    }
}

impl Host for Borrower {
    fn ask(&mut self, _: &[u8], _: &mut Vec<u8>) -> Result<u64, Stop> {
        unreachable!("a guest's asks come with its usage")
    }

    fn ask_with_usage(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        usage: Usage,
    ) -> Result<u64, Stop> {
        loop {
            // SAFETY: by the invariant on `loan`, its lender is still waiting.
            let host = unsafe { self.loan.as_mut().ok_or(Stop)?.0.as_mut() };
            match host.ask_with_usage(question, answer, usage) {
                Err(Stop) if host.is_pausing() => self.report(None),
                answered => return answered,
            }
            self.await_loan();
            answer.clear();
        }
    }

    fn counts_misses(&self) -> bool {
        // SAFETY: as above.
        self.loan.as_ref().is_some_and(|loan| unsafe { loan.0.as_ref() }.counts_misses())
    }
}

impl Place {
    fn take() -> Option<Self> {
        let (others, place) = (THREADS.fetch_add(1, Relaxed), Self);
        (others < THREADS_MAX).then_some(place)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        THREADS.fetch_sub(1, Relaxed);
    }
}
