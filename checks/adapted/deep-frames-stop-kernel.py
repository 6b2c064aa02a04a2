#!/usr/bin/env python3
"""An actor that recurses without end can overflow the native stack before the sandbox's depth limit, and that stops its kernel.
docs/internals/sandbox.md promises a `Trap` for it. But a frame's weight counts locals and instructions, while the compiler may give
a stack slot to every local at every place where branches meet. The module passes every check and the trial. One call then
halts every replica, and the call is in the log, so a restart or a repair meets it again."""
from lib import *
import sys
LOCALS, ARMS, KEPT = 100, 400, 40   # the frame has about 310 KB and weighs 26 KB; the native stack allows for four times the weight
def var(n):
    out = b""
    while n >= 0x80: out += bytes([n & 0x7f | 0x80]); n >>= 7
    return out + bytes([n])
def text(s): s = s.encode() if isinstance(s, str) else s; return var(len(s)) + s
def vec(items): return var(len(items)) + b"".join(items)
def const(n): return b"\x41" + bytes([n & 0x7f | 0x80, n >> 7 & 0x7f | 0x80, n >> 14])
def module():
    load = lambda locals, at: b"".join(b"\x41\0\x2b\3" + var(at + 8 * i) + b"\x21" + var(i) for i in locals)   # local = f64.load
    word = lambda at: b"\x41\0\x28\2" + var(at)
    jump = lambda beyond: word(1024) + b"\x0e" + vec([var(i + beyond) for i in range(ARMS - 1, 0, -1)]) + var(beyond)
    kept, all = range(KEPT), range(KEPT + LOCALS)
    # Two `br_table`s, with other values in the locals, lead to the same arms. Each arm calls the function again.
    deep = (b"\1" + var(len(all)) + b"\x7c" + load(all, 8192) + word(1032) + b"\x04\x40" + load(kept, 4096) + b"\x0b"
        + b"\x02\x40" * (ARMS + 1) + word(1028) + b"\x04\x40" + jump(1) + b"\x0b"
        + load(all[KEPT:], 16384) + jump(0) + b"".join(b"\x0b\x10\3\x0c" + var(ARMS - 1 - i) for i in range(ARMS)) + b"\x0b"
        + b"".join(b"\x41\0\x20" + var(i) + b"\x39\3" + var(32768 + 8 * i) for i in all) + b"\x0b")
    method = text("recurse") + text("") + b"\0\0" + vec([]) + text("true") + text("true")
    actor = text("thing") + text("") + b"\0\0" + text("true") + vec([method]) + vec([]) * 3
    ask = bytes([15]) + text(text("things") + text("1") + vec([actor]) + b"abi\4")   # Ask::Return(manifest)
    # An entry of one byte asks for the manifest. Any other is a delivery.
    run = b"\0\x20\0\x41\1\x46\x04\x40\x41\0" + const(len(ask)) + b"\x10\0\x1a\x05\x10\3\x0b\x41\0\x0b"
    section = lambda number, items: bytes([number]) + text(vec(items))
    return (b"\0asm\1\0\0\0" + section(1, [b"\x60\2\x7f\x7f\1\x7f", b"\x60\1\x7f\1\x7f", b"\x60\0\0", b"\x60\1\x7f\0"])
        + section(2, [text("crank") + text("ask") + b"\0\0", text("crank") + text("take") + b"\0\3"]) + section(3, [b"\1", b"\2"]) + section(5, [b"\0\1"])
        + section(7, [text("memory") + b"\2\0", text("crank_run") + b"\0\2"]) + section(10, [text(run), text(deep)]) + section(11, [b"\0\x41\0\x0b" + text(ask)]))
def end(code, words): print(words); sys.exit(code)

c = Cluster("target/bugs/deep-frames"); atexit.register(lambda: (c.stop(), shutil.rmtree(c.dir))); c.start()
if not c.ready(): end(2, "set-up failed: the cluster did not start")
c.deploy()
if c.req("POST", "/v1/actors/firm/f/open", {"cash": 7})[0] != 200: end(2, "set-up failed: no firm")
def serves(seconds):
    until = time.time() + seconds
    while time.time() < until:
        if c.req("GET", "/v1/actors/firm/f/balance", n=1 + int(time.time()) % 3, timeout=2)[0] == 200: return True
        time.sleep(.3)
    return False
deployed = c.req("POST", "/v1/apps", module(), timeout=90); print(f"deploy of {len(module())} bytes:", brief(deployed))
if deployed[0] == 400: end(0, "ok: the module is refused")
if deployed[0] != 200: end(2, "set-up failed: the deploy did not end")
print("the call:", brief(c.req("POST", "/v1/actors/thing/t/recurse", "null")))
if serves(20): end(0, "ok: the kernel goes on serving")
def report():
    print("  nodes that run:", [n for n, p in c.p.items() if p.poll() is None])
    if any(p.poll() is None for p in c.p.values()): c.show()
report(); print("restarting every node"); c.stop(); c.start(); again = serves(20); report()
print("repairing every replica:", [c.req("POST", f"/v1/nodes/{n}/kernels/0/repair")[0] for n in c.p]); again = serves(25); report()
end(1, "BUG: one call has stopped the kernel" + (", until a repair" if again else ", and neither a restart nor a repair brings it back"))
