# Cancelling a request

**Problem.** A cancel must undo all of a request or touch none of it, and must say truly which. A request is a tree of tasks on many kernels, and each can pass its point of no return at any moment.

**Chosen.** A two-phase commit down the calls, in which the last task to be asked decides (`tasks/cancels.rs`). A chain of calls thus takes one trip down and back, which is the least possible.
The end is an ordinary failure. The other options were weighed by reasoning, and not built.

| Option | Why not |
|---|---|
| Throw into the handler, as Temporal and Restate do | The answer could not be known until the app had chosen, and a handler that passes the error on after a change with no undo would stall |
| Fail the first task, and then its callees | A callee may already be past its point of no return |
| Stop all of the request's tasks first, and then vote | Their replies would be set aside, and later messages of the same sender would overtake them. With votes from the leaves up, only sleeps and timeouts are kept back |
| Find the tasks by the request's account | That has 32 bits of the key. Among 100,000 like requests, one cancel in 40,000 would hit another |
| An index from handles to tasks | Every settlement would pay. It is built when a cancel needs it, and dropped once it has had more changes than entries since its last use |
| An undo for the room that Tidewater's `settle` reserves | An estimated 3% of every settlement. The promise to undo by hand costs 0.2% |
| Try the handler with a failed call, to see whether it answers `Undone` | The state may differ when it counts, so that would be a guess |
| Let a cancel take back a credit | Its client could spend the amount and then cancel, which would stall with the debit refunded |

Three designs were wrong on paper:

- With one number for the whole cancel, a vote from before a release could be counted after it. Each caller now numbers its own ballots.
- A request can become cancellable again, when a hold ends. So a late copy of a refused cancel could have taken effect. The refusal is now kept under the command's key.
- A turn's first message stays in its lane until the turn ends. A cancel that was delivered directly could have taken it for a call that had not run.

## Tasks that never rest

A task agreed only once each of its open calls had. One that made short calls for ever never did, unless it was the one to decide. So [two such callees](bugs/k64-cancel-of-two-callees.md)
could not be cancelled, nor could [one behind a forward](bugs/cancel-never-ends-after-forward.md). Such a task now takes each reply's undos, but its handler does not hear of the reply until the cancel is off.

Later messages of the same callee [must then wait too](bugs/refused-cancel-reorders-messages.md). So this begins only after a task's 16th call or a forward, and the usual short task runs as before. To hold its next call back instead would let its own actor's
later messages overtake that. To give up after a time would free the siblings, but leave the request that most needs a cancel without one.

## What it costs

| | | Method |
|---|---|---|
| A settlement before | 92,183 instructions, 85,580 fuel | `bench-kernel small --settlements 1000` under Callgrind, quick builds of d0c32d17 and 8fa7eeb2 |
| With the kernel's checks for conditions and cancels | 92,624, and the same fuel | The same, with the old module |
| With `undo_by_hand` too | 92,843, and 86,243 fuel | |
| To cancel and undo a call, of 100 or of 1,000 open at once | 10.7 and 10.0 us | `bench-kernel waits`, one run. A lone one took 81 us, with cold caches |
| A cancel over HTTP, of a TypeScript request with two waiting callees | 9 ms | The median of 100, on three nodes and four kernels of one busy machine |

The aim was no cost to a settlement, and it is 0.7%. The promise could be a flag in the manifest, which would save a third of that.

## Tests

`undo_property` cancels each generated handler at each of its points. 1,660 seeds of `--sagas --cancels` passed. Its first seed finds the planted bug `wake-up-lost`, and its third `voter-runs-on`.
On three real nodes, 3,000 TypeScript requests waited through an upgrade. Their cancels then raced with the writes that they waited for, while a node was killed six times.
1,218 were cancelled, 257 too late and 1,525 already ended. Every answer agreed with its request's outcome and with both actors' state.

## What remains

- An app's undo that fails still stalls its request. The cancel then answers `undo_failed`.
- A request that is forwarded on for ever, and never waits in any handler, is never found.
- A forced recovery does not know that lost batches had cancelled a request. It goes on, and what they sent is listed. That case was only reasoned about, and hid [a bug](bugs/k118-lost-cancel.md).
- A trace looks for cancels only if it finds no outcome without them, so it seldom shows one that was refused.
