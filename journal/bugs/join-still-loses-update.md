# Two arms of a join in an isolated method each add 100, the call gets 200, and the till has gained 100

**Fixed.** An independent check found it.

Two arms of a join in an isolated method each add 100, the call gets 200, and the till has gained 100.

Takes: plain use, in Rust or TypeScript. One arm reads, waits and writes. In `mixed`, the other only waits and then adds.
In `twice`, both arms read, wait, read again (in Rust, any field), wait and write what they first read.
Promise: D122. These are variants of K3.
Cause: crates/sdk/src/arms.rs and crates/typescript/sdk/runtime/arms.ts. A write counts only if its arm read before its wait,
and a second read makes an arm forget its first.
Control: the same arms awaited in turn leave 200.

**Fix.** An arm now conflicts only if it overwrites what it had read and another has written since. [That rule and its limits](k3-join-loses-update.md) replace the first.

**Test.** `an_arm_conflicts_only_if_it_overwrites_what_another_has_written`.
