"""Trading while something goes wrong: a node, a whole kernel, or the clients."""

import itertools
import time

import network
from floods import Flooded
from rig import RigError, sleep_until, wait_for
from trading import CLUSTER, MARKET, PEAK, Span, Workload, is_unnoticed, load_options, small_market, verdict

QUIET_S = 4
OUTAGE_S = 5
#: Nine requests in ten are trades, and one trade in a hundred is rejected.
SETTLED_SHARE = 0.89
#: What a node may take at peak, and so under overload too.
NODE_MIB_MAX = 4096


def failover(rig, settings):
    """A node fails after some quiet seconds, and comes back after some more."""
    fault = settings["fault"]
    if fault == "cut":
        network.enter_own_network()
    with rig.cluster(settings) as cluster:
        victim = cluster.nodes[-1]
        if fault == "cut":
            network.wire(cluster, victim)
        fail, mend = {
            "kill": (victim.kill, victim.start),
            "wipe": (victim.kill, victim.start),
            "pause": (victim.pause, victim.resume),
            "cut": (network.pull_out, network.plug_in),
        }[fault]

        trading = cluster.begin(*load_options(settings))
        start = trading.start_of_measuring()
        terms = cluster.terms()
        sleep_until(start + QUIET_S - 0.5)
        elections_while_healthy = cluster.terms() - terms
        led = [kernel["leader"] for kernel in cluster.kernels()].count(victim.id)
        failed = sleep_until(start + QUIET_S + 0.25)
        fail()
        if fault == "wipe":
            victim.wipe()
        mended = sleep_until(failed + OUTAGE_S)
        mend()
        wait_for("the node to catch up", victim.is_ready, period_s=0.05)
        caught_up_s = time.time() - mended
        report = trading.report()

    # A second's p99 is of the requests that were due in it, so a fault shows in the second that it falls in.
    quiet = Span(report, end=failed - 0.5)
    outage, returning = Span(report, failed - 0.5, mended - 0.5), Span(report, mended - 0.5)
    gap_ms = report["longest_kernel_gap_ms"]
    unnoticed = lambda span: is_unnoticed(span.worst_p99_ms, quiet.worst_p99_ms)
    return verdict(report) | {
        "fault_at_s": round(failed - start, 2),
        "mended_at_s": round(mended - start, 2),
        "kernels_led": led,
        "longest_gap_ms": gap_ms,
        "longest_wait_ms": outage.longest_wait_ms,
        "quiet_p99_ms": quiet.worst_p99_ms,
        "outage_p99_ms": outage.worst_p99_ms,
        "return_p99_ms": returning.worst_p99_ms,
        "caught_up_s": round(caught_up_s, 2),
        "elections_while_healthy": elections_while_healthy,
        "given_up": report["refused"] + report["unknown"],
        "met": gap_ms <= (300 if fault in ("kill", "wipe") else 1500) if led else unnoticed(outage),
        "return_met": unnoticed(returning),
        "p99_ms_by_second": Span(report).p99s_ms,
        "settled_by_second": Span(report).each("settled"),
    }


def busy(rig, settings):
    """Saturates a healthy cluster, which must not mistake being busy for a failure."""
    with rig.cluster(settings) as cluster:
        trading = cluster.begin(*load_options(settings))
        trading.start_of_measuring()
        terms = cluster.terms()
        report = trading.report()
        elections = cluster.terms() - terms
    figures = {name: report[name] for name in ("settled_per_s", "max_ms")}
    return verdict(report) | figures | {"elections": elections, "met": elections == 0}


def overload(rig, settings):
    """From 70% of a rate to three times it for one second, and then a storm of repeats and polls."""
    peak = settings["rate"]
    options = load_options(settings | {"rate": round(0.7 * peak)})
    options += ["--surge-at", QUIET_S, "--surge-rate", 3 * peak, "--timeout-ms", 3_000]
    with rig.cluster(settings) as cluster:
        storm = cluster.begin("storm", "--rate", peak, "--on-cue")
        storm.when_it_says("storm: ready")
        trading = cluster.begin(*options)
        surge = trading.start_of_measuring() + QUIET_S
        terms = cluster.terms()
        sleep_until(surge + 1)
        storm.cue()
        stormed, report = storm.report(), trading.report()
        elections = cluster.terms() - terms
        memory = lambda start, end: max(meter.memory_mib_between(start, end) for meter in cluster.meters)
        quiet_mib, peak_mib = memory(0, surge), memory(surge, time.time())

    quiet, after = Span(report, end=surge), Span(report, surge + 1)
    disturbed = [not is_unnoticed(p99_ms, quiet.worst_p99_ms) for p99_ms in after.p99s_ms]
    normal_after_s = max((nth + 1 for nth, is_so in enumerate(disturbed) if is_so), default=0)
    # Once the backlog has gone, only 70% is offered. So this is the surge, and the seconds that it spills into.
    pressed = Span(report, surge, surge + max(1, min(3, normal_after_s))).each("settled")
    share = min(pressed) / (peak * SETTLED_SHARE)
    # Overload may be met with an answer or a 429, and never with silence or another error.
    statuses = {int(status) for name in ("repeats", "polls") for status in stormed[name]}
    clean = report["attempts_unknown"] == 0 and statuses <= {200, 429}
    return verdict(report, stormed) | {
        "least_share_of_peak": round(share, 2),
        "normal_after_s": normal_after_s,
        "attempts_refused": report["attempts_refused"],
        "attempts_unknown": report["attempts_unknown"],
        "given_up": report["refused"] + report["unknown"],
        "storm": {name: stormed[name] for name in ("repeats", "polls")},
        "quiet_mib": quiet_mib,
        "peak_mib": peak_mib,
        "elections": elections,
        "met": clean and peak_mib <= NODE_MIB_MAX and share >= 0.8 and normal_after_s <= 5,
        "p99_ms_by_second": Span(report).p99s_ms,
        "settled_by_second": Span(report).each("settled"),
    }


def unreachable_kernel(rig, settings):
    """Nodes are paused that are a majority of one kernel, and of no other."""
    seconds, rate, seed = settings["seconds"], settings["rate"], settings["seed"]
    with rig.cluster(settings) as cluster:
        lost, victims, others = choose_victims(cluster)
        survivors = [node for node in cluster.nodes if node not in victims]
        firm = Flooded(cluster, lost, survivors[0])
        drill, length = firm.drill_on(others[0]), QUIET_S + seconds + 10
        apart = cluster.begin(*small_market(length, rate, seed, others, others))
        needy = cluster.begin(*small_market(length, rate // 2, seed + 1, others, [lost]), "--timeout-ms", 2_000)

        failed = sleep_until(max(apart.start_of_measuring(), needy.start_of_measuring()) + QUIET_S)
        for node in victims:
            node.pause()
        firm.flood(drill, settings["count"])
        mended = sleep_until(failed + seconds)
        for node in victims:
            node.resume()
        firm.drain()
        drained_s = time.time() - mended
        apart, needy = apart.report(), needy.report()

    # The paused nodes led other kernels too. That failover has a workload of its own.
    quiet, outage = Span(apart, end=failed - 0.5), Span(apart, failed + 3, mended - 0.5)
    quarters = itertools.pairwise(failed + seconds * nth / 4 for nth in range(5))
    memory = [max(node.meter.memory_mib_between(*quarter) for node in survivors) for quarter in quarters]
    return verdict(apart, needy) | {
        "others_quiet_p99_ms": quiet.usual_p99_ms,
        "others_p99_ms": outage.usual_p99_ms,
        "others_worst_p99_ms": outage.worst_p99_ms,
        "others_retries": outage.retries,
        "others_return_p99_ms": Span(apart, mended - 0.5).worst_p99_ms,
        "needy_refused": needy["refused"],
        "needy_delayed": needy["unknown"],
        "node_mib_by_quarter": memory,
        "drained_s": round(drained_s, 2),
        "met": is_unnoticed(outage.usual_p99_ms, quiet.usual_p99_ms) and outage.retries == 0,
        "others_p99_ms_by_second": Span(apart).p99s_ms,
    }


def choose_victims(cluster):
    groups = {kernel["id"]: {one["node"] for one in kernel["replicas"]} for kernel in cluster.kernels()}
    majority = len(groups[0]) // 2 + 1
    for victims in itertools.combinations(cluster.nodes, majority):
        lost = [kernel for kernel, group in groups.items() if all(node.id in group for node in victims)]
        if len(lost) == 1 < len(groups):
            return lost[0], victims, [kernel for kernel in groups if kernel not in lost]
    raise RigError("no nodes are a majority of just one kernel: give more nodes, or fewer kernels")


BUSY = PEAK | {"rate": 105_000, "seconds": 18}
# Of three nodes with two kernels, the last leads none.
TWO_KERNELS = MARKET | {"kernels": 2, "rate": 10_000, "seconds": 18}
FAILOVER_FIGURES = (
    "longest_gap_ms longest_wait_ms quiet_p99_ms outage_p99_ms return_p99_ms caught_up_s "
    "elections_while_healthy met return_met"
).split()
WORKLOADS = {
    name: Workload(about, failover, settings | {"fault": fault}, FAILOVER_FIGURES)
    for name, about, fault, settings in (
        ("node-killed", "kill -9 at 70% of peak, and a restart", "kill", BUSY),
        ("node-wiped", "the same, but it comes back with an empty disk", "wipe", BUSY),
        ("node-paused", "the same with SIGSTOP and SIGCONT", "pause", BUSY),
        ("node-cut-off", "the same, with its packets to and from its peers lost", "cut", BUSY),
        ("follower-lost", "kill -9 and restart of a node that leads nothing", "kill", TWO_KERNELS),
    )
}
WORKLOADS["busy"] = Workload(
    "elections on a healthy cluster that is saturated",
    busy,
    MARKET | {"kernels": 64, "skew": "clearing", "in_flight": 32_768, "seconds": 30},
    ["settled_per_s", "max_ms", "elections", "met"],
)
WORKLOADS["overload"] = Workload(
    "three times peak for a second, then a storm of retries and polls",
    overload,
    PEAK | {"seconds": 16},
    "least_share_of_peak normal_after_s attempts_refused attempts_unknown quiet_mib peak_mib elections met".split(),
)
WORKLOADS["kernel-unreachable"] = Workload(
    "a kernel has no majority for two minutes, and others go on sending to it",
    unreachable_kernel,
    CLUSTER | {"nodes": 5, "kernels": 5, "seconds": 120, "rate": 5_000, "count": 500_000},
    "others_quiet_p99_ms others_p99_ms others_worst_p99_ms others_retries node_mib_by_quarter drained_s met".split(),
)
