# Handing an index over

The index was only ever computed, by replay. That failed twice: a replay needs [a second copy of the kernel](bugs/rebuilt-index-exhausts-memory.md), and
the batches from before an upgrade [can be run only by the old program](bugs/k76-earlier-key-has-no-look-up.md). Both are now met by copying runs, in a `Stretch`.

## From a peer

Indexes end their runs at different batches, so the giver trims the first and the last to the asker's gap. An edge inside a run has no hash to compare. Its era does instead, since within one era a released batch is never replaced.
What does not fit is left to the replay, which also finds out whether the asker's earlier runs are of another past.

A replay now begins only if four times the checkpoint fits below the mark at which the node refuses requests. If all indexes of such a large kernel are lost, it waits for memory, and look-ups and text keys get 503.

"Lost for good" lets a text key run unchecked. It used to be said once most indexes' own histories had a gap, which is also so while two wiped nodes fetch theirs. Now every replica must report the same gap.

## Across an upgrade

| Option | Verdict |
|---|---|
| Keep the old index folder in each new data folder | It is gone with the first wiped disk, and no export has it |
| Have nodes run the old program for each question | Every node would need it for good, and each unknown key would replay the whole history |
| Have the old program rebuild it on one node | The cluster would be down for a replay of all history. It is what the upgrade of an export does, which has no index |
| A new kind of file in the history | Fetching, scrubbing, the shared store, exports and restores would each have to learn of it |
| Put the old nodes' runs into the wrapped segments | Built. They travel wherever the history does |

The old program still runs when its index is read, since it also serves the segments. So a node copies the journals first, links the tables, and opens that as after a crash. It tries again until the copy reaches the seam.

The runs are [covered by the digest at the seam](bugs/old-index-is-not-signed.md), and so by all later signatures.
The history grows by the index, about 160 bytes for each Tidewater trade, and those events stay there after they have expired.
