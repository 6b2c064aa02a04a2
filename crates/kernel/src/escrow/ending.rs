//! Destroying an actor that has an escrow, so that nothing of it reaches a later actor of the same name.
//!
//! It must be whole and have no open hold, which would later free what its successor never set aside. Its former branches
//! may still have timers and rows of its handlers, so each is told to drop them.
//!
//! That news can be late or lost, so nothing depends on it. The home remembers the old actor's last split as
//! [`Status::ended`], and all of a successor's splits and recoveries have higher numbers. A branch's timers and changes
//! name a split, and its holds and reverts a recovery. What merges have moved is kept apart for each actor.
//! An actor that never split is remembered only if it has given an undo, and then as if it had split once.

use super::message::Message;
use super::status::Status;
use super::store::Store;

/// Why a part with this status cannot be destroyed, if it cannot.
pub(crate) fn objection_to_destroy(status: &Status, is_branch: bool) -> Option<&'static str> {
    if is_branch || status.branches > 0 {
        return Some("a split actor cannot be destroyed: merge it first");
    }
    (status.holds != 0).then_some("an actor cannot be destroyed until its holds have ended")
}

/// At the home, as it gives an undo for a change.
pub(crate) fn note_undo(store: &mut impl Store) {
    let status = store.status().unwrap_or_default();
    if status.generation == 0 && !status.has_given_undo {
        store.set_status(Some(&Status { has_given_undo: true, ..status }));
    }
}

/// At the home, which had this status, once its rows are gone.
pub(crate) fn destroyed(store: &mut impl Store, status: Status) {
    let ended = status.generation.max(status.has_given_undo.into());
    if status.generation > 0 {
        store.send_branches(0..store.kernels(), &Message::Destroyed { ended });
    }
    if ended > 0 {
        let next = ended + 1;
        let status = Status { generation: next, recovery: next, ended, ..Status::default() };
        store.set_status(Some(&status));
    }
}

/// Whether the number of a split or of a recovery is that of an actor which was destroyed.
pub(crate) fn is_predecessors(number: u64, ended: u64) -> bool {
    ended > 0 && number <= ended
}
