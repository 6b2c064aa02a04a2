"""A token that was revoked while the disks were full works again after a restart.

The revocation gets 200, and every node answers the token with 401. The nodes are stopped, their disks are enlarged, and they are
started one after another. The first honours the token for as long as it is alone, and all do until the control kernel serves.
Control: the same with room on the disks. Each disk is a tmpfs, so this needs a mount namespace of its own.
"""

import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lib import BIN, Cluster

NODES, ROOMY = (1, 2, 3), 600 << 20


def run(*words: str) -> str:
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()


class Secure(Cluster):
    def __init__(self, name: str, base: int) -> None:
        super().__init__(f"target/bugs/{name}", base=base)
        self.keys = f"{self.dir}/keys"
        run(BIN, "authority", "new", self.keys)
        self.extra = [
            "--join-secret",
            f"{self.keys}/join.secret",
            "--auto-init",
            "--run-threads",
            "2",
        ]
        self.tls = ssl.create_default_context(cafile=f"{self.keys}/ca.pem")
        self.admin = self.token("admin", "--role", "admin")
        for node in NODES:
            os.makedirs(f"{self.dir}/n{node}")
            run("mount", "-t", "tmpfs", "-o", f"size={ROOMY}", "none", f"{self.dir}/n{node}")

    def token(self, *terms: str) -> str:
        return run(BIN, "token", "new", "--authority", self.keys, "--principal", *terms)

    def req(
        self,
        method: str,
        path: str,
        body: Any = None,
        n: int = 1,
        timeout: float = 15,
        token: str = "",
    ) -> tuple[int, str]:
        try:
            connection = http.client.HTTPSConnection(
                "127.0.0.1", self.port(n), timeout=timeout, context=self.tls
            )
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {token or self.admin}"},
            )
            answer = connection.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def resize(self, is_full: bool) -> None:
        for node in NODES:
            disk = os.statvfs(f"{self.dir}/n{node}")
            size = (disk.f_blocks - disk.f_bfree) * disk.f_frsize if is_full else ROOMY
            run("mount", "-o", f"remount,size={size}", f"{self.dir}/n{node}")


def trial(is_full: bool) -> dict[str, int]:
    """Gives how many requests with the revoked token got 200 after the restart."""
    cluster = Secure(f"revived-{is_full}", 18100 + 100 * is_full)
    cluster.start()
    assert cluster.ready()
    cluster.deploy()
    token, opening = cluster.token("exchange", "--scope", "*/*/*"), {"cash": 1000, "holdings": {}}
    assert cluster.req("POST", "/v1/actors/firm/ada/open", opening, token=token)[0] == 200
    time.sleep(2)
    cluster.resize(is_full)
    time.sleep(1.5)
    assert cluster.req("POST", "/v1/revocations", {"principal": "exchange"})[0] == 200
    time.sleep(3)
    assert all(cluster.req("GET", "/v1/token", n=node, token=token)[0] == 401 for node in NODES)
    cluster.stop(sig=signal.SIGKILL)
    cluster.resize(False)

    def insist(job: tuple[str, int, float]) -> tuple[str, int]:
        (kind, node, seconds), began, passed = job, time.time(), 0
        while time.time() < began + seconds:
            ask = {
                "own token": ("GET", "/v1/token"),
                "read": ("GET", "/v1/actors/firm/ada/balance"),
                "call": ("POST", f"/v1/actors/firm/f{time.time_ns()}/open", opening),
            }[kind]
            passed += cluster.req(*ask, n=node, token=token)[0] == 200
            time.sleep(0.03)
        return kind, passed

    cluster.start(1)
    seen = {"own token, at the first node alone": insist(("own token", 1, 8))[1]}
    cluster.start(2, 3)
    with ThreadPoolExecutor(9) as pool:
        for kind, passed in pool.map(
            insist, [(kind, node, 7) for kind in ("own token", "read", "call") for node in NODES]
        ):
            seen[kind] = seen.get(kind, 0) + passed
    assert cluster.ready()
    print(
        "full disks:" if is_full else "control:",
        seen,
        "in the end:",
        cluster.req("GET", "/v1/token", token=token)[0],
        flush=True,
    )
    cluster.stop()
    return seen


def main() -> int:
    with ThreadPoolExecutor(2) as pool:
        control, full = pool.map(trial, (False, True))
    assert not any(control.values()), control
    print(
        f"BUG: a revoked token got 200 after the restart: {full}"
        if any(full.values())
        else "OK: the token stays revoked"
    )
    return int(any(full.values()))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("SET-UP FAILED:", repr(error))
        sys.exit(2)
