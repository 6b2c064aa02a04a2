# Three more kinds of Rust join lose an update

An independent check of [the fix for sound joins](rust-sound-join-stalls.md) found it. They are parts of [K3](k3-join-loses-update.md) that had a conflict before that fix.

**Cause.** `#[actor]` does not see a read in a helper that takes `&Context`, or a write in a closure with an inner `|it|`. And any further read clears all of an arm's stale fields.

**Fix.** The guess was deleted. An isolated method [cannot write its actor inside a join](../rust-transactions.md).

**Test.** `an_isolated_rust_method_writes_after_a_join_and_never_beside_an_open_await`.
