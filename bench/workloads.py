"""The named workloads. Each is a function from a rig and its settings to figures."""

from collections import Counter

import audits
import endurance
import faults
import floods
from floor import RELAY_HOPS, SINGLE_HOPS, with_floor
from rig import flags, sleep_until
from trading import CLUSTER, MARKET, PEAK, WIDE, Span, Workload, load_options

LOAD_FIGURES = (
    "ok settled_per_s offered_per_s p50_ms p99_ms p999_ms worst_second_p99_ms longest_gap_ms "
    "read_p50_ms read_p99_ms rejected rejected_share refused unknown attempts_refused attempts_unknown opening_s findings"
).split()
KEY_FIGURES = "settled_per_s p50_ms p99_ms worst_second_p99_ms cpu_us_per_settlement generator_us_per_request node_mib".split()
SATURATING_S = 15
OPENING_LIMIT_S = 3_600


def load(rig, settings):
    """One `tidewater load` on a fresh cluster, with what the measured seconds cost."""
    with rig.cluster(settings) as cluster:
        return load_on(cluster, settings)


def load_on(cluster, settings):
    def cpu_ns_at(moment: float) -> Counter[str]:
        sleep_until(moment)
        return sum((meter.cpu_ns_by_thread() for meter in cluster.meters), Counter())

    job = cluster.begin(*load_options(settings))
    begins = job.start_of_measuring(OPENING_LIMIT_S)
    before, after = cpu_ns_at(begins), cpu_ns_at(begins + settings["seconds"])
    report, generator = job.report(), job.meter
    settled = max(report["settled_per_s"], 1) * settings["seconds"]
    by_thread = {name: round(used_ns / settled / 1000, 1) for name, used_ns in (after - before).most_common()}
    peak_mib = [meter.peak_memory_mib() for meter in cluster.meters]
    start, seconds = report["started_at_ms"] / 1000, settings["seconds"]

    def cores(meter):
        return meter.cpu_s_between(start, start + seconds) / seconds

    node_cores, span = [cores(meter) for meter in cluster.meters], Span(report)
    return {name: report[name] for name in LOAD_FIGURES} | {
        "cpu_us_per_settlement": round(1e6 * sum(node_cores) / max(report["settled_per_s"], 1), 1),
        "cores_used": round(sum(node_cores), 2),
        "node_cores": [round(used, 2) for used in node_cores],
        "cpu_us_by_thread": {name: used_us for name, used_us in by_thread.items() if used_us},
        "generator_cores": round(cores(generator), 2),
        "generator_us_per_request": round(1e6 * cores(generator) / max(report["offered_per_s"], 1), 1),
        "node_mib": max(peak_mib),
        "usual_second_p99_ms": span.usual_p99_ms,
        "seconds_over_50_ms": sum(p99_ms > 50 for p99_ms in span.p99s_ms),
        "p99_ms_by_second": span.p99s_ms,
    }


def at_half_of_saturation(run):
    """Finds saturation on one cluster and has `run` offer half of it to another, unless given a rate."""

    def both(rig, settings):
        if settings["rate"]:
            return run(rig, settings | {"in_flight": None})
        saturated = load(rig, settings | {"seconds": min(settings["seconds"], SATURATING_S)})
        if not saturated["ok"]:
            return saturated
        half = run(rig, settings | {"rate": round(saturated["offered_per_s"] / 2), "in_flight": None})
        return half | {"saturated": {name: saturated[name] for name in KEY_FIGURES}}

    return both


def relay(rig, settings):
    with rig.cluster(settings) as cluster:
        report, _ = cluster.tidewater("relay", "--kernels", "12", *flags(settings, "calls", "seed"))
    kinds, quantiles = ("plain", "forwarded"), ("p50_ms", "p99_ms")
    waits = {f"{kind}_{name}": report[kind][name] for kind in kinds for name in quantiles}
    return {"ok": report["ok"]} | waits


WORKLOADS = {}
for skew in ("uniform", "zipf", "clearing"):
    skewed = MARKET | {"skew": skew}
    WORKLOADS[f"saturate-{skew}"] = Workload(f"as fast as it goes, {skew} skew", load, skewed, KEY_FIGURES)
    WORKLOADS[f"half-{skew}"] = Workload("the waits at half of that", at_half_of_saturation(load), skewed, KEY_FIGURES)
WORKLOADS["saturate-wide"] = Workload("as fast as it goes, clearing skew, on 64 kernels", load, WIDE, KEY_FIGURES)
WORKLOADS["half-long"] = Workload(
    "half of that for 20 minutes, so that keys expire",
    at_half_of_saturation(endurance.steady),
    WIDE | {"seconds": 1_200, "periods": 20, "key_window_ms": 900_000},
    "offered_per_s usual_second_p99_ms worst_second_p99_ms worst_over_usual seconds_over_twice_usual "
    "mib_per_minute_once_full node_mib_by_period".split(),
)
WORKLOADS["light"] = Workload(
    "5,000 requests a second on 64 kernels, clearing skew",
    load,
    WIDE | {"rate": 5_000, "in_flight": None, "seconds": 30},
    "cores_used p50_ms p99_ms worst_second_p99_ms settled_per_s".split(),
)
for name, about, changes in (
    ("beside", "30,000 requests a second on 64 kernels, clearing skew", {}),
    ("plain", "the same with plain ids", {"ids": "plain"}),
    ("exact", "the same with just the funds that the run spends", {"funding": "exact"}),
    ("thin", "the same with the large firms short at times", {"funding": "thin"}),
    ("reads", "the same with reads of the cash of firms, as often as they trade", {"reads": "skewed"}),
    ("moving", "the same with other firms busy every 5 s", {"skew": "moving"}),
):
    settings = PEAK | {"contracts": 500_000, "rate": 30_000, "seconds": 20} | changes
    WORKLOADS[f"paced-{name}"] = Workload(about, load, settings, [*KEY_FIGURES, "read_p99_ms", "rejected_share"])
WORKLOADS["single"] = Workload(
    "one client, one settlement at a time",
    with_floor(load, SINGLE_HOPS),
    MARKET | {"contracts": 30_000, "in_flight": 1, "settle_only": True, "warmup": 1, "seconds": 10},
    [*KEY_FIGURES, *SINGLE_HOPS],
)
WORKLOADS["relay"] = Workload(
    "one client through 12 kernels, plain and forwarded",
    with_floor(relay, RELAY_HOPS),
    CLUSTER | {"calls": 300},
    ["plain_p50_ms", "plain_p99_ms", "forwarded_p50_ms", "forwarded_p99_ms", *RELAY_HOPS],
)
WORKLOADS["peak"] = Workload(
    "all of Tidewater's peak: 150,000 requests a second for a minute",
    load,
    PEAK | {"seconds": 60},
    KEY_FIGURES + ["node_cores", "generator_cores", "refused", "unknown"],
)
WORKLOADS["peak-long"] = Workload(
    "the same for 5 minutes",
    load,
    PEAK | {"seconds": 300},
    "settled_per_s p50_ms p99_ms usual_second_p99_ms worst_second_p99_ms seconds_over_50_ms "
    "cores_used generator_cores node_mib refused unknown".split(),
)
WORKLOADS |= floods.WORKLOADS | faults.WORKLOADS | endurance.WORKLOADS | audits.WORKLOADS
