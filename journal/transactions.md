# Transactions in the kernel

[The internals](../docs/internals/transactions.md) say how they work. This is why.

## Waiting is delivering again

A crank that meets a lock, or calls another kernel, is rolled back, and its message is delivered again later. The other way was to keep its instance, as a task does.
That needs an image for each wait, and uncommitted writes in the store or beside it. Delivering again needs neither, and whatever was true of a request, a call or a timer stays true: keys, quotas,
held-back messages, deploys. The price is that a root runs twice for one remote call, and n times for n calls in turn.

As first built, nothing was tuned. `bench/kernel/tests/budget.rs` counts these instructions for a settlement:

| | On one kernel | Across kernels |
|---|---|---|
| The workflow, before format 7 | 146,100 | 190,600 |
| The workflow now | 175,600 | 221,800 |
| The transaction | 121,300 | 338,500 |

The workflow's rise was recorded, and not traced to one change. `Journal::written` is 6,200 of it. Across kernels the transaction runs its root twice, and encodes a tape.

## Reads

The first rule was to show an actor as on arrival, plus the open parts that go on to commit. That can show a part without a later deposit that it rests on.

| Instead | Why not |
|---|---|
| Wait for the open parts, then read | A busy actor always has one open, and the result can show a later trade without an earlier one |
| Commit timestamps | Old versions must be kept, and a read may have to start again |
| Read locks | Each read would be a logged batch, and would hold trades up |
| Answer only after every part's acknowledgement | Five batches for a trade, in place of three |

The reads of split actors already fence other kernels to get one moment. So a root is read as a branch is, and says what it has decided. The cost is a round trip to each such root, and to all kernels once those keep changing.

## Other choices

- **Messages of transactions have a vat of their own.** In the callee's lane they stood behind a paused vat, or behind the very message that waited for them.
- **`Commit` and `Abort` wait for no turn and no fuel.** They end work that was paid for, and a refusal's flush relies on their order in the stream.
- **An abort may pass its call.** To forbid that would put it in a lane. The attempt then runs on for a while, and the next message that nobody expects ends it.
- **A recall wounds.** If it waited for the holds at a branch, a transaction that holds there and waits for rights at the home would wait for itself.
- **Locks are hashes.** Names would take most of a record's bytes, and a collision is only a wait.
- **A join goes side by side only if its callees call no further kernel.** Kernels share no state, so that has the result of program order.

## Cheaper messages between kernels

Under callgrind, a trade across kernels spent most of its extra instructions on `postcard` and on the allocator. So the usual messages are laid out by hand (`messages/txn/wire.rs`), and records are used again (`txn/spare.rs`).
The two were measured only together, in a release build.

| Instructions a trade | Before | After |
|---|---|---|
| On one kernel | 78,500 | 73,600 |
| On four kernels | 215,800 | 189,500 |
| The whole market | 124,000 | 115,000 |

That is a trim. What is left is spread over the letter, the lane and the task that each request still gets, and only leaving those out can reach 25,000.

## A second trim

| Change | Instructions a trade on four kernels | Bytes on streams, with thin funds |
|---|---|---|
| Before | 189,400 | 517 |
| Holds in a list, records cleared in place, calls read once, changes hashed only if they are pinned, and the first of the guest's gains | 172,900 | |
| Numbers of variable length in the messages, and the cheaper requests and guests of the same day | 156,200 | 456 |

These were not measured one by one, and the kernel was compiled in 16 units after the first row. **The target of 65,000 is missed.** A trade on one kernel then took 58,000. On four, half of all is handlers with their calls to the host,
since a root runs 2.5 times and parts 1.5 times. Hashing the batches and packets takes 8,000, commits 10,000, and the rest is spread over hundreds of functions.

An app can save a run and a round trip by joining its calls, if both callees are far. Tidewater [now does](crossing-trades.md), but only then, since a join costs the usual trade more.

A root could also run only once, with a guess of the reply, and save its writes. By the same profile the holds, the copy and the check would cost as much as the second run, so that was not built.

## What the oracle found

- An old waiter passed a lane's lock without keeping it, and so took turns with two younger ones for ever.
- Waits for funds were named by a hash with a small seed, which collided for `p18` and `p19`.
- A transaction that needed no record left its terms in the scope, and the next crank that waited saved them. A restored replica then differed.

## Not done

- A transaction that waits behind a held-back message keeps its locks.
