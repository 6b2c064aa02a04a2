#!/usr/bin/env python3
"""A branch asks its home for a hold, and the branch's kernel then loses its disks. After `crank vouch` the home first forgets all holds, and then grants
the one that was still waiting, to a task that was written off. Nobody ends it, so the firm can never spend that cash again.
docs/operations/recovery.md: a split actor's "open holds are forgotten, also those of stalled tasks"."""
from lib import *
import itertools, sys, threading, traceback
def end(code, words):
    if "c" in globals(): c.stop(); os.environ.get("KEEP") or shutil.rmtree(c.dir, ignore_errors=True)
    print(("OK:", "BUG:", "SET-UP FAILED:")[code], words, flush=True); os._exit(code)
sys.excepthook = lambda *e: (traceback.print_exception(*e), end(2, repr(e[1])))
def until(test, limit):
    stop = time.time() + limit
    while not (seen := test()) and time.time() < stop: time.sleep(.2)
    return seen
def call(path, args=None, **more): return c.req("POST", f"/v1/actors/{path}", json.dumps(args), **more)
def result(r):
    assert r[0] == 200, r
    return r[1]["result"]
def deploy(module): assert until(lambda: c.req("POST", "/v1/apps", module, timeout=60)[0] == 200, 60), "no deploy"
def on(type, kernel, stem):
    """An id of that type which lives on that kernel."""
    return next(id for id in (f"{stem}{i}" for i in itertools.count()) if c.req("GET", f"/v1/route/{type}/{id}")[1]["kernel"] == kernel)
c = Cluster("target/bugs/hold-after-vouch", nodes=6, kernels=2, base=8200, extra=["--replicas", "3"]); c.start(); assert c.ready(); deploy(open(APP, "rb").read())
assert [sorted(c.kernel(k)["wanted"]) for k in (0, 1)] == [[1, 2, 3], [4, 5, 6]]
buyer, seller, contract = on("firm", 1, "buyer"), on("firm", 1, "seller"), on("contract", 0, "c")
result(call(f"firm/{buyer}/open", {"cash": 1000})); result(call(f"firm/{seller}/open", {"cash": 0, "holdings": {"ACME": 1000}}))
result(call(f"contract/{contract}/open", {"buyer": buyer, "seller": seller, "symbol": "ACME"}))
for firm in buyer, seller: result(call(f"firm/{firm}/split"))      # with both split, the buyer's branch goes first
time.sleep(1)
# The branch lacks the rights to 900, and asks the home. A pause keeps that question there until kernel 0 has gone; a busy home would too.
assert c.req("POST", "/v1/vats/pause", {"vat": f"firm/{buyer}"})[0] == 200
for k in 0, 1: assert c.req("POST", "/v1/vats/resume", {"vat": f"firm/{buyer}@branch-{k}"})[0] == 200   # adapted: a pause now stops the branches too
assert call(f"contract/{contract}/settle", {"qty": 90, "price": 10}, headers={"Prefer": "respond-async"})[0] == 202; time.sleep(1)
c.stop(1, sig=signal.SIGTERM); shutil.copytree(f"{c.dir}/n1", f"{c.dir}/old"); c.start(1); assert c.ready()
result(call(f"drill/{on('drill', 0, 'd')}/flood", {"firm": seller, "count": 1})); time.sleep(1)   # kernel 1 sees a batch that will be lost
c.stop(1, 2, 3)
for n in 1, 2, 3: shutil.rmtree(f"{c.dir}/n{n}")
assert until(lambda: c.req("POST", "/v1/vats/resume", {"vat": f"firm/{buyer}"}, n=4)[0] == 200, 20)
shutil.move(f"{c.dir}/old", f"{c.dir}/n1"); c.start(1, 2, 3); time.sleep(8)
code, said = c.crank("vouch", "--kernel", "0", "--accept-loss"); print(said); assert code == 0
time.sleep(35)                                                     # beyond the 30 seconds for which open calls wait after a loss
for kernel in 0, 1:
    for it in c.req("GET", f"/v1/kernels/{kernel}/stalled")[1]["stalled"]:
        name = f"{kernel}:{it['number']}"
        print("closed", it["invocation"]["id"], it["invocation"]["method"], c.crank("incidents", *(("fail", name, "nothing moved") if it.get("request") else ("discard", name)))[0])
print("the buyer:", balance := result(c.req("GET", f"/v1/actors/firm/{buyer}/balance")))
purchase = result(call(f"contract/{contract}/settle", {"qty": 20, "price": 10})); print("a purchase for 200:", purchase)
if balance["open_holds"]: end(1, f"a firm that has split and recovered has {balance['cash']}, and a hold that nobody will end")
end(0, "no hold is left")
