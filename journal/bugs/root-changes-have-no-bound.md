# One transaction could take gigabytes

- **Found by** an independent check of the limits.
- **It showed** with 600 MB of events at a root, which took a node to 3.5 GB.
- **Cause.** Only fuel bounded a root's changes, and the memory of the handlers that wait for callees.
- **Fix.** A run may store, send and emit 256 MiB on any kernel, and its waiting handlers may have grown by 512 MiB together.
- **Test.** `run_sizes` in `kernel/tests/kernel`.
- **Cost.** A larger transaction fails. One just below the limit still needs several times that while it commits.
