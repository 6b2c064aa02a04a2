//! Threads that take jobs in turn.
//!
//! An idle thread sleeps at once. The usual pools spin first, which is paid for in the CPU time of
//! every hop, and on a small machine in the time of the very thread that they are waiting for. The
//! thread that went to sleep last is woken first, for its caches and its guest instances are warmest.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

pub use crate::timeouts::pool::PATIENCE;

/// How far these threads' priority is below that of the node's own, the log's and the sockets'. Those do little
/// at a time, and every request waits for them, so they should not have to wait for a core.
const NICENESS: i32 = 5;

/// Starts jobs in the order that they came. Whoever submits them bounds the queue.
pub struct Pool<J> {
    queue: Mutex<Queue<J>>,
    /// One for each thread.
    bells: Vec<Condvar>,
}

struct Queue<J> {
    /// Each with the time at which it came.
    jobs: VecDeque<(Instant, J)>,
    sleepers: Vec<usize>,
    /// Threads that are about to look for a job, and have none waiting for them.
    finishing: usize,
}

impl<J: Send + 'static> Pool<J> {
    /// Starts threads that do `work` for as long as the process lives.
    pub fn start(
        name: &str,
        threads: usize,
        work: impl Fn(J, &Self) + Clone + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Mutex::new(Queue { jobs: VecDeque::new(), sleepers: Vec::new(), finishing: 0 });
        let pool = Arc::new(Self { queue, bells: (0..threads).map(|_| Condvar::new()).collect() });
        for number in 0..threads {
            let (pool, work) = (Arc::clone(&pool), work.clone());
            let thread = std::thread::Builder::new().name(format!("{name}-{number}"));
            thread.spawn(move || {
                lower_priority();
                loop {
                    work(pool.next(number), &pool);
                }
            })?;
        }
        Ok(pool)
    }

    /// Adds a job, and wakes a thread for it.
    pub fn submit(&self, job: J) {
        self.submit_all([job], 1);
    }

    /// Adds jobs, and wakes up to so many threads for them, and one for each that has waited for [`PATIENCE`].
    pub fn submit_all(&self, jobs: impl IntoIterator<Item = J>, threads: usize) {
        let mut queue = self.queue.lock();
        let now = Instant::now();
        let overdue = queue.jobs.partition_point(|&(came, _)| now - came >= PATIENCE);
        queue.jobs.extend(jobs.into_iter().map(|job| (now, job)));
        let awake = queue.finishing.min(threads);
        queue.finishing -= awake;
        let kept = queue.sleepers.len().saturating_sub(threads - awake + overdue);
        let sleepers = queue.sleepers.split_off(kept);
        drop(queue);
        for sleeper in sleepers.into_iter().rev() {
            self.bells[sleeper].notify_one();
        }
    }

    /// Takes the next job, if one waits and is wanted.
    pub fn next_if(&self, is_wanted: impl FnOnce(&mut J) -> bool) -> Option<J> {
        self.queue.lock().jobs.pop_front_if(|(_, job)| is_wanted(job)).map(|(_, job)| job)
    }

    /// Does the last and short step of a job. No other thread is woken for the first job that comes meanwhile.
    pub fn finish_with(&self, step: impl FnOnce()) {
        let mut queue = self.queue.lock();
        let counted = usize::from(queue.jobs.is_empty());
        queue.finishing += counted;
        MutexGuard::unlocked(&mut queue, step);
        queue.finishing = queue.finishing.saturating_sub(counted);
    }

    fn next(&self, thread: usize) -> J {
        let mut queue = self.queue.lock();
        loop {
            if let Some((_, job)) = queue.jobs.pop_front() {
                return job;
            }
            // These bells never ring by themselves, so a thread is on the list at most once.
            queue.sleepers.push(thread);
            self.bells[thread].wait(&mut queue);
        }
    }
}

/// Only on Linux does a thread have a priority of its own. If it cannot be changed, that costs only speed.
fn lower_priority() {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(NICENESS);
    }
}

#[test]
fn a_job_behind_a_slow_one_gets_a_thread_although_no_further_jobs_come() {
    use std::sync::mpsc::channel;

    type Job = Box<dyn FnOnce() + Send>;
    let pool = Pool::start("test", 2, |job: Job, _: &_| job()).unwrap();
    while pool.queue.lock().sleepers.len() < 2 {
        std::thread::yield_now();
    }
    let ((_release, released), (finish, finished)) = (channel::<()>(), channel());
    let slow: Job = Box::new(move || _ = released.recv());
    pool.submit_all([slow, Box::new(move || finish.send(()).unwrap())], 1);
    let is_done = (0..1_000).any(|_| {
        pool.submit_all([], 0);
        finished.recv_timeout(PATIENCE).is_ok()
    });
    assert!(is_done, "the job waits although a thread sleeps");
}

#[test]
fn a_job_that_comes_while_one_finishes_wakes_no_other_thread() {
    let (report, reports) = std::sync::mpsc::channel();
    let work = move |is_first: bool, pool: &Pool<bool>| {
        if is_first {
            pool.finish_with(|| pool.submit(false));
        }
        report.send(pool.queue.lock().sleepers.len()).unwrap();
    };
    let pool = Pool::start("test", 2, work).unwrap();
    while pool.queue.lock().sleepers.len() < 2 {
        std::thread::yield_now();
    }
    pool.submit(true);
    assert!(reports.iter().take(2).eq([1, 1]));
}
