# Reads of two actors show two transactions in opposite orders

**Open.** An independent check on real nodes found it once in 5,900 reads. No amount is wrong, and the reads of each actor alone are linearizable.

Two transactions with different roots each move an amount from `a` to `b`. A read of `a` shows only the first, and a read of `b` at the same time shows only the second. Neither had been answered when the reads began.
No one serial order explains both reads.

**Cause,** by reading. A read takes each root's decisions as of some batch, and fences that kernel so that nobody can act on a later one. Another read may see past that fence, unless it is of the same actor (`replica/fences.rs`).
So two passes can each be early at one root and late at the other. Changes to amounts commute, so no lock orders the two transactions.

**Ways out.** No reader could be let past any fence, but all reads of a cluster would then wait for each other. Or reads could go by the logical time that each `Commit` has, which needs no fence, but must keep or undo later changes. Neither was built.
A [snapshot](../../docs/operations/closing.md) shows all actors at one moment.

**Test.** None. The oracle reads all kernels at one instant.
