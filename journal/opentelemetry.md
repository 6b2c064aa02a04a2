# Spans across kernels

## The problem

A `traceparent` ended at the node that took the request. A company wants one trace from its own service, through every kernel, into the servers that actors call.

## Options

| How the context reaches other kernels | Verdict |
|---|---|
| In the request, and in each message that it causes | 24 more bytes in batches, packets and tasks. Either the hash covers them, or the history holds bytes that nothing checks |
| Not at all: replay the history afterwards, as `crank trace` does | A replay for each sampled request, no real times, and too late for an outside call's header |
| **Beside the history, under a tag that messages already carry** | Chosen |

Every message carries eight bytes of hashes of its request's key, actor and method, for the limits on each request. The node that takes a sampled call tells all nodes that tag and the context, and then submits the call.
A leader watches its runs through the kernel's `Observer`, which cannot change them. Span ids are hashes of delivery ids, and a message names the delivery that sent it, so parents need no further word between nodes.

## What it costs

With tracing off, there is one load of a `OnceLock` for each run, outside call and request with a `traceparent`. Nothing was timed, on or off.

A sampled call is one question to each node, which is why the rate is bounded and low. The wait for their answers is bounded at 20 ms, so a node that is paused costs each sampled call that much. A line of a batch holds up the lines behind it meanwhile.

The first design used only the four bytes of the key. With 6,000 requests followed and 100,000 a second, a stranger's deliveries would then join one trace in 70. The actor's two bytes make that rare, unless one actor takes most calls.

## Tests

No collector could be had from Debian or conda-forge. `cluster/spans` decodes what nodes send with OpenTelemetry's own Python classes for the protocol.
