# Long transactions

## The problem

A transaction that had to wait was rolled back, and later ran from its start. That is cheapest for a trade. But [calls in turn cost their square](bugs/dividend-takes-the-square-of-its-holders.md),
and [one with much fuel could not let others run](bugs/one-transaction-holds-its-kernel.md). To go on instead, three things must outlast a crank and a restart: the guests' stacks, the kernel's frames between those, and the changes.

## Designs

Only the last was built. The others were judged by argument.

| Design | Why not |
|---|---|
| Keep the results of callees that have ended | The first handler still runs through all its calls for each reply, and that was most of the time in TypeScript |
| Let the kernel go on with a join, or send calls ahead on a guess | Neither helps a loop whose callees call further |
| Answer a call with "later", and keep the handler as an image | It was the favourite, and is wrong. An `await` that suspends lets the next arm of a `Promise.all` run, so arms would overlap. Each reply would also cost the whole image, and old modules would gain nothing |
| Keep the whole run on a thread, as a cache of the rerun | The kernel's frames borrow the state. And a rerun is not exact: its messages get other times, and a deploy changes its code. A replica that had restarted would differ |
| Rewrite modules so that their stacks can be unwound | Every delivery would pay, or each module be compiled twice |
| Store marks for the kernel's loops, and each waiting guest as its answers | Chosen |

## What makes it small

- **A guest is a function of its answers.** So the stored form is a list of them, and a thread that keeps the stack is a cache which the kernel cannot see. A new guest runs in place, and gets a thread only once its replay would cost a million fuel.
  The host is lent to that thread. To pass each ask across would have cost two switches an ask, and not two a crank.
- **The kernel's frames are not stored.** Each loop repeats the one step that it was in, and what that does is overwritten when the next loop jumps to its own mark. So no step needs to be safe to repeat.
- **A long root is a part.** It locks what it reads and saves what it changes, so its state stays valid for the reason that a vote does. There was one gap: a guest is given its fields at its start, and locks them only when it reads them. A long one locks them at once.
- **Locks say what to put back.** A saved write returns to the store when its place is locked again. To apply all of them for each reply would have left a square.
- **The tape stays.** So progress can always be dropped, and what-if and the handler log run the transaction whole, as they did.

## Times

A TypeScript app on four cores, in a build for tests and on a busy machine, so only the ratios count. The dividend took 6.0 s for 600 holders and 56 s for 6,000.

## How it was checked

The thresholds were lowered by hand, so that nearly every transaction was long and gave up its turn every few asks. The oracle then ran in Rust and TypeScript, with twins restored after each batch, and with recoveries.
That found nothing. The suites run with the real thresholds, which the oracle's programs do not reach. So repeat this after a change to how calls run: set `LONG_TAPE_ENTRIES` to 0 and `SLICE_FUEL` to 8,000, and have `check_length` compare with 0.

An independent check then found that what-if saw differences in the module that had run, if it stored a timer's id or cancelled one. A rehearsal draws a number for each earlier timer, so a run that goes on now skips as many.
`it_goes_on_alike_after_any_restart_and_whoever_watches` covers that.

## What is left

- Each run still copies the messages, events and timers so far, and reads the arguments of the calls that it is inside.
- A recovery's redo and what-if run from the start for each reply, and never pause. What-if also does so for each turn of a costly one, so that is slower than it was.
- A long transaction that has read the time makes a second pass. To run once more with a later time, as a short one does, could differ in a later crank and start again for ever.
- Beyond 128 costly guests that wait in one process, the rest are replayed for each reply. The memory of those that keep their stacks is not counted.
- A transaction becomes long only at a call. So one method that makes none can spend its four cranks' fuel at once.
