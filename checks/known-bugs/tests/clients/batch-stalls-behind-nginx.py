#!/usr/bin/env python3
"""Behind nginx, set up as docs/guide/http.md says, a /v1/batch body of a few hundred KB hangs on a healthy cluster. A Python batch with one call of 500 KB
never gets through, though the same call alone does. A TypeScript batch of 1,000 calls of 1 KB takes 30 s, and ends with hundreds of them `unknown`.
Promise: N98 (every client and command works through a proxy), N100.
Takes: plain use, through nginx, with a network between it and the node. On loopback a socket takes megabytes at once, so there it takes a body of 10 MB.
Cause: crates/server/src/http/stream.rs, `open`, sends the response's head before it has read any of the body. Once nginx has a response's head, it sends no more
of the request, so all that did not fit the socket at its first write never arrives. crates/client/src/link/proxied.rs and clients/typescript/src/batch.ts
send bodies of 512 KiB and more. Needs nginx."""

from _clients import *
from concurrent.futures import ThreadPoolExecutor


class Link(Relay):
    """A network between two machines: segments of Ethernet's size, and about 100 Mbit/s. It loses nothing."""

    def accept(s, server):
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        super().accept(server)

    def passes(s, data, is_answer):
        return time.sleep(len(data) / 12.5e6) is None


PROXY = "http://127.0.0.1:18150"
c = Live("behind-nginx", counter(), nodes=1)
link = Link(18140, c.port(1))
nginx(
    f"server {{ listen 127.0.0.1:18150; client_max_body_size 16m; location / {{ proxy_pass {link.url}; proxy_buffering off; }} }}"
)
BATCH = """const client = new Client({ urls: argv[0] });
const ends = await client.batch(Array.from({ length: +argv[1] }, (_, i) => ({ type: "counter", id: `t${i % 10}`, method: "note", args: "x".repeat(1000) })));
console.log(ends.filter((end) => end instanceof CrankError).length); client.close();"""


def by_typescript(url, scale):
    errors = typescript(BATCH, url, int(1000 * scale))
    return errors and f"{errors} calls have no answer"


def by_python(url, scale):
    [ended] = crankworks.Client(url).batch(
        [crankworks.Call("counter", "p", "note", "x" * int(500_000 * scale))]
    )
    return isinstance(ended, Exception) and str(ended)


def run(label, url, scale):
    def one(way):
        began = time.time()
        trouble = way(url, scale)
        took = time.time() - began
        print(f"{label}, {way.__name__}: {trouble or 'answered'} after {took:.1f} s", flush=True)
        return (trouble or took > 10) and way.__name__[3:]

    with ThreadPoolExecutor() as pool:
        return list(filter(None, pool.map(one, (by_typescript, by_python))))


if run("large, over the link alone", link.url, 1) or run("small, through nginx", PROXY, 0.01):
    end(2, "the control failed")
assert crankworks.Client(PROXY).call("counter", "p", "note", "x" * 900_000).result == 900_000, (
    "nginx does not pass a large call"
)
stuck = run("large, through nginx", PROXY, 1)
end(
    1, f"large batches hang behind nginx, with these clients: {', '.join(stuck)}"
) if stuck else end(0, "large batches pass nginx")
