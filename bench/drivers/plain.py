"""Settles trades over bare sockets, spread evenly over the nodes: a request each, or a line each.

It stands for any language's HTTP library, and does as little as it can so that the nodes are the limit.
"""

import asyncio
import json
import os
import time
from typing import Any

from timing import ORDERS, TRADE, Run

BODY = json.dumps(TRADE)
ADDRESSES = [url.removeprefix("http://") for url in ORDERS["urls"].split(",")]
#: A trade that meets one of these is sent again under its key.
PASSING = (202, 429, 503, 504)
PAUSE_S = 0.2
run = Run()


async def connect(address: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    host, port = address.split(":")
    return await asyncio.open_connection(host, int(port))


async def requests(address: str) -> None:
    reader, writer = await connect(address)
    while run.goes_on():
        sent = time.monotonic()
        request = (
            f"POST /v1/actors/contract/{run.contract()}/settle HTTP/1.1\r\nhost: {address}\r\n"
            f"idempotency-key: {os.urandom(16).hex()}\r\ncontent-length: {len(BODY)}\r\n\r\n{BODY}"
        )
        while True:
            writer.write(request.encode())
            answer = json.loads((await reader.readuntil(b"}\n")).partition(b"\r\n\r\n")[2])
            if answer.get("status", 200 if "result" in answer else 202) not in PASSING:
                break
            await asyncio.sleep(PAUSE_S)
        run.note(sent, [answer.get("result", answer)])


async def lines(address: str) -> None:
    reader, writer = await connect(address)
    head = f"POST /v1/batch HTTP/1.1\r\nhost: {address}\r\ntransfer-encoding: chunked\r\n\r\n"
    writer.write(head.encode())
    await reader.readuntil(b"\r\n\r\n")
    waiting: dict[int, tuple[float, str]] = {}
    due = [fresh_line() for _ in range(ORDERS["in_flight"] // len(ADDRESSES))]
    count = 0
    while due or waiting:
        if due:
            chunk = "".join(line for _, line in due)
            writer.write(f"{len(chunk):x}\r\n{chunk}\r\n".encode())
            waiting.update(enumerate(due, count))
            count, due = count + len(due), []
        for answer in await read_chunk(reader):
            sent, line = waiting.pop(answer["index"])
            if answer["status"] in PASSING:
                due.append((sent, line))
                continue
            run.note(sent, [answer.get("result", answer)])
            if run.goes_on():
                due.append(fresh_line())


def fresh_line() -> tuple[float, str]:
    actor = f'"type":"contract","id":"{run.contract()}"'
    line = f'{{{actor},"method":"settle","args":{BODY},"key":"{os.urandom(16).hex()}"}}\n'
    return time.monotonic(), line


async def read_chunk(reader: asyncio.StreamReader) -> list[dict[str, Any]]:
    """A node ends each chunk with a whole line."""
    chunk = await reader.readexactly(int(await reader.readline(), 16) + 2)
    return [json.loads(line) for line in chunk.rstrip().split(b"\n")]


async def main() -> None:
    if ORDERS["way"] == "lines":
        await asyncio.gather(*map(lines, ADDRESSES))
    else:
        each = ORDERS["in_flight"] // len(ADDRESSES)
        await asyncio.gather(*map(requests, ADDRESSES * each))


asyncio.run(main())
run.report()
