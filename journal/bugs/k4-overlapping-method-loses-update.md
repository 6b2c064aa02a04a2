# An overlapping method that reads, waits and writes loses an update

**No bug.** An independent check of the known issues listed it as K4.

Every method that waits must be marked, and the build says what each mark means. `overlapping` is the author's request that there be no check, and `isolated` catches this write.
[The checks that guessed at stale writes](../awaits.md) were removed on purpose.
