#!/usr/bin/env python3
"""A large cluster as processes on one machine: how long it takes to form and to heal, what it costs idle,
and whether it settles trades before and after.

    bench/crowd.py --nodes 1000 --kernels 1024 --replicas 3 --lose 50 --dir /dev/shm/fleet

Every node gets the same command but for its ports, its folder and one of three zones. It runs in a network of its own.
Each node takes nine threads and some 50 MB of memory: see that the machine has as many to spare.
"""

import argparse
import ctypes
import json
import os
import resource
import shutil
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

from network import enter_own_network

ROOT = Path(__file__).resolve().parent.parent
HTTP, PEER = 10_000, 20_000
URL = f"http://127.0.0.1:{HTTP + 1}"


def start(options, number):
    seeds = ",".join(f"127.0.0.1:{PEER + seed}" for seed in (1, 2, 3))
    flags = {
        "seeds": seeds, "nodes": options.nodes, "kernels": options.kernels, "replicas": options.replicas,
        "zone": f"zone-{number % 3}", "data-dir": options.dir / str(number),
        "http": f"127.0.0.1:{HTTP + number}", "peer-listen": f"127.0.0.1:{PEER + number}",
        "io-threads": 1, "node-threads": 1, "run-threads": 1, "archive-threads": 2,
    }
    with open(options.dir / f"{number}.log", "w") as log:
        command = [options.crank, "node", *(f"--{name}={value}" for name, value in flags.items())]
        return subprocess.Popen(command, stderr=log, env=os.environ | {"CRANK_AUTO_INIT": "true"})


def wait_for(what, is_so, limit_s=600):
    """Seconds until /v1/cluster passes a test."""
    began = time.monotonic()
    while time.monotonic() - began < limit_s:
        try:
            with urllib.request.urlopen(f"{URL}/v1/cluster", timeout=30) as answer:
                if is_so(json.load(answer)):
                    return round(time.monotonic() - began, 1)
        except OSError:
            pass
        time.sleep(1)
    raise SystemExit(f"waited {limit_s} s for {what}")


def is_whole(cluster):
    kernels = [*cluster["kernels"], cluster["control"]]
    return all(it["leader"] and not it["leaving"] and {one["state"] for one in it["replicas"]} == {"serving"} for it in kernels)


def cpu_s(node):
    """By the process's own clock, which is finer than /proc's ticks and counts threads that have ended."""
    clock = ctypes.c_int()
    if error := ctypes.CDLL(None).clock_getcpuclockid(node.pid, ctypes.byref(clock)):
        raise OSError(error, os.strerror(error))
    return time.clock_gettime(clock.value)


def idle(nodes, seconds=10):
    before, began = [cpu_s(node) for node in nodes], time.monotonic()
    time.sleep(seconds)
    used = [cpu_s(node) - was for node, was in zip(nodes, before)]
    shares = [100 * each / (time.monotonic() - began) for each in used]
    sockets = [sum("socket" in os.readlink(fd) for fd in Path(f"/proc/{node.pid}/fd").iterdir() if fd.exists()) for node in nodes]
    spread = lambda values: {"median": round(statistics.median(values), 2), "most": round(max(values), 2)}
    return {"percent_of_a_core": spread(shares), "sockets": spread(sockets)}


def trade(options):
    """Ten seconds of checked trades."""
    load = f"load --json --firms 3000 --contracts 20000 --skew clearing --seconds 10 --rate {options.rate} --url {URL}"
    report = json.loads(subprocess.run([options.tidewater, *load.split()], stdout=subprocess.PIPE).stdout)
    return {name: report[name] for name in "ok settled_per_s p50_ms p99_ms refused unknown".split()}


def measure(options, nodes, say):
    crank = lambda *words: subprocess.run([options.crank, *words, "--url", URL, "--timeout-ms", "600000"], check=True, capture_output=True)
    began = time.monotonic()
    nodes += [start(options, number) for number in range(1, options.nodes + 1)]
    wait_for("the cluster to form", is_whole)
    say("form_s", round(time.monotonic() - began, 1))
    began = time.monotonic()
    crank("deploy", options.app)
    say("deploy_s", round(time.monotonic() - began, 1))
    time.sleep(options.rest_s)
    say("idle", idle(nodes))
    say("trades", trade(options))

    if not options.lose:
        return
    crank("policy", "--heal-after-s", str(options.grace_s))
    for node in nodes[2::3][: options.lose]:
        node.kill()
    wait_for("the loss to show", lambda cluster: not is_whole(cluster))
    say("heal_s_with_grace", wait_for("the cluster to heal", is_whole))
    say("trades_after_healing", trade(options))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in dict(nodes=320, kernels=64, replicas=5, lose=16, grace_s=5, rest_s=5, rate=1000).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--crank", default=ROOT / "target/release/crank")
    parser.add_argument("--tidewater", default=ROOT / "target/release/tidewater")
    parser.add_argument("--app", default=ROOT / "target/apps/tidewater.wasm")
    parser.add_argument("--dir", type=Path, required=True, help="made, and removed at the end; about 20 MB a node")
    options, nodes = parser.parse_args(), []
    enter_own_network()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    options.dir.mkdir()
    try:
        measure(options, nodes, lambda name, value: print(json.dumps({name: value}), flush=True))
    finally:
        for node in nodes:
            node.kill()
        for node in nodes:
            node.wait()
        # CRANK_KEEP keeps the nodes' disks, about 20 MB each. Off because nothing then removes
        # them. Set it to look into a run that failed. No gain was measured, and there is no journal
        # entry.
        if not os.environ.get("CRANK_KEEP"):
            shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
