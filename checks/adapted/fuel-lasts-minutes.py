#!/usr/bin/env python3
"""A crank's fuel is meant to be "about 100 ms of work", but a loop of ten instructions can take minutes to spend it.
Fuel counts instructions, and where two branches meet the compiled code may copy every local, which costs no fuel.
The module passes every check and the trial. Each call of it then stops its kernel on every replica for minutes, and with it
all other apps there. docs/internals/sandbox.md: a guest that loops for ever gets `OutOfFuel`; the brief: one actor must not starve a kernel."""
from lib import *
import sys
LOCALS = 9000
def var(n):
    out = b""
    while n >= 0x80: out += bytes([n & 0x7f | 0x80]); n >>= 7
    return out + bytes([n])
def text(s): s = s.encode() if isinstance(s, str) else s; return var(len(s)) + s
def vec(items): return var(len(items)) + b"".join(items)
def const(n): return b"\x41" + bytes([n & 0x7f | 0x80, n >> 7 & 0x7f | 0x80, n >> 14])
def module():
    each, word = lambda write: b"".join(write(i) for i in range(LOCALS)), lambda at: b"\x41\0\x28\2" + var(at)
    # loop { if memory says so, which it never does: rotate all locals }
    spin = (b"\1" + var(LOCALS) + b"\x7e" + each(lambda i: b"\x41\0\x29\0" + var(i) + b"\x21" + var(i))
        + b"\x03\x40" + word(60000) + b"\x45\x04\x40\x05" + each(lambda i: b"\x20" + var(i)) + each(lambda i: b"\x21" + var(-i % LOCALS)) + b"\x0b"
        + word(60004) + b"\x45\x0d\0\x0b" + each(lambda i: b"\x41\0\x20" + var(i) + b"\x37\0" + var(i)) + b"\x0b")
    method = text("spin") + text("") + b"\0\0" + vec([]) + text("true") + text("true")
    actor = text("thing") + text("") + b"\0\0" + text("true") + vec([method]) + vec([]) * 3
    ask = bytes([15]) + text(text("things") + text("1") + vec([actor]) + b"abi\4")   # Ask::Return(manifest)
    # An entry of one byte asks for the manifest. Any other is a delivery.
    run = b"\0\x20\0\x41\1\x46\x04\x40\x41\0" + const(len(ask)) + b"\x10\0\x1a\x05\x10\2\x0b\x41\0\x0b"
    section = lambda number, items: bytes([number]) + text(vec(items))
    return (b"\0asm\1\0\0\0" + section(1, [b"\x60\2\x7f\x7f\1\x7f", b"\x60\1\x7f\1\x7f", b"\x60\0\0"])
        + section(2, [text("crank") + text("ask") + b"\0\0"]) + section(3, [b"\1", b"\2"]) + section(5, [b"\0\1"])
        + section(7, [text("memory") + b"\2\0", text("crank_run") + b"\0\1"]) + section(10, [text(run), text(spin)]) + section(11, [b"\0\x41\0\x0b" + text(ask)]))
def end(code, words): print(words); sys.exit(code)

c = Cluster("target/bugs/fuel-lasts-minutes"); atexit.register(lambda: (c.stop(), shutil.rmtree(c.dir))); c.start()
if not c.ready(): end(2, "set-up failed: the cluster did not start")
c.deploy()
if c.req("POST", "/v1/actors/firm/f/open", {"cash": 7})[0] != 200: end(2, "set-up failed: no firm")
for _ in range(3):
    deployed = c.req("POST", "/v1/apps", module(), timeout=90); print(f"deploy of {len(module())} bytes:", brief(deployed))
    if deployed[0] in (200, 400): break
if deployed[0] == 400: end(0, "ok: the module is refused")
if deployed[0] != 200: end(2, "set-up failed: the deploy did not end")
began, patience = time.time(), float(os.environ.get("PATIENCE", 100))
print("the call:", brief(c.req("POST", "/v1/actors/thing/t/spin", "null")))
while c.req("GET", "/v1/actors/firm/f/balance", n=1 + int(time.time()) % 3, timeout=2)[0] != 200:
    if time.time() - began > patience: end(1, f"BUG: {patience:.0f} s after one call, the kernel still serves nobody")
    time.sleep(.3)
took = time.time() - began
end(1, f"BUG: one call stopped the kernel for {took:.0f} s") if took > 20 else end(0, f"ok: the kernel served again after {took:.1f} s")
