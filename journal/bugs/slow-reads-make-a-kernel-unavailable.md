# Many slow reads make a kernel unavailable

Reproduction: `slow-reads-make-a-kernel-unavailable`

**Open.** Found by an independent check of [reads at one moment](../reads-at-one-moment.md), which brought it in.

## How it shows

150 clients read a view of about 40 ms, at three actors with open transactions, on a busy machine. With no fault, writes wait 3 to 7 s, and writes and reads get 503, "no majority of its replicas has agreed".
Before, the excess reads got 429 and no write was refused. The same load with a cheap view does no harm.

## Cause

This comes from reading the code. `CombinedReads::start_round` puts all waiting views of a kernel behind one fence, whatever they cost.
A late round raises the patience of the next, until the lease is `longest_lease`. That is as long as a kernel may stand still before it counts as blocked.

## What a fix needs

A round must be bounded by the time that its views take, and the reads that it leaves out must come first in the next or get 429.
A fixed count will not do: hundreds of cheap views must still share one round, and the door does not know what a view costs.
