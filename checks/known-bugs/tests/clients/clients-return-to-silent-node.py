#!/usr/bin/env python3
"""One node of three is frozen, and an operator has paused one vat. A Python or TypeScript client that also begins two calls a second to that vat then does almost no other work:
its calls to a healthy actor drop from over a thousand in 45 s to about twenty or fewer. With the frozen node alone, or the paused vat alone, they go on.
Promise: N97 (a client passes over silent addresses), D64.
Takes: one silent node in the client's list, and any lasting 503: a paused vat, a failed migration, or a kernel that is down.
Cause: `Nodes.blame` in clients/python/src/crankworks/_nodes.py and in clients/typescript/src/nodes.ts. Each 503 moves the whole client to the next address, though every node would
say the same, and nothing remembers which was silent. So within milliseconds the client is back at the silent node, and stays there for a whole attempt."""

from _clients import *
from concurrent.futures import ThreadPoolExecutor

SECONDS = 45
c = Live("silent-node", counter(), nodes=3)
urls = ",".join(map(c.url, (1, 2, 3)))
typescript("console.log(0)")
c.must("counter/paused/add", 1)
status, words = c.crank("vat", "pause", "counter/paused")
assert status == 0, words
assert c.call("counter/paused/add", 1)[1]["code"] == "paused"


def in_python(begins, seconds, calls_paused):
    client, done = crankworks.Client(urls), []
    client.kernels()
    time.sleep(max(0, begins - time.time()))

    def call(id):
        try:
            done.append(client.call("counter", id, "add", 1))
        except crankworks.Error:
            pass

    def work():
        while time.time() < begins + seconds:
            call("well")
            time.sleep(0.02)

    spawn(work)
    while time.time() < begins + seconds:
        calls_paused and spawn(call, "paused")
        time.sleep(0.5)
    return len(done)


def in_typescript(begins, seconds, calls_paused):
    return typescript(
        """const client = new Client({ urls: argv[0] }), nap = (ms) => new Promise((wake) => setTimeout(wake, ms)); let done = 0;
await client.kernels(); await nap(1000 * argv[1] - Date.now());
const call = (id) => client.call("counter", id, "add", 1).then(() => done++, () => {});
(async () => { for (;;) await call("well").then(() => nap(20)); })();
if (argv[3] === "True") setInterval(call, 500, "paused");
await nap(1000 * argv[2]); console.log(done); process.exit();""",
        urls,
        begins,
        seconds,
        calls_paused,
    )


WAYS, pool = (in_python, in_typescript), ThreadPoolExecutor()


def begin(seconds, calls_paused):
    return [pool.submit(way, time.time() + 4, seconds, calls_paused) for way in WAYS]


def counts(label, runs):
    got = [it.result() for it in runs]
    print(f"{label}: Python and TypeScript completed {got} healthy calls", flush=True)
    return got


if min(counts("a paused vat, 10 s", begin(10, True))) < 100:
    end(2, "the paused vat alone stops other calls")
alone, both = begin(SECONDS, False), begin(SECONDS, True)
time.sleep(2)
c.p[3].send_signal(signal.SIGSTOP)
alone, both = counts(f"a frozen node, {SECONDS} s", alone), counts(f"both, {SECONDS} s", both)
if min(alone) < 300:
    end(2, "the frozen node alone stops calls")
if min(both) < min(alone) / 5:
    end(
        1,
        f"the clients completed {both} healthy calls, where they do {alone} with nobody calling the paused vat",
    )
end(0, "the clients kept away from the silent node")
