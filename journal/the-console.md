# The console

The problem: an operator must see at a glance whether 320 machines are well and how long a trade waits, and the looking must not
add to that wait. All figures here are from the `dev` profile on a machine at load 170 to 330. Trust the CPU times more than the waits.

## A p99 for the whole cluster

Nothing timed a request inside a node, and percentiles cannot be averaged. Of these, only the last was built.

| Option | For and against |
|---|---|
| The browser reads every node's `/metrics` | 320 connections from each tab, to 320 origins, which the content security policy would have to allow |
| Ask a Prometheus | The console would then need one |
| Nodes give running totals, and the browser subtracts | A node that restarts, or misses one survey, makes a spike or a hole in everyone's figure |
| Each node keeps a histogram of its last two seconds, which rides in the survey | No new message. A silent node is just left out. Rates are by each node's own stopwatch, so clocks need not agree |

A request costs one atomic addition, and a stream reads the clock once for each run of replies. The window is two seconds because the console
asks about once a second: with a window of one, jitter would now and then skip the very second that had the spike.

Is it right? At 2,000 settlements a second, beside what the load generator measured for itself, p99 in ms:

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The client, for that second | 53 | 64 | 73 | 82 | 90 | 132 | 86 | 88 | 78 | 112 |
| `/v1/overview`, for the two before | 53 | 51 | 70 | 70 | 82 | 86 | 127 | 127 | 86 | 86 |

It follows a second behind and a little below, as it should. From the second reading on, its rate was 1,901 to 2,045.

It is not in `/v1/cluster`, which any firm's token may read: the exchange's volume is not theirs to know.

## What looking costs

64 real nodes with 64 kernels of five replicas, idle, with Chromium on the overview. Milliseconds of CPU a second, in two alternating rounds:

| Consoles, all on one node | That node | The mean of the others |
|---|---|---|
| 0 | 11.9, 14.4 | 12.6, 12.0 |
| 1 | 23.1, 20.6 | 11.6, 11.4 |
| 10 | 57.5, 45.6 | 13.5, 13.0 |

So one console takes about 1% of a core on its own node, and nothing that shows elsewhere. The answer is 91 KB. Ten share the survey but
not their reads for incidents, 128 for each console every 16 seconds, which is the likely rest. Those belong on the server's shelf too.
**Not measured:** the p99 of settlements with and without a console, for which this machine was far too noisy, and 320 real nodes.

A wrong guess: the actor's page first polled `/v1/state` every two seconds. But tasks are not kept by actor, so that passes over all of a
kernel's, on the thread that runs its cranks. It now has a button.

## 320 nodes on one screen

A table of kernels by nodes reads best with three: a dead node is a column. With 320 it has 20,480 cells of which 320 are used, so that was
not built. There a kernel is a card of its five replicas, and 64 fit a 1920 by 1080 screen with two alarms above them. A test holds it to that.
Most of the legibility comes from leaving what is well without a warm colour.

"All is well" first meant a majority and a leader. A kernel with no majority for any *hash* has both, and stands still. It is now *stuck* when
it has committed batches and none passes the gate. That mark is tested only on made-up answers.

## Details that mattered

- Indentation alone did not show which `hold` a reply belonged to. The waterfall got lines, at forks only.
- A dialog lived inside its button's row. One missed survey would have removed the row, and the dialog with it, under the operator's hands (seen by reading, not in a run). It now lives apart.
- A hold has a number such as 17807020197092281995, which `JSON.parse` rounds. Integers are read from their
  source text, and forms build JSON as text, so neither way passes through a float.

## Smaller choices, all by reasoning

- **Preact** is the only dependency that ships: the script is 68 KB with it. Two line charts did not earn a chart library.
- **Polling, not a stream.** `EventSource` cannot send a header, and a poll's silence is itself the sign that the node is gone.
- **No failover.** To ask another node, every node would have to allow other origins. The page says that it is cut off, and gives links.
- **`console/dist` is in the repository, empty.** Cargo runs a build script again every time if a path that it watches is missing, and would
  link `crank` anew at each build on a machine without Node.js.
