"""A deploy or rollback that is repeated under its key, after a later one, gets 504 `unknown` for ever.

The manual says to send a command again with the same key after a 504, and that it takes effect once or gets 409 `overtaken`.
Here the repeat says "the module may be active on only some kernels; send it again" in a healthy cluster, however often it is sent.
Control: the same repeat before the later deploy gets 200.
"""

import sys
import time
from pathlib import Path

from lib import Cluster

FIRST, NEXT = (
    Path(f"target/apps/{name}.wasm").read_bytes() for name in ("tidewater", "tidewater-next")
)


def main() -> int:
    cluster = Cluster("target/bugs/overtaken-deploy", kernels=2, base=18100)
    cluster.start()
    assert cluster.ready()

    def send(path: str, body: bytes | dict, key: str, node: int = 1) -> tuple[int, dict]:
        return cluster.req("POST", path, body, n=node, headers={"Idempotency-Key": key}, timeout=60)

    cluster.deploy()
    status, first = send("/v1/apps", FIRST, "one")
    assert status == 200, first
    assert any(send("/v1/apps", NEXT, "two")[0] == 200 for _ in range(3))
    control = send("/v1/apps", NEXT, "two")
    print("control, repeated before any later command:", control)
    assert control[0] == 200
    assert send("/v1/apps/tidewater/rollback", {"module": first["module"]}, "three")[0] == 200
    repeats = []
    for attempt in range(9):
        repeats.append(send("/v1/apps", NEXT, "two", 1 + attempt % 3))
        time.sleep(1)
    print("repeated after the rollback:", [status for status, _ in repeats], repeats[-1][1])
    if all(status == 504 for status, _ in repeats):
        print(
            "BUG: 9 of 9 repeats of a deploy that has ended get 504 and are told to send it again"
        )
        return 1
    print("OK: the repeat has a final answer")
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("SET-UP FAILED:", repr(error))
        sys.exit(2)
