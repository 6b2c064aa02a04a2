"""Carries the links of a `Network`, in a process of its own so that busy clients cannot starve it.

It reads lines of JSON, and answers each with one. The first names the peers, and is answered with each link's port.
Every further one gives all faults that are now in force. It ends when its input does.
"""

import asyncio
import contextlib
import functools
import json
import os
import sys
import time

Link = tuple[int, int]
CHUNK_BYTES = 1 << 16
#: No node has this number. Its links have no faults, and show whether the proxy itself keeps up.
PROBE = 0


class Reader(asyncio.StreamReader):
    """Takes a reset for an end, so that what a killed node had sent is still delivered."""

    def set_exception(self, exc: BaseException) -> None:
        self.feed_eof()


async def connect(host: str, port: int) -> tuple[Reader, asyncio.StreamWriter]:
    loop, reader = asyncio.get_running_loop(), Reader()
    transport, protocol = await loop.create_connection(
        lambda: asyncio.StreamReaderProtocol(reader), host, port
    )
    return reader, asyncio.StreamWriter(transport, protocol, reader, loop)


class Proxy:
    def __init__(self, peers: dict[int, str], is_elastic: bool) -> None:
        self._peers = peers
        #: An elastic link takes all that is sent, so a delay does not lower its rate. Any other pushes back.
        self._chunks_max = 0 if is_elastic else 1
        self._open = {(a, b): asyncio.Event() for a in peers for b in peers if a != b}
        self._broken: set[Link] = set()
        self._delays_s: dict[Link, float] = {}
        self.dial_s = 0.0
        self._turnstile = asyncio.Lock()
        self._connections: dict[asyncio.Event, Link] = {}

    async def listen(self) -> list[tuple[int, int, int]]:
        ports = []
        for link, is_open in self._open.items():
            is_open.set()
            server = await asyncio.get_running_loop().create_server(
                functools.partial(self._accept, link), "127.0.0.1", 0
            )
            ports.append((*link, server.sockets[0].getsockname()[1]))
        return ports

    def set_faults(self, held: set[Link], broken: set[Link], delays_s: dict[Link, float]) -> None:
        self._broken, self._delays_s = broken, delays_s
        for link, is_open in self._open.items():
            if link in held:
                is_open.clear()
            else:
                is_open.set()
        for has_ended, link in self._connections.items():
            if link in broken:
                has_ended.set()

    def _accept(self, link: Link) -> asyncio.StreamReaderProtocol:
        return asyncio.StreamReaderProtocol(Reader(), functools.partial(self._carry, link))

    async def _carry(
        self, link: Link, from_near: asyncio.StreamReader, to_near: asyncio.StreamWriter
    ) -> None:
        host, port = self._peers[link[1]].rsplit(":", 1)
        with contextlib.closing(to_near), contextlib.suppress(OSError):
            if self.dial_s and PROBE not in link:
                async with self._turnstile:
                    await asyncio.sleep(self.dial_s)
            from_far, to_far = await connect(host, int(port))
            with contextlib.closing(to_far):
                if link in self._broken:
                    return
                has_ended, tasks = asyncio.Event(), []
                self._connections[has_ended] = link
                for source, sink, way in (
                    (from_near, to_far, link),
                    (from_far, to_near, (link[1], link[0])),
                ):
                    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(self._chunks_max)
                    tasks.append(asyncio.create_task(self._take(source, chunks, way)))
                    tasks.append(asyncio.create_task(self._give(chunks, sink, way, has_ended)))
                await has_ended.wait()
                del self._connections[has_ended]
                for task in tasks:
                    task.cancel()

    async def _take(
        self, source: asyncio.StreamReader, chunks: asyncio.Queue[tuple[float, bytes]], way: Link
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await source.read(CHUNK_BYTES):
                await chunks.put((time.monotonic() + self._delays_s.get(way, 0), data))
        await chunks.put((0, b""))

    async def _give(
        self,
        chunks: asyncio.Queue[tuple[float, bytes]],
        sink: asyncio.StreamWriter,
        way: Link,
        ended: asyncio.Event,
    ) -> None:
        """A write that fails does not end the link: what the dead end had sent is still to be given."""
        with contextlib.suppress(OSError):
            while True:
                due, data = await chunks.get()
                if due > time.monotonic():
                    await asyncio.sleep(due - time.monotonic())
                while not self._open[way].is_set():
                    await self._open[way].wait()
                if not data:
                    ended.set()
                    return
                sink.write(data)
                await sink.drain()


async def main() -> None:
    setup = json.loads(sys.stdin.readline())
    proxy = Proxy(dict(setup["peers"]), setup["is_elastic"])
    print(json.dumps(await proxy.listen()), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        faults = json.loads(line)
        held, broken = ({(a, b) for a, b in faults[name]} for name in ("held", "broken"))
        proxy.set_faults(held, broken, {(a, b): delay_s for (a, b), delay_s in faults["delays_s"]})
        proxy.dial_s = faults["dial_s"]
        print(flush=True)
    os._exit(0)  # Otherwise each open connection would report that it was cancelled.


if __name__ == "__main__":
    asyncio.run(main())
