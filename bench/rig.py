"""A cluster to measure, driven only through the outside contract."""

import contextlib
import ctypes
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path
from typing import Any

from meter import Meter, RigError

ROOT = Path(__file__).resolve().parent.parent
START_LIMIT_S = 180
PATIENCE_S = 120
PR_SET_PDEATHSIG = 1

#: How Tidewater has settled a trade, oldest first: in nine deliveries, in five, and in one transaction.
PROTOCOLS = ["nine", "five", "transaction"]


class Build:
    """What `cargo xtask build` leaves in a checkout, with the app that settles by one protocol."""

    def __init__(self, checkout, protocol=None):
        self.checkout = checkout = Path(checkout).resolve()
        self.crank = checkout / "target/release/crank"
        self.tidewater = checkout / "target/release/tidewater"
        # Tidewater itself has the newest protocol that a checkout knows, and each older one is an app beside it.
        apps = {it: checkout / f"target/apps/tidewater-{it}.wasm" for it in PROTOCOLS}
        newest = next(it for it in PROTOCOLS if not (apps[it].exists() or (checkout / "apps/tidewater" / it).exists()))
        self.protocol = protocol or newest
        if PROTOCOLS.index(self.protocol) > PROTOCOLS.index(newest):
            raise RigError(f"{checkout} has no later protocol than `{newest}`")
        self.app = checkout / "target/apps/tidewater.wasm" if self.protocol == newest else apps[self.protocol]


class Rig:
    """Starts clusters of one build."""

    def __init__(self, build, generator, folder, dev_flags):
        self.build, self.generator, self.folder, self.dev_flags = build, generator, folder, dev_flags

    @contextlib.contextmanager
    def cluster(self, settings, app=None):
        """A fresh cluster with Tidewater or another app, which is killed and deleted afterwards."""
        app = app or self.build.app
        for product in (self.build.crank, app, self.generator):
            if not product.exists():
                raise RigError(f"{product} is missing: run `cargo xtask build` there")
        self.folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix="bench-", dir=self.folder) as folder:
            shape = flags(settings, "nodes", "kernels", "replicas")
            shape += flags(settings, "key_window_ms") if settings.get("key_window_ms") else []
            shape += flags(settings, "sites", "site_rtt_ms") if settings.get("sites") else []
            shape += ["--secure"] if settings.get("secure") else []
            place = ["--dir", folder, "--port", "0", "--app", app]
            command = [self.build.crank, "dev", *shape, *place, *self.dev_flags]
            with running(command, stdout=subprocess.DEVNULL) as dev, contextlib.ExitStack() as cleanup:
                listing = wait_until_serving(dev, Path(folder))
                cluster = Cluster(self.generator, listing["nodes"], cleanup, dev)
                if listing["token"]:
                    cluster.credentials = self._exchange_credentials(listing)
                yield cluster

    def _exchange_credentials(self, listing):
        """A client's token, since an admin's would skip the limits. Its rate is never reached."""
        authority = ["--ca-cert", listing["ca_cert"]]
        admin = ["--url", listing["nodes"][0]["url"], "--token", listing["token"], *authority]
        terms = ["--principal", "exchange", "--scope", "*/*/*", "--rate", "10000000"]
        made = subprocess.check_output([self.build.crank, "token", "new", *terms, *admin, "--json"])
        return ["--token", json.loads(made)["token"], *authority]


class Cluster:
    """A cluster that serves. Whatever is started through it ends with it."""

    def __init__(self, generator, nodes, cleanup, dev=None):
        self.generator, self.cleanup, self.credentials, self.dev = generator, cleanup, [], dev
        self.nodes = [Node(listing, cleanup) for listing in nodes]
        self.urls = ",".join(node.url for node in self.nodes)

    @property
    def meters(self):
        return [node.meter for node in self.nodes]

    def stop(self) -> None:
        """Ends `crank dev`, which stops the nodes that it started. Each can then be started by itself."""
        self.dev.terminate()
        os.waitid(os.P_PID, self.dev.pid, os.WEXITED | os.WNOWAIT)

    def tidewater(self, *arguments):
        """Runs the generator to its end. Returns its report, and its own meter."""
        job = self.begin(*arguments)
        return job.report(), job.meter

    def begin(self, *arguments):
        """Starts the generator, and lets it run."""
        target = ["--url", self.urls, *self.credentials]
        return Job([self.generator, *map(str, arguments), *target, "--json"], self.cleanup)

    def kernels(self):
        """Each kernel's leader and replicas."""
        return self.nodes[0].get("/v1/cluster")["kernels"]

    def wait_until_leaders_stay(self) -> None:
        """Nodes that start together elect whoever is first, and within 2.5 s those leaders hand over to the preferred ones."""
        for _ in range(10):
            terms = self.terms()
            time.sleep(2.5)
            if self.terms() == terms:
                return

    def terms(self):
        """The sum of the kernels' terms. Every election raises it."""
        return sum(max(one.get("term") or 0 for one in kernel["replicas"]) for kernel in self.kernels())

    def name_on(self, kernel, actor_type, stem):
        """An id whose actor lives on this kernel."""
        names = (f"{stem}-{number}" for number in itertools.count())
        route = lambda name: self.nodes[0].get(f"/v1/route/{actor_type}/{name}")
        return next(name for name in names if route(name)["kernel"] == kernel)


class Node:
    """One entry of `cluster.json`, and what can be done to its process."""

    def __init__(self, listing, cleanup):
        self.pid, self.url, self.cleanup = listing["pid"], listing["url"], cleanup
        # Another system's processes have only the above, and are only measured.
        self.id, self.site, self.peer, self.command = map(listing.get, ("id", "site", "peer", "command"))
        self.data_dir = Path(listing.get("data_dir", ""))
        self.log = Path(f"{self.data_dir}.log")
        self.meter = Meter(self.pid)

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)
        wait_for("a node to end", self.has_ended)

    def stop(self):
        """Lets it exit by itself."""
        os.kill(self.pid, signal.SIGTERM)
        wait_for("a node to end", self.has_ended)

    def has_ended(self):
        """Its ports and its folder's lock are free only once its last thread is a zombie."""
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return True
        return "State:\tZ" in status and "Threads:\t1\n" in status

    def pause(self):
        os.kill(self.pid, signal.SIGSTOP)

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)

    def wipe(self):
        shutil.rmtree(self.data_dir)

    def start(self):
        with open(self.log, "ab") as log:
            self.pid = self.cleanup.enter_context(running(self.command, stdout=log, stderr=log)).pid
        self.meter = Meter(self.pid)

    def answers(self):
        """Whether every replica here votes and answers. It is ready later, once it holds its history."""
        kernels = (self.ask("/v1/cluster")[1] or {}).get("kernels", [])
        own = [one for kernel in kernels for one in kernel["replicas"] if one["node"] == self.id]
        return bool(own) and all(one.get("answers") for one in own)

    def is_ready(self):
        return self.ask("/readyz")[0] == 200

    def disk_mib(self):
        usage = subprocess.run(["du", "-sm", self.data_dir], capture_output=True, text=True)
        return int(usage.stdout.split()[0])

    def ask(self, path, body=None, headers={}):
        """One request, a POST if it has a body. Returns its status, or 0 for none, and its JSON."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        status, answer = self._send(path, data, headers)
        return status, json.loads(answer) if answer.startswith(b"{") else None

    def batch(self, lines: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """Many requests in one. Returns their answers, or none if it failed as a whole."""
        status, answer = self._send("/v1/batch", "".join(json.dumps(line) + "\n" for line in lines).encode(), {})
        return [json.loads(line) for line in answer.splitlines() if line] if status == 200 else []

    def _send(self, path: str, data: bytes | None, headers: dict[str, str]) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=15)
        try:
            connection.request("POST" if data else "GET", path, data, headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def get(self, path, body=None, headers={}):
        """The same, repeated under one key until it succeeds."""
        headers = headers | {"Idempotency-Key": str(uuid.uuid4())}

        def attempt():
            status, answer = self.ask(path, body, headers)
            if status not in (0, 200, 202, 429, 503, 504):
                raise RigError(f"{path}: {answer}")
            is_running = status == 202 and "/actors/" in path and "prefer" not in map(str.lower, headers)
            return answer if status in (200, 202) and not is_running else None

        return wait_for(f"an answer to {path}", attempt)


class Job:
    """One run of the generator."""

    def __init__(self, command, cleanup):
        self.output = cleanup.enter_context(tempfile.TemporaryFile())
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        self.process = cleanup.enter_context(running(command, stdout=self.output, **pipes))
        self.meter, self.said = Meter(self.process.pid), []
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self):
        for line in self.process.stderr:
            self.said.append((time.time(), line))
            sys.stderr.write(line)

    def when_it_says(self, beginning, patience_s=PATIENCE_S):
        """Waits for a line of progress. Returns when that came, and the rest of it."""

        def look():
            for moment, line in self.said:
                if line.startswith(beginning):
                    return moment, line.removeprefix(beginning)
            if self.process.poll() is not None:
                self.report()
                raise RigError(f"the generator ended before it said `{beginning}`")

        return wait_for(f"the generator's `{beginning}`", look, patience_s=patience_s)

    def start_of_measuring(self, patience_s=PATIENCE_S):
        moment, rest = self.when_it_says("trading: measuring begins in", patience_s)
        return moment + float(rest.split()[0])

    def cue(self):
        self.process.stdin.close()

    def report(self):
        self.process.wait()
        self.output.seek(0)
        report = json.loads(self.output.read() or '{"error": "the generator gave no report"}')
        if "error" in report:
            raise RigError(report["error"])
        return report


def wait_for(what, look, period_s=0.01, patience_s=PATIENCE_S):
    """Returns the first thing that `look` finds."""
    deadline = time.monotonic() + patience_s
    while not (found := look()):
        if time.monotonic() > deadline:
            raise RigError(f"waited {patience_s} s for {what}")
        time.sleep(period_s)
    return found


def sleep_until(moment: float) -> float:
    time.sleep(max(0, moment - time.time()))
    return time.time()


def flags(settings, *names):
    return [word for name in names for word in (f"--{name.replace('_', '-')}", str(settings[name]))]


@contextlib.contextmanager
def running(command, **pipes):
    """A process that is killed afterwards with all its children, and asked to stop if we are killed."""
    prctl = ctypes.CDLL(None).prctl
    process = subprocess.Popen(
        command,
        **pipes,
        env=os.environ | {"CRANK_AUTO_INIT": "true"},
        start_new_session=True,
        preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGTERM),
    )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def wait_until_serving(dev, folder):
    deadline = time.monotonic() + START_LIMIT_S
    while dev.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            return json.loads((folder / "cluster.json").read_text())
        time.sleep(0.05)
    raise RigError("the cluster did not start")
