#!/usr/bin/env python3
"""A client's list names one node twice, as when a preferred node is put before the whole list. Once that node dies, the Python and TypeScript clients never leave it:
every call is `refused (unreachable)`, though the other two nodes in the list serve.
Promise: N97, D18 (a call is sent "to one node after another").
Takes: a list such as a,a,b,c, and the loss of a.
Cause: `Nodes.blame` in clients/python/src/crankworks/_nodes.py and in clients/typescript/src/nodes.ts finds its place by the URL's first position."""

from _clients import *

c = Live("repeated-address", counter(), nodes=3)


def in_python(urls):
    client = next(
        it
        for it in iter(lambda: crankworks.Client(urls, timeout_s=8), None)
        if it.kernels() and it.node == c.url(1)
    )
    c.stop(1)
    try:
        client.call("counter", "a", "add", 1)
        return "done"
    except crankworks.Error as error:
        return str(error)


def in_typescript(urls):
    return typescript(
        """let client; do await (client = new Client({ urls: argv[0], timeoutMs: 8000 })).kernels(); while (client.node !== argv[1]);
process.kill(+argv[2], "SIGKILL"); await new Promise((wake) => setTimeout(wake, 500));
console.log(JSON.stringify(await client.call("counter", "a", "add", 1).then(() => "done", (error) => error.message))); process.exit();""",
        urls,
        c.url(1),
        c.p[1].pid,
    )


def run(*nodes):
    told = []
    for way in in_python, in_typescript:
        told.append(way(",".join(map(c.url, nodes))))
        c.stop(1)
        c.start(1)
        assert c.ready()
    print(nodes, told, flush=True)
    return told == ["done"] * 2


if not run(1, 2, 3):
    end(2, "a plain list does not fail over")
end(0, "both clients failed over") if run(1, 1, 2, 3) else end(
    1, "a client stays with a dead node that its list names twice"
)
