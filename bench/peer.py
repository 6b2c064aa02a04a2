"""Restate as a rig: three nodes, Tidewater's objects, and an adapter for the generator.

Restate tries the internet when it starts, whatever its settings. So all of it runs, with the
generator, in a network namespace that has only loopback. That also lets every port be fixed.
"""

import contextlib
import ctypes
import json
import multiprocessing
import os
import resource
import shutil
import string
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from rig import START_LIMIT_S, Cluster, RigError, running

VERSION = "1.7.12"
SOURCE = Path(__file__).resolve().parent / "restate"
HOME = SOURCE.parent.parent / "target/restate"
PROGRAM = HOME / "release/tidewater-restate"

NODES = (1, 2, 3)
INGRESSES = [f"http://127.0.0.1:808{node}" for node in NODES]
ADMIN, SERVICE, ADAPTER = "127.0.0.1:9071", "127.0.0.1:9080", "127.0.0.1:7401"
# Partitions first form on the nodes that are there, and are then spread over all three.
SPREAD_S = 10
CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000


def on_restate(run):
    """The same workload, on a Restate cluster instead of ours."""

    def run_on_restate(rig, settings):
        restate = Restate(install(), rig.generator, rig.folder, "nine" if rig.build.protocol == "nine" else "five")
        with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as child:
            return child.submit(run_isolated, run, restate, settings).result()

    return run_on_restate


def install():
    """Returns the server, having fetched it and built our objects if need be."""
    missing = [tool for tool in ("npm", "ip") if not shutil.which(tool)]
    if missing and os.geteuid() == 0 and shutil.which("apt-get"):
        command("apt-get", "update")
        command("apt-get", "install", "--yes", *({"ip": "iproute2"}.get(tool, tool) for tool in missing))
    elif missing:
        raise RigError(f"running Restate needs {' and '.join(missing)}")
    packages, server = HOME / VERSION, "node_modules/@restatedev/*/bin/restate-server"
    if not any(packages.glob(server)):
        # The only install script reports the download.
        command("npm", "install", "--ignore-scripts", "--no-audit", "--prefix", packages,
                f"@restatedev/restate-server@{VERSION}")
    command("cargo", "build", "--quiet", "--release", "--locked", "--target-dir", HOME,
            "--manifest-path", SOURCE / "Cargo.toml")
    return next(packages.glob(server))


def run_isolated(run, restate, settings):
    user, group = os.geteuid(), os.getegid()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET | (CLONE_NEWUSER if user else 0)) != 0:
        raise RigError("running Restate needs a network namespace, which this user may not make")
    if user:
        for name, text in (("setgroups", "deny"), ("uid_map", f"0 {user} 1"), ("gid_map", f"0 {group} 1")):
            Path("/proc/self", name).write_text(text)
    command("ip", "link", "set", "lo", "up")
    # Some of Restate's connections leave Nagle's algorithm on, and would wait for delayed acks.
    command(*"ip route change table local local 127.0.0.1 dev lo proto kernel src 127.0.0.1 quickack 1".split())
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    return run(restate, settings)


class Restate:
    """Starts Restate clusters, as `Rig` starts ours."""

    def __init__(self, server, generator, folder, protocol):
        self.server, self.generator, self.folder, self.protocol = server, generator, folder, protocol

    @contextlib.contextmanager
    def cluster(self, _settings):
        """Its meters are the three nodes' and then the service's, since our nodes run actors too."""
        self.folder.mkdir(parents=True, exist_ok=True)
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-", dir=self.folder)))
            log = stack.enter_context(open(HOME / "last.log", "w"))

            def start(*words):
                return stack.enter_context(running(["sh", "-c", 'exec "$@" 2>&1', "-", *words], stdout=log))

            processes = [start(self.server, "--config-file", configure(folder, node)) for node in NODES]
            processes.append(start(PROGRAM, "service", SERVICE, self.protocol))
            start(PROGRAM, "adapter", ADAPTER, *INGRESSES)
            post(f"http://{ADMIN}/deployments", {"uri": f"http://{SERVICE}"})
            for number, ingress in enumerate(20 * INGRESSES):
                post(f"{ingress}/drill/ready{number}/relay", {"path": []})
            time.sleep(SPREAD_S)
            nodes = [{"url": f"http://{ADAPTER}", "pid": process.pid} for process in processes]
            yield Cluster(self.generator, nodes, stack)


def configure(folder, node):
    template, path = string.Template((SOURCE / "node.toml").read_text()), folder / f"n{node}.toml"
    path.write_text(template.safe_substitute(NODE=node, FOLDER=folder, FIRST=str(node == 1).lower()))
    return path


def post(url, body):
    """Tries until it succeeds."""
    request = urllib.request.Request(url, json.dumps(body).encode(), {"content-type": "application/json"})
    direct, deadline = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic() + START_LIMIT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), direct.open(request, timeout=10):
            return
        time.sleep(0.2)
    raise RigError(f"Restate did not answer {url}: see {HOME / 'last.log'}")


def command(*words):
    if subprocess.run(words, stdout=sys.stderr).returncode != 0:
        raise RigError(f"failed: {' '.join(map(str, words))}")
