#!/usr/bin/env python3
"""A crank's fuel is meant to last about 100 ms. Two modules that pass every check make it last for tens of seconds, and their kernel waits.
One follows pointers through 64 MiB, so that every load misses the cache. In the other, the optimiser repeats one long computation in 300 branches."""
from lib import *
import sys
def var(n):
    out = b""
    while n >= 0x80: out += bytes([n & 0x7f | 0x80]); n >>= 7
    return out + bytes([n])
def const(n):
    out = b"\x41"
    while n >= 0x40: out += bytes([n & 0x7f | 0x80]); n >>= 7
    return out + bytes([n])
def text(s): s = s.encode() if isinstance(s, str) else s; return var(len(s)) + s
def vec(items): return var(len(items)) + b"".join(items)
def method(name, argument="true", access=b"\0"): return text(name) + text("") + b"\0" + access + vec([]) + text(argument) + text("true")
def module(name, methods, body, pages):
    actor = text(name) + text("") + b"\0\0" + text("true") + vec(methods) + vec([]) * 3
    ask = bytes([15]) + text(text(name) + text("1") + vec([actor]) + b"abi\2")   # Ask::Return(manifest)
    # An entry of one byte asks for the manifest. Any other is a delivery.
    run = b"\0\x20\0\x41\1\x46\x04\x40\x41\0" + const(len(ask)) + b"\x10\0\x1a\x05\x10\2\x0b\x41\0\x0b"
    section = lambda number, items: bytes([number]) + text(vec(items))
    return (b"\0asm\1\0\0\0" + section(1, [b"\x60\2\x7f\x7f\1\x7f", b"\x60\1\x7f\1\x7f", b"\x60\0\0"])
        + section(2, [text("crank") + text("ask") + b"\0\0"]) + section(3, [b"\1", b"\2"]) + section(5, [b"\0" + var(pages)])
        + section(7, [text("memory") + b"\2\0", text("crank_run") + b"\0\1"]) + section(10, [text(run), text(body)]) + section(11, [b"\0\x41\0\x0b" + text(ask)]))
def end(code, words): print(words); sys.exit(code)
def start(name):
    c = Cluster("target/bugs/" + name, nodes=1); atexit.register(lambda: (c.stop(), shutil.rmtree(c.dir))); c.start()
    return c if c.ready() else end(2, "set-up failed: the cluster did not start")

SIZE, LOCALS = 64 << 20, b"\2\1\x7f\1\x7e"
for_ever = lambda body: b"\x03\x40" + body + b"\x0c\0\x0b\x0b"
# Each cache line points to another, in one long cycle.
link = b"\x20\0\x20\0" + const(1664525) + b"\x6c" + const(1013904192) + b"\x6a" + const(SIZE - 64) + b"\x71\x36\2\0"
fill = b"\x03\x40" + link + b"\x20\0" + const(64) + b"\x6a\x22\0" + const(SIZE) + b"\x49\x0d\0\x0b"
chase = LOCALS + fill + b"\x41\0\x21\0" + for_ever(b"\x20\0" + b"\x28\2\0" * 100 + b"\x21\0")
chain = b"\x41\0\x29\0\0\x22\1" + b"\x20\1\x7e\x7b" * 1000 + b"\x21\1"
use = b"\x41\0\x28\2" + var(60000) + b"\x45\x04\x40\x41\0\x20\1\x37\0\x64\x0b"
c = start("slow-instructions-outlast-fuel")
for name, body, pages in [("chase", chase, SIZE >> 16), ("repeat", LOCALS + for_ever(chain + use * 300), 1)]:
    status = c.req("POST", "/v1/apps", module(name, [method("spin")], body, pages), timeout=90)[0]
    if status == 400: continue
    if status != 200: end(2, f"set-up failed: the deploy of `{name}` gave {status}")
    began = time.time()
    while c.req("POST", f"/v1/actors/{name}/t/spin", "null", headers={"Idempotency-Key": name})[0] != 422:
        if time.time() - began > 20: end(1, f"BUG: one call of `{name}` has held its kernel for 20 s")
        time.sleep(.3)
end(0, "ok: both were refused, or soon out of fuel")
