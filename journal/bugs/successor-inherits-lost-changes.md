# After lost batches, an actor had the amounts of another of the same name

Reproduction: `kernel/lost_destroys`

Found by an independent check of [lost-destroy-revives-a-timer](lost-destroy-revives-a-timer.md).

## How it showed

It was found by trying to break [lost-destroy-revives-a-timer](lost-destroy-revives-a-timer.md). A shop sold 20 seats at a branch, merged, and was destroyed. A new shop of that name opened with 10.

| What was lost | The shop then had |
|---|---|
| The sale, at the branch | 30 seats |
| Only the branch's part in the merge, while the news of the `destroy` was on its way | 30 seats |
| The end of a hold of 20, at the branch | 20 seats, all of them held |
| The `destroy`, at the home, after the new shop had gained 7 at a branch | 87 seats, where the old shop had had 80 |

## Cause

A recovery works out an actor from [what merges have moved](vouch-repeats-a-merge.md), and from the holds that it finds. Both were kept by name, so they did not tell an actor from its successor.
And the news of a `destroy` wiped the accounts of a branch that was open again, before the recovery could count them.

## Fix

Each actor of a name has a number: the last split before the `destroy` that it follows. What was moved is kept under that number, and a recovery or a recount asks only for its own.
A `destroy` also takes the number of a recovery, which every hold records. So a recovery drops the holds of a destroyed actor, and the home ignores their ends.
A branch that is open ignores the news of a `destroy`, since a recovery follows.

To drop what was moved at a `destroy` would be simpler. But a home that then lost the `destroy` would get back what its branches had spent.

## Test

The four tests of `kernel/lost_destroys`, in both languages. Each was seen to fail without the fix, in Rust.

## Cost

The key of `escrow_moved` begins with that number, so a branch leaves changes to an asset whose name has over 1,014 bytes to the home. `open` and `surrender` have `ended`.

## Independent check

Both kernels were taken back around a `destroy`: each to after any of six steps, in either order, with four pauses between the losses, in both languages. All 576 runs ended with the right amount.
Five of those cases are kept as `two_losses_around_a_destroy_leave_one_actor_with_its_own_changes`. That the home ignores the end of a predecessor's hold had no test, and now has
`a_commit_that_is_repeated_after_a_loss_takes_nothing_from_a_successor`. It was seen to fail without that rule, in Rust.

[A revert](revert-crosses-a-destroy.md) still reached a successor, which is fixed. By reading, if the home loses a `destroy`, a hold that a surviving task of the successor has open
stays, and is the old actor's. That is right, since the task may have made the other half of a trade and must be able to commit.
