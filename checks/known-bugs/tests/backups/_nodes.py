"""Clusters of either release, open or secure, and the operator's commands. Everything lies in target/bugs."""

import http.client
import itertools
import json
import os
import shutil
import ssl
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from lib import APP, BIN, Cluster

NEW = os.path.abspath(BIN)
OLD = os.path.abspath("target/release/crank-format-5")
OLD_APP = "target/apps/format-5/tidewater.wasm"
clusters: list["Nodes"] = []
children: list[subprocess.Popen[str]] = []


def end(code: int, words: str) -> NoReturn:
    for child in children:
        child.kill()
    for cluster in clusters:
        cluster.stop()
    print(("OK:", "BUG:", "SET-UP FAILED:")[code], " ".join(words.split()), flush=True)
    os._exit(code)


sys.excepthook = lambda *e: (traceback.print_exception(*e), end(2, repr(e[1])))


def until(test: Callable[[], Any], limit: float) -> Any:
    stop = time.time() + limit
    while not (seen := test()) and time.time() < stop:
        time.sleep(0.2)
    return seen


def place(name: str) -> str:
    return os.path.abspath(f"target/bugs/{name}")


def spawn(*words: object) -> subprocess.Popen[str]:
    command = list(map(str, words))
    children.append(
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    )
    return children[-1]


def finish(child: subprocess.Popen[str], timeout: float = 150) -> tuple[int, str]:
    """Its status and its words. One that outlasts the timeout is killed."""
    try:
        said = child.communicate(timeout=timeout)[0]
    except subprocess.TimeoutExpired:
        child.kill()
        said = child.communicate()[0]
    return child.returncode, said.strip()


def run(*words: object, timeout: float = 150) -> tuple[int, str]:
    return finish(spawn(*words), timeout)


def passes(*words: object) -> str:
    code, said = run(*words)
    assert code == 0, (words, said)
    return said


class Nodes(Cluster):
    """`keys` is an authority's folder, for a secure cluster. `{n}` in a flag is the node's number."""

    def __init__(
        self, name: str, program: str = NEW, base: int = 18100, keys: str = "", **options: Any
    ) -> None:
        super().__init__(place(name), base=base, **options)
        self.program, self.keys = program, keys
        self.admin = self.token("admin") if keys else ""
        clusters.append(self)

    def token(self, principal: str) -> str:
        words = [
            "token",
            "new",
            "--authority",
            self.keys,
            "--principal",
            principal,
            "--role",
            "admin",
        ]
        return subprocess.run(
            [self.program, *words], capture_output=True, text=True, check=True
        ).stdout.strip()

    def url(self, n: int = 1) -> str:
        return f"http{'s' * bool(self.keys)}://127.0.0.1:{self.port(n)}"

    def secret(self) -> list[str]:
        return ["--join-secret", f"{self.keys}/join.secret"] if self.keys else []

    def credentials(self) -> list[str]:
        return ["--token", self.admin, "--ca-cert", f"{self.keys}/ca.pem"] if self.keys else []

    def start(self, *nodes: int) -> "Nodes":
        seeds = ",".join(f"127.0.0.1:{self.base + 10 + n}" for n in range(1, self.n + 1))
        for n in nodes or range(1, self.n + 1):
            words = [
                self.program,
                "node",
                "--seeds",
                seeds,
                "--kernels",
                str(self.k),
                "--data-dir",
                f"{self.dir}/n{n}",
            ]
            words += [
                "--http",
                f"127.0.0.1:{self.port(n)}",
                "--advertise",
                f"127.0.0.1:{self.base + 10 + n}",
            ]
            words += [*self.secret(), *(it.format(n=n) for it in self.extra)]
            with open(f"{self.dir}/n{n}.log", "a") as log:
                env = {**os.environ, "CRANK_AUTO_INIT": "true", **(self.env or {})}
                self.p[n] = subprocess.Popen(words, stderr=log, stdout=log, env=env)
        return self

    def req(
        self,
        method: str,
        path: str,
        body: Any = None,
        n: int = 0,
        headers: dict[str, str] | None = None,
        timeout: float = 15,
        token: str = "",
    ) -> tuple[int, Any]:
        port, headers = self.port(n or min(self.p, default=1)), dict(headers or {})
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        if self.keys:
            context = ssl.create_default_context(cafile=f"{self.keys}/ca.pem")
            link = http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=context)
            headers["Authorization"] = f"Bearer {token or self.admin}"
        try:
            link.request(method, path, body, headers)
            response = link.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            link.close()
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, text

    def serves(self, limit: float = 60) -> bool:
        """Whether all of its nodes become ready. It gives up as soon as one has exited."""

        def has_exited() -> bool:
            return any(it.poll() is not None for it in self.p.values())

        return until(lambda: "exited" if has_exited() else self.ready(0.3), limit) is True

    def up(self, *apps: str) -> "Nodes":
        assert self.start().serves(), self.log()
        for app in apps:
            self.deploy(app)
        return self

    def log(self, n: int = 1, lines: int = 6) -> str:
        with open(f"{self.dir}/n{n}.log") as log:
            return "".join(log.readlines()[-lines:]).strip()

    def crank(self, *words: object, timeout: float = 120) -> tuple[int, str]:
        return run(
            self.program,
            *words,
            "--url",
            self.url(min(self.p)),
            *self.credentials(),
            timeout=timeout,
        )

    def do(self, *words: object) -> str:
        code, said = self.crank(*words)
        assert code == 0, (words, said)
        return said

    def call(self, path: str, argument: Any = None, key: str = "", **more: Any) -> tuple[int, Any]:
        headers = {"Idempotency-Key": key} if key else {}
        return self.req("POST", f"/v1/actors/{path}", json.dumps(argument), headers=headers, **more)

    def must(self, path: str, argument: Any = None, **more: Any) -> Any:
        status, answer = self.call(path, argument, **more)
        assert status == 200, (path, status, answer)
        return answer

    def open_firm(self, firm: str, cash: int = 100) -> Any:
        return self.must(f"firm/{firm}/open", {"cash": cash, "holdings": {"A": cash}}, key="open")

    def has_firm(self, firm: str) -> bool:
        status, answer = self.req("GET", f"/v1/actors/firm/{firm}/cash")
        assert status in (200, 404, 422), answer
        return status == 200

    def on(self, kind: str, kernel: int, stem: str) -> str:
        """An id of an actor on that kernel."""
        ids = (f"{stem}-{i}" for i in itertools.count())
        return next(
            it for it in ids if self.req("GET", f"/v1/route/{kind}/{it}")[1]["kernel"] == kernel
        )

    def successor(self, name: str, extra: Sequence[str] = ()) -> "Nodes":
        new = Nodes(name, base=self.base, keys=self.keys, nodes=self.n, kernels=self.k, extra=extra)
        new.admin = self.admin
        return new

    def node_step(
        self, new: "Nodes", exchange: str, n: int, is_lost: bool = False
    ) -> subprocess.Popen[str]:
        folders = (
            ["--lost", n, "--host", "127.0.0.1"]
            if is_lost
            else [f"{self.dir}/n{n}", f"{new.dir}/n{n}"]
        )
        return spawn(NEW, "upgrade", "node", "--exchange", exchange, *folders, *self.secret())

    def cluster_step(self, exchange: str, *flags: object) -> subprocess.Popen[str]:
        return spawn(
            NEW,
            "upgrade",
            "cluster",
            "--exchange",
            exchange,
            "--app",
            APP,
            *flags,
            *self.credentials(),
        )

    def upgrade(
        self, new: "Nodes", exchange: str, *flags: object, lost: Sequence[int] = ()
    ) -> list[tuple[int, str]]:
        """The manual's procedure for separate machines. Gives how the cluster's step ended, and each node's."""
        steps = [self.node_step(new, exchange, n, n in lost) for n in range(1, self.n + 1)]
        return [finish(self.cluster_step(exchange, *flags)), *(finish(it, 30) for it in steps)]

    def wipe(self, *nodes: int) -> None:
        self.stop(*nodes)
        for n in nodes:
            shutil.rmtree(f"{self.dir}/n{n}")
