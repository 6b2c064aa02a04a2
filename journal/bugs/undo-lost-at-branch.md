# A branch lost the undo of a change that its home had made

Reproduction: `undo-lost-at-branch`

Found by the review of `72f2b53`.

## How it showed

`escrow.apply(..).await; undo(me.change(..)); fail` was `failed` while its actor was whole. At a branch that had to ask the home, it was `stalled` and the change stayed.

## Cause

In a whole actor all of that is one crank, which is rolled back. At a branch the change is a call to the home. The crank that heard the reply failed, and its undo was dropped,
since it might have been for a change that was rolled back. An undo that stood before the change had the opposite fault: it was committed when the escrow began
to wait, and was sent even if the change was then refused.

## Fix

The escrow library, in both SDKs, names its own undo. When the home has said yes, the library registers a *revert* for that very call: the opposite changes, or the hold's release.
It is sent only if that crank fails. If the crank is committed, the home's change counts as one of its own, which the handler's undo covers. A revert that the home
cannot afford fails, so the request stalls. Before the library waits it marks the crank as an *interlude*, and undos that cover nothing yet wait for the next crank.

To keep the handler's own undo instead was rejected, since that undo may be for further changes that are rolled back.

A crank that has made one change and must wait for a second is committed, like any that awaits. So the first needs its undo before the second begins, or a failure stalls.
That includes a hold whose commit must go to the home.

## Test

`typescript::a_handler_that_fails_cleanly_while_its_actor_is_whole_does_so_at_a_branch` runs eight handlers in both languages, whole and split. It failed without the fix.
The simulator's sagas find the planted bug of this name in 4 of 5 seeds.

## Cost

The guest interface has two more asks, `Interlude` and `Revert`, and the escrow one more message, `Revert`. A change that a branch passes to its home makes two more asks.

## Independent check

The fix left a way to create money, which was reproduced at a split actor. In `undo(x); apply(x); undo(y); apply(y)`, the wait for y committed both undos. When y was refused
both were sent, and a shop with 600 had 1,000 behind a `failed`. The kernel now notices an undo that has followed no change. If the crank after such an interlude fails, it sends
none of those undos, and the task stalls (`typescript::the_undo_of_a_change_that_is_refused_is_never_sent`, which failed first). A handler that writes each undo after its change still fails cleanly.
In an interlude, an undo to the task's own actor could also be taken for a call that had just returned. That was found by reading, and removed.

Two changes with no undo between them still stall at a branch if the handler then fails, where a whole actor rolls both back. The first is an effect with no undo before an await, and the answer is true.

The escrow's model has no `Revert`. By reading, the home treats one exactly as a change of its own, which the model has. The model's tests pass.
