//! Rounds in passing: while a node has little to do, the thread that brings it urgent mail does the round.
//!
//! A batch brings each replica three or more pieces of mail, from the sockets, the log and the kernel. To wake the node's thread
//! for each would cost more than the rounds do, and add to the batch's wait. But those threads have work of their own. So
//! each does only a few rounds in a row, and none while rounds [take much of the time](Threshold::OWN_THREAD).

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};

use crate::runtime::threshold::Threshold;
use crate::runtime::worker::Worker;

/// A short run may well end during the round that began it.
const ROUNDS_IN_A_ROW: usize = 3;

/// The worker of the node's first thread, which others may use while that thread sleeps.
#[derive(Default)]
pub struct SharedWorker {
    seat: OnceLock<Mutex<Seat>>,
    is_light: AtomicBool,
}

pub struct Seat {
    pub worker: Worker,
    /// Counts the rounds by the wall clock, since all mail waits while whoever does one has no core.
    load: Threshold,
}

impl SharedWorker {
    /// For the first thread, which must hold the seat except while it sleeps.
    pub fn seat(&self, worker: Worker) -> MutexGuard<'_, Seat> {
        let load = Threshold::new(Threshold::OWN_THREAD, Instant::now());
        self.seat.get_or_init(|| Mutex::new(Seat { worker, load })).lock()
    }

    /// Whether [`serve_in_passing`](Self::serve_in_passing) is worth a try.
    pub fn is_light(&self) -> bool {
        self.is_light.load(Relaxed)
    }

    pub fn do_round(&self, seat: &mut Seat, began: Instant) {
        seat.worker.do_round(began);
        let ended = Instant::now();
        seat.load.add(ended - began);
        let is_light = !seat.load.is_passed(ended);
        if is_light != self.is_light() {
            self.is_light.store(is_light, Relaxed);
        }
    }

    /// Sees to all urgent mail on the calling thread, or says that it cannot. The caller must hold no lock.
    pub fn serve_in_passing(&self) -> bool {
        let seat = self.seat.get().filter(|_| self.is_light()).and_then(Mutex::try_lock);
        let Some(mut seat) = seat.filter(|it| it.worker.has_all_shards()) else { return false };
        seat.worker.count_this_thread();
        for round in 0.. {
            let (now, rests_until) = (Instant::now(), seat.worker.rests_until());
            if seat.worker.may_sleep(now) {
                break;
            } else if now < rests_until {
                seat.worker.sleep_until(rests_until);
                break;
            } else if round == ROUNDS_IN_A_ROW {
                seat.worker.wake_thread();
                break;
            }
            self.do_round(&mut seat, now);
        }
        true
    }
}
