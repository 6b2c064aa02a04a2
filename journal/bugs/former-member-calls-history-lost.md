# A removed replica logged that no replica has a batch, though its group had it

**Fixed.** The simulator found it, with seed 1799509497004917 at `eee49915`.

**Cause.** The replica lost power while it deleted its data, and came back with a gap. It asked the members that it knew. The kernel had moved on from those too, so they had nothing. No history was lost.

**Fix.** Only a member gives a gap up.

**Test.** `a_replica_that_has_left_its_group_gives_no_gap_up`, which failed without the fix.

**Cost.** None.
