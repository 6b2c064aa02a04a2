# The repairs of one call at its two ends each make it

**Open.** An independent check of repairs found it. Its cause, and what was tried, are those of [callee-mended-first-pays-twice](callee-mended-first-pays-twice.md).

**Test.** Its reproduction is expected to fail.
