//! Where a connection waits until it has shown who it is.
//!
//! Anyone can open connections and say nothing. If a full porch turned newcomers away, a few hundred
//! such a second would keep out everybody. So it is the one that has waited longest that must go: to
//! keep out a real caller, a stranger has to fill the whole porch within that caller's handshake.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Room for so many strangers.
pub struct Porch {
    seats_max: usize,
    seats: Mutex<Seats>,
}

#[derive(Default)]
struct Seats {
    next: u64,
    /// Dropping a sender shows its stranger out.
    taken: BTreeMap<u64, oneshot::Sender<()>>,
}

/// One stranger's place, until it is dropped.
pub struct Seat {
    porch: Arc<Porch>,
    number: u64,
    lost: oneshot::Receiver<()>,
}

impl Porch {
    pub fn new(seats_max: usize) -> Arc<Self> {
        Arc::new(Self { seats_max, seats: Mutex::default() })
    }

    pub fn enter(self: &Arc<Self>) -> Seat {
        let (mut seats, (held, lost)) = (self.seats.lock(), oneshot::channel());
        let number = seats.next;
        seats.next += 1;
        seats.taken.insert(number, held);
        if seats.taken.len() > self.seats_max {
            seats.taken.pop_first();
        }
        Seat { porch: Arc::clone(self), number, lost }
    }
}

impl Seat {
    /// Returns once the place has gone to a newcomer.
    pub async fn lost(mut self) {
        let _ = (&mut self.lost).await;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.porch.seats.lock().taken.remove(&self.number);
    }
}

#[test]
fn a_newcomer_takes_the_place_of_whoever_has_waited_longest() {
    use futures_util::FutureExt;

    let porch = Porch::new(2);
    let first = porch.enter();
    drop(porch.enter());
    let (second, third) = (porch.enter(), porch.enter());
    let lost = [first, second, third].map(|seat| seat.lost().now_or_never().is_some());
    assert_eq!(lost, [true, false, false]);
}
