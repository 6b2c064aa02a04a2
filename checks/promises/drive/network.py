"""A proxy on every ordered pair of nodes, so that any direction of any link can be cut or slowed."""

import contextlib
import json
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from .proxy import PROBE


class Network:
    """A cut link either holds its bytes, to deliver them late, or breaks its connections."""

    is_elastic = False

    def __init__(self, peers, record):
        self._peers = peers
        self._lock = threading.Lock()
        self._held, self._broken, self._delays_s, self._dial_s = set(), set(), {}, 0
        far_end = socket.create_server(("127.0.0.1", 0))
        command = [sys.executable, "-I", Path(__file__).with_name("proxy.py")]
        self._proxy = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        ports = self._ask(peers=[*peers.items(), (PROBE, "%s:%d" % far_end.getsockname())], is_elastic=self.is_elastic)
        self._ports = {(a, b): port for a, b, port in json.loads(ports)}
        threading.Thread(target=self._probe, args=(far_end, record), daemon=True).start()

    def _probe(self, far_end, record):
        """Keeps timing a dial and three round trips, which is about what a node's handshake takes."""
        with contextlib.suppress(OSError):
            while True:
                start = time.monotonic()
                with socket.create_connection(("127.0.0.1", self._ports[min(self._peers), PROBE])) as near, far_end.accept()[0] as far:
                    for sender, receiver in [(near, far), (far, near)] * 3:
                        sender.send(b".")
                        receiver.recv(1)
                record.add("probe", start=start)
                time.sleep(2)

    def detours_of(self, node):
        """That node's `--via`."""
        return ",".join(
            f"{address}=127.0.0.1:{self._ports[node, other]}" for other, address in self._peers.items() if other != node
        )

    def cut(self, senders, receivers, breaking=False, one_way=False):
        links = {(a, b) for a in senders for b in receivers if a != b}
        if not one_way:
            links |= {(b, a) for a, b in links}
        with self._lock:
            self._held |= links
            if breaking:
                self._broken |= links
            self._apply()

    def heal(self):
        with self._lock:
            self._held, self._broken = set(), set()
            self._apply()

    def slow_dials(self, dial_s):
        """All new connections wait in one line, and each takes so long, even if its dialler has given up."""
        with self._lock:
            self._dial_s = dial_s
            self._apply()

    def _apply(self):
        self._ask(held=list(self._held), broken=list(self._broken), delays_s=list(self._delays_s.items()), dial_s=self._dial_s)

    def _ask(self, **message):
        print(json.dumps(message), file=self._proxy.stdin, flush=True)
        answer = self._proxy.stdout.readline()
        assert answer, "the proxy has ended"
        return answer


class SlowNetwork(Network):
    """A link can also take a while to deliver, at its full rate."""

    is_elastic = True

    def delay(self, link, delay_s):
        with self._lock:
            self._delays_s[link] = delay_s
            self._apply()

    def end_delays(self):
        with self._lock:
            self._delays_s.clear()
            self._apply()
