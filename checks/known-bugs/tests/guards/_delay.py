"""_delay.py MS FROM:TO...: passes TCP on between ports of loopback, so much later in each direction."""

import asyncio, sys


async def pipe(reader, writer):
    loop = asyncio.get_running_loop()
    queue = asyncio.Queue()

    async def drain():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(0, due - loop.time()))
            if not data:
                return writer.close()
            writer.write(data)

    task = asyncio.create_task(drain())
    try:
        while data := await reader.read(1 << 20):
            queue.put_nowait((loop.time() + float(sys.argv[1]) / 1000, data))
    except OSError:
        pass
    queue.put_nowait((0, b""))
    await task


def to(port):
    async def serve(reader, writer):
        try:
            far = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, far[1]), pipe(far[0], writer))

    return serve


async def main():
    for pair in sys.argv[2:]:
        await asyncio.start_server(
            to(int(pair.split(":")[1])), "127.0.0.1", int(pair.split(":")[0])
        )
    await asyncio.get_running_loop().run_in_executor(None, sys.stdin.read)


asyncio.run(main())
