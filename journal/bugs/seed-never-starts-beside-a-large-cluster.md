# A seed never started beside a large cluster

**Fixed.** It was found on 320 machines. It cost time, and gave no wrong answer.

## How it showed

A seed that restarted beside 319 running nodes logged nothing and never served. Its main thread used a whole core. After a power cut all three seeds did so, and the kernel that they held had no majority until the run was ended, 170 s later.

## Cause

A node that starts first listens for a cluster that has taken its place (`cluster/join/clearance.rs`). It shook hands with every caller for that, hung up, and was called again at once. Every node calls the seeds.
That listener came first in a biased `select!`. Tokio lets a task do only so much in one turn, and the listener used all of it in every turn. So the timer that ends the wait, and the sockets with the peers' answers, were never polled with any budget left.

## Fix

Those two are now exempt from the budget. A successor's call that waits is still heard first. The callers are [far fewer](../returns-and-starts.md) too.

The server's other biased selects each serve one connection or one call, whose own end bounds them.

## Test

`clearance::a_node_starts_although_its_callers_never_cease`. `bench/crowd.py --secure --restart N` plays the whole case.
