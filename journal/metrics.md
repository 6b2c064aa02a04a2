# Metrics

## The problem

`/metrics` had counters and no waits, so a slow settlement could not be laid at the door of a disk, a kernel or a follower. And at 320
nodes the logs said "connected to node N" 44,000 times, with 1,400 warnings about nodes that had not joined yet.

## Timing a pure node

The stages end inside `crates/node`, which may read no clock. But it is given the time at every round. Only the last of these was built:

| Option | |
|---|---|
| Stamp each request, and carry the stamps in its reply | Exact for one hop, but it widens every forward and reply, and a settlement's later hops have no reply to ride on |
| An `Effect` for each batch | Clean, but the simulator and the fuzzer would have to ignore it, and the server would count with atomics |
| Plain histograms in the node, copied out at a scrape | An addition or two for each input, with no atomic, clock reading or allocation. Nothing reads them, so no seed changes its course |

The price is resolution: a stage begins and ends at the start of a round, so time spent within one is put down to the next stage.

Saving, running and the gate are timed by the batch, and weighted by its inputs. Unweighted, the many small batches of a quiet moment
would outvote the few large ones in which most requests wait.

The whole wait is counted twice: in the console's fine histogram, and in a coarse one for Prometheus. The first has no sum, and no
bound at 50 ms. So a request costs three more atomic additions, and each piece of mail one more reading of the clock.
**That cost is reasoned, not measured**: it should be tens of nanoseconds, of the 43 µs that a settlement takes in the node's own benchmark.

The text format is still written by hand, in 80 lines. A client library wants to own the counters, and most of ours are
read from the node or the map at the moment of the scrape.

## Each node speaks of itself

Having every node report the whole cluster would make rules short, but 320 scrapes would each survey 320 nodes. Having only the
control plane report it would go blind just when that is down. So the rules put the picture together, and that has a trap: "no replica of this
kernel leads" is silent when no replica answers at all. `CrankKernelUnseen` counts the kernels that are heard of against the map's number.

A rule with a misspelled metric is also silent for ever, and passes its own unit test. So a test asks a real Prometheus for every name
in the rules, the dashboard and the guide, and runs every query of the dashboard.

That test caught a wrong guess. Archive lag was first `batch - stored`, and never came back to nought: `stored` moves a segment at a time,
and the batches after it travel as a tail that it does not count. Every idle kernel would have raised the alarm, and the rule's unit test, fed
with the same belief, passed. Lag now ends at the checkpoint, and a count of failed tries covers the tail.

## Logs

A connection is news only if the operator was told that it had failed, and a failed dial only once it has lasted 15 seconds. A node
that waits to join says so when the reason changes, and warns once a minute. Forty nodes with 20 kernels then wrote 144 lines
between them as they formed, none a warning, and none in ten idle seconds. The counts at 320 nodes were not taken again.

Spans are logged only on request. Most tracing libraries sample everything by default, so otherwise the first instrumented client would
write a line for each settlement.
