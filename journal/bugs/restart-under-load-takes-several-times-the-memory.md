# A restart took several times the memory

- **Found by** an independent check of the limits.
- **It showed** after all nodes were killed under load on 64 kernels.
- **Cause.** A replica that repeated its log kept every batch's outputs behind the first held answer or checkpoint, and 128 in any case.
- **Fix.** It keeps 128 KiB of them, wherever they stand.
- **Test.** `a_replica_that_repeats_its_log_keeps_few_outputs_also_behind_an_answer` in `node/src/replica/gate.rs`.
- **Cost.** A divergence that is found just after a restart has fewer transcripts as evidence.
