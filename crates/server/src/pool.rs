//! Threads that take jobs in turn.
//!
//! An idle thread sleeps at once. The usual pools spin first, which is paid for in the CPU time of
//! every hop, and on a small machine in the time of the very thread that they are waiting for.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

/// Starts jobs in the order that they came. Whoever submits them bounds the queue.
pub struct Pool<J> {
    jobs: Mutex<VecDeque<J>>,
    arrived: Condvar,
}

impl<J: Send + 'static> Pool<J> {
    /// Starts threads that do `work` for as long as the process lives.
    pub fn start(
        name: &str,
        threads: usize,
        work: impl Fn(J, &Self) + Clone + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let pool = Arc::new(Self { jobs: Mutex::default(), arrived: Condvar::new() });
        for number in 0..threads {
            let (pool, work) = (Arc::clone(&pool), work.clone());
            let thread = std::thread::Builder::new().name(format!("{name}-{number}"));
            thread.spawn(move || {
                loop {
                    work(pool.next(), &pool);
                }
            })?;
        }
        Ok(pool)
    }

    /// Adds a job.
    pub fn submit(&self, job: J) {
        self.jobs.lock().push_back(job);
        self.arrived.notify_one();
    }

    fn next(&self) -> J {
        let mut jobs = self.jobs.lock();
        loop {
            match jobs.pop_front() {
                Some(job) => return job,
                None => self.arrived.wait(&mut jobs),
            }
        }
    }
}
