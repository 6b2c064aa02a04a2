# `crank upgrade` reports success, but a kernel that had three sound replicas is in only one new folder, and stays shut

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/upgrade-moves-kernels-to-lost-disks.py) is expected to fail.

`crank upgrade` reports success, but a kernel that had three sound replicas is in only one new folder, and stays shut.

Nine nodes in three zones have three replicas of each kernel. One node in each zone has lost its disk, and the cluster has healed, so every kernel has three sound replicas.
It is upgraded as the manual says, with `--lost` for those three. One machine is 25 s late in starting its copy. Every step exits with 0.
The new cluster then has a kernel that is shut until `crank vouch --accept-loss`. The others already serve, so the old folders are no way back.
By reading, a kernel whose replicas all move so is in no new folder at all.
In the control, `crank policy --balance false` comes first.

Promises: B2, D141 and N183. Takes: two or three lost disks, and copies that take over a few seconds to serve. The journal gives 9 s for Tidewater's population.
Cause: the old control plane runs in the copies, sees each stand-in as an empty healthy node, and rebalances replicas onto it. crates/cli/src/upgrade/old_cluster.rs, `serving`, waits for those moves to end.
`write_successor` in crates/server then writes a replica only where the checkpoint's members say, and a stand-in writes nothing. Nothing checks that a majority of each kernel is written.
If the moves begin only after `serving`, as while a hold is awaited, the upgrade fails instead with "the kernels do not come to rest", since it keeps asking the former replicas.
