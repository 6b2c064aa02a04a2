"""A call that did not ask for a 202 gets one long before its time limit, against D1.

It takes a SIGTERM to the node while a saved call runs for over a second and a half more. The call is
saved, and nothing is lost. `dismiss_clients` in crates/server/src/server.rs ends all open calls
after `FAREWELL_LIMIT`, whatever their own limits.
"""

import signal
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster

LIMIT_S = 10


def nap(cluster: Cluster, key: str) -> tuple[int, float]:
    start = time.monotonic()
    path, headers = f"/v1/actors/drill/{key}/nap", {"Idempotency-Key": key}
    status, _ = cluster.req("POST", path, {"ms": 3_600_000}, headers=headers, timeout=60)
    return status, time.monotonic() - start


def main() -> int:
    cluster = Cluster("target/bugs/early-202-at-a-clean-stop")
    cluster.start()
    assert cluster.ready()
    cluster.deploy()
    status, seconds = nap(cluster, "calm")
    print(f"with no stop: {status} after {seconds:.1f} s")
    assert status == 202 and seconds > LIMIT_S - 0.1
    with ThreadPoolExecutor() as pool:
        call = pool.submit(nap, cluster, "stopped")
        time.sleep(2)
        cluster.stop(1, sig=signal.SIGTERM)
    status, seconds = call.result()
    is_early = status == 202 and seconds < LIMIT_S - 0.1
    print(f"{'BUG: ' * is_early}at a clean stop: {status} after {seconds:.1f} s of {LIMIT_S}")
    return int(is_early)


if __name__ == "__main__":
    try:
        verdict = main()
    except (Exception, SystemExit):
        traceback.print_exc()
        verdict = 2
    sys.exit(verdict)
