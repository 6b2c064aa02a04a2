#!/usr/bin/env python3
"""One deploy of a 44 KB module stops kernel 0 for good, on every replica and again after every restart.
The module passes the trial in the child process, which only compiles. The kernel then compares two schemas of its manifest
inside the batch, with no bound on the pairs of alternatives (here 67 million, each with 2,000 members). docs/internals/sandbox.md and journal/compile-bombs.md
promise that a module which would exhaust the replicas is refused before it enters any log."""
from lib import *
import sys
def var(n):
    out = b""
    while n >= 0x80: out += bytes([n & 0x7f | 0x80]); n >>= 7
    return out + bytes([n])
def text(s): s = s.encode() if isinstance(s, str) else s; return var(len(s)) + s
def vec(items): return var(len(items)) + b"".join(items)
def module():
    defs = {"d0": {"type": "object", "properties": {f"p{i}": {} for i in range(2000)}}}
    for k in range(1, 14): defs[f"d{k}"] = {"anyOf": [{"$ref": f"#/$defs/d{k-1}"}] * 2}
    schema = json.dumps({"$ref": "#/$defs/d13", "$defs": defs}, separators=(",", ":"))
    migration = b"\0" + text("true") + text(schema + " ")   # the same schema as the state's, in other words
    actor = text("thing") + text("") + b"\0" + b"\0" + text(schema) + vec([]) + vec([]) + vec([migration]) + vec([])
    ask = bytes([15]) + text(text("things") + text("1") + vec([actor]) + b"abi\4")   # Ask::Return(manifest)
    length = bytes([len(ask) & 0x7f | 0x80, len(ask) >> 7 & 0x7f | 0x80, len(ask) >> 14])
    section = lambda number, items: bytes([number]) + text(vec(items))
    return (b"\0asm\1\0\0\0" + section(1, [b"\x60\2\x7f\x7f\1\x7f", b"\x60\1\x7f\1\x7f"]) + section(2, [text("crank") + text("ask") + b"\0\0"])
        + section(3, [b"\1"]) + section(5, [b"\0\2"]) + section(7, [text("memory") + b"\2\0", text("crank_run") + b"\0\1"])
        + section(10, [text(b"\0\x41\0\x41" + length + b"\x10\0\x1a\x41\0\x0b")]) + section(11, [b"\0\x41\0\x0b" + text(ask)]))
def end(code, words): print(words); sys.exit(code)

c = Cluster("target/bugs/schema-hangs-kernel", kernels=4); c.start()
if not c.ready(): end(2, "set-up failed: the cluster did not start")
c.deploy()
firms = {}
for i in range(100): firms.setdefault(c.req("GET", f"/v1/route/firm/f{i}")[1]["kernel"], f"f{i}")
if any(c.req("POST", f"/v1/actors/firm/{f}/open", {"cash": 7})[0] != 200 for f in firms.values()): end(2, "set-up failed: no firm")
def serving(seconds):
    good, until = set(), time.time() + seconds
    while time.time() < until and len(good) < len(firms):
        for k, f in firms.items():
            if k not in good and c.req("GET", f"/v1/actors/firm/{f}/balance", n=1 + int(time.time()) % 3, timeout=2)[0] == 200: good.add(k)
        time.sleep(.3)
    return sorted(good)
print("kernels that serve:", serving(10))
print(f"deploy of {len(module())} bytes:", brief(c.req("POST", "/v1/apps", module(), timeout=40)))
after = serving(40); print("kernels that serve within 40 s:", after)
if len(after) < 4:
    c.stop(); c.start(); again = serving(40); print("kernels that serve within 40 s of restarting every node:", again)
    print("deploying Tidewater again:", brief(c.req("POST", "/v1/apps", open(APP, "rb").read(), timeout=20)))
c.stop(); shutil.rmtree(c.dir)
if len(after) < 4: end(1, f"BUG: after one deploy only kernels {after} of 4 serve, and after a restart {again}")
end(0, "ok: every kernel went on serving")
