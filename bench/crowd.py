#!/usr/bin/env python3
"""A large cluster as processes on one machine: how long it takes to form and to heal, what it costs idle,
and whether it settles trades before and after. With --restart it kills so many nodes under load, starts them again,
and counts what that takes.

    bench/crowd.py --nodes 1000 --kernels 1024 --replicas 3 --lose 50 --dir /dev/shm/fleet
    bench/crowd.py --secure --restart 320 --dir /dev/shm/fleet

Every node gets the same command but for its ports, its folder and one of three zones. It runs in a network of its own.
Each node takes nine threads and some 50 MB of memory: see that the machine has as many to spare.
"""

import argparse
import ctypes
import json
import os
import resource
import shutil
import ssl
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

from network import enter_own_network

ROOT = Path(__file__).resolve().parent.parent
HTTP, PEER = 10_000, 20_000
DOWN_S = 5


def start(options, number):
    seeds = ",".join(f"127.0.0.1:{PEER + seed}" for seed in (1, 2, 3))
    flags = {
        "seeds": seeds, "nodes": options.nodes, "kernels": options.kernels, "replicas": options.replicas,
        "zone": f"zone-{number % 3}", "data-dir": options.dir / str(number),
        "http": f"127.0.0.1:{HTTP + number}", "peer-listen": f"127.0.0.1:{PEER + number}",
        "io-threads": 1, "node-threads": 1, "run-threads": 1, "archive-threads": 2,
    }
    flags |= {"join-secret": options.dir / "keys/join.secret"} if options.secure else {}
    with open(options.dir / f"{number}.log", "a") as log:
        command = [options.crank, "node", *(f"--{name}={value}" for name, value in flags.items())]
        return subprocess.Popen(command, stderr=log, env=os.environ | {"CRANK_AUTO_INIT": "true"})


def prepare_clients(options):
    """Sets what the tools and `cluster` read."""
    os.environ["CRANK_URL"] = f"{'https' if options.secure else 'http'}://127.0.0.1:{HTTP + 1}"
    if options.secure:
        keys = options.dir / "keys"
        crank = lambda *words: subprocess.check_output([options.crank, *words], text=True, stderr=subprocess.DEVNULL).strip()
        crank("authority", "new", keys)
        os.environ["CRANK_TOKEN"] = crank("token", "new", "--authority", keys, "--principal", "exchange", "--role", "admin")
        os.environ["CRANK_CA_CERT"] = str(keys / "ca.pem")


def cluster():
    token, authority = os.environ.get("CRANK_TOKEN"), os.environ.get("CRANK_CA_CERT")
    request = urllib.request.Request(f"{os.environ['CRANK_URL']}/v1/cluster", headers={"Authorization": f"Bearer {token}"} if token else {})
    with urllib.request.urlopen(request, timeout=30, context=authority and ssl.create_default_context(cafile=authority)) as answer:
        return json.load(answer)


def wait_for(what, is_so, limit_s=600):
    """Seconds until /v1/cluster passes a test."""
    began = time.monotonic()
    while time.monotonic() - began < limit_s:
        try:
            if is_so(cluster()):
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


def begin_trades(options, seconds):
    load = f"load --json --firms 3000 --contracts 20000 --skew clearing --seconds {seconds} --rate {options.rate} --threads {options.clients} --warmup 0 --timeout-ms 5000"
    return subprocess.Popen([options.tidewater, *load.split()], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def figures(report):
    return {name: report[name] for name in "ok settled_per_s p50_ms p99_ms refused unknown".split()}


def trade(options):
    """Ten seconds of checked trades."""
    return figures(json.loads(begin_trades(options, 10).communicate()[0]))


def traffic():
    """The connections that have been made in this network, and the packets that were sent."""
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return [int(counts[names.index(name)]) for name in ("PassiveOpens", "OutSegs")]


def restart(options, nodes):
    """Each third node is killed before any other, so that up to a third leave every kernel its majority."""
    victims = sorted(range(len(nodes)), key=lambda it: -(it % 3))[: options.restart]
    load = begin_trades(options, 3 + DOWN_S + options.watch_s)
    next(line for line in load.stderr if line.startswith("trading: measuring begins"))
    time.sleep(3)
    for victim in victims:
        nodes[victim].kill()
    time.sleep(DOWN_S)
    counts, began = [traffic()], time.time()
    for victim in victims:
        nodes[victim].wait()
        nodes[victim] = start(options, victim + 1)
    for second in range(1, options.watch_s):
        time.sleep(max(0, began + second - time.time()))
        counts.append(traffic())
    report = json.loads(load.communicate()[0])
    seconds = report["seconds"][round(began - report["started_at_ms"] / 1000) :]
    connections, packets = ([later - earlier for earlier, later in zip(it, it[1:])] for it in zip(*counts))
    by_second = {name: [round(second[name]) for second in seconds] for name in ("settled", "p99_ms")}
    return figures(report) | {"by_second_from_the_start": by_second | {"connections": connections, "packets": packets}}


def measure(options, nodes, say):
    crank = lambda *words: subprocess.run([options.crank, *words, "--timeout-ms", "600000"], check=True, capture_output=True)
    began = time.monotonic()
    nodes += [start(options, number) for number in range(1, options.nodes + 1)]
    wait_for("the cluster to form", is_whole)
    say("form_s", round(time.monotonic() - began, 1))
    began = time.monotonic()
    crank("deploy", options.app)
    say("deploy_s", round(time.monotonic() - began, 1))
    time.sleep(options.rest_s)
    if options.restart:
        say("restart", restart(options, nodes))
        return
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
    for name, default in dict(nodes=320, kernels=64, replicas=5, lose=16, restart=0, watch_s=20, grace_s=5, rest_s=5, rate=1000, clients=8).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--secure", action="store_true", help="with TLS and tokens")
    parser.add_argument("--crank", default=ROOT / "target/release/crank")
    parser.add_argument("--tidewater", default=ROOT / "target/release/tidewater")
    parser.add_argument("--app", default=ROOT / "target/apps/tidewater.wasm")
    parser.add_argument("--dir", type=Path, required=True, help="made, and removed at the end; about 20 MB a node")
    options, nodes = parser.parse_args(), []
    enter_own_network()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    options.dir.mkdir()
    try:
        prepare_clients(options)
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
