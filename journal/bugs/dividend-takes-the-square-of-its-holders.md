# Calls in turn take the square of their number

**Open.** Reproduction: `dividend-takes-the-square-of-its-holders`. Found by an independent user. A dividend to 600 holders took 13 to 22 s if each passed tax on to another actor, and 0.1 s if not. A loop of 1,000 awaits took 17 s. The results were right.

## Cause

A handler cannot be suspended inside a call. So each reply has the root run again from its start, and so does each part that is called again.

## Designs

These were judged by argument, and none was built. The same lack makes [one large transaction hold its kernel](one-transaction-holds-its-kernel.md).

| Design | What it leaves |
|---|---|
| Keep the results and changes of callees that have ended, and run only the handlers that wait | The first handler still runs through all its calls for each reply. Traces and the recovery's log would have to take a commit's handlers from several runs |
| Let the kernel go on with a join, and run its handler only at the end | A loop of awaits, and the parts |
| Guess that the next replies are like the last, and send calls ahead | Callees that call further, which is the dividend |
| Keep the guest's stack as a cache | Kernel frames lie between the guests', and borrow the whole state |
| Answer a call with "later", so that the handler returns and is kept as an image, like a workflow | Nothing, for modules of a new SDK. It needs both SDKs, a call stack that the kernel can store, and changes that outlast a crank. It is the one to build |

## Test

`kernel/run_sizes::calls_in_turn_cost_in_proportion_to_their_number` is expected to fail.
