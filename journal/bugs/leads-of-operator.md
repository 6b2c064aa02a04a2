# Leads on nodes and the operator's tools that were no further bugs

**No bug.** Independent checks of the core and of the operator's tools listed these. The verdicts are from reading, unless they name a test.

| Lead | Verdict |
|---|---|
| A lone replica whose log ends before its checkpoint says `serving` | [The inquiry](k126-old-majority-goes-on.md) now shuts it: `a_lone_replica_whose_log_ends_before_its_checkpoint_does_not_serve` |
| The door's bound of 128 MiB makes no room | Its 429 is true, every operation ends within the request timeout, and each principal's bytes have a bound of their own |
| An upgrade could move all three replicas to stand-ins | It [fails if any has gained one](upgrade-moves-kernels-to-lost-disks.md) |
| With `--landmark-every 0`, an upgraded store cannot be restored | A restore [converts again](upgraded-store-cannot-be-restored.md), and needs no checkpoint |
| The report of an export that ends exactly at the upgrade may fail as a receipt | It was not tried. A converted kernel logs a batch as soon as it has a leader, so no export from a cluster ends there |
| A lost `#escrow` message cannot be made again | [Fixed](lost-transfer-cannot-be-repaired.md) |
| A transfer repeats with no operator | [Fixed](repair-repeats-transfer.md) |
| Moving a store loses history | [Fixed](moved-store-loses-history.md) |
| A store that replaces a lost one lacks batch 1 | That is [K10](k10-one-gap-ends-all-backups.md) |
| An export passes though a kernel's uploads have stopped | [Fixed](stale-store-exports-as-whole.md) |
| `crank upgrade --archive` is ignored if the cluster never had a store | There is no store to carry over. Nodes that are started on that place claim it and send all their history, as any cluster does that is given its first |
| A rehearsal and the real upgrade share an exchange | Each attempt has its own id and registrations, a rehearsal has no result, and no folder is written unless its fingerprint took part |
| Adding to an export during a restore stops founders that start late | It must, since they would begin from another cut. They say so, and the restore is begun again |
| In a rolling upgrade, an export from the store calls an idle kernel stale if all its nodes are of the earlier build | That build leaves no mark, so nothing tells its idle kernel from one that cannot upload. The export is written all the same, and the warning ends with the upgrade |
| `crank vouch` offers to recover a healthy kernel through a node that is cut off | [Fixed](export-stays-at-cut-off-node.md), if it is given another address. Its replicas would not have obeyed |
| A node whose disk was replaced forgets the store's former places, and a fence there | It is then [a node that cannot reach that store](k6-old-cluster-runs-on.md). The manual asks for a new export after a move |
| A store's former place is polled for ever | It must be, since an export that names it may be restored at any time. It costs one request a second |
