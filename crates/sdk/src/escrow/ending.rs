//! Destroying an actor that has an escrow, so that nothing of it reaches a later actor of the same name.
//!
//! It must be whole and have no open hold, which would later free what its successor never set aside. Its former branches
//! may still have timers and rows of its handlers, so each is told to drop them. Until all have answered, a change that
//! one passes to the home may come from such a timer, and fails.

use super::message::Message;
use super::status::Status;
use super::store::Store;

/// Why an actor with this status cannot be destroyed, if it cannot.
pub fn objection(status: &Status) -> Option<&'static str> {
    if status.branches > 0 {
        return Some("a split actor cannot be destroyed: merge it first");
    }
    (status.holds != 0).then_some("an actor cannot be destroyed until its holds have ended")
}

/// At the home, which had this status, once its rows are gone.
pub fn destroyed(store: &mut impl Store, status: Status) {
    let Status { generation, recovery, awaited_counts, .. } = status;
    if generation > 0 {
        let kernels = store.kernels();
        store.send_branches(0..kernels, &Message::Destroyed);
        let awaited_counts = awaited_counts + kernels;
        store.set_status(Some(&Status {
            generation,
            recovery,
            awaited_counts,
            ..Status::default()
        }));
    }
}

/// At the home: a former branch has dropped all that it had.
pub fn cleared(store: &mut impl Store, mut status: Status) {
    if is_clearing(&status) {
        status.awaited_counts -= 1;
        // The number of a recovery stays, so that a hold which it has freed is still known for one.
        let is_gone = status == Status { generation: status.generation, ..Status::default() };
        store.set_status(Some(&status).filter(|_| !is_gone));
    }
}

/// Whether a former branch may still run a timer of an actor that was destroyed.
pub fn is_clearing(home: &Status) -> bool {
    home.branches == 0 && home.awaited_counts > 0
}
