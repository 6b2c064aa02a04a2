"""One actor with far more than its share: how fast it goes, who else feels it, and what its past costs."""

import itertools
import time

from rig import RigError, sleep_until, wait_for
from trading import CLUSTER, Span, Workload, is_unnoticed, small_market, verdict

#: The kernel of the flooded firm, and another, whose leader is another node.
HOME, AWAY = 0, 1
QUIET_S = 5
#: Loop turns that make a notice cost about ten ordinary deliveries' fuel.
COSTLY = 20_000


class Flooded:
    """A firm, and the notices that it has been sent."""

    def __init__(self, cluster, kernel, node=None):
        self.cluster, self.node, self.sent = cluster, node or cluster.nodes[0], 0
        self.name = cluster.name_on(kernel, "firm", "flooded")
        self.node.get(f"/v1/actors/firm/{self.name}/open", {"cash": 10**9, "holdings": {"S": 10**9}})

    def drill_on(self, kernel):
        return self.cluster.name_on(kernel, "drill", "drill")

    def flood(self, drill, count, spin=0):
        flood = {"firm": self.name, "count": count, "spin": spin}
        self.node.get(f"/v1/actors/drill/{drill}/flood", flood, {"Prefer": "respond-async"})
        self.sent += count

    def balance(self, node=None, query=""):
        answer = (node or self.node).get(f"/v1/actors/firm/{self.name}/balance{query}")
        balance = answer["result"]
        if balance["notices"] > self.sent or balance["notices_out_of_order"]:
            raise RigError(f"{self.sent} notices were sent, in order, and the firm has {balance}")
        return balance | {"batch": answer["batch"]}

    def is_drained(self):
        return self.balance()["notices"] == self.sent

    def drain(self):
        wait_for("every notice to arrive", self.is_drained, period_s=0.02)

    def fill(self, drill, count):
        self.flood(drill, count)
        self.drain()


def hot_actor(rig, settings):
    """Times one flood from another kernel, from its request until the firm has counted the last notice."""
    count = settings["count"]
    with rig.cluster(settings) as cluster:
        firm = Flooded(cluster, HOME)
        drill = firm.drill_on(AWAY)
        firm.fill(drill, count // 20)
        start = time.time()
        firm.fill(drill, count)
        end = time.time()
        cpu_s = sum(meter.cpu_s_between(start, end) for meter in cluster.meters)
    per_s = round(count / (end - start))
    cpu_us = round(1e6 * cpu_s / count, 1)
    return {"ok": True, "deliveries_per_s": per_s, "cpu_us_per_delivery": cpu_us, "met": per_s >= 250_000}


def flood(rig, settings):
    """Floods a firm, again and again if need be, beside settlements on its kernel and on the stream to it."""
    seconds, rate, seed = settings["seconds"], settings["rate"], settings["seed"]
    with rig.cluster(settings) as cluster:
        firm = Flooded(cluster, HOME)
        drill, feeder = firm.drill_on(settings["source"]), Feeder(cluster, firm)
        markets = {
            name: cluster.begin(*small_market(QUIET_S + seconds + 1, rate, seed + kernel, [kernel], [HOME]))
            for name, kernel in (("kernel", HOME), ("stream", AWAY))
        }
        start = sleep_until(max(market.start_of_measuring() for market in markets.values()) + QUIET_S)
        while time.time() < start + seconds:
            if firm.is_drained():
                firm.flood(drill, settings["count"], settings["spin"])
            feeder.try_to_settle()
            time.sleep(0.02)
        end, delivered = time.time(), firm.balance()["notices"]
        reports = {name: market.report() for name, market in markets.items()}
        firm.drain()
        feeder.check()
        node_mib = max(meter.peak_memory_mib() for meter in cluster.meters)

    figures = verdict(*reports.values()) | {"met": True, "others_refused": 0}
    for name, report in reports.items():
        quiet, flooded = Span(report, end=start - 0.5), Span(report, start, end)
        figures[f"{name}_quiet_p99_ms"] = quiet.usual_p99_ms
        figures[f"{name}_p99_ms"] = flooded.usual_p99_ms
        figures[f"{name}_worst_p99_ms"] = flooded.worst_p99_ms
        figures[f"{name}_p50_ms_by_second"] = Span(report).each("p50_ms")
        figures[f"{name}_p99_ms_by_second"] = Span(report).p99s_ms
        figures["others_refused"] += report["attempts_refused"]
        figures["met"] &= is_unnoticed(flooded.usual_p99_ms, quiet.usual_p99_ms)
    figures["met"] &= figures["others_refused"] == 0
    fed = {"feeders_refused": feeder.refused, "feeders_admitted": feeder.admitted}
    return figures | fed | {"notices_per_s": round(delivered / (end - start)), "node_mib": node_mib}


class Feeder:
    """Settlements that need the flooded firm: the only traffic that may be refused."""

    def __init__(self, cluster, firm):
        self.node, self.refused, self.admitted = firm.node, 0, 0
        names = [cluster.name_on(kernel, "contract", "feeder") for kernel in (HOME, AWAY)]
        self.contracts = [f"/v1/actors/contract/{name}" for name in names]
        self.turns = itertools.cycle(self.contracts)
        for contract in self.contracts:
            self.node.get(f"{contract}/open", {"buyer": firm.name, "seller": firm.name, "symbol": "S"})

    def try_to_settle(self):
        trade, once_saved = {"qty": 1, "price": 1}, {"Prefer": "respond-async"}
        status, answer = self.node.ask(f"{next(self.turns)}/settle", trade, once_saved)
        if status not in (200, 202, 429):
            raise RigError(f"a settlement with the flooded firm got {status}: {answer}")
        self.refused += status == 429
        self.admitted += status != 429

    def check(self):
        settled = lambda contract: self.node.get(f"{contract}/summary")["result"]["settled_count"]
        wait_for("just the admitted settlements", lambda: sum(map(settled, self.contracts)) == self.admitted)


def long_history(rig, settings):
    """Times restarts with a tenth of the deliveries behind a firm, and again with all of them."""
    figures = {"ok": True}
    with rig.cluster(settings) as cluster:
        firm = Flooded(cluster, HOME)
        drill = firm.drill_on(AWAY)
        for prefix, count in (("tenth_", settings["count"] // 10), ("", settings["count"])):
            while firm.sent < count:
                firm.fill(drill, min(count - firm.sent, 500_000))
            figures[f"{prefix}restart_s"] = restart_all(cluster, firm, drill)
            figures[f"{prefix}wiped_s"] = replace_disk(cluster.nodes[-1], firm)
        figures["disk_mib"] = cluster.nodes[0].disk_mib()
    return figures | {"met": figures["restart_s"] <= 2 and figures["wiped_s"] <= 10}


def restart_all(cluster, firm, drill):
    """From starting every node, after `kill -9`, until the firm has taken one more notice."""
    for node in cluster.nodes:
        node.kill()
    start = time.time()
    for node in cluster.nodes:
        node.start()
    firm.fill(drill, 1)
    return round(time.time() - start, 2)


def replace_disk(node, firm):
    """From starting a node on an empty disk, until all its replicas answer and it has read the firm."""
    wait_for("the node", node.is_ready)
    batch = firm.balance()["batch"]
    node.kill()
    node.wipe()
    start = time.time()
    node.start()
    wait_for("the wiped node", node.answers)
    if firm.balance(node, f"?min_batch={batch}")["notices"] != firm.sent:
        raise RigError("the wiped node has lost notices")
    return round(time.time() - start, 2)


FLOOD = CLUSTER | {"count": 500_000, "seconds": 8, "rate": 1_000}
FLOOD_FIGURES = (
    "kernel_quiet_p99_ms kernel_p99_ms kernel_worst_p99_ms stream_quiet_p99_ms stream_p99_ms "
    "stream_worst_p99_ms others_refused feeders_refused notices_per_s met"
).split()
WORKLOADS = {
    "hot-actor": Workload(
        "notices to one firm, as fast as it takes them",
        hot_actor,
        CLUSTER | {"count": 1_500_000},
        ["deliveries_per_s", "cpu_us_per_delivery", "met"],
    ),
    "long-history": Workload(
        "20,000,000 deliveries, then a restart and a wiped node",
        long_history,
        CLUSTER | {"count": 20_000_000},
        "tenth_restart_s restart_s tenth_wiped_s wiped_s met".split(),
    ),
}
for where, source, whose in (("local", HOME, "its own"), ("remote", AWAY, "another")):
    for cost, spin in (("cheap", 0), ("costly", COSTLY)):
        about = f"others' waits while a firm gets 500,000 {cost} notices from {whose} kernel"
        settings = FLOOD | {"source": source, "spin": spin}
        WORKLOADS[f"flood-{where}-{cost}"] = Workload(about, flood, settings, FLOOD_FIGURES)
