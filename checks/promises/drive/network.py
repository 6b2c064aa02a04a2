"""A proxy on every ordered pair of nodes, so that any direction of any link can be cut."""

import contextlib
import socket
import threading


def _spawn(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def _hang_up(*sockets):
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


class Network:
    """A cut link either holds its bytes, to deliver them late, or breaks its connections."""

    def __init__(self, peers):
        self._peers = peers
        self._changed = threading.Condition()
        self._held, self._broken, self._connections = set(), set(), {}
        self._ports = {}
        for link in ((a, b) for a in peers for b in peers if a != b):
            listener = socket.create_server(("127.0.0.1", 0))
            self._ports[link] = listener.getsockname()[1]
            _spawn(self._accept, listener, link)

    def detours_of(self, node):
        """That node's `--via`."""
        return ",".join(
            f"{address}=127.0.0.1:{self._ports[node, other]}" for other, address in self._peers.items() if other != node
        )

    def cut(self, senders, receivers, breaking=False, one_way=False):
        links = {(a, b) for a in senders for b in receivers if a != b}
        if not one_way:
            links |= {(b, a) for a, b in links}
        with self._changed:
            self._held |= links
            if breaking:
                self._broken |= links
                for sockets, link in self._connections.items():
                    if link in links:
                        _hang_up(*sockets)

    def heal(self):
        with self._changed:
            self._held, self._broken = set(), set()
            self._changed.notify_all()

    def _accept(self, listener, link):
        while True:
            _spawn(self._carry, listener.accept()[0], link)

    def _carry(self, near, link):
        host, port = self._peers[link[1]].rsplit(":", 1)
        with near, contextlib.suppress(OSError), socket.create_connection((host, int(port))) as far:
            with self._changed:
                if link in self._broken:
                    return
                self._connections[near, far] = link
            back = threading.Thread(target=self._pump, args=(far, near, link[::-1]), daemon=True)
            back.start()
            self._pump(near, far, link)
            back.join()
            with self._changed:
                del self._connections[near, far]

    def _pump(self, source, sink, link):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 16)
                with self._changed:
                    self._changed.wait_for(lambda: link not in self._held)
                if not data:
                    break
                sink.sendall(data)
        _hang_up(source, sink)
