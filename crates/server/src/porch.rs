//! Where a connection waits until it has shown who it is.
//!
//! Anyone can open connections and say nothing. If a full porch turned newcomers away, a few hundred
//! such a second would keep out everybody. So it is the one that has waited longest that must go: to
//! keep out a real caller, a stranger has to fill the whole porch within that caller's handshake.
//!
//! A porch is full when it has too many strangers, or when they are charged for too much memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// For all strangers together.
const BYTES_MAX: usize = 128 << 20;
/// For one stranger. It is enough for the longest head that a request may have.
const SEAT_BYTES_MAX: usize = 16 << 20;
/// More than a handshake and a usual request are charged. Those above it are the first to go, so that a
/// few costly connections cannot push out all others.
const USUAL_BYTES_MAX: usize = 256 << 10;

/// Room for so many strangers.
pub struct Porch {
    seats_max: usize,
    seats: Mutex<Seats>,
}

/// Invariant: each sum is that of the charges in its table.
#[derive(Default)]
struct Seats {
    next: u64,
    /// With their charges. Dropping a sender shows its stranger out.
    taken: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    taken_bytes: usize,
    /// Those that were shown out, and have their memory until their tasks next run.
    leaving: BTreeMap<u64, usize>,
    leaving_bytes: usize,
}

/// One stranger's place, until it is dropped.
pub struct Seat {
    bill: Bill,
    lost: oneshot::Receiver<()>,
}

/// Charges memory to a [`Seat`].
#[derive(Clone)]
pub struct Bill {
    porch: Arc<Porch>,
    number: u64,
}

/// Whether a stranger may be charged more.
#[derive(Debug, PartialEq, Eq)]
pub enum Credit {
    Open,
    /// Not until those that were shown out have gone.
    Soon,
    /// It has had all that one stranger may, or has lost its seat.
    Spent,
    /// Its seat was given up, so it is no stranger any more.
    Unlimited,
}

impl Porch {
    pub fn new(seats_max: usize) -> Arc<Self> {
        Arc::new(Self { seats_max, seats: Mutex::default() })
    }

    pub fn enter(self: &Arc<Self>) -> Seat {
        let (mut seats, (held, lost)) = (self.seats.lock(), oneshot::channel());
        let number = seats.next;
        seats.next += 1;
        seats.taken.insert(number, (0, held));
        if seats.taken.len() > self.seats_max
            && let Some(&oldest) = seats.taken.keys().next()
        {
            seats.show_out(oldest);
        }
        Seat { bill: Bill { porch: Arc::clone(self), number }, lost }
    }
}

impl Seats {
    fn show_out(&mut self, number: u64) {
        if let Some((bytes, _)) = self.taken.remove(&number) {
            self.taken_bytes -= bytes;
            self.leaving.insert(number, bytes);
            self.leaving_bytes += bytes;
        }
    }

    fn oldest_above(&self, least_bytes: usize, spared: u64) -> Option<u64> {
        let mut others = self.taken.iter().filter(|(number, _)| **number != spared);
        others.find(|(_, (bytes, _))| *bytes > least_bytes).map(|(number, _)| *number)
    }
}

impl Seat {
    pub fn bill(&self) -> Bill {
        self.bill.clone()
    }

    /// Returns once the place has gone to a newcomer.
    pub async fn lost(&mut self) {
        let _ = (&mut self.lost).await;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut seats = self.bill.porch.seats.lock();
        seats.show_out(self.bill.number);
        seats.leaving_bytes -= seats.leaving.remove(&self.bill.number).unwrap_or(0);
    }
}

impl Bill {
    pub fn credit(&self) -> Credit {
        let seats = self.porch.seats.lock();
        match seats.taken.get(&self.number) {
            Some((bytes, _)) if *bytes >= SEAT_BYTES_MAX => Credit::Spent,
            Some(_) if seats.taken_bytes + seats.leaving_bytes > BYTES_MAX => Credit::Soon,
            Some(_) => Credit::Open,
            None if seats.leaving.contains_key(&self.number) => Credit::Spent,
            None => Credit::Unlimited,
        }
    }

    /// Adds to its charge, and shows others out to make room.
    pub fn charge(&self, more_bytes: usize) {
        let mut seats = self.porch.seats.lock();
        let Some((bytes, _)) = seats.taken.get_mut(&self.number) else { return };
        *bytes += more_bytes;
        seats.taken_bytes += more_bytes;
        while seats.taken_bytes > BYTES_MAX
            && let Some(number) = (seats.oldest_above(USUAL_BYTES_MAX, self.number))
                .or_else(|| seats.oldest_above(0, self.number))
        {
            seats.show_out(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn is_lost(seat: &mut Seat) -> bool {
        seat.lost().now_or_never().is_some()
    }

    #[test]
    fn a_newcomer_takes_the_place_of_whoever_has_waited_longest() {
        let porch = Porch::new(2);
        let first = porch.enter();
        drop(porch.enter());
        let (second, third) = (porch.enter(), porch.enter());
        assert_eq!([first, second, third].each_mut().map(is_lost), [true, false, false]);
    }

    #[test]
    fn costly_strangers_make_way_first_and_their_memory_counts_until_they_have_gone() {
        let porch = Porch::new(100);
        let seat = |bytes| {
            let seat = porch.enter();
            seat.bill().charge(bytes);
            seat
        };
        let mut usual = seat(USUAL_BYTES_MAX);
        let mut costly = [SEAT_BYTES_MAX; BYTES_MAX / SEAT_BYTES_MAX].map(seat);
        assert!(is_lost(&mut costly[0]) && !is_lost(&mut costly[1]) && !is_lost(&mut usual));
        assert_eq!(costly[1].bill().credit(), Credit::Spent);

        let bill = usual.bill();
        assert_eq!(bill.credit(), Credit::Soon);
        drop(costly);
        assert_eq!(bill.credit(), Credit::Open);
        drop(usual);
        assert_eq!(bill.credit(), Credit::Unlimited);
    }
}
