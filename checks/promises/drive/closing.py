"""After the faults: settle every doubt, read the books, and audit the history."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from .client import PASSING, poll, read
from .market import id_of


def _each(work, items):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(work, items))


def _distinct(operations):
    return list({each["key"]: each for each in operations}.values())


def close_books(stage):
    traffic, client = stage.traffic, stage.client
    # Polled rather than sent again, which would cover up the loss of one.
    _each(lambda saved: client.finish(poll(saved), PASSING + (202,)), traffic.saved)
    _each(client.finish, _distinct(traffic.doubtful))
    traffic.answered += traffic.doubtful
    traffic.saved.clear()
    traffic.doubtful.clear()
    # A flood answers when its notices are sent, not when they arrive.
    for sink in traffic.sinks:
        due = sum(each["args"]["count"] for each in _distinct(traffic.answered) if each["name"] == "flood" and each["args"]["firm"] == id_of(sink))
        stage.wait("recovers", f"{sink} gets its {due} notices", lambda: client.finish(read(sink))["body"]["result"]["notices"] >= due)
    stage.wait("at-rest", "every replica reaches the same batch, and stays there", lambda: _is_at_rest(stage))
    _each(lambda actor: client.finish(read(actor) | {"closing": True}), traffic.market.actors)
    answered = _distinct(traffic.answered)
    _each(client.finish, stage.chance.sample(answered, min(400, len(answered))))
    _each(lambda actor: client.finish(read(actor) | {"closing": True}), traffic.market.actors)


def _is_at_rest(stage):
    def positions():
        return {(kernel, each["batch"]) for node in stage.nodes for kernel, each in stage.client.replicas(node).items()}

    before = positions()
    stage.linger(0.7)
    return len(before) == len(stage.groups) and positions() == before


def audit(stage):
    cluster, record = stage.cluster, stage.record
    for kernel, group in stage.groups.items():
        last = stage.traffic.batch_seen[kernel]
        for batch in {1, last, *stage.chance.sample(range(1, last), min(25, last - 1))}:
            for node in group:
                stage.wait("own-hashes", f"node {node} has batch {batch} of kernel {kernel}", lambda: stage.traffic.ask_hash(node, kernel, batch))
        beyond = stage.client.exchange(group[0], "GET", f"/v1/node/kernels/{kernel}/batches/{last + 10**6}")
        record.observe("own-hashes", "a batch that is not reached", {"status": 404}, beyond)

    export = cluster.folder / "export"
    record.observe("replay", "crank history export", {"exit": 0}, cluster.crank("history", "export", export))
    for flags in (["--from-start"], []):
        record.add("replay", until=None, **cluster.crank("replay", export, *flags))
    for kernel in stage.chance.sample(list(stage.groups), 2):
        until = stage.chance.randint(1, stage.traffic.batch_seen[kernel])
        stage.wait("own-hashes", f"batch {until} is known", lambda: stage.traffic.ask_hash(stage.groups[kernel][0], kernel, until))
        record.add("replay", until=until, **cluster.crank("replay", export, "--kernel", kernel, "--until", until))

    segment = stage.chance.choice(sorted(export.glob("kernels/0/history/*")))
    data = bytearray(segment.read_bytes())
    data[stage.chance.randrange(len(data))] ^= 1
    segment.write_bytes(data)
    record.observe("replay", "one flipped bit fails a replay", {"exit": 1, "report": {"ok": False}}, cluster.crank("replay", export, "--kernel", 0))
    shutil.rmtree(export)
