# One read error at a start cut synced writes off the log

Reproduction: none but the test. It was found in an independent check of [bad-sector-crash-loop](bad-sector-crash-loop.md).

## How it showed

A lone node with 204 confirmed batches was restarted, and a preloaded library failed one read of its log. The node exited, and from then on refused to start, since its log was damaged.

## Cause

The log is judged in a dry run, and then opened in earnest. The engine reads the files again for that, takes a failed read for a torn tail, and cuts the file there.

## Fix

The real opening may cut a file only where the dry run did, and must end at the same write. Otherwise the node exits with its log as it was, and the next start succeeds.
The engine's strict mode would have been simpler, but by reading it also refuses the files without a header that a full disk leaves.

## Test

`recovery::tests::a_file_that_reads_differently_after_the_dry_run_or_during_it_is_not_cut_short`, which failed with the fix taken out. It uses a wrong byte that passes, which takes
the same path in the engine. The case with the preloaded library was run again, and the node came back with all its batches.

## Cost

A file with a torn tail is read once more at a start.

## Independent check

Read, and not run beyond its tests: a failed read in each of the three passes over the files, in a finished file, the current one, a header and the rewritten ones. Each ends in a refusal or in a log
that is set aside whole, and no way to cut a synced write was found.
