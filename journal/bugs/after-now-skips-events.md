# `--after now` skipped events

**Found by** an independent check of the clients.

**How it showed.** A fault before the first write lost all events until the sink was back.

**Cause.** `now` was resolved anew at each attempt until a batch was saved.

**Fix.** The first cursor is fixed once, and saved with the tables or the folder.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `after_counts_only_at_the_first_start`.
