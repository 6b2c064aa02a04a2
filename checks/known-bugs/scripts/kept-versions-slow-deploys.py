#!/usr/bin/env python3
"""No version of this app can stand in for another, so a kernel keeps them all. Every deploy compares each with each again, and the kernel waits.
With manifests of a megabyte, it soon waits for seconds."""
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

c = start("kept-versions-slow-deploys")
for version in range(40):
    argument = json.dumps({"description": str(version), "type": "object", "properties": {f"p{i}": {} for i in range(190)}}, separators=(",", ":"))
    methods = [method(f"m{i}", argument) for i in range(500)] + [method("last", access=b"\2" + vec([text(f"t{version}")]))]
    began = time.time()
    status = c.req("POST", "/v1/apps", module("things", methods, b"\0\x0b", 20), timeout=90)[0]
    if status == 400: end(0, f"ok: version {version} is refused")
    if time.time() - began > 8: end(1, f"BUG: the deploy of version {version} took {time.time() - began:.0f} s")
    if status != 200: end(2, f"set-up failed: a deploy gave {status}")
end(0, "ok: every deploy was quick")
