"""What a cluster uses over time: with nothing to do, and with the same to do for half an hour."""

import statistics
import subprocess
import time

from rig import sleep_until
from trading import MARKET, Span, Workload, load_options, verdict

#: Long enough for the last batches to reach history.
SETTLING_S = 5


def idle(rig, settings):
    """Trades briefly, so that every stream has been used, and then leaves the cluster alone."""
    seconds = settings["seconds"]
    with rig.cluster(settings) as cluster:
        report, _ = cluster.tidewater(*load_options(settings | {"seconds": 1}))
        written = lambda: sum(meter.bytes_written_to_disk() for meter in cluster.meters)
        start = sleep_until(time.time() + SETTLING_S)
        before = written()
        end = sleep_until(start + seconds)
        written_bytes = written() - before
        node_mib = max(meter.memory_mib_between(start, end) for meter in cluster.meters)
    percents = [round(100 * meter.cpu_s_between(start, end) / seconds, 2) for meter in cluster.meters]
    return verdict(report) | {
        "percent_of_a_core": percents,
        "written_bytes": written_bytes,
        "node_mib": node_mib,
        "met": max(percents) < 2 and written_bytes == 0,
    }


def steady(rig, settings):
    """Reports equal periods. Memory must grow until the first keys expire, and then stop."""
    seconds, window_s = settings["seconds"], settings["key_window_ms"] / 1000
    with rig.cluster(settings) as cluster:
        terms = cluster.terms()
        report, _ = cluster.tidewater(*load_options(settings))
        elections, disk_mib = cluster.terms() - terms, cluster.nodes[0].disk_mib()

    start, period_s = report["started_at_ms"] / 1000, max(1, seconds // settings["periods"])
    offsets = range(0, seconds, period_s)
    periods = [(start + offset, start + offset + period_s) for offset in offsets]
    spans = [Span(report, *period) for period in periods]
    most_mib = lambda first, last: max(meter.memory_mib_between(first, last) for meter in cluster.meters)
    memory, whole = [most_mib(*period) for period in periods], Span(report)

    def mib_per_s(first_s, last_s):
        moments = range(round(first_s), round(min(last_s, seconds)))
        points = [(moment, most_mib(start + moment, start + moment + 1)) for moment in moments]
        return statistics.linear_regression(*zip(*points)).slope if len(points) > 2 else None

    # The start is left out: logs and checkpoints reach their usual size then.
    filling, full = mib_per_s(min(window_s, seconds) / 3, window_s), mib_per_s(1.2 * window_s, seconds)
    keys_per_s = (report["settled"] + report["rejected"]) / seconds * settings["replicas"] / settings["nodes"]
    third = max(1, len(spans) // 3)
    p99_ms = lambda some: round(statistics.median(span.usual_p99_ms for span in some), 2)
    return verdict(report) | {
        "first_third_p99_ms": p99_ms(spans[:third]),
        "last_third_p99_ms": p99_ms(spans[-third:]),
        "offered_per_s": report["offered_per_s"],
        "usual_second_p99_ms": whole.usual_p99_ms,
        "worst_second_p99_ms": whole.worst_p99_ms,
        "worst_over_usual": round(whole.worst_p99_ms / max(whole.usual_p99_ms, 0.01), 2),
        "seconds_over_twice_usual": sum(p99 > 2 * whole.usual_p99_ms for p99 in whole.p99s_ms),
        "bytes_per_key": filling and round(filling * 2**20 / keys_per_s),
        "mib_per_minute_once_full": full and round(60 * full, 1),
        "node_mib": max(memory),
        "disk_mib": disk_mib,
        "elections": elections,
        "period_s": period_s,
        "node_mib_by_period": memory,
        "p99_ms_by_period": [span.usual_p99_ms for span in spans],
        "worst_p99_ms_by_period": [span.worst_p99_ms for span in spans],
    }


def history_size(rig, settings):
    """Weighs an export. The module and the opening of the population are charged to the settlements."""
    with rig.cluster(settings) as cluster:
        report, _ = cluster.tidewater(*load_options(settings))
        export, start = cluster.nodes[0].data_dir.with_name("export"), time.time()
        subprocess.run([rig.build.crank, "history", "export", export, "--url", cluster.urls], check=True)
        export_s = time.time() - start
        weigh = lambda folder: sum(file.stat().st_size for file in export.glob(f"kernels/*/{folder}/*"))
        history, landmarks = weigh("history"), weigh("checkpoints") + weigh("pieces")
        batches = sum(max(one["batch"] for one in kernel["replicas"]) for kernel in cluster.kernels())
    trades = report["settled"] + report["rejected"]
    return verdict(report) | {
        "settlements": trades,
        "batches_per_settlement": round(batches / trades, 2),
        "bytes_per_settlement": round(history / trades),
        "landmark_bytes_per_settlement": round(landmarks / trades),
        "export_s": round(export_s, 2),
        "met": history / trades <= 300,
    }


WORKLOADS = {
    "history-size": Workload(
        "bytes of history for each settlement, in one copy",
        history_size,
        MARKET | {"skew": "clearing", "rate": 30_000, "warmup": 0, "seconds": 60},
        "bytes_per_settlement landmark_bytes_per_settlement batches_per_settlement export_s met".split(),
    ),
    "idle": Workload(
        "64 kernels with nothing to do",
        idle,
        MARKET | {"kernels": 64, "firms": 1_000, "contracts": 20_000, "rate": 10_000, "warmup": 1, "seconds": 20},
        ["percent_of_a_core", "written_bytes", "met"],
    ),
    "steady": Workload(
        "30 minutes at one rate",
        steady,
        MARKET | {"skew": "clearing", "rate": 10_000, "seconds": 1_800, "periods": 30, "key_window_ms": 900_000},
        "first_third_p99_ms last_third_p99_ms worst_second_p99_ms bytes_per_key mib_per_minute_once_full "
        "node_mib elections".split(),
    ),
}
