# An isolated method whose arms each collect 100 and add it with `+=` stalls half done at every call, with no other client

**Fixed.** An independent check found it.

An isolated method whose arms each collect 100 and add it with `+=` stalls half done at every call, with no other client.

On 96095e44 it gets 200 and leaves 200. No arm holds a value that it later writes back.
Takes: plain use, in Rust or TypeScript, with a module that is built anew. Before its call, each arm reads a field (`fees`; in Rust
one that nobody writes), or counts itself as busy (`counted`), which is the guide's "write first and then call".
Promise: N30 ("An isolated method's own writes cause no conflict").
Cause: `check_write` in crates/sdk/src/arms.rs, and `write` in crates/typescript/sdk/runtime/arms.ts. They take any read before
a wait for a stale one, and fail the second arm after the first has committed.
Control: the same arms awaited in turn.

**Fix.** An arm now conflicts only if it overwrites what it had read and another has written since. [That rule and its limits](k3-join-loses-update.md) replace the first.

**Test.** `an_arm_conflicts_only_if_it_overwrites_what_another_has_written`.
