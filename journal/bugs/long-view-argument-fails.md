# A read with an argument of 54 KB fails in Python and TypeScript

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/long-view-argument-fails.py) is expected to fail.

A view takes a list of 5,000 names, which is 54 KB of JSON. The Python and TypeScript clients retry for their whole timeout, passing from node to node, and then say
`refused (unanswered): this is no answer of a node's`. The same read works in a batch.
Promise: N216 (an argument may have 1 MiB), D15 (errors have the documented status, code and outcome).
Takes: plain use.
Cause: `as_message` in clients/python/src/crankworks/_request.py, and `asMessage` in clients/typescript/src/request.ts, put any argument in the URL. Above 64 KiB, escapes
included, the node's HTTP library answers 414 or 431 with no body (crates/server/src/http/connections.rs), which the clients take for a proxy's passing error.
