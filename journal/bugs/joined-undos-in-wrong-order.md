# Two transfers in one `join` are undone oldest first, so the request stalls half undone though nobody else has touched the money

**Fixed.** An independent check of the rules for money found it.

Two transfers in one `join` are undone oldest first, so the request stalls half undone though nobody else has touched the money.

a pays b 100, and b pays c 100, each with a deadline. b begins with nothing, so the second is certainly the newer: it waits for the first one's funds.
The handler then fails. The undo of a -> b is sent first, and is refused since b is empty. That of b -> c follows. b is left with a's 100.
Awaited one after the other, the same two transfers are undone cleanly.

Promise: D22 and rule 3 of docs/guide/sdk.md ("sends all its undos, newest first"), and D131 ("a failure takes all back").
Takes: plain use. Joined transfers or calls of which one spends what the other brings, where the older one's answer has further to go:
here a is on another kernel than b, c and the deal.
Cause: crates/kernel/src/tasks/undo.rs, `Undos::commit` and `receive_undos`. The list is in the order in which the task heard of the changes,
and `send_undos` in crank/unwind.rs never tries a refused undo again after the others.

**Fix.** Under rules 3 an undo that an escrow refuses is tried again after the others, for as long as any succeeds. An actor's own undos are sorted by the cranks that registered them. See [the design](../order-of-undos.md).

**Tests.** `joined_transfers_are_taken_back_though_the_newer_was_heard_of_first` and `an_actors_undos_go_by_when_it_made_its_changes_and_not_by_when_it_answered`.
