# Converting a kernel from format 5

## The problem

Format 6 changed actors' keys, tasks, letters, frames, pages of keys, the undo rule, and the escrow, which moved from a library in the guest into the kernel.
What `c45a34cd` stored must still open whole, with no copy of its kernel in the source. Going through its 46 sections gave this:

| Stored | What had changed | What the conversion does |
|---|---|---|
| An app's values, and their shapes | Only the key, which now has the vat | Finds the vat by the old manifest, and checks it against the old slot |
| The escrow's rows and messages | Layouts, and who knows of a loan | See below |
| Tasks | Undos, receipts, taken rows | Keeps the image. Undos are only listed, and a receipt's message becomes one-way |
| Queues, alarms, streams, recent frames | Every letter's bytes | Writes each again under its number. A frame that is no longer needed becomes a ping |
| Keys | A key now has its vat | Admits and ends each again. A digest does not give the vat, so an old key has none, and expires before any vat can move |
| Incidents, logbook, eras, calls to the outside | An account gained a length byte, and a remedy a flag | Converts them field by field |
| Modules, events, pauses, quotas, the map | Nothing that matters | Carries them |
| 15 sections of turns and backpressure | Most | Leaves them behind, on all kernels alike |

## The options

**Must the old cluster be silent?** Then streams would need no conversion. But a paused vat keeps its queue, and a split actor's timer sends to every kernel
every ten seconds, so silence cannot be had. Letters must be converted for timers anyway, and frames then cost about 60 lines.

**Split actors: merge first, or carry them?** To merge first needs a public method that an app may not have. The two protocols turned out to have the same arithmetic. The old one only did
not record who had borrowed an asset. So the converted home counts every branch as a borrower, which costs at most one wider recall. A branch counts itself as one only if it has rights, since
the home may have no row for an asset whose loans add up to zero. Splits, grants and merges in transit then go on. A probe is dropped, and a hot actor begins again.

**A task of a type that has an escrow.** Its image holds the old library, which reads and writes the old rows.

| Option | Outcome |
|---|---|
| Always an obstacle | `c45a34cd` cannot cancel a task, so one that sleeps in a loop would forbid the upgrade for ever |
| Let the old library speak today's protocol | That needs the reverse of every row and reply, and a model check of two protocols together |
| **Show it today's rows while the actor is whole** | About 60 lines. An open hold, or a task at a split actor, is an obstacle. If the actor splits later, the task fails at its next use of the escrow |

**Undos.** The plan was to list an old task's own undos and send none. That is not enough. A rebuilt callee hands over an undo of its own, while the old caller
has one for the same call, or takes the call back by hand. So an old task sends and hands over no undo at all. An old undo is also a call from the task's actor, where a new one is from
its receiver. An incident therefore records which are old, or the repair would be refused as forbidden.

**Bytes or types?** To pass unchanged sections on as bytes would have been shorter. It was also wrong: `Account` has the same fields in both formats, and is one byte longer in the new.
So the old layouts stand apart, in `crates/format-5`, and the new state is built by the kernel's own operations where there are any.

## The test

The real old kernel ran four stories, mostly with one crank in each batch, and its records were kept after every batch. The test converts at each such moment of a split, a recall and a merge that has no obstacle, in
Rust and TypeScript. It drops all packets, repeats every call under its key, and demands the old receipts and exact books. Then it spends all that the actor has, and one more. The files take 1.4 MB, mostly for the old modules.

A recall in transit is never converted in these stories, because the change that waits for it is an obstacle. A unit test has its arithmetic. Calls to the outside that wait for room, and requests in doubt after a vouch, are in no story, so [their tests](bugs/k109-four-paths-without-a-test.md) write them by hand.

An independent check then compared the old source with the new. Equal layouts had been taken for equal meanings, which is wrong for [a stored hash](bugs/hashes-drift-across-formats.md).

Tidewater's full population, with its keys, took 5 s to convert on 8 kernels. That was one run of `crank upgrade` in a debug build, on 32 busy cores.
