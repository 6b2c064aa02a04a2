# Three more kinds of Rust join lose an update

**Open.** An independent check of [the fix for sound joins](rust-sound-join-stalls.md) found it. They are parts of [K3](k3-join-loses-update.md) that had a conflict before that fix.

**Cause.** `#[actor]` does not see a read in a helper that takes `&Context`, or a write in a closure with an inner `|it|`. And any further read clears all of an arm's stale fields.

**Why the fix stays.** Before it, correct joins stalled half done. No fix for these three was tried.

**Test.** Its reproduction is expected to fail.
