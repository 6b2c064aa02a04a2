"""After the faults: settle every doubt, and read the books and the feeds."""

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
    traffic.world.read_every_feed()


def _is_at_rest(stage):
    def positions():
        return {(kernel, each["batch"]) for node in stage.nodes for kernel, each in stage.client.replicas(node).items()}

    before = positions()
    stage.linger(0.7)
    return len(before) == len(stage.groups) and positions() == before
