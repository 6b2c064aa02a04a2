# A generation inherits the old history

**The problem.** A recovery wrote all history to a temporary export, copied it for the trial, and sent it to every replica, which copied it again and uploaded it to a new store. All but the first try happened after the seal. So the pause grew with the history, [a node held it three times](bugs/recovery-fills-the-disks-it-installs-on.md), and [a history larger than a disk](bugs/recovery-needs-all-history-on-each-disk.md) could never be installed.

Only the option in bold was built, so the others are arguments.

| Option | |
|---|---|
| Send the old history before the seal | The pause is short, but the disks still need the room |
| Kernels that do not move back keep their folders | Every kernel is told of the recovery, and its group is founded anew. And a kernel that moves back by one batch would still copy everything |
| The new store fetches from the old one, as after a move | Until it has, nodes take the history for lost. The index then stops checking text keys |
| **The export begins at a checkpoint. A store reads through to the earlier generation's, and without one the survivors link their old files** | Nothing is copied, and at no moment is anything missing |

**The first try,** d8b12ff8, was taken back. An independent check found [a good copy set aside](bugs/recovery-sets-the-good-copy-aside.md), [a damaged one kept](bugs/recovery-keeps-a-damaged-segment.md), and [an absent store inherited from](bugs/recovery-inherits-from-an-absent-store.md).
The wrong guess was that the scrub would deal with damage in old segments. But every node rebuilt its index from the first batch, and refused new text keys until it had. With a store, the survivors also dropped all their files.

**The second try** keeps all that a survivor has.

- Each node links its segments and landmarks up to the checkpoint, with a store too, and rewinds its index to there. Empty nodes fetch the rest as any new replica does.
- A segment is sent only if no *keeper* has it: the store, or a node that stays in the group. So `--from` copies only from the first segment that it adds. The latest 256 MiB are read back, and older segments go by their names.
- The new store is claimed only where the old one's id is found. It does not inherit a damaged segment, so a node that has it sends it again.
- While an index has a gap, a new text key is judged by the kernel's traces of keys, and waits for nothing. A gap counts as lost once no replica can *read* it.

**Costs.**

- Without a store, the old history has only the survivors' copies until the others have fetched it. They answer meanwhile, and `--accept` returns once most have it.
- The folders of earlier generations in a store must be kept. A list of segments costs one more request for each generation.
- Damage beyond those 256 MiB is found by the scrub, and not named in the report.
- Each index replays from the checkpoint to the end of the redo, and look-ups wait for that.

**What took 86 s on 320 machines** was not waiting, as far as a small run shows. With 64 kernels on six nodes and 57,000 trades, a plan of a debug build took 3.1 s and 14.8 s of CPU, with no function above 6%. The command ran every trade since the last checkpoints three times: to find the cut, for the redo, and in the trial. The large run had twelve times the trades, and its machines have two cores.
Now a kernel that does not go back is run twice. And if the shut kernel's survivors had restarted, all kernels were run from the time of its checkpoint with a log of every step, which would explain the 6.5 GB. That [is gone too](bugs/promotion-needs-the-shared-store.md). It was not measured again at that size.

**The redo itself,** with `bench/run recover-cut-back --seconds 6 --rate 30000 --kernels 10 --contracts 50000 --firms 3000`, in single runs on a crowded machine, both of which copy the history:

| 180,000 requests are redone | To the report | Of which after the seal | The command's CPU | Its memory |
|---|---|---|---|---|
| 627c58c1 | 5.4 s | All | 24 s | 1.5 GiB |
| 1b38cdb1 | 14.7 s, 13.9 s | About 5 s | 74 s, 67 s | 1.9 GiB |

The difference is the whole trial before the seal, during which healthy kernels serve, and the load of the result. No function has over 7% of the time. That trial stays, since a seal cannot be taken back.
