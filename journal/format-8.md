# Format 8

The fixes of transactions change results. Switches of the rules had left 29 branches in format 6, so the format's number rose instead, and the program of 627c58c1 does all work in format 7.

## What crosses the seam

The layout hardly changes, so a kernel is converted by restoring its old records with today's code.

| Open transactions | Verdict |
|---|---|
| Refuse to convert while one is open, as format 6 did for transfers | An app whose timers start transactions is never at rest, and a lock that is kept behind a paused actor would bar the upgrade that ends that bug |
| Abort every open attempt at the seam | A part cannot know whether its root has decided, so that needs a protocol of its own, which runs once |
| Carry records, locks and messages over as they are | Built. A rerun that differs under the new rules starts a new attempt, as any other does |

A real upgrade first lets the old program run without clients, so it seldom meets an open transaction. `crates/kernel/tests/format-7` therefore has kernels that 627c58c1 left in mid-work: 48 scenes of Tidewater
with thin funds and split firms, and 433 of the oracle's programs. Each is converted and run to its end. In 46 of the oracle's scenes something seemed to hang. They had been cut in the midst of a deploy, whose other half was lost with the inputs.

A field that was added has `format_7::added` as its reader. Serde gives that no context, so a thread-local says which format is read. The other way was a frozen copy of every type that holds the field, down from the record.

## A checkpoint of any size (L65)

The last wrapped segment held the whole old checkpoint, and replicas fetch no file of over 1 GiB.

| Option | Verdict |
|---|---|
| Lift the limit for that segment | A node's scrub reads whole files, so one of many gigabytes could exhaust a node that is nearly full |
| Keep only what the conversion changed, beside the new checkpoint | That checkpoint is pruned in time, and the seam must be checked for good |
| Spread the pieces over the last segments | Built, at 256 MiB each. If there are too few, the old program is made to end more |

The records are also streamed into the kernel now, where all pieces were unpacked and sorted in memory. The test spreads a small checkpoint, one piece to a segment. No kernel of over 1 GiB has been converted.

## What format 7 had added

The old nodes need their `--site`. A cluster that was recovered archives under `generation-N`, in the old store and in the new. The descriptions of closes are copied to the new store. A folder that a recovery has sealed is refused.

## Deleted

The rewriting of format 6's records, every obstacle in a kernel's state, and the switch to the last rules. The adapter for modules of format 5 stays, since a task of format 7's data may still sleep on one.
