#!/usr/bin/env python3
"""Through Varnish with its stock settings, a read gives the old value after a confirmed call, and a look-up says that a confirmed call was never admitted. That lasts two minutes.
Promise: D35 (a read is linearizable), D136, with N98 (every client works through a proxy).
Takes: an open cluster behind a proxy that caches as RFC 9111 allows. A token would make it pass requests on. docs/guide/http.md does not tell users to turn caching off.
Cause: answers to GET have no `Cache-Control` (`router` in crates/server/src/http/mod.rs), so a 200 or 404 may be kept. Only events and the console say `no-store`.
Needs varnishd on the path."""

from _clients import *

c = Live("stale-cache", counter(), nodes=1)
work = os.path.abspath("target/bugs/varnish")
stop_at_end(
    subprocess.Popen(
        [
            "varnishd",
            "-F",
            "-j",
            "none",
            "-n",
            work,
            "-a",
            "127.0.0.1:18150",
            "-b",
            f"127.0.0.1:{c.port(1)}",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ),
    work,
)
assert until(lambda: c.req("GET", "/healthz", n=50)[0] == 200, 30), "Varnish did not start"


def run(url, id):
    client = crankworks.Client(url)
    ask = lambda: (
        client.read("counter", id, "n").result,
        client.look_up("counter", id, "order-17") is not None,
    )
    assert (
        ask() == (0, False) and client.call("counter", id, "add", 100, key="order-17").result == 100
    )
    time.sleep(2)
    seen = ask()
    print(
        f"{id}: 2 s after a confirmed call the count reads {seen[0]}, and the key is {'found' if seen[1] else 'not found'}"
    )
    return seen


if run(c.url(), "direct") != (100, True):
    end(2, "it is wrong with no proxy")
end(0, "reads are fresh through the proxy") if run(c.url(50), "proxied") == (100, True) else end(
    1, "a read and a look-up missed a call that the same client had confirmed"
)
