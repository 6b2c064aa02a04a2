"""A cluster to measure, driven only through the outside contract, and what its processes use."""

import bisect
import contextlib
import ctypes
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

START_LIMIT_S = 180
SAMPLE_PERIOD_S = 0.1
PR_SET_PDEATHSIG = 1


class RigError(Exception):
    """There are no figures, and this is why."""


class Build:
    """What `cargo xtask build` leaves in a checkout."""

    def __init__(self, checkout):
        target = Path(checkout).resolve() / "target"
        self.crank = target / "release/crank"
        self.tidewater = target / "release/tidewater"
        self.app = target / "apps/tidewater.wasm"


class Meter:
    """One process's CPU time, sampled so that any span can be looked up afterwards."""

    def __init__(self, pid):
        self.proc = Path(f"/proc/{pid}")
        self.times, self.cpu_s = [], []

    def sample(self):
        with contextlib.suppress(OSError):
            fields = (self.proc / "stat").read_text().rpartition(")")[2].split()
            self.cpu_s.append((int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"))
            self.times.append(time.time())

    def cpu_s_between(self, start, end):
        return self._cpu_s_at(end) - self._cpu_s_at(start)

    def _cpu_s_at(self, moment):
        after = bisect.bisect(self.times, moment)
        if after in (0, len(self.times)):
            return self.cpu_s[-1 if after else 0]
        (t0, t1), (c0, c1) = self.times[after - 1 : after + 1], self.cpu_s[after - 1 : after + 1]
        return c0 + (c1 - c0) * (moment - t0) / (t1 - t0)

    def peak_memory_mib(self):
        try:
            status = (self.proc / "status").read_text()
            return int(status.split("VmHWM:")[1].split()[0]) // 1024
        except (OSError, IndexError):
            raise RigError("a node ended during the run") from None


class Rig:
    """Starts clusters of one build."""

    def __init__(self, build, generator, folder, dev_flags):
        self.build, self.generator, self.folder, self.dev_flags = build, generator, folder, dev_flags

    @contextlib.contextmanager
    def cluster(self, settings):
        """A fresh cluster, which is killed and deleted afterwards."""
        for product in (self.build.crank, self.build.app, self.generator):
            if not product.exists():
                raise RigError(f"{product} is missing: run `cargo xtask build` there")
        self.folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix="bench-", dir=self.folder) as folder:
            shape = flags(settings, "nodes", "kernels", "replicas")
            place = ["--dir", folder, "--port", "0", "--app", self.build.app]
            command = [self.build.crank, "dev", *shape, *place, *self.dev_flags]
            with running(command, stdout=subprocess.DEVNULL) as dev:
                yield Cluster(self.generator, wait_until_serving(dev, Path(folder)))


class Cluster:
    """A cluster that serves."""

    def __init__(self, generator, nodes):
        self.generator = generator
        self.urls = ",".join(node["url"] for node in nodes)
        self.meters = [Meter(node["pid"]) for node in nodes]

    def tidewater(self, *arguments):
        """Runs the generator to its end. Returns its report, and its own meter."""
        command = [self.generator, *arguments, "--url", self.urls, "--json"]
        with tempfile.TemporaryFile() as output, running(command, stdout=output) as generator:
            meter = Meter(generator.pid)
            while generator.poll() is None:
                for each in (meter, *self.meters):
                    each.sample()
                time.sleep(SAMPLE_PERIOD_S)
            output.seek(0)
            report = json.loads(output.read() or '{"error": "the generator gave no report"}')
        if "error" in report:
            raise RigError(report["error"])
        return report, meter


def flags(settings, *names):
    return [word for name in names for word in (f"--{name.replace('_', '-')}", str(settings[name]))]


@contextlib.contextmanager
def running(command, stdout):
    """A process that is killed afterwards with all its children, and asked to stop if we are killed."""
    prctl = ctypes.CDLL(None).prctl
    process = subprocess.Popen(
        command,
        stdout=stdout,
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
            return json.loads((folder / "cluster.json").read_text())["nodes"]
        time.sleep(0.05)
    raise RigError("the cluster did not start")
