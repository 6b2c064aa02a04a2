"""The manual's example of settlement instructions, as it stands in examples/instructions."""

from kit import *
from concurrent.futures import ThreadPoolExecutor


def module():
    made = subprocess.run(
        [os.path.abspath(BIN), "build"], cwd="examples/instructions", capture_output=True, text=True
    )
    assert made.returncode == 0, made.stderr[-2000:]
    return "target/apps/instructions.wasm"


def agree(c, id, buyer, seller, seconds, batch=None, cash=100):
    terms = {
        "trade": {"buyer": buyer, "seller": seller, "symbol": "ACME", "shares": 1, "cash": cash},
        "seconds": seconds,
        "batch": batch,
    }
    r = c.call(
        f"instruction/{id}/submit",
        terms,
        headers={"Prefer": "respond-async", "Idempotency-Key": id},
    )
    assert r[0] == 202, r
    assert until(lambda: status(c, id) != "unsubmitted", 10)
    for firm in buyer, seller:
        c.must(f"firm/{firm}/affirm", id)
    return r[1]["request"]


def status(c, id):
    return c.read(f"instruction/{id}/status")


def each(work, items):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(work, items))
