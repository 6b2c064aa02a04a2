//! Destroying an actor that has an escrow, so that nothing of it reaches a later actor of the same name.
//!
//! It must be whole and have no open hold, which would later free what its successor never set aside. Its former branches
//! may still have timers and rows of its handlers, so each is told to drop them. Until all have answered, the kernel drops
//! the timers that they pass to the home. A change that one passes on may come from a handler of the old actor, and fails.
//!
//! A recovery needs the counts of what was moved to agree, even if one end has lost the `destroy`. So every part keeps its own.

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
    let Status { generation, recovery, uncleared, .. } = status;
    if generation > 0 {
        let kernels = store.kernels();
        store.send_branches(0..kernels, &Message::Destroyed);
        let (uncleared, ended) = (uncleared + kernels, generation);
        let status = Status { generation, recovery, uncleared, ended, ..Status::default() };
        store.set_status(Some(&status));
    }
}

/// At the home: a former branch has dropped all that it had.
pub fn cleared(store: &mut impl Store, status: Status) {
    if status.uncleared > 0 {
        store.set_status(Some(&Status { uncleared: status.uncleared - 1, ..status }));
    }
}

/// Whether a change may come from a handler of an actor that was destroyed. A branch that lacks a right is open, so it has heard.
pub fn may_be_predecessors(home: &Status, lacking: Option<usize>) -> bool {
    home.uncleared > 0 && lacking.is_none()
}
