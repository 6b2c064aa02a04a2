"""Loads that are sudden, uneven or too much, on machines that are all healthy."""

import statistics
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from faults import SETTLED_SHARE
from floods import COSTLY, Flooded
from meter import RigError
from rig import Node

from small import variants
from small.case import QUIET_S, Case, workload
from small.figures import (
    SLOW,
    Attempt,
    Record,
    by_second,
    over_usual,
    refusals,
    usual_after_s,
    within,
    without_first_of_each,
)
from small.machines import Machines, Trading

STALL_S = 4
SURGE_S = 20
#: How long the same firms are busy under `--skew moving`.
TURN_S = 5
PROBES_PER_S = 20
#: A rate counts as kept if this share of it is.
KEPT = 0.9


def cold_start(case: Case) -> Record:
    """The load starts at once on whole firms. In a stall, all replicas of the largest firm's kernel are paused."""
    stall_s = case.settings["stall_s"]
    with case.market(split=False) as (small, trading):
        stalled = small.replicas(small.kernel_of(trading.firm(0))) if stall_s else []
        trading.begin()
        for node in stalled:
            node.pause()
        trading.at(stall_s)
        for node in stalled:
            node.resume()
        figures = case.figures(trading.report())
    after_s = usual_after_s(figures["p99_ms_by_second"][stall_s:], case.usual_ms)
    return figures | {
        "usual_after_s": after_s,
        "met": within(after_s, 2) and not figures["given_up"],
    }


def moving(case: Case) -> Record:
    with case.market(split=False) as (_, trading):
        trading.begin()
        figures = case.figures(trading.report())
    later = over_usual(without_first_of_each(TURN_S, figures["p99_ms_by_second"]), case.usual_ms)
    return figures | {"later_over_usual": later, "met": later <= SLOW and not figures["given_up"]}


def thin(case: Case) -> Record:
    """The same trades twice: as they come, and then slowly enough for firms that never split."""
    with case.market(split=False) as (_, trading):
        trading.begin()
        report = trading.report()
    # A whole firm has one kernel, however many there are.
    stretch = max(2, case.settings["kernels"] // 8)
    rate, warmup, seconds = (case.settings[name] for name in ("rate", "warmup", "seconds"))
    with case.market(
        split=False,
        app=case.variant,
        rate=rate / stretch,
        warmup=warmup * stretch,
        seconds=seconds * stretch,
    ) as (_, trading):
        trading.begin()
        unsplit = trading.report()
    figures = case.figures(report)
    answered = round((report["settled"] + report["rejected"]) / report["count"], 3)
    points = round(100 * (report["rejected_share"] - unsplit["rejected_share"]), 2)
    return figures | {
        "ok": report["ok"] and unsplit["ok"],
        "findings": report["findings"] + unsplit["findings"],
        "answered_share": answered,
        "rejected_share": round(report["rejected_share"], 4),
        "rejected_points_over_unsplit": points,
        "unsplit_given_up": unsplit["refused"] + unsplit["unknown"],
        "met": not figures["slow_seconds"] and not figures["given_up"] and points <= 1,
    }


def costly_actor(case: Case) -> Record:
    """The largest firm is a side of one trade in three. It is sent a quarter more than one node can do."""
    most_per_s = case.settings["millicores"] / 2
    with case.market(split=False, app=case.variant, rate=round(1.25 * 3 * most_per_s / 0.9)) as (
        _,
        trading,
    ):
        trading.begin()
        start, split_s = trading.at(0), None
        while split_s is None and time.time() < start + case.settings["seconds"]:
            time.sleep(0.25)
            split_s = round(time.time() - start, 2) if trading.is_split(0) else None
        report = trading.report()
    own = {
        "offered_per_s": report["offered_per_s"],
        "split_after_s": split_s,
        "met": split_s is not None,
    }
    return case.figures(report) | own


def hot_contract(case: Case) -> Record:
    """Beside the usual load, a second client sends one contract three times what it can settle at best."""
    one = case.settings | {
        "firms": 2,
        "contracts": 1,
        # Under any other skew the last two firms are short, and the trades would be rejected.
        "skew": "moving",
        "settle_only": True,
        "warmup": 0,
    }
    ladder = (16, 128, 1024)

    def settle(small: Machines, **changes: object) -> Record:
        hot = Trading(small.cluster, one | changes)
        hot.begin()
        return hot.report()

    with case.market(seconds=6 * len(ladder)) as (small, others):
        others.begin()
        others.at(0)
        reports = [settle(small, rate=0, in_flight=count, warmup=1, seconds=3) for count in ladder]
        best = max(report["offered_per_s"] for report in reports)
        reports.append(others.report())
    with case.market() as (small, others):
        others.begin()
        others.at(QUIET_S)
        hot = settle(small, rate=round(3 * best), seconds=case.settings["seconds"] - QUIET_S)
        reports += [hot, others.report()]
    verdict = {
        "ok": all(it["ok"] for it in reports),
        "findings": [one for it in reports for one in it["findings"]],
    }
    best_settled = max(report["settled_per_s"] for report in reports[: len(ladder)])
    return (
        _excess(
            case.figures(reports[-1]), best_settled, hot["settled_per_s"], hot["attempts_refused"]
        )
        | verdict
    )


def hot_flood(case: Case) -> Record:
    """Beside the usual load, a drill is asked for three times the notices that one firm can take."""
    spin, pace_s = case.settings["spin"], 0.1

    def prepare(small: Machines) -> tuple[Flooded, str]:
        home = small.last_kernel()
        firm = Flooded(small.cluster, home)
        return firm, firm.drill_on((home + 1) % case.settings["kernels"])

    with case.market(seconds=10) as (small, others):
        firm, drill = prepare(small)
        others.begin()
        start = others.at(0)
        while time.time() < start + 8:
            firm.flood(drill, 2_000, spin)
            firm.drain()
        best = firm.sent / (time.time() - start)
    with case.market() as (small, others):
        firm, drill = prepare(small)
        flood = {"firm": firm.name, "count": max(1, round(3 * best * pace_s)), "spin": spin}
        others.begin()
        start, asks = others.at(QUIET_S), []
        with ThreadPoolExecutor(200) as pool:
            for nth in range(round((case.settings["seconds"] - QUIET_S) / pace_s)):
                others.at(QUIET_S + nth * pace_s)
                firm.sent += flood["count"]
                asks.append(
                    pool.submit(
                        firm.node.ask, f"/v1/actors/drill/{drill}/flood", flood, _ONCE_SAVED
                    )
                )
            rate = firm.balance()["notices"] / (time.time() - start)
        report = others.report()
    return _excess(case.figures(report), best, rate, sum(ask.result()[0] == 429 for ask in asks))


_ONCE_SAVED = {"Prefer": "respond-async"}


def _excess(figures: Record, best_per_s: float, per_s: float, refused: int) -> Record:
    if not best_per_s:
        raise RigError("the hot actor did nothing even without an excess: give another --seed")
    share = round(per_s / best_per_s, 2)
    return figures | {
        "fault_at_s": QUIET_S,
        "best_per_s": round(best_per_s),
        "share_of_best": share,
        "excess_refused": refused,
        "met": share >= KEPT
        and refused > 0
        and not figures["slow_seconds"]
        and not figures["given_up"],
    }


def overload(case: Case) -> Record:
    """The generator's clients retry, so single attempts beside them show how soon a refusal comes."""
    saturation = 2 * case.settings["rate"]
    surge = ("--surge-at", QUIET_S, "--surge-seconds", SURGE_S, "--surge-rate", 3 * saturation)
    with case.market(*surge) as (small, trading):
        contracts, probes = _open_probes(small, case.settings["kernels"]), []
        trading.begin()
        with ThreadPoolExecutor(SURGE_S * PROBES_PER_S) as pool:
            for nth in range(SURGE_S * PROBES_PER_S):
                trading.at(QUIET_S + nth / PROBES_PER_S)
                probes.append(pool.submit(_probe, *contracts[nth % len(contracts)]))
        report = trading.report()
    figures = case.figures(report) | refusals(
        [probe.result() for probe in probes], case.settings["timeout_ms"]
    )
    end = QUIET_S + SURGE_S
    share = round(
        statistics.mean(by_second(report, "settled")[QUIET_S:end]) / (saturation * SETTLED_SHARE), 2
    )
    after_s = usual_after_s(figures["p99_ms_by_second"][end:], case.usual_ms)
    is_prompt = within(figures["refusal_p99_ms"], 200) and not figures["unanswered_share"]
    return figures | {
        "fault_at_s": QUIET_S,
        "share_of_capacity": share,
        "usual_after_s": after_s,
        "met": share >= KEPT and is_prompt and within(after_s, 2),
    }


def _open_probes(small: Machines, kernels: int) -> list[tuple[Node, str]]:
    """On each kernel, a contract between a firm there and one on the next. Returns each with its leader."""
    door = small.cluster.nodes[0]
    firms = [small.cluster.name_on(kernel, "firm", "probe") for kernel in range(kernels)]
    for firm, seller in zip(firms, firms[1:] + firms[:1], strict=True):
        door.get(f"/v1/actors/firm/{firm}/open", {"cash": 10**9, "holdings": {"S": 10**9}})
        door.get(
            f"/v1/actors/contract/{firm}:probe/open",
            {"buyer": firm, "seller": seller, "symbol": "S"},
        )
    return [(small.replicas(kernel)[0], f"{firm}:probe") for kernel, firm in enumerate(firms)]


def _probe(node: Node, contract: str) -> Attempt:
    start, key = time.monotonic(), {"Idempotency-Key": str(uuid.uuid4())}
    status, _ = node.ask(f"/v1/actors/contract/{contract}/settle", {"qty": 1, "price": 1}, key)
    return Attempt(status, 1000 * (time.monotonic() - start))


HOT_FIGURES = "best_per_s share_of_best excess_refused"
WORKLOADS = {
    "small-cold-start": workload(
        "the full load at once", cold_start, "usual_after_s", warmup=0, stall_s=0
    ),
    "small-cold-stall": workload(
        "the same, with a stall of 4 s",
        cold_start,
        "usual_after_s",
        least_s=STALL_S + 3,
        warmup=0,
        stall_s=STALL_S,
    ),
    "small-moving": workload(
        "other firms are busy every 5 s", moving, "later_over_usual", skew="moving"
    ),
    "small-thin": workload(
        "the large firms are short at times",
        thin,
        "answered_share rejected_share rejected_points_over_unsplit",
        variant=lambda rig, _: variants.unsplit(rig.build),
        funding="thin",
    ),
    "small-costly-actor": workload(
        "a firm whose changes take 2 ms",
        costly_actor,
        "offered_per_s split_after_s",
        variant=lambda rig, settings: variants.costly(rig.build, settings["spin"]),
        warmup=0,
        spin=2_000_000,
    ),
    "small-hot-contract": workload("clients send one contract too much", hot_contract, HOT_FIGURES),
    "small-hot-flood": workload(
        "a flood sends one firm too much", hot_flood, HOT_FIGURES, spin=10 * COSTLY
    ),
    "small-overload": workload(
        "three times saturation for 20 s",
        overload,
        "share_of_capacity refusal_p99_ms unanswered_share usual_after_s",
        least_s=QUIET_S + SURGE_S + 3,
        seconds=QUIET_S + SURGE_S + 10,
        # Clients that retried for longer would themselves prolong the surge past the target for its end.
        timeout_ms=1_000,
    ),
}
