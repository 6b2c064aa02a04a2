# A request ends as `failed`, with no incident, and has made or lost money: 100 became 200 in one case, and 0 in the other

**Fixed.** An independent check of the rules for money found it.

A request ends as `failed`, with no incident, and has made or lost money: 100 became 200 in one case, and 0 in the other.

A deal debits firm a and credits firm b, each with `apply_undoable`, and waits for approval.
1. b pays the 100 on to c and, being empty, is closed with `ctx.destroy()`. The deal fails. a is refunded, and c keeps its 100.
2. A deal has only debited a. a is empty, and is closed. The deal is cancelled, with a 200. The 100 are nowhere.
Without the destroy, the first request stalls and is listed, and the second gives a its 100 back. A transfer's undo stalls in both cases.

Promise: B3, D3, D4, D125, and N39 (docs/guide/splitting.md: "If the actor can no longer afford that, the request stalls").
Takes: plain use, and no fault. The guide asks only that an actor is merged and has no hold when it is destroyed.
Cause: crates/kernel/src/crank/parts/delivery.rs, `Part::revert`. It answers `Ruling::Done` if the actor was destroyed, so the
undo counts as made. `answer_for_transfer` gives an error in the same case.

**Fix.** Under rules 3 that undo fails, as a transfer's does. The request stalls, and its incident lists what is owed.

**Test.** `a_request_stalls_if_the_escrow_that_it_changed_was_destroyed_which_is_then_not_listed`.
