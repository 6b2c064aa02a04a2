#!/usr/bin/env python3
"""A Rust feed whose `next` is one arm of a `select!` never leaves a frozen node (N102, N97).

`Events::next` says that its future may be dropped, but each drop begins the 25 s of allowed silence anew.
Readers whose other arm ticks every 5 s get no event and no error. Control: readers whose other arm never ticks.
"""

import signal, subprocess, time
from pathlib import Path

from _stage import cluster, driver, judge


def story() -> str | None:
    c = cluster()
    for path, argument in [
        ("firm/a", {"cash": 1000}),
        ("firm/b", {"cash": 0, "holdings": {"X": 50}}),
        ("contract/c", {"buyer": "a", "seller": "b", "symbol": "X"}),
    ]:
        assert c.req("POST", f"/v1/actors/{path}/open", argument)[0] == 200
    urls = ",".join(map(c.url, (1, 2, 3)))
    outputs = {
        (tick, n): Path(f"target/bugs/reader-{tick}-{n}") for tick in (5, 1000) for n in range(12)
    }
    readers = [
        subprocess.Popen([driver(), urls, "feed", str(tick)], stdout=file.open("w"))
        for (tick, _), file in outputs.items()
    ]

    def settle() -> None:
        for _ in range(5):
            if c.req("POST", "/v1/actors/contract/c/settle", {"qty": 1, "price": 1}, n=2)[0] == 200:
                return
        raise AssertionError("no trade")

    def counts(wanted: int) -> list[int]:
        return [
            len(file.read_text().splitlines())
            for (tick, _), file in outputs.items()
            if tick == wanted
        ]

    try:
        time.sleep(2)
        settle()
        time.sleep(3)
        assert counts(5) == counts(1000) == [1] * 12, (counts(5), counts(1000))
        c.p[1].send_signal(signal.SIGSTOP)
        time.sleep(3)
        settle()
        time.sleep(42)
    finally:
        for reader in readers:
            reader.kill()
    print("events and errors with no tick:", counts(1000), "with a tick:", counts(5))
    assert min(counts(1000)) >= 2
    stuck = counts(5).count(1)
    return (
        f"{stuck} of 12 readers have no event and no error 45 s after one node of three froze"
        if stuck
        else None
    )


judge(story)
