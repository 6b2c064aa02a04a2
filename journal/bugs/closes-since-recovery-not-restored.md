# A restore lacked the closes since a recovery

- **Found by** an independent check of recovery.
- **It showed** when a cluster that had been recovered was restored from its store.
- **Cause.** The history came from the store's latest generation, and the snapshots from its first.
- **Fix.** Both come from `latest_store`.
- **Test.** None of its own.
- **Cost.** None.
