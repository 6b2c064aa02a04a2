# A rehearsal on snapshots of a busy cluster failed, and blamed the cluster

- **Found by** an independent check of the operator's tools.
- **Cause.** Snapshots of separate machines are not of one instant. With more nodes than replicas, one folder then knows of batches that no copy of that kernel has, and the old program rightly does not serve.
- **What was done.** The error names this cause, and the manual rehearses on an export. Such snapshots still cannot be rehearsed on: only the old program's recovery could make them whole, and that talks to the addresses of the real nodes.
- **Test.** `a_rehearsal_on_folders_of_several_instants_is_told_so`.
