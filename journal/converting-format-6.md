# Converting format 6

The machinery is [that of format 5](upgrading-a-cluster.md): the old program runs on copies to a consistent cut, each checkpoint is converted by a pure function, and old segments are wrapped byte for byte.

- **Records are rewritten, not rebuilt.** Format 7 mostly drops what the kernel's own recovery kept. So the import copies all records but those of five kinds, and a kernel is restored from the result.
- **The old program switches the rules.** Rules 1 and 2 changed state as they ended, and that code is deleted with the 29 switches.
- **What exists only during a recovery has no layout in the import.** It is an empty enum, so a record that has one does not decode, and that is named as an obstacle.
- **A wrapped segment of format 5 is opaque.** It is wrapped again, and the program of format 6 hands it on to that of format 5.

The recorded stories of format 5 went with their import. The adapter for its modules now has one test, on real nodes, through both upgrades.

The index is built by running batches, which only the old program can do. So it [hands over its own](handing-an-index-over.md).
Format 7 has no room yet for sites, forks or idle actors.
