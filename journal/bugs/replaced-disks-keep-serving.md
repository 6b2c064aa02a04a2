# Replaced disks that heard of a forced recovery in turn admitted each other again

**Fixed.** An independent check of the fix of [K11](k11-two-machines-as-one-node.md) found it.

Each replica rejoined when the store told it of the later era. But the word of witnesses that have joined overrode that, so it was back before the next one looked. They stopped only if all looked at once.

A replica that knows of a later era now joins in no earlier one. `replicas_that_hear_in_turn_of_a_reopening_elsewhere_do_not_admit_each_other_again` failed before the fix.
