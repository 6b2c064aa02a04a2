#!/usr/bin/env python3
"""With `--request-timeout-ms 20000`, the Rust client with no timeout gives up a saved call of 40 s on a healthy cluster (N95, N96).

It drops its stream after 12 s, before the node says that the call still runs. Controls: the default limit, and the Python client.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from _stage import cluster, driver, judge, rust

sys.path.insert(0, "clients/python/src")
import crankworks


def python(url: str) -> dict[str, object]:
    try:
        return {"ok": crankworks.Client([url]).call("drill", "python", "nap", {"ms": 40000}).result}
    except crankworks.Error as error:
        return {"error": str(error), "request": error.request}


def story() -> str | None:
    driver()
    clusters = [cluster(1), cluster(1, base=9000, extra=["--request-timeout-ms", "20000"])]
    with ThreadPoolExecutor(8) as pool:
        begun = [
            [
                pool.submit(rust, c.url(), "nap", "patient", 40000),
                pool.submit(rust, c.url(), "nap", "limited", 40000, 25),
                pool.submit(python, c.url()),
            ]
            for c in clusters
        ]
    control, tried = [[it.result() for it in row] for row in begun]
    print("default limit:", *control, "limit of 20 s:", *tried, sep="\n")
    assert "ok" in control[0] and control[1]["request"] and "ok" in control[2]
    is_well = "ok" in tried[0] and tried[1]["request"] and "ok" in tried[2]
    return None if is_well else f"a running call is given up, and not named: {tried[0]}"


judge(story)
