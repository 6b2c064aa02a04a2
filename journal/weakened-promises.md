# The promises that format 7 had weakened

A review of 627c58c1 listed 36 promises that had been reworded, or had become assumptions. This is where each stands in format 8.
A proof counts only if someone who did not write it has checked it. Those marked *checked* were read by that review, or in [the second reading](second-reading-of-the-tests.md#known-issues-that-became-assumptions).

## Kept again

| The promise | How |
|---|---|
| W7: a refusal is true | [Refusals stand](refusals-that-stand.md), and [are reads](refusals-are-reads.md). Three races at busy assets are left |
| W8: a transaction leaves its neighbours their turns | [Long transactions](long-transactions.md), but for one method that makes no call |
| W14, W26: a text key runs once, whatever history is lost | [The kernel keeps its digest](bugs/text-key-runs-again-after-a-gap.md), but for keys that expired in format 5 |
| W17: a damaged batch stops no group | [As far as it can be](bugs/k61-two-flips-stop-two-voters.md) |
| W15: given-up nodes stop | [If they reach the store or are called](bugs/old-nodes-confirm-beside-the-restored-cluster.md). For those that reach nothing, the proof is checked |

## No fix is possible

| The promise | The proof |
|---|---|
| W16, W29: no timer is early, and no held-up copy runs | [K33](bugs/k33-sleeper-commits-late-batches.md) and [K120](bugs/k120-late-time-looks-like-a-fast-clock.md). Checked, for a group's own clocks. Other nodes' could break the tie, and are not asked |
| W18: a process that is rolled back loses nothing | [K128](bugs/k128-disk-changes-under-a-node.md). Checked |
| W10: no two machines act as one node | [K11](bugs/k11-two-machines-as-one-node.md), for a cloned majority. Checked |
| W19: a removed machine gets no token | [K44](bugs/k44-removed-machine-poses-as-its-host.md). Checked for a client with one address. One with several could learn of the removal, and does not |
| W20: a feed needs no dead kernel | [K63](bugs/k63-dead-kernel-stops-all.md). Checked, for a feed in one order |
| W21, W33: a majority always goes on, and old disks are noticed | [K116](bugs/k116-kernel-waits-for-a-dead-node.md): each can be kept only at the other's cost. Checked |
| W22: a rollback holds nothing back | [K65](bugs/k65-rollback-pauses-a-vat.md). Checked |
| W24: an undo follows its request | [K121](bugs/k121-request-arrives-after-its-undo.md). Checked. The wait now outlasts a change of leader |
| W25: an upgrade carries all over | [K75](bugs/k75-old-tasks-lose-their-undos.md), for undos of format 5. Checked |
| W27: old disks of two builds go on | [Identity](identity.md). Checked |

An independent check has read these arguments against the code, and they hold as far as they are given here.

| The promise | The argument |
|---|---|
| W1: a failed workflow leaves no effect | Whether an app's undo reverses its change is a question about two programs. So the answer says `compensated` |
| W4, W9, W35: a recovery revokes nothing, and all cursors and receipts stay good | A request that spent lost money cannot stand in whole books, and its events and receipt go with it. This excuses no other revocation |
| W6: a dead kernel blocks no other actor | A part that has voted cannot know the decision, and either guess breaks a run in which its root has answered. This covers only the actors that it has locked |
| W28: a repeat is never refused for load | To know it for a repeat takes work, and repeats can come at any rate |
| W30, W31: a revocation or a removal reaches every node | A node that is cut off hears what it would in an outage of the control plane, through which it must serve. How long it serves is a choice |
| W34: one replica notices a wrong result | It has nothing to compare an error that repeats with |
| W36: a call's key survives a restore | A second run may make other calls, so those are withheld |

## Still weaker, with no proof

| The promise | What is left |
|---|---|
| W2: old code's copy of a row keeps new fields, or is refused | The same bytes may be a copy or a new value, so [new fields belong to the key](new-fields-belong-to-the-key.md). A cautious refusal is possible, with false alarms |
| W4, W9, W35: a recovery revokes only what it must | [Some redos are not exact](bugs/redo-revokes-one-in-a-thousand.md) |
| W34: one replica notices a passing error | It could run each batch twice |
| W3: messages keep their order | One that waits for funds lets later ones pass, and a branch's call can pass its earlier message |
| W5: a recovery stops only what it must | It seals all kernels, though no longer for a time that grows with the history |
| W11, W32: a close passes beside waiters, and sees every open trade | It fails beside a waiter with an undo, and cannot see amounts in fields |
| W12: a forced close is in the logbook | The manual promises only the node's log |
| W13: nothing uncommitted leaves a kernel | A deposed leader's spans do |
| W23: a module that does not fit is refused | [A stricter check](bugs/k70-stricter-check-makes-actor-unreadable.md) |
