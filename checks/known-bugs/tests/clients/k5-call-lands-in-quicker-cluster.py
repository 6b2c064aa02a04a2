#!/usr/bin/env python3
"""K5. A list of two addresses leads to two clusters, and the first of them answers 400 ms later. `crank call` and both other clients confirm a call in the quicker cluster, with no error.
Promise: N97 (a client fails with `mixed_clusters` if its addresses lead to different clusters).
Takes: a wrong address in the list, and a distant or busy cluster.
Cause: `STRAGGLER_LIMIT` in crates/client/src/probe.rs, `Probe::all`, and its twins in _probe.py and probe.ts."""

from _clients import *

app = counter()
far = Live("k5-far", app, nodes=1)
near = Cluster("target/bugs/k5-near", nodes=1, base=18200)
clusters.append(near)
near.start()
assert near.ready()
near.deploy(app)


class Distant(Relay):
    delay = 0

    def passes(s, data, is_answer):
        return time.sleep(s.delay) is None


link = Distant(18140, far.port(1))
urls = f"{link.url},{near.url()}"


def by_crank():
    ran = subprocess.run(
        [BIN, "call", "counter/a", "add", "1", "--url", urls], capture_output=True, text=True
    )
    return ran.stderr.strip() if ran.returncode else "confirmed"


def by_python():
    try:
        crankworks.Client(urls).call("counter", "a", "add", 1)
        return "confirmed"
    except crankworks.Error as error:
        return error.code


def by_typescript():
    return typescript(
        'const client = new Client({ urls: argv[0] }); console.log(JSON.stringify(await client.call("counter", "a", "add", 1).then(() => "confirmed", (it) => it.code))); client.close();',
        urls,
    )


def run():
    told = [way() for way in (by_crank, by_python, by_typescript)]
    landed = near.req("GET", "/v1/actors/counter/a/n")[1]["result"]
    print(
        f"{2000 * link.delay:.0f} ms away: {told}; {landed} calls are in the other cluster",
        flush=True,
    )
    return told, landed


told, landed = run()
if landed or not all("mixed_clusters" in it for it in told):
    end(2, "with no delay, the mix was not refused")
link.delay = 0.2
told, landed = run()
end(1, f"{landed} of 3 clients made their call in the other cluster") if landed else end(
    0, "no call went to the other cluster"
)
