# The hold of a task that was written off could never be spent again

Reproduction: `hold-open-for-ever`

Found by the review of `72f2b53`.

## How it showed

After a vouch, the operator closed a trade's incidents. The buyer still showed 1,000, and could spend none of it. The library's private `end_hold`, sent by hand, freed the amount, and corrupted the account if it was sent twice.

## Cause

Only the task knew of its hold, and the task was gone.

## Fix

A hold is a row whose name begins with its task's number ([vouch-settles-unpaid](vouch-settles-unpaid.md)). A task that ends with such a row is listed as stalled, however it ends, and
its incident shows the holds (`kernel/src/escrow/holds.rs`). To close the incident ends them: `succeed` commits, and `fail` and `discard` release. To end a hold is to remove its row, so it happens once.
If a further loss writes that off, the hold is listed again. `incidents call` refuses the method `escrow`.

## Test

`kernel/lost_books::closing_an_incident_ends_its_hold_once`, `a_hold_is_listed_again_if_its_end_is_written_off` and `a_handler_that_fails_with_a_hold_open_has_it_ended_with_its_incident`,
in both languages. All three fail with an earlier Rust SDK. The simulator demands that each firm's open holds are those of its incidents.

## Cost

A handler that fails with a hold open is now always `stalled`, even if it has an undo for that crank. An incident has the new member `holds`, and the escrow has the message `abandon`.

## Independent check

A hold that the home had granted could still be left without a row, in three ways and with no vouch. That is reproduced and fixed: [unheard-hold-leaks](unheard-hold-leaks.md).
The rows' paths through merges, `destroy` and dead letters were read in both SDKs, and nothing more was found. Upgrades and restores with a hold open were not tried.
