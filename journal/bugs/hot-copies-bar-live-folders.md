# Snapshots of running nodes barred the only folders that had the confirmed calls

**Fixed in part.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of that change.

A folder was judged by its last start, which a snapshot shares with the node that runs on. So snapshots that booted while the cluster was down recorded a move, though their kernel stayed shut, and the true folders were refused.

A start that turns out shut before it has served now puts back the record that it replaced. If it serves after all, it records its move again.
To record a move only once it serves was rejected: nodes that crashed just after their first answer would bar nobody, and confirmed calls could be lost.

**What is left.** The bar stays if the snapshots are stopped before they have found that they are shut, or if another of their kernels has served. Nothing is lost then, and the refusal names the file to delete.

The test is `a_start_that_stays_shut_takes_back_its_own_move_and_no_other`. Without the fix, the true folder is told that it was left. A shut start writes one more small file.
