# Stale copies that booted while the cluster was down barred its own folders

**Fixed.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of that change.

The store did not know how recent a folder was, so copies from a move that had been given up recorded a move. The only good folders then refused to start.

Each start is now recorded in `nodes/N`. A move is recorded only by the process that makes it, and only if its folder is of the latest start.

The test is `only_a_copy_of_the_latest_start_that_has_asked_in_vain_bars_another`. Each start writes one small file.
