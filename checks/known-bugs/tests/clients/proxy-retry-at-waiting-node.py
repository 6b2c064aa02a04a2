#!/usr/bin/env python3
"""Python and TypeScript say `refused` of a call that took effect, if a proxy repeats it at a node that has no cluster yet (D18, D2, N98).

Takes: nginx with `proxy_next_upstream error timeout non_idempotent`, a node that dies as its answer leaves, and a new or
wiped node behind the same proxy, which waits for its seeds and says 503 `no_cluster`.
Cause: `has_passed_a_proxy` in each client needs a `Crank-Cluster` header, and crates/server/src/http/waiting.rs sends
neither that nor `crank-direct`. It is what proxy-retry-called-refused left open. Control: the proxy does not repeat calls.
"""

from _clients import *

c = Live("proxy-waiting", counter(), nodes=1)
folder = "target/bugs/proxy-waiting-new"
flags = [
    "--seeds",
    "127.0.0.1:18111",
    "--http",
    "127.0.0.1:18102",
    "--advertise",
    "127.0.0.1:18112",
]


class Fatal(Relay):
    """Once armed, the node is killed as a call's answer leaves, and a new machine is started."""

    is_armed = False

    def passes(s, data: bytes, is_answer: bool) -> bool:
        if not (s.is_armed and is_answer and b'"hash"' in data):
            return True
        s.is_armed = False
        c.stop(1)
        shutil.rmtree(folder, ignore_errors=True)
        s.new = stop_at_end(
            subprocess.Popen(
                [BIN, "node", "--kernels", "1", "--data-dir", folder, *flags],
                env=os.environ | {"CRANK_AUTO_INIT": "false"},
                stderr=subprocess.DEVNULL,
            ),
            folder,
        )
        until(lambda: c.req("GET", "/healthz", n=2)[0] == 200, 3)
        return False


def server(port: int, more: str) -> str:
    return f"""upstream nodes{port} {{ server 127.0.0.1:18140; server 127.0.0.1:18102 backup; }}
    server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes{port}; proxy_set_header Host 127.0.0.1;
    proxy_buffering off; proxy_next_upstream error timeout {more}; }} }}"""


def in_python(url: str, id: str) -> str:
    try:
        crankworks.Client(url, timeout_s=6).call("counter", id, "add", 1)
        return "done"
    except crankworks.Error as error:
        print(error, flush=True)
        return error.outcome


def in_typescript(url: str, id: str) -> str:
    return typescript(
        "const client = new Client({ urls: argv[0], timeoutMs: 6000 });"
        'console.log(JSON.stringify(await client.call("counter", argv[1], "add", 1).then(() => "done", (it) => it.outcome))); client.close();',
        url,
        id,
    )


def run(port: int) -> str:
    way, link.is_armed = (in_python, in_typescript)[port % 2], True
    outcome = way(f"http://127.0.0.1:{port}", str(port))
    link.new.kill()
    link.new.wait()
    c.start(1)
    assert c.ready() and c.read(f"counter/{port}/n") == 1
    print(f"{way.__name__} at {port}: the call has taken effect, and is `{outcome}`", flush=True)
    return outcome


link = Fatal(18140, c.port(1))
nginx("".join(server(port, "non_idempotent" * (port > 18151)) for port in range(18150, 18154)))
assert run(18150) == run(18151) == "unknown"
if wrong := [run(18152), run(18153)].count("refused"):
    end(1, f"{wrong} of 2 clients said `refused` of a call that had taken effect")
end(0, "the outcome was unknown")
