#!/usr/bin/env python3
"""A replica is made to diverge, and its node is killed as soon as it says `halted`. Its evidence must be on its disk by then."""

import json
import os
import signal
import subprocess
import sys
import time
import traceback
import urllib.request
from pathlib import Path

CRANK, KERNELS = os.environ.get("CRANK_BIN", "target/release/crank"), 4
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def ask(node, path, body=None):
    with urllib.request.urlopen(node["url"] + path, body and json.dumps(body).encode(), timeout=60) as answer:
        return json.load(answer)


def wait_for(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "it never came to pass"
        time.sleep(0.001)


folder = Path("target/bugs/evidence")
subprocess.Popen([CRANK, "dev", "--allow-faults", "--port=0", f"--kernels={KERNELS}", f"--dir={folder}", "--app=target/apps/tidewater.wasm"], stdout=sys.stderr)
wait_for((folder / "cluster.json").exists)
door, victim, _ = json.loads((folder / "cluster.json").read_text())["nodes"]
for kernel in range(KERNELS):
    ask(victim, f"/v1/nodes/{victim['id']}/kernels/{kernel}/diverge", {"note": ""})
    firm = next(name for number in range(999) if ask(door, f"/v1/route/firm/{(name := f'f{number}')}")["kernel"] == kernel)
    subprocess.Popen([CRANK, "call", "--url", door["url"], f"firm/{firm}", "open", '{"cash": 1}'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for(lambda: any(each["state"] == "halted" for each in ask(victim, "/v1/cluster")["kernels"][kernel]["replicas"]))
    # A stopped process has the disk that a kill would leave.
    os.kill(victim["pid"], signal.SIGSTOP)
    if not Path(victim["data_dir"], f"kernels/{kernel}/evidence").exists():
        print(f"BUG: kernel {kernel} says halted, and a kill would leave `crank divergence` no evidence")
        sys.exit(1)
    os.kill(victim["pid"], signal.SIGCONT)
print("gone")
