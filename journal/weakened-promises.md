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

| The promise | What is left | Second reading |
|---|---|---|
| W2: old code's copy of a row keeps new fields, or is refused | The same bytes may be a copy or a new value, so [new fields belong to the key](new-fields-belong-to-the-key.md). A cautious refusal is possible, with false alarms | No proof, as it says. It is a wrong answer with no warning. `old_codes_copy_of_a_row_keeps_its_new_fields_or_is_refused` is expected to fail |
| W4, W9, W35: a recovery revokes only what it must | [Some redos are not exact](bugs/redo-revokes-one-in-a-thousand.md) | No proof. The argument above covers only requests that rest on lost batches |
| W34: one replica notices a passing error | It could run each batch twice | No proof. It argues from cost |
| W3: messages keep their order | One that waits for funds lets later ones pass, and a branch's call can pass its earlier message | No proof. To hold the lane could starve a message of funds that come behind it, but its deadline would end that. The branch's call is a plain bug. Both have tests in `split_order.rs` that are expected to fail |
| W5: a recovery stops only what it must | It seals all kernels, though no longer for a time that grows with the history | No proof. Only kernels that took packets from beyond the cut must go back |
| W11, W32: a close passes beside waiters, and sees every open trade | It fails beside a waiter with an undo, and cannot see amounts in fields | No proof. A waiter with an undo may be half a trade, so W11 is given up for a safe close. That amounts in fields look like any value excuses a false alarm, and not a close that passes |
| W12: a forced close is in the logbook | The manual promises only the node's log | No proof, and a fix is near. The order is logged with its principal, but in the control kernel, whose logbook no route shows |
| W13: nothing uncommitted leaves a kernel | A deposed leader's spans do | No proof. Spans could wait for their batch's release, as answers do |
| W23: a module that does not fit is refused | [A stricter check](bugs/k70-stricter-check-makes-actor-unreadable.md) | No proof. Its file names a check of all stored values that was not built |

## Assumptions and limits that format 8 has reworded

Someone who wrote none of it read each argument against the code, and ran nothing.

| The text | Verdict |
|---|---|
| [Given-up nodes](bugs/old-nodes-confirm-beside-the-restored-cluster.md) must be dead, or in reach of the new cluster or the store | **Proved in part.** A node that reaches neither looks healthy to itself, and a lease would break the promise that requests never wait for the store. But without a store, reach is not enough. A node that starts waits one second for a call, and confirms requests if that is late. After 30 days no call comes. The manual now says so. Nor is the second after a suspension proved: its file names a fix |
| [Two flipped bits](bugs/two-flips-stop-two-voters.md#what-no-fix-can-reach), and a restart of the other voter | **Proved,** given the promise that a kernel stays shut when most of its disks are lost. The same two disks can hold a confirmed batch. It is a wait, and no wrong answer |
| [A timer behind its own flood](bugs/k62-timer-waits-for-its-own-flood.md) | **Proved only above the ceiling,** where memory must stay bounded. Below it, the file names a design that was not built. So there is no proof for a timer that sends over 4 KiB, or whose flood passes its kernel by, goes round by replies, or has a paused one beside it. A test shows the first |
| [A key of format 5 has no look-up](bugs/k76-earlier-key-has-no-look-up.md) | **No proof.** It shows that no node can replay for each look-up. But the upgrade could replay once, with the old program, and build the index. That would also keep such a text key from [running again](bugs/text-key-runs-again-after-a-gap.md) |
| [One method can spend four cranks' fuel](bugs/one-transaction-holds-its-kernel.md) at once | **No proof.** It follows from giving up turns only at calls, and a bound of one crank would end it. The kernel waits about 0.4 s, and no answer is wrong. The new bounds on a transaction's memory are clear refusals |
