# A recovery failed if its survivor had yet to keep its first checkpoint

- **Found by** `operations::wiped_seeds_wait_for_the_last_disk_and_come_back_as_themselves`, which failed once in CI.
- **It showed** as "no reachable replica of kernel 0 has a readable checkpoint or a running kernel", at every attempt.
- **Cause.** A replica seals a segment, and keeps its checkpoint only after a vote. Killed between the two, the only survivor had a
  segment that nothing vouched for. Its kernel was shut, so it had no tail either. The recovery gave up, although the log had every batch.
- **Fix.** If no source has a checkpoint or a tail, the segments that a log covers from batch 1 are left out, and the log is used.
  One that no log covers still stops the recovery, since it may be the last copy.
- **Tests.** `recoveries::a_survivor_that_had_yet_to_keep_its_first_checkpoint_is_recovered_from_its_log` and the next, in `audit/tests/replay`.
- **Cost.** None.
