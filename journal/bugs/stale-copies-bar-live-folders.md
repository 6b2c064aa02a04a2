# Stale copies that booted while the cluster was down barred its own folders

**Fixed.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of that change.

The store did not know how recent a folder was, so copies from a move that had been given up recorded a move. The only good folders then refused to start.

Each start that serves is now recorded in `nodes/N`. A folder from before that is refused at another address.

The test is `a_copy_is_outdated_once_its_original_has_served_again`. Each start writes a small file.
