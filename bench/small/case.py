"""What the workloads share: finding the load and its usual p99, repeating a run, and reporting the worst."""

import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from meter import RigError
from rig import Rig
from trading import MARKET, Workload

from small import wire
from small.figures import Record, against_usual, usual_p99_ms, worst
from small.machines import Layout, Machines, Trading, machines

#: When a disturbance begins, in measured seconds.
QUIET_S = 3
#: The length of the runs that find saturation and the usual p99.
CONTROL_S = 10
#: At saturation. It is what `saturate-wide` has.
IN_FLIGHT_A_KERNEL = 128
SETTINGS = MARKET | {
    "kernels": None,
    "contracts": 100_000,
    "skew": "clearing",
    "warmup": 5,
    "seconds": 20,
    "timeout_ms": 5_000,
    "millicores": 250,
    "round_trip_us": 2_000,
    "usual_ms": None,
    "runs": 3,
    "dir": None,
}
del SETTINGS["nodes"]


@dataclass(frozen=True)
class Case:
    """What one run is given. Its settings have the `rate`."""

    rig: Rig
    settings: Record
    #: The workload's variant of Tidewater, if it has one.
    variant: Path | None = None

    @property
    def usual_ms(self) -> float:
        return float(self.settings["usual_ms"])

    @contextlib.contextmanager
    def market(
        self, *options: object, split: bool = True, app: Path | None = None, **changes: object
    ) -> Iterator[tuple[Machines, Trading]]:
        """An open market on a fresh cluster. `options` go to the generator, and `changes` replace settings."""
        with machines(self.rig, self.settings | changes, app) as small:
            trading = Trading(small.cluster, self.settings | changes, *options)
            if split:
                trading.split_by_hand()
            yield small, trading

    def control(self, **changes: object) -> Record:
        """The report of a run in which nothing happens."""
        calm = {"skew": "clearing", "funding": "plenty", "archive": False, "seconds": CONTROL_S}
        calm |= {name: SETTINGS[name] for name in ("warmup", "timeout_ms")}
        with Case(self.rig, self.settings | calm | changes).market() as (small, trading):
            trading.begin()
            report = trading.report()
            if not report["ok"]:
                raise RigError(f"a run with no disturbance failed its checks: {report['findings']}")
            rig_cores = round(trading.cores(small.wire.meters) + trading.generator_cores(), 2)
            return report | {
                "cores_used": trading.cores(small.cluster.meters),
                "rig_cores": rig_cores,
            }

    def figures(self, report: Record) -> Record:
        return against_usual(report, self.usual_ms) | {"elections": report["elections"]}


def fit(settings: Record) -> Record:
    """The settings, with the cluster's shape."""
    layout = Layout(sorted(os.sched_getaffinity(0)), settings["millicores"])
    return settings | layout.shape(settings["kernels"], settings["replicas"])


def calibrate(rig: Rig, settings: Record) -> Record:
    """Finds half of saturation and its usual p99, unless the settings have them."""
    case = Case(rig, fit(settings))
    wire.prepare()
    found = {name: case.settings[name] for name in ("nodes", "kernels", "rate", "usual_ms")}
    if not found["rate"]:
        full = case.control(
            in_flight=settings["in_flight"] or IN_FLIGHT_A_KERNEL * found["kernels"]
        )
        found |= {
            "rate": round(full["offered_per_s"] / 2),
            "saturated_per_s": full["settled_per_s"],
        }
    if not found["usual_ms"]:
        half = case.control(rate=found["rate"], in_flight=None)
        found |= {"usual_ms": usual_p99_ms(half)} | {
            name: half[name] for name in ("cores_used", "rig_cores")
        }
        if half["refused"] + half["unknown"]:
            raise RigError(
                f"at {found['rate']} a second, requests are given up with no disturbance: lower --rate"
            )
    return {"ok": True} | found


def workload(
    about: str,
    run: Callable[[Case], Record],
    key_figures: str,
    *,
    variant: Callable[[Rig, Record], Path] | None = None,
    least_s: int = QUIET_S + 2,
    **changes: object,
) -> Workload:
    """`least_s` is the shortest run that has all its phases, and `changes` replace settings."""

    def repeat(rig: Rig, settings: Record) -> Record:
        if settings["seconds"] < least_s or settings["runs"] < 1:
            raise RigError(f"--seconds must be at least {least_s}, and --runs at least 1")
        # A build may need the network, which calibrating leaves.
        app = variant(rig, settings) if variant else None
        found = calibrate(rig, settings)
        case, runs = Case(rig, settings | found | {"in_flight": None}, app), []
        for nth in range(1, settings["runs"] + 1):
            print(
                f"run {nth}: {found['rate']} a second, whose usual p99 is {case.usual_ms} ms",
                file=sys.stderr,
            )
            runs.append(run(case))
        return found | worst(runs) | {"runs": runs}

    shared = "worst_over_usual slow_seconds given_up elections met"
    return Workload(
        about, repeat, SETTINGS | changes, f"rate usual_ms {key_figures} {shared}".split()
    )


WORKLOADS = {
    "small-usual": Workload(
        "on small machines: half of saturation, and its usual p99",
        calibrate,
        SETTINGS,
        ["nodes", "saturated_per_s", "rate", "usual_ms", "cores_used", "rig_cores"],
    )
}
