# A TypeScript request that has only kept `this.note = undefined` stalls, where it should fail

**Open.** An independent check of kept changes found it. `96095e44` has it too. The books stay right.

**Cause.** For an optional field that is unset, `watchAssignments` sees no change, so none counts as kept. `hasChanged` later sees one.

**No fix was tried.** Its reproduction is expected to fail.
