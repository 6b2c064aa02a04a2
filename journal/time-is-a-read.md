# The time is a read

**Problem.** A transaction's time was fixed as its attempt began, and it committed a round trip or an outage later. So [an auction took a bid after it had closed](bugs/time-goes-back-in-a-transaction.md).

**Rule.** Under two-phase locking, a transaction's place in the order is any moment at which it has all its locks. One that has read the time may end only if that time is no earlier than
the moment at which it took the last. A root without locks has that moment in its last run. [The internals](../docs/internals/transactions.md#time) say how it gets there.

## Options

These were compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| Keep for each actor the latest time that a handler has read | A timer's handler need not read the time to close an auction, so every handler would have to write that table. An idle actor would still accept an offer a minute after it had expired, if a callee's kernel had been down for that long |
| Take every handler to read the time, with no word from the SDK | Every trade across kernels would run twice. That is what modules of older SDKs now get |
| Start a new attempt with a later time | It lets go of its locks, and at a busy actor it is too early again, for ever |
| Give each kernel's handlers that kernel's time | One transaction would see two times, and a time that is passed as an argument would still go back |
| Always begin with a time in the future, and wait for it | Behind a queue the guess is as long as the queue, and the lock would lie idle for that long |
| **Run again with a later time, and keep the locks** | |

To keep locks needed no new message. The root drops all its calls as a failed handler does, and goes on within the same attempt.

**A wrong guess** was that a second pass always has its locks already. A row whose key is the time is new in every pass. So from the third pass on, the time is ahead by twice what the last one took, and the root waits for it before it ends.

## Cost

| A transaction across kernels | Pays |
|---|---|
| Does not read the time | Seven bytes in each call and reply |
| Reads it only on the root's kernel, and its calls do not depend on it. A deadline such as `now + 5000` is such a case | One more run of the root, and no message |
| Reads it elsewhere, or passes it on | A second pass, so twice the round trips. The root locks for that long |
| Also names a row or an actor by it | A third pass, and a wait of about as long again |

On one kernel nothing changes.
