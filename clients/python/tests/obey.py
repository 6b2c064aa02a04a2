"""Carries out the orders of `clients/cases.json`, which come as lines on standard input."""

import itertools
import json
import sys
import threading
from dataclasses import asdict
from typing import Any

from crankworks import Call, Client, Error, Read

PATIENCE_S = 180
OUTPUT = threading.Lock()


def request(order: dict[str, Any]) -> Any:
    kind: Any = Read if "view" in order else Call
    return kind(**{name: order[name] for name in kind.__dataclass_fields__ if name in order})


def carry_out(client: Client, order: dict[str, Any]) -> Any:
    match order["do"]:
        case "send":
            return client.send(request(order))
        case "submit":
            return client.submit(request(order))
        case "wait":
            return client.wait(order["request"])
        case "cancel":
            client.cancel(order["request"])
            return None
        case "look_up":
            return client.look_up(order["type"], order["id"], order["key"])
        case "batch":
            return client.batch(map(request, order["requests"]))
    after, topic, until = (order.get(name) for name in ("after", "topic", "until"))
    feed = client.feed(order["type"], order["id"], after=after, topic=topic, follow=bool(until))
    return list(itertools.takewhile(lambda event: event.topic != until, feed))


def report(end: Any) -> Any:
    if isinstance(end, Error):
        return {"outcome": end.outcome, "code": end.code, "compensated": end.problem.compensated}
    return asdict(end)


def obey(client: Client, order: dict[str, Any]) -> None:
    if "timeout_ms" in order:
        client = Client(timeout_s=order["timeout_ms"] / 1000)
    try:
        end = carry_out(client, order)
    except Error as error:
        end = error
    with OUTPUT:
        print(json.dumps([order["number"], end], default=report), flush=True)


if __name__ == "__main__":
    shared = Client(timeout_s=PATIENCE_S)
    for line in sys.stdin.buffer:
        threading.Thread(target=obey, args=[shared, json.loads(line)], daemon=True).start()
