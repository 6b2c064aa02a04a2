# The simulator missed planted bugs, and met no repair without consent

**Fixed in part.** Found by a review of the checks.

## How it showed

K102. No planted bug sent an undo too often, `read-shown-unproven` had not been run since it was renewed, no seed was known to meet `may_repeat`, and 2,000 seeds missed two bugs in the fences.

## Cause

The operator who mends a loss always consented. The two bugs in the fences do harm only if the home's leader changes, or a second try answers, within one combined read.

## Fix

`undo-sent-twice` is a new planted bug. Under `--repairs`, each call by hand is first given without consent, and must be refused.

**Random runs still miss the two bugs in the fences.** Each survived 600 more seeds, with just the faults that seemed likeliest to show it. They keep [their own tests](../simulator.md).

## Test

Seed 0 finds `undo-sent-twice`, and seed 14 `read-shown-unproven`. Seed 4 finds a kernel that asks for no consent. All were planted behind switches in one program, and not by `cargo xtask planted`. `the_manual_s_repair_makes_no_effect_twice_and_leaves_the_books_exact` demands the new probe `refused_without_consent`.

## Cost

None.
