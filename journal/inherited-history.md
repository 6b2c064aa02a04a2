# A generation inherited the old history, and that was taken back

**The outcome.** d8b12ff8 built the design below. An independent check then found three faults that copying does not have: [a good copy set aside](bugs/recovery-sets-the-good-copy-aside.md), [a damaged one kept](bugs/recovery-keeps-a-damaged-segment.md), and [an absent store inherited from](bugs/recovery-inherits-from-an-absent-store.md). So a recovery copies all history again.

The wrong guess was that the scrub would deal with damage in old segments. But every node rebuilds its index from the first batch after a recovery, and refuses new text keys until it has. Linking the survivors' files with a store too would mend only the first and perhaps the third. A second try should read and check every old segment before the seal, and inherit only those that a keeper has intact.

**The problem.** A recovery wrote all history to a temporary export, copied it for the trial, and sent it to every replica, which copied it again and uploaded it to a new store. All but the first try happened after the seal. So the pause grew with the history, [a node held it three times](bugs/recovery-fills-the-disks-it-installs-on.md), and [a history larger than a disk](bugs/recovery-needs-all-history-on-each-disk.md) could never be installed.

Only the option in bold was built, so the others are arguments.

| Option | |
|---|---|
| Send the old history before the seal | The pause is short, but the disks still need the room |
| Kernels that do not move back keep their folders | Every kernel is told of the recovery, and its group is founded anew. And a kernel that moves back by one batch would still copy everything |
| The new store fetches from the old one, as after a move | Until it has, nodes take the history for lost. The index then stops checking text keys |
| **The export begins at a checkpoint. A store reads through to the earlier generation's, and without one the survivors link their old files** | Nothing is copied, and at no moment is anything missing |

The command decides for each kernel how far a *keeper* has the history from its first batch: the store, or a node that stays in the group. It reads the keeper's last such segment, and compares its digest. All that follows is written as before.
The map notes how far the store inherits. That follows from the cut alone, so two runs of the command agree on it.

**Costs.**

- Without a store, the old history has only the survivors' copies until the others have fetched it. They answer meanwhile, and `--accept` returns once most have it.
- The folders of earlier generations in a store must be kept. A list of segments costs one more request for each generation.
- Old segments are not read, so damage there is found by the scrub, and not named in the report.

**What it left.** With `--from`, or a store that cannot be read, all history is copied as before, since a named source may hold what the keepers have lost. Each node rebuilds its index from the history, in the background.

**The redo itself,** with `bench/run recover-cut-back --seconds 6 --rate 30000 --kernels 10 --contracts 50000 --firms 3000`, in single runs on a crowded machine, both of which copy the history:

| 180,000 requests are redone | To the report | Of which after the seal | The command's CPU | Its memory |
|---|---|---|---|---|
| 627c58c1 | 5.4 s | All | 24 s | 1.5 GiB |
| 1b38cdb1 | 14.7 s, 13.9 s | About 5 s | 74 s, 67 s | 1.9 GiB |

The difference is the whole trial before the seal, during which healthy kernels serve, and the load of the result. No function has over 7% of the time. That trial stays, since a seal cannot be taken back.
