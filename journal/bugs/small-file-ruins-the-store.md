# One damaged small file made the store useless, with no alert

**Fixed.** An independent check of recoveries found it. With one flipped bit in `inheritance.json`, `crank recover --from STORE` failed, and after a restart the nodes archived nothing. If the file was lost, so was all pruned history.

- **The cause.** It was written once, and the scrub reads only history. The same held for `archive.json`, `whereabouts.json`, and the files of snapshots and revocations. A generation without its `archive.json` was even passed over for the one before.
- **The fix.** Nodes and a recovery in place take the inheritance from the map. The first kernel's nodes read all those files back and write them again, with a warning in the log. A reader without a cluster takes a damaged inheritance for a gap, and refuses a last generation that has an id and no owner.
- **The cost.** Each of those nodes reads up to 11 small files every 5 s.
- **Once no node runs,** nothing is mended, and a damaged `archive.json`, `whereabouts.json` or revocation stopped a recovery. So the nodes keep a copy of those and of the inheritance in `spares/`, which a reader takes in place of a damaged file. That costs two more reads of each.
- **What is left.** A spare may be 5 s behind. It does not stand in for a file that is gone, though it can be copied back. A damaged `store-id` is never written again, since that is how a store is known; `CrankArchiveFailing` fires.
- **The tests.** `nodes_write_the_small_files_of_their_store_again`, `a_small_file_that_is_damaged_once_no_node_runs_stops_no_recovery`, and the one in `storage/src/inheritance.rs`.
