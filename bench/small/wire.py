"""The network between the nodes: every packet is delayed, and a node can be cut off.

Each node dials each peer at an address made of both their ids. Those addresses are routed to a TUN device, from which
`bench/delay` sends the packets back. This needs no netem, and TCP sees a real round trip and real loss. It all lies
in a network namespace of the benchmark's own. Clients reach the nodes over loopback, with no delay.
"""

import contextlib
import fcntl
import functools
import os
import shutil
import struct
import subprocess
from ipaddress import IPv4Address, IPv4Network
from pathlib import Path

import network
from meter import Meter, RigError
from rig import ROOT, Node, running

ADDRESSES = IPv4Network("10.0.0.0/8")
TUNSETIFF, IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI = 0x400454CA, 0x1, 0x100, 0x1000
DELAY = ROOT / "target/release/bench-delay"


@functools.cache
def prepare() -> None:
    """Builds the delay line and leaves the machine's network. No thread may have been started yet."""
    for program, package in (("cargo", "Rust"), ("ip", "iproute2"), ("taskset", "util-linux")):
        if not shutil.which(program):
            raise RigError(f"this workload needs `{program}`: install {package}")
    build = [
        "cargo",
        "build",
        "--quiet",
        "--release",
        "--target-dir",
        "target",
        "--package",
        "bench-delay",
    ]
    if subprocess.run(build, cwd=ROOT, check=False).returncode:
        raise RigError("bench/delay does not build")
    network.enter_own_network()


class Wire:
    """Carries packets until `cleanup` ends, with one process for each of its queues."""

    def __init__(self, round_trip_us: int, queues: int, cleanup: contextlib.ExitStack) -> None:
        self.meters: list[Meter] = []
        for _ in range(queues):
            line = running([DELAY, str(round_trip_us // 2)], stdin=_open_queue("wire", cleanup))
            self.meters.append(Meter(cleanup.enter_context(line).pid))
        # Nobody reads this one.
        _open_queue("void", cleanup)
        for device in ("wire", "void"):
            Path(f"/proc/sys/net/ipv4/conf/{device}/route_localnet").write_text("1")
            network.ip(f"link set {device} mtu 65000 txqueuelen 10000 up")
        network.ip(f"route add {ADDRESSES} dev wire src 127.0.0.1")

    def flags(self, node: Node, nodes: list[Node]) -> list[str]:
        """What makes a node dial its peers through the wire."""
        peers = (peer for peer in nodes if peer is not node)
        return [
            "--via",
            ",".join(
                f"{it.peer}={_address(node, it)}:{it.peer.rpartition(':')[2]}" for it in peers
            ),
        ]

    def cut(self, node: Node, nodes: list[Node]) -> None:
        """Loses every packet between a node and its peers. The connections stay open."""
        _route(node, nodes, "void")

    def mend(self, node: Node, nodes: list[Node]) -> None:
        _route(node, nodes, "wire")


def ends_of(address: str) -> tuple[int, int] | None:
    """The ids of the nodes that dial and are dialled at an address, if it is one of the wire's."""
    offset = int(IPv4Address(address)) - int(ADDRESSES.network_address)
    return divmod(offset, 1 << 12) if IPv4Address(address) in ADDRESSES else None


def _address(dialler: Node, dialled: Node) -> str:
    return str(ADDRESSES[dialler.id << 12 | dialled.id])


def _route(node: Node, nodes: list[Node], device: str) -> None:
    addresses = [it for peer in nodes for it in (_address(node, peer), _address(peer, node))]
    routes = "".join(f"route replace {it} dev {device} src 127.0.0.1\n" for it in addresses)
    subprocess.run(["ip", "-batch", "-"], input=routes, text=True, check=True)


def _open_queue(device: str, cleanup: contextlib.ExitStack) -> int:
    try:
        queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        cleanup.callback(os.close, queue)
        fcntl.ioctl(
            queue,
            TUNSETIFF,
            struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI),
        )
    except OSError as error:
        raise RigError(
            f"this workload delays packets through /dev/net/tun, and cannot use it: {error}"
        ) from None
    return queue
