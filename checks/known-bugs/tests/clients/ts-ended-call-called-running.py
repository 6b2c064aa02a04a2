#!/usr/bin/env python3
"""One TypeScript client with `timeoutMs: 20000` makes ten calls a second that each end after 11 s. Beside them it makes calls that wait for an hour, and so time out.
On a healthy cluster, hundreds of the calls that ended well after 11 s fail at 20 s with `unknown (running): ... is saved, and has not ended`.
Promise: N105 (each request still ends once it is answered), N96 and D18 (`running` is for a call that still runs).
Takes: plain use: a timeout, over 64 open calls that outlast a node's ten seconds, and some that outlast the timeout.
Cause: clients/typescript/src/gatherer.ts, `#send`, gives a shared batch the time limit of its most hurried line. The gatherer for running calls holds lines for a
second, so one call that is at its deadline gives the batch 1 ms, and all its other lines go unanswered, round after round."""

from _clients import *
from concurrent.futures import ThreadPoolExecutor

c = Live("called-running", counter(), nodes=3, kernels=2)
typescript("console.log(0)")
CALLS = 400
SOURCE = """const client = new Client({ urls: argv[0], timeoutMs: 20_000 }), ends = [];
for (let i = 0; i < +argv[2]; i++) {
  const ms = argv[1] === "mixed" ? 3_600_000 : 11_000;
  client.call("counter", "other", "nap", { ms, fail: false }).catch(() => {});
  const noted = (error) => ({ message: error.message, key: error.key, at: Date.now() });
  ends.push(client.call("counter", argv[1], "nap", { ms: 11_000, fail: false }).then(() => null, noted));
  await new Promise((wake) => setTimeout(wake, 100));
}
const errors = (await Promise.all(ends)).filter(Boolean);
console.log(JSON.stringify([errors.length, errors[0]?.message ?? null])); process.exit();"""


def run(name):
    errors, first = typescript(SOURCE, ",".join(map(c.url, (1, 2, 3))), name, CALLS)
    ended = c.read(f"counter/{name}/n")
    print(
        f"{name}: {ended} of {CALLS} calls have succeeded, and the client reports errors for {errors}: {first}",
        flush=True,
    )
    assert ended == CALLS
    return errors


with ThreadPoolExecutor() as pool:
    control, mixed = pool.map(run, ("control", "mixed"))
if control:
    end(2, "calls failed with no slow call beside them")
end(
    1,
    f"{mixed} of {CALLS} calls that had succeeded 9 s before their timeout were reported as not ended",
) if mixed else end(0, "each call got its answer")
