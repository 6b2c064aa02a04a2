# After a recovery, a close compared with the wrong sum, or with none

- **Found by** an independent check of the operator's tools.
- **It showed** as a close that was refused beside any timer, though the books balanced. By reading, the sum of a close that the recovery had dropped stayed in the map.
- **Cause.** A sum of zero was never noted, and with no note any later generation counted as restored.
- **Fix.** A recovery notes the last sum. If it drops a close, or lists one that the map had not heard of, it notes that the sum is not known.
- **Test.** `a_recovery_keeps_the_last_imbalance_only_with_its_close`.
