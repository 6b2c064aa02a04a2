#!/usr/bin/env python3
"""A client's one address is a load balancer that tries the next node when a node dies. A call is committed, and two of three nodes die before its answer is out.
The balancer sends it on to the third, which says 503 `refused`. The client reports `refused`: "No attempt had any effect, or ever will". The call has taken effect,
so whoever makes it anew pays twice.
Promise: D18 and D2, with N98 (every client works through a proxy). docs/guide/http.md lists what a proxy must do, and does not forbid it to retry.
Takes: nginx with `proxy_next_upstream error timeout non_idempotent`, which calls with keys invite, and a kernel that loses its majority for the client's timeout.
Cause: `Effort.pause_s` in clients/python/src/crankworks/_effort.py, and `Effort.after` in clients/typescript/src/effort.ts, take a node's refusal for the word on the whole
exchange, though it speaks only for the copy that this node got. Needs nginx."""

from _clients import *

c = Live("proxy-retry", counter(), nodes=3)


class Fatal(Relay):
    """The link to node 1. Once armed, nodes 1 and 2 are killed as a call's answer leaves."""

    is_armed = False

    def passes(s, data, is_answer):
        if not (s.is_armed and is_answer and b'"hash"' in data):
            return True
        s.is_armed = False
        c.stop(1, 2)
        until(
            lambda: (
                c.call("counter/other/add", 1, n=3, headers={"Prefer": "wait=0.5"})[1].get("code")
                == "unavailable"
            ),
            4,
        )


link = Fatal(18140, c.port(1))
server = lambda port, more: (
    f"""upstream nodes{port} {{ server 127.0.0.1:18140; server 127.0.0.1:{c.port(3)} backup; }}
    server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes{port}; proxy_set_header Host 127.0.0.1; proxy_buffering off; proxy_next_upstream error timeout {more}; }} }}"""
)
nginx(
    server(18150, "")
    + server(18151, "")
    + server(18152, "non_idempotent")
    + server(18153, "non_idempotent")
)


def in_python(url, id):
    try:
        crankworks.Client(url, timeout_s=12).call("counter", id, "add", 1)
        return "done"
    except crankworks.Error as error:
        return error.outcome


def in_typescript(url, id):
    return typescript(
        "const client = new Client({ urls: argv[0], timeoutMs: 12_000 });"
        'console.log(JSON.stringify(await client.call("counter", argv[1], "add", 1).then(() => "done", (it) => it.outcome))); client.close();',
        url,
        id,
    )


def run(way, port):
    link.is_armed = True
    outcome = way(f"http://127.0.0.1:{port}", str(port))
    assert not link.is_armed
    c.start(1, 2)
    assert c.ready() and c.read(f"counter/{port}/n") == 1
    print(
        f"{way.__name__}, {'with' if port > 18151 else 'without'} the proxy's retry: the call has taken effect, and its outcome is `{outcome}`",
        flush=True,
    )
    return outcome


if {run(in_python, 18150), run(in_typescript, 18151)} != {"unknown"}:
    end(2, "without the retry the outcome is not unknown")
wrong = [run(in_python, 18152), run(in_typescript, 18153)].count("refused")
end(1, f"{wrong} of 2 clients said `refused` of a call that had taken effect") if wrong else end(
    0, "the outcome was unknown"
)
