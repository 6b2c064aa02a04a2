"""Cutting a node off from its peers, but not from its clients, with no proxy in the way.

The benchmark moves into a network of its own. There, every connection between that node and a peer goes to one
extra address. Without that address their packets vanish, and the connections stay open.
"""

import ctypes
import os
import subprocess
from pathlib import Path

from rig import RigError, wait_for

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
WIRE = "192.0.2.1"


def enter_own_network():
    """For this process and all that it starts. It must not have started a thread yet."""
    user, group = os.getuid(), os.getgid()
    if ctypes.CDLL(None).unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
        raise RigError("this workload needs unprivileged user namespaces")
    for file, text in (("setgroups", "deny"), ("uid_map", f"0 {user} 1"), ("gid_map", f"0 {group} 1")):
        Path("/proc/self", file).write_text(text)
    ip("link set lo up")
    plug_in()


def wire(cluster, victim):
    """Starts the nodes again, with the victim at the far end of the wire."""
    port = lambda node: node.peer.rpartition(":")[2]
    leaders = lambda: [kernel["leader"] for kernel in cluster.kernels()]
    cluster.wait_until_leaders_stay()
    before = leaders()
    for node in cluster.nodes:
        node.kill()
        far = [peer for peer in cluster.nodes if peer is not node and victim in (node, peer)]
        node.command += ["--via", ",".join(f"{peer.peer}={WIRE}:{port(peer)}" for peer in far)]
        node.command += ["--peer-listen", f"0.0.0.0:{port(node)}", "--insecure"]
    for node in cluster.nodes:
        node.start()
    for node in cluster.nodes:
        wait_for(f"node {node.id}", node.is_ready)
    wait_for("the leaders to be back in their places", lambda: leaders() == before, period_s=0.2)


def pull_out():
    ip(f"address del {WIRE}/32 dev lo")


def plug_in():
    ip(f"address add {WIRE}/32 dev lo")


def ip(command):
    subprocess.run(["ip", *command.split()], check=True)
