# A restore took 65 seconds if the old cluster's store hung

**Fixed.** An independent check of [the fence](k6-old-cluster-runs-on.md) noted it.

A restore first tells the old cluster to stop, and waited for as long as that took. A bucket's retries took 65 seconds, and a shared folder that hangs would have taken for ever.
It now waits for ten seconds, and then goes on trying beside the new cluster, as it does for a store that refuses.

The test is `a_restore_does_not_wait_for_an_old_store_that_hangs`. If the store is only very slow, the old cluster may now stop some seconds after the new one has begun.
