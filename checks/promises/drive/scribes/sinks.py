"""Two sinks copy the scribes' events to one table. One is left alone, and one is killed."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from ..cluster import free_address
from ..lockers.desk import Desk

#: Postgres refuses to run as root.
NOBODY = 65534
ROWS = "select json_agg(json_build_object('cursor', cursor, 'word', data) order by number) from "


def _program(name: str) -> str:
    """Debian keeps the server's programs off the path."""
    return shutil.which(name) or str(max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}")))


class Database:
    def __init__(self) -> None:
        self._folder, self._user = tempfile.mkdtemp(), NOBODY if os.geteuid() == 0 else None
        self._address = free_address()
        self.url = f"postgres://crank@{self._address}/postgres?sslmode=disable"
        if self._user:
            os.chown(self._folder, self._user, -1)
        made = self._spawn("initdb", "-D data -U crank -A trust -E UTF8 --no-sync --no-locale")
        assert made.wait() == 0, "initdb has failed"
        self.start()

    def _spawn(self, name: str, arguments: str) -> subprocess.Popen[bytes]:
        command, quiet = [_program(name), *arguments.split()], subprocess.DEVNULL
        return subprocess.Popen(
            command, cwd=self._folder, user=self._user, stdout=quiet, stderr=quiet
        )

    def start(self) -> None:
        """It confirms commits before it writes them, so a crash takes some back."""
        host, port = self._address.split(":")
        flags = f"-D data -k . -h {host} -p {port} -c synchronous_commit=off"
        self._server = self._spawn("postgres", flags)

    def crash(self) -> None:
        self._server.send_signal(signal.SIGQUIT)
        self._server.wait()

    def ask(self, query: str) -> Any:
        """The query's one value, which is JSON, or `None` if it fails."""
        done = subprocess.run(["psql", self.url, "-XAtc", query], capture_output=True, text=True)
        return json.loads(done.stdout.strip() or "null")

    def remove(self) -> None:
        self.crash()
        shutil.rmtree(self._folder)


class Sinks:
    def __init__(self, desk: Desk) -> None:
        self._desk, self._database = desk, Database()
        self._steady: subprocess.Popen[bytes] | None = None
        self._arguments = ["sink", "*/*", "--app", "scribe", "--table", "words"]
        self._arguments += ["--to", self._database.url]

    def _spawn(self, name: str) -> subprocess.Popen[bytes]:
        cluster = self._desk.cluster
        command = [cluster.program, *self._arguments, "--url", cluster.urls()]
        with open(cluster.folder / f"{name}-sink.log", "a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log, env=cluster.environment)

    def start(self) -> None:
        """There must be an event already."""
        wait, ask = self._desk.record.wait, self._database.ask
        wait("sinks", "the database starts", lambda: ask("select 1"))
        self._steady = self._spawn("steady")
        wait("sinks", "a sink copies an event", lambda: ask(ROWS + "words"))

    def disturb(self) -> None:
        second = self._spawn("killed")
        try:
            time.sleep(self._desk.chance.uniform(0.2, 3))
            if self._desk.chance.random() < 0.3:
                self._database.crash()
                self._database.start()
        finally:
            second.kill()
            second.wait()

    def close(self) -> None:
        """Records the table beside the feed, as a new reader gets that."""
        desk, ask = self._desk, self._database.ask
        assert self._steady
        exit = {"exit": self._steady.poll()}
        desk.record.observe("sinks", "a sink waits through every failure", {"exit": None}, exit)
        desk.order("sinks", *self._arguments, "--once")

        def whole_feed() -> str:
            seen = desk.ask("GET", "/v1/feeds/*/*?app=scribe&after=0&follow=false")
            text: str = seen["body"].get("text", "")
            return text if ": end" in text.splitlines() else ""

        lines = desk.record.wait("sinks", "the feed ends", whole_feed).splitlines()
        feed = [json.loads(line[5:]) for line in lines if line.startswith("data:")]
        rows, retracted = (ask(ROWS + table) or [] for table in ("words", "words_retracted"))
        desk.record.add("table", rows=rows, retracted=retracted, feed=feed)

    def stop(self) -> None:
        if self._steady:
            self._steady.kill()
            self._steady.wait()
        self._database.remove()
