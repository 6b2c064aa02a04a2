#!/usr/bin/env python3
"""K35. After `crank upgrade`, the old `crank call` exits with 0 for a call that has not ended, and which then fails. And a call that was made under a quoted key before the upgrade
runs again when it is repeated with the very same header.
Promise: D141 and D6 (keys carry over), N6.
Takes: an upgrade from format 5, with a client that was not upgraded first, or a key in double quotes.
Cause: crates/server/src/http/answer.rs gives 202 to clients that do not know its new meaning, and `key_in` in key.rs does not look for the key as format 5 stored it."""

from _clients import *

OLD, FOLDER, URL = "target/release/crank-format-5", "target/bugs/k35", "http://127.0.0.1:18101"
door = Cluster(FOLDER, base=18100)
clusters.append(door)


def dev(program, folder, *flags):
    p = subprocess.Popen(
        [program, "dev", "--dir", f"{FOLDER}/{folder}", "--port", "18101", *flags],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    clusters.remove(door)
    stop_at_end(p, FOLDER)
    clusters.append(door)
    assert until(lambda: door.req("POST", "/v1/actors/drill/d/nap", {"ms": 1})[0] == 200, 90), (
        "the cluster did not start"
    )
    return p


def post(path, args, **more):
    status, answer = door.req("POST", f"/v1/actors/{path}", args, **more)
    assert status == 200, answer


settle = lambda key: post(
    "contract/c/settle", {"qty": 1, "price": 10}, headers={"Idempotency-Key": key}
)
cash = lambda: door.req("GET", "/v1/actors/firm/ada/balance")[1]["result"]["cash"]


def long_call(key):
    return subprocess.run(
        [OLD, "call", "drill/d", "nap", '{"ms": 600000}', "--key", key, "--url", URL],
        capture_output=True,
        text=True,
    )


old = dev(OLD, "old", "--kernels", "2", "--app", "target/apps/format-5/tidewater.wasm")
post("firm/ada/open", {"cash": 1000})
post("firm/bob/open", {"cash": 0, "holdings": {"ACME": 50}})
post("contract/c/open", {"buyer": "ada", "seller": "bob", "symbol": "ACME"})
for key in ("bare", '"quoted"') * 2:
    settle(key)
if cash() != 980 or long_call("before").returncode == 0:
    end(2, "the old cluster already misbehaves")
old.send_signal(signal.SIGINT)
old.wait()
subprocess.run(
    [BIN, "upgrade", "--app", APP, f"{FOLDER}/old", f"{FOLDER}/new"],
    check=True,
    capture_output=True,
)
dev(BIN, "new")
assert until(lambda: door.req("GET", "/readyz")[0] == 200, 30)
settle("bare")
if cash() != 980:
    end(2, "a bare key ran again")
door.req(
    "POST",
    "/v1/actors/contract/c/settle",
    {"qty": 1, "price": 10},
    headers={"Idempotency-Key": '"quoted"'},
)
found = [f"a repeat under a quoted key settled again (cash {cash()}, not 980)"] * (cash() != 980)
ran = long_call("after")
status, running = door.req("GET", "/v1/keys/drill/d/after")
if ran.returncode == 0:
    assert status == 202 and door.req("POST", f"/v1/requests/{running['request']}/cancel")[0] == 200
    found.append(
        f"the old `crank call` exited with 0 for a call that then ended as {door.req('GET', '/v1/keys/drill/d/after')[1]['outcome']}"
    )
end(1, "; ".join(found)) if found else end(
    0, "the repeat had no effect, and the old client reported no success"
)
