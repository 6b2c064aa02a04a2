# History in S3, and starting again from it

Only the chosen options were built.

**Beside the archive, not under it.** The archive already talks to a `Store`, and pointing that at S3 is a few lines. But a kernel waits when three
checkpoints do, and the log is cut only behind history, so a slow bucket would stop settlements. So history goes to the disk as before, and a courier
with its own threads follows. It says one thing to the archive: how far the store has come.

**Each segment once.** If all replicas raced with conditional writes it would be stored once and sent five times. If only the leader sent, a leader that
cannot reach the store, or was just rebuilt, would stop it. So all do the same, and followers wait 15 s first. In the archive's tests the store sees exactly
one write for each file.

**Read it back before deleting.** A listing would be cheaper, but a name proves little: the file may be another cluster's, or of a past that was given up. Each
replica fetches the copy and compares digests, which is five reads for each write.

**Peers say what is stored.** At first a rebuilt replica was to ask the store. In an outage it would then find that its peers lack the early history, and take
that for lost. Now they answer a request for such a segment by saying how far the store has it.

**The tail.** Segments come with checkpoints, and a quiet kernel may take none for days. One message from it would then hold back the cut of every kernel that
heard it, and so all that can be recovered. Checkpoints by the clock would make idle kernels write; instead the leader's courier sends the batches since the last.

**Restoring is a restart.** The first plan was to put checkpoints on blank disks and `vouch`, which begins a new era and compares all streams. But the cut is
consistent, so there is nothing to reconcile. Each founder gets a log that begins at the cut, and the node does not know that anything happened. The export's
fingerprint goes in the first map, since founders with different exports would have different pasts under the same terms. The price: nothing in the history marks
the join but a change of members and a jump in time.

**Not done.** The simulator has no shared store and no signer; those are tested with real archives on faulty stores, and with real processes against moto. Nothing has
run against Amazon's S3.
