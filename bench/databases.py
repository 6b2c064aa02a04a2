"""The clearing and SmallBank examples: alone, and in turn with Postgres on the same cores and disk.

Postgres has two synchronous standbys and waits for either, so both sides confirm once two of three copies are synced.
"""

import contextlib
import json
import os
import pwd
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from meter import RigError
from rig import Rig, flags, running, wait_for
from trading import CLUSTER, Workload

Settings = dict[str, Any]
SCRIPTS = Path(__file__).resolve().parent / "postgres"
STANDBYS = ("b", "c")
#: They only name the sockets.
PORTS = {"a": 5432, "b": 5433, "c": 5434}
CONFIGURATION = """
listen_addresses = ''
max_connections = 300
shared_buffers = 2GB
max_wal_size = 16GB
"""


def ours(rig: Rig, settings: Settings) -> Settings:
    """One run of `example-loads`, which checks the books, on a fresh cluster."""
    build, example = rig.build, settings["example"]
    options = flags(settings, "operations", "open", "seed", *settings["options"])
    with rig.cluster(settings, app=build.checkout / f"target/apps/{example}.wasm") as cluster:
        command = [build.crank.with_name("example-loads"), example, "--url", cluster.urls, *options]
        load = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    return (
        {"ok": True, **json.loads(load.stdout)}
        if load.returncode == 0
        else {"ok": False, "answered_per_s": 0}
    )


class Postgres:
    """A primary and its standbys, which listen only on sockets in their folder."""

    def __init__(self, folder: Path, cleanup: contextlib.ExitStack) -> None:
        self.programs, self.folder, self.cleanup = programs_of_postgres(), folder, cleanup
        # It refuses to run as root.
        self.user = pwd.getpwnam("nobody").pw_uid if os.geteuid() == 0 else None
        os.chown(folder, self.user or -1, -1)
        self.run("initdb", "--auth=trust", "--username=bench", "a")
        with open(folder / "a/postgresql.conf", "a") as file:
            file.write(CONFIGURATION)
        self.start("a", f"--synchronous_standby_names=ANY 1 ({','.join(STANDBYS)})")
        for name in STANDBYS:
            self.run(
                "pg_basebackup",
                "-R",
                "--checkpoint=fast",
                "-D",
                name,
                "-d",
                f"application_name={name}",
            )
            self.start(name)

    def start(self, name: str, *options: str) -> None:
        port = ["-p", str(PORTS[name])]
        command = [self.programs / "postgres", "-D", name, "-k", self.folder, *port, *options]
        server = running(command, user=self.user, cwd=self.folder, stderr=subprocess.DEVNULL)
        # Its workers leave its process group, and end when it does.
        self.cleanup.enter_context(server)
        probe = [str(self.programs / "pg_isready"), "-q", "-h", str(self.folder), *port]
        wait_for("Postgres to start", lambda: subprocess.run(probe, check=False).returncode == 0)

    def run(self, program: str, *arguments: object, script: str = "") -> str:
        place = {"PGHOST": str(self.folder), "PGUSER": "bench", "PGDATABASE": "postgres"}
        command = [str(self.programs / program), *map(str, arguments)]
        done = subprocess.run(
            command,
            input=script,
            user=self.user,
            cwd=self.folder,
            env=place,
            capture_output=True,
            text=True,
        )
        if done.returncode:
            raise RigError(f"{program} has failed: {done.stderr}")
        return done.stdout


def programs_of_postgres() -> Path:
    def find() -> list[Path]:
        return sorted(Path("/usr/lib/postgresql").glob("*/bin/pgbench"))

    if not find() and os.geteuid() == 0 and shutil.which("apt-get"):
        for words in (["update"], ["install", "--yes", "postgresql"]):
            subprocess.run(["apt-get", *words], stdout=sys.stderr, check=True)
    if not find():
        raise RigError("this needs Debian's package `postgresql`")
    return find()[-1].parent


@contextlib.contextmanager
def postgres(rig: Rig) -> Iterator[Postgres]:
    # The path of a socket must be short, and its owner must be able to reach it.
    with (
        tempfile.TemporaryDirectory(prefix="pg-", dir=rig.folder) as folder,
        contextlib.ExitStack() as cleanup,
    ):
        yield Postgres(Path(folder), cleanup)


def theirs(rig: Rig, settings: Settings, clients: int) -> Settings:
    example = settings["example"]
    with postgres(rig) as database:
        database.run(
            "psql", "-v", "ON_ERROR_STOP=1", script=(SCRIPTS / f"{example}.sql").read_text()
        )
        load = [
            "-n",
            "-M",
            "prepared",
            "-c",
            clients,
            "-j",
            8,
            "-T",
            settings["seconds"],
            "-f",
            "-",
        ]
        hot = ["-D", f"hot={settings.get('hot_percent', 0)}"]
        report = database.run(
            "pgbench", *load, *hot, script=(SCRIPTS / f"{example}.pgbench").read_text()
        )
    return {
        "ok": True,
        "clients": clients,
        "answered_per_s": float(re.findall(r"tps = ([\d.]+)", report)[0]),
    }


def in_turn(rig: Rig, settings: Settings) -> Settings:
    runs: dict[str, list[Settings]] = {"ours": [], "postgres": []}
    for _ in range(settings["runs"]):
        runs["ours"].append(ours(rig, settings))
        # Under contention it does better with fewer clients, so it is given its best.
        tries = [
            theirs(rig, settings, clients) for clients in settings["clients"] or [settings["open"]]
        ]
        runs["postgres"].append(max(tries, key=lambda run: run["answered_per_s"]))
    rates = {
        f"{side}_per_s": [round(run["answered_per_s"]) for run in all] for side, all in runs.items()
    }
    own, other = map(statistics.median, rates.values())
    return {
        "ok": all(run["ok"] for run in runs["ours"]),
        "ratio": round(own / other, 2),
        **rates,
        "runs": runs,
    }


BOTH = CLUSTER | {"kernels": 8, "open": 200, "runs": 3, "seconds": 10, "clients": None}
CLEARING = BOTH | {"example": "clearing", "options": [], "operations": 50_000, "clients": [4, 16]}
SMALLBANK = BOTH | {
    "example": "smallbank",
    "options": ["hot_percent"],
    "operations": 300_000,
    "hot_percent": 0,
}
FIGURES = ["answered_per_s", "p50_ms", "p99_ms", "netting_ms"]

WORKLOADS = {}
for name, about, given in (
    ("clearing", "the clearing example, with Zipf over 200 firms", CLEARING),
    ("smallbank", "SmallBank, with 100,000 customers", SMALLBANK),
):
    WORKLOADS[name] = Workload(about, ours, given, FIGURES)
    WORKLOADS[f"versus-{name}"] = Workload(
        "that and Postgres in turn", in_turn, given, ["ours_per_s", "postgres_per_s", "ratio"]
    )
WORKLOADS["netting"] = Workload(
    "100,000 trades over 2,000 firms in one transaction, beside trading",
    ours,
    CLEARING
    | {
        "options": ["firms", "netted"],
        "firms": 2_000,
        "netted": 100_000,
        "operations": 10_000,
        "open": 64,
    },
    FIGURES,
)
