# An export from the store passed as whole though a kernel had stopped uploading

**Fixed.** Found by an independent check of backups and upgrades.

## How it showed

The bucket refused one kernel's writes for 35 s. The export exited with 0, and the restored cluster lacked all that this kernel had confirmed meanwhile.

## Cause

An idle kernel adds no batch, so the store could not tell it from one that cannot upload.

## Fix

Every upload renews the time in the store's file `current`. A replica that has a leader, and has just seen that the store holds all its batches, copies that to `kernels/N/current`.
A first version renewed the mark by the clock, which broke the promise that an idle node writes nothing. An export is short if a kernel's mark and last batch are both 30 s older than another's.
A store without any mark was written by an earlier build, and is judged as before. If all kernels stop at once, the store cannot tell that from the cluster's end.

## Test

`an_export_tells_a_kernel_that_could_not_upload_from_an_idle_one`.

## Cost

One small write for each kernel every 5 s, while any kernel is busy. Clocks that differ by more than about 20 s make an export short that is not.
