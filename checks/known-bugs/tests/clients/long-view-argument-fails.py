#!/usr/bin/env python3
"""A view takes a list of 5,000 names, which is 54 KB of JSON. The Python and TypeScript clients retry for their whole timeout, passing from node to node, and then say
`refused (unanswered): this is no answer of a node's`. The same read works in a batch.
Promise: N216 (an argument may have 1 MiB), D15 (errors have the documented status, code and outcome).
Takes: plain use.
Cause: `as_message` in clients/python/src/crankworks/_request.py, and `asMessage` in clients/typescript/src/request.ts, put any argument in the URL. Above 64 KiB, escapes
included, the node's HTTP library answers 414 or 431 with no body (crates/server/src/http/connections.rs), which the clients take for a proxy's passing error."""

from _clients import *

c = Live("long-view-argument", counter(), nodes=1)
client = crankworks.Client(c.url(), timeout_s=3)


def in_python(count):
    try:
        return client.read("counter", "a", "len", [f"name{i}" for i in range(count)]).result
    except crankworks.Error as error:
        return str(error)


def in_typescript(count):
    return typescript(
        """const client = new Client({ urls: argv[0], timeoutMs: 3000 }), names = Array.from({ length: +argv[1] }, (_, i) => `name${i}`);
console.log(JSON.stringify(await client.read("counter", "a", "len", names).then((it) => it.result, (error) => error.message))); client.close();""",
        c.url(),
        count,
    )


[batched] = client.batch(
    [crankworks.Read("counter", "a", "len", [f"name{i}" for i in range(5000)])]
)
if (in_python(1000), in_typescript(1000), getattr(batched, "result", None)) != (1000, 1000, 5000):
    end(2, "a shorter list, or a batch, does not work")
told = in_python(5000), in_typescript(5000)
print(told)
if all(it == 5000 or "too_large" in str(it) for it in told):
    end(0, "the read was answered, or clearly refused")
end(
    1,
    "a read with an argument of 54 KB is retried until its timeout, and fails as if no node had answered",
)
