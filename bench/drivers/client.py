"""Settles trades with the Python client whose source is named first."""

import importlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from timing import ORDERS, TRADE, Run

sys.path.insert(0, sys.argv[1])
crankworks = importlib.import_module("crankworks")
client, run = crankworks.Client(ORDERS["urls"]), Run()


def calls(_: int) -> None:
    while run.goes_on():
        sent = time.monotonic()
        run.note(sent, [client.call("contract", run.contract(), "settle", TRADE).result])


def batches() -> None:
    while run.goes_on():
        sent, count = time.monotonic(), ORDERS["in_flight"]
        batch = [crankworks.Call("contract", run.contract(), "settle", TRADE) for _ in range(count)]
        run.note(sent, [getattr(end, "result", end) for end in client.batch(batch)])


if ORDERS["way"] == "batches":
    batches()
else:
    with ThreadPoolExecutor(ORDERS["in_flight"]) as threads:
        list(threads.map(calls, range(ORDERS["in_flight"])))
run.report()
