# A step of the clocks during a failover was taken for a snapshot

**Fixed.** An independent check of the fix of [K128](k128-disk-changes-under-a-node.md) found this regression.

Both wall clocks stepped four seconds between a leader's death and the election. The new leader showed its follower to be late, so that rejoined, and waited for the dead node.

A follower now counts as resumed only if its wall clock is late too. The test is `a_step_of_both_wall_clocks_during_a_failover_is_taken_for_no_snapshot`.
