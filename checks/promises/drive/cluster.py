"""A real cluster: founded by `crank dev`, then run from the commands in its `cluster.json`."""

import contextlib
import json
import os
import random
import signal
import socket
import ssl
import struct
import subprocess
import time
from pathlib import Path

from .network import Network
from .record import PATIENCE_S, Stuck
from .world import open_witness

# Longer than any run, and shorter than the jumps that clocks are given.
KEY_WINDOW_MS = 2 * 3600 * 1000
REQUEST_TIMEOUT_MS = 3000


def _thread_states(pid):
    states = set()
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError, IndexError):
                states.add(Path(f"/proc/{pid}/task/{task}/stat").read_text().rsplit(")", 1)[1].split()[0])
    return states


def free_address():
    """Below the ports that the system gives to connections, one of which would take it during a restart."""
    while True:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", random.randrange(10_000, 20_000))) as listener:
            return "%s:%d" % listener.getsockname()


class Cluster:
    def __init__(self, programs, folder, record):
        self.programs, self.folder, self.record = programs, folder, record
        self.nodes, self.processes, self.paused, self.dev = {}, {}, set(), None
        # A user's own CRANK_* settings must not reach the nodes.
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("CRANK_")}
        self.tls, self.headers, self.credentials = None, {}, {}
        self.witness, self.store = open_witness(record), folder / "store"

    def found(self, story, network=Network, restore=None, is_resumed=False):
        """Only a new cluster of today's format gets Tidewater and the crier."""
        self.story, self.program = story, self.programs.earlier if story.is_old else self.programs.crank
        has_apps = not (restore or is_resumed or story.is_old)
        flags = {} if is_resumed else dict(nodes=story.nodes, replicas=story.replicas, kernels=story.kernels, port=0)
        flags |= {name: value for name, value in dict(dir=self.folder / "dev", restore=restore, sites=story.sites, app=has_apps and self.programs.app).items() if value}
        flags |= {"checkpoint-bytes": 30_000, "key-window-ms": story.key_window_ms, "run-threads": 2, "io-threads": 1, "archive-threads": 2}
        flags |= {"allow-outbound": self.witness} | ({"archive": self.store, "local-batches": 20} if story.archived else {})
        command = [self.program, "dev", "--allow-faults", *["--secure"] * story.secure, *(f"--{name}={value}" for name, value in flags.items())]
        with open(self.folder / "dev.log", "w") as log:
            self.dev = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        described = self.folder / "dev" / "cluster.json"
        self.record.wait("commands", "crank dev writes cluster.json", described.exists)
        description = json.loads(described.read_text())
        if story.secure:
            self.tls = ssl.create_default_context(cafile=description["ca_cert"])
            self.headers = {"Authorization": f"Bearer {description['token']}"}
            self.credentials = {"CRANK_TOKEN": description["token"], "CRANK_CA_CERT": description["ca_cert"]}
        self.nodes = {node["id"]: node for node in description["nodes"]}
        self.ids, self.kernels = sorted(self.nodes), range(story.kernels)
        self.network = network({id: node["peer"] for id, node in self.nodes.items()}, self.record)
        if has_apps:
            self.record.wait("commands", "a second app is deployed", lambda: self.crank("deploy", self.programs.crier)["exit"] == 0)

    def add_node(self, disk=None):
        """Starts a newcomer with the last founder's command. It has no clients of its own, and no proxies."""
        id, last = max(self.nodes) + 1, self.nodes[self.ids[-1]]
        own = {"--data-dir": str(disk or self.folder / f"newcomer-{id}"), "--http": free_address(), "--advertise": free_address()}
        command = [own.get(flag, word) for flag, word in zip([None, *last["command"]], last["command"])]
        self.nodes[id] = {"command": command, "data_dir": own["--data-dir"], "url": f"{'https' if self.tls else 'http'}://{own['--http']}"}
        self.set_machine(id)
        self.start(id)
        return id

    def move_behind_proxies(self):
        for id in self.ids:
            os.kill(self.nodes[id]["pid"], signal.SIGKILL)
        for id in self.ids:
            self._await_threads(self.nodes[id]["pid"], "ZX")
            self.set_machine(id)
        self.start(*self.ids)

    def command(self, id):
        """The proxies here take the place of those that `crank dev` puts between sites."""
        words = self.nodes[id]["command"]
        command = [word for flag, word in zip([None, *words], words) if "--via" not in (flag, word)]
        command += (["--via", self.network.detours_of(id)] if id in self.ids else [])
        return command + ["--request-timeout-ms", str(REQUEST_TIMEOUT_MS)]

    def start(self, *ids):
        for id in ids:
            machine = {"LD_PRELOAD": str(self.programs.machine), "PROMISES_MACHINE": str(self.folder / f"machine-{id}")}
            self.record.add("fault", what="start", node=id)
            with open(self.log(id), "a") as log:
                self.processes[id] = subprocess.Popen(self.command(id), stdout=log, stderr=log, env=self.environment | machine)

    def kill(self, *ids, how=signal.SIGKILL):
        for id in ids:
            self.note_whether_running(id)
            self.record.add("fault", what=how.name, node=id)
            self.processes[id].send_signal(how)
        for id in ids:
            self.record.wait("stays-up", f"node {id} ends on {how.name}", lambda: self.processes[id].poll() is not None)
            del self.processes[id]

    def note_whether_running(self, id):
        status = self.processes[id].poll()
        last_words = self.log(id).read_text(errors="replace")[-600:] if status is not None else None
        self.record.observe("stays-up", f"node {id} runs until it is stopped", {"exit": None}, {"exit": status, "log": last_words})

    def pause(self, *ids):
        for id in ids:
            self.record.add("fault", what="pause", node=id)
            self.paused.add(id)
            self.processes[id].send_signal(signal.SIGSTOP)
            self._await_threads(self.processes[id].pid, "TtZX")

    def resume(self, *ids):
        for id in ids:
            self.processes[id].send_signal(signal.SIGCONT)
            self.paused.discard(id)
            self.record.add("fault", what="resume", node=id)

    def set_machine(self, id, clock_offset_s=0, syncs_fail=False):
        """Gives machine.c its orders. The file is mapped, so it is never truncated."""
        with os.fdopen(os.open(self.folder / f"machine-{id}", os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            file.write(struct.pack("qq", clock_offset_s, syncs_fail))
        self.record.add("fault", what="machine", node=id, clock_offset_s=clock_offset_s, syncs_fail=syncs_fail)

    def disk(self, id):
        return Path(self.nodes[id]["data_dir"])

    def log(self, id):
        return self.folder / f"node-{id}.log"

    def urls(self):
        return ",".join(self.nodes[id]["url"] for id in self.ids)

    def recover(self, *flags):
        """Seals the cluster and accepts the report. It gives what the last command said."""
        said = self.crank("recover", *flags)
        return said if said["exit"] else self.crank("recover", *flags, "--accept", said["report"]["hash"])

    def crank(self, *arguments, program=None):
        """Runs a command, and gives its exit status with what it reported."""
        done = subprocess.run(
            [program or self.program, "--json", *map(str, arguments)],
            env=self.environment | self.credentials | {"CRANK_URL": self.urls(), "CRANK_TIMEOUT_MS": str(PATIENCE_S * 1000)},
            capture_output=True, text=True, timeout=5 * PATIENCE_S,
        )
        try:
            report = json.loads(done.stdout)
        except ValueError:
            report = done.stdout
        return {"exit": done.returncode, "report": report, "errors": done.stderr[-500:]}

    def stop(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        if self.dev:
            self.dev.terminate()
            self.dev.wait()

    @staticmethod
    def _await_threads(pid, states):
        deadline = time.monotonic() + PATIENCE_S
        while not _thread_states(pid) <= set(states):
            if time.monotonic() > deadline:
                raise Stuck(f"process {pid} ignores a signal")
            time.sleep(0.005)
