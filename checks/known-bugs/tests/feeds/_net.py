"""Proxies between nodes."""

import queue, socket, threading, time


class Net:
    """One proxy for each ordered pair of nodes (`--via`), so that a link can be cut or delayed."""

    def __init__(s, c):
        s.c, s.cuts, s.delay, s.open = c, set(), {}, []
        for a in range(1, c.n + 1):
            for b in range(1, c.n + 1):
                if a != b:
                    server = socket.create_server(("127.0.0.1", s.port(a, b)))
                    threading.Thread(target=s.serve, args=(server, a, b), daemon=True).start()

    def port(s, a, b):
        return s.c.base + 20 + a * 10 + b

    def start(s, *nodes):
        common = s.c.extra
        for a in nodes or range(1, s.c.n + 1):
            via = ",".join(
                f"127.0.0.1:{s.c.base + 10 + b}=127.0.0.1:{s.port(a, b)}"
                for b in range(1, s.c.n + 1)
                if b != a
            )
            s.c.extra = common + ["--via", via]
            s.c.start(a)
        s.c.extra = common

    def cut(s, a, b):
        s.cuts |= {(a, b), (b, a)}
        for pair, ends in list(s.open):
            if pair in s.cuts:
                s.close(*ends)

    def heal(s):
        s.cuts = set()

    def close(s, *ends):
        for end in ends:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def serve(s, server, a, b):
        while True:
            x = server.accept()[0]
            try:
                if (a, b) in s.cuts:
                    raise OSError
                y = socket.create_connection(("127.0.0.1", s.c.base + 10 + b))
            except OSError:
                x.close()
                continue
            s.open.append(((a, b), (x, y)))
            for source, sink, way in (x, y, (a, b)), (y, x, (b, a)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                q = queue.SimpleQueue()
                threading.Thread(target=s.read, args=(source, q, way), daemon=True).start()
                threading.Thread(target=s.write, args=(source, sink, q), daemon=True).start()

    def read(s, source, q, way):
        while True:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            q.put((time.time() + s.delay.get(way, 0), data))
            if not data:
                return

    def write(s, source, sink, q):
        while True:
            due, data = q.get()
            time.sleep(max(0, due - time.time()))
            try:
                sink.sendall(data)
            except OSError:
                data = b""
            if not data:
                return s.close(source, sink)
