//! Threads that take jobs in turn.
//!
//! An idle thread sleeps at once. The usual pools spin first, which is paid for in the CPU time of
//! every hop, and on a small machine in the time of the very thread that they are waiting for. The
//! thread that went to sleep last is woken first, for its caches and its guest instances are warmest.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

/// Starts jobs in the order that they came. Whoever submits them bounds the queue.
pub struct Pool<J> {
    queue: Mutex<Queue<J>>,
    /// One for each thread.
    bells: Vec<Condvar>,
}

struct Queue<J> {
    jobs: VecDeque<J>,
    sleepers: Vec<usize>,
}

impl<J: Send + 'static> Pool<J> {
    /// Starts threads that do `work` for as long as the process lives.
    pub fn start(
        name: &str,
        threads: usize,
        work: impl Fn(J, &Self) + Clone + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Mutex::new(Queue { jobs: VecDeque::new(), sleepers: Vec::new() });
        let pool = Arc::new(Self { queue, bells: (0..threads).map(|_| Condvar::new()).collect() });
        for number in 0..threads {
            let (pool, work) = (Arc::clone(&pool), work.clone());
            let thread = std::thread::Builder::new().name(format!("{name}-{number}"));
            let nice = std::env::var(format!("CW_NICE_{name}")).map_or(0, |it| it.parse().unwrap());
            thread.spawn(move || {
                let _ = rustix::process::nice(nice);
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

    /// Adds jobs, and wakes up to so many threads for them.
    pub fn submit_all(&self, jobs: impl IntoIterator<Item = J>, threads: usize) {
        let mut queue = self.queue.lock();
        queue.jobs.extend(jobs);
        let kept = queue.sleepers.len().saturating_sub(threads);
        let sleepers = queue.sleepers.split_off(kept);
        drop(queue);
        for sleeper in sleepers.into_iter().rev() {
            self.bells[sleeper].notify_one();
        }
    }

    /// Takes the next job, if one waits and is wanted.
    pub fn next_if(&self, is_wanted: impl FnOnce(&mut J) -> bool) -> Option<J> {
        self.queue.lock().jobs.pop_front_if(is_wanted)
    }

    fn next(&self, thread: usize) -> J {
        let mut queue = self.queue.lock();
        loop {
            if let Some(job) = queue.jobs.pop_front() {
                return job;
            }
            // These bells never ring by themselves, so a thread is on the list at most once.
            queue.sleepers.push(thread);
            self.bells[thread].wait(&mut queue);
        }
    }
}
