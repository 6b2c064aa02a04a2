# A split actor that was paused through a vouch could not be read

Reproduction: `paused-through-a-vouch-unreadable`, which was a kernel test and has no script

Who found it is not recorded.

## How it showed

Each read got 503 until the actor was resumed. A home that was paused before it had heard of the loss could also show changes that were lost.

## Cause

After a loss the parts may disagree on what was moved, so reads waited for the recovery. That takes cranks, which a paused vat does not get.

## Fix

What the changes at one part add up to is known at any moment: what a branch owns and has moved, or what a home owns less what was moved to it. No merge and no step of a recovery alters that.
So until the actor has recovered, a read adds up these sums from every kernel, in both SDKs (`escrow/totals.rs`). It counts the holds' rows. A view asks the kernel whether news of a loss still waits for its actor.

A sum below zero is shown as zero. The recovery may later raise an amount to what its holds need, and lists that as before.

To let the recovery run in a paused vat was rejected. Its messages must not overtake the others between the same parts.

## Test

`kernel/lost_splits::a_split_actor_that_is_paused_through_a_loss_can_be_read`, which was expected to fail until now, and
`a_read_at_any_moment_of_a_recovery_shows_what_the_surviving_changes_add_up_to`. Both are in both languages.

## Cost

Each read of a total takes one more ask, the new variant `UnheardLoss`. A type that splits has the new view `escrow_made`. A module that lacks it is still refused until it has recovered.
Actors that have never split are no longer told of a loss.

## Independent check

The recount was read in the Rust SDK and the kernel, and no fault was found. No new case was run, and the TypeScript side was not read.
