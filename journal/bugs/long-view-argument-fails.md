# A read with an argument of 54 KB fails in Python and TypeScript

**Fixed.** An independent check of the clients found it.

A view takes a list of 5,000 names, which is 54 KB of JSON. The Python and TypeScript clients retry for their whole timeout, passing from node to node, and then say
`refused (unanswered): this is no answer of a node's`. The same read works in a batch.
Promise: N216 (an argument may have 1 MiB), D15 (errors have the documented status, code and outcome).
Takes: plain use.
Cause: `as_message` in clients/python/src/crankworks/_request.py, and `asMessage` in clients/typescript/src/request.ts, put any argument in the URL. Above 64 KiB, escapes
included, the node's HTTP library answers 414 or 431 with no body (crates/server/src/http/connections.rs), which the clients take for a proxy's passing error.

## Fix

Python and TypeScript send a read whose URL would pass 7,000 bytes as a line of a batch. All clients take a bare 413, 414 or 431 for a final `too_large`.

## Test

The table in `crates/cli/tests/cluster/client_cases.rs`, which runs against the three clients and the command line.

## Cost

A read at a snapshot has no form but the URL, so a long one is refused at once.
