# A copy of a resume lifted a later pause

Reproduction: `resume-applied-twice`

Found by the review of `72f2b53`.

## How it showed

A door forwarded a resume twice over a slow link. The second copy came after a later pause, and the frozen firm traded.

## Cause

Commands had no key. Each could be done twice in a row, but not with another in between.

## Fix

A directive has a key, which the kernel keeps with those of calls (`kernel/src/admin/obey.rs`). It is the request's `Idempotency-Key`, or a fresh one.
Orders about the cluster map are directives too, since a node that had lost the answer to one would work it out and apply it again.

## Test

`kernel/commands::a_copy_of_a_resume_does_not_lift_a_later_pause`, `levers::a_command_that_is_repeated_with_its_key_does_not_undo_a_later_one`.
The simulator's operator now repeats commands, and `judge/commands.rs` checks that each has one effect. Both tests failed with the key ignored.

## Cost

Format of batches: `Directive` has `key` and `given`. A directive leaves a key in its kernel's state, and an order an entry in the control kernel's logbook.

## Independent check

The reproduction is gone, and both tests failed with the key ignored. Three kinds of repeat were not covered, and are now:
[an order that had changed nothing, one that could no longer be given](idle-order-overtakes-nothing.md), and [a revocation](revocation-applied-twice.md).
Interventions have a deadline but no key, and `crank` sends each once.
