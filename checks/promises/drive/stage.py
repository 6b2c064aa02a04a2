"""What every fault needs: who leads, whether all is well again, and the marking of outages."""

import contextlib
import time

from .client import read


class Stage:
    def __init__(self, traffic, chance, has_gap=False):
        self.traffic, self.chance, self.has_gap = traffic, chance, has_gap
        self.client, self.cluster, self.record = traffic.client, traffic.cluster, traffic.record
        self.network, self.nodes = self.cluster.network, self.cluster.ids
        self.wait("recovers", "every group is whole", self.find_groups)
        self.minority = len(self.groups[0]) // 2
        self.majority = self.minority + 1

    def survey(self, nodes):
        """What one of these nodes says of each kernel, and of `control`. It goes into no record."""
        seen = self.client.get(self.chance.choice(nodes), "/v1/cluster")
        return {kernel["id"]: kernel for kernel in seen["kernels"]} | {"control": seen["control"]} if seen else {}

    def find_groups(self, dead=()):
        """Learns who holds what, if nothing is on its way and all serve.

        That includes the control plane, unless some are dead: it may have no other node to go to.
        """
        found = {id: kernel for id, kernel in self.survey(self.others(dead)).items() if id != "control" or not dead}
        for kernel in found.values():
            serving = sorted(each["node"] for each in kernel["replicas"] if each["state"] == "serving")
            if kernel["joining"] or kernel["leaving"] or serving != sorted(kernel["wanted"]) or len(serving) != kernel["size"]:
                return False
        if found:
            self.groups = {id: sorted(kernel["wanted"]) for id, kernel in found.items() if id != "control"}
        return bool(found)

    def others(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    def wait(self, promise, what, attempt):
        return self.record.wait(promise, what, attempt, lambda: {node: self.client.replicas(node) for node in self.nodes})

    def replica(self, node, kernel):
        return self.client.replicas(node).get(kernel, {})

    def cast(self):
        """A kernel, and its group with the leader first."""
        kernel = self.chance.choice(list(self.groups))
        group = self.chance.sample(self.groups[kernel], len(self.groups[kernel]))
        leader = self.wait("recovers", f"kernel {kernel} has a leader", lambda: self.replica(group[0], kernel).get("leader"))
        return kernel, sorted(group, key=lambda node: node != leader)

    def linger(self, seconds=1.0):
        time.sleep(self.chance.uniform(0.5, 1.5) * seconds)

    def kernels_held_by(self, nodes):
        return [kernel for kernel, group in self.groups.items() if len(set(group) & set(nodes)) > len(group) // 2]

    def goes_on(self, nodes, promise="goes-on"):
        """Every kernel that has a majority among these nodes takes new input."""
        for kernel in self.kernels_held_by(nodes):
            what = f"kernel {kernel} takes input with nodes {nodes}"
            self.wait(promise, what, lambda: self.traffic.touch(self.chance.choice(nodes), kernel)["status"] == 200)

    def recovered(self, promise="recovers"):
        """Every replica serves and has filled in its history, so no disk counts as bad any more."""
        kept = {}
        for node in self.nodes:
            for kernel, replica in self.client.replicas(node).items():
                kept[kernel] = max(kept.get(kernel, 0), replica.get("checkpoint") or 0)

        def is_whole(node):
            replicas = self.client.replicas(node)
            return replicas and all(each["state"] == "serving" and each["history"] >= kept.get(kernel, 0) for kernel, each in replicas.items())

        for node in sorted({node for group in self.groups.values() for node in group}):
            self.wait(promise, f"node {node} serves, with its history", lambda: is_whole(node))
        self.goes_on(self.nodes, promise)

    @contextlib.contextmanager
    def outage(self, promise, nodes, kernels, writes_only=False):
        """Marks a time in which these nodes have no right to answer for these kernels."""
        start = time.monotonic()
        try:
            yield
        finally:
            self.record.add("outage", promise=promise, nodes=nodes, kernels=kernels, start=start, writes_only=writes_only)

    def pester(self, nodes, kernels):
        """Sends each node a read and a write for each kernel, without waiting for the answers."""
        for node in nodes:
            for kernel in kernels:
                self.traffic.spawn(lambda node=node, kernel=kernel: self.traffic.submit(node, read(self.traffic.sinks[kernel])))
                self.traffic.spawn(lambda node=node, kernel=kernel: self.traffic.touch(node, kernel))

    def stays_shut(self, promise, nodes, kernels, writes_only=False):
        """Keeps asking through an outage, until input is refused outright."""
        with self.outage(promise, nodes, kernels, writes_only):
            self.pester(nodes, kernels)
            node, kernel = self.chance.choice(nodes), self.chance.choice(kernels)
            self.wait(promise, f"node {node} refuses input for kernel {kernel}", lambda: self.traffic.touch(node, kernel)["status"] == 503)
            self.pester(nodes, kernels)
            self.linger(0.5)

    def cut_off(self, nodes):
        breaking = self.chance.random() < 0.5
        self.record.add("fault", what="cut off", nodes=nodes, breaking=breaking)
        self.network.cut(nodes, self.others(nodes), breaking)

    def heal(self):
        self.record.add("fault", what="heal")
        self.network.heal()

    def lacking(self, nodes):
        """The kernels that have no majority among these nodes."""
        return [kernel for kernel in self.groups if kernel not in self.kernels_held_by(nodes)]
