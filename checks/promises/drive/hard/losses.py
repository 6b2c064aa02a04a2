"""Recoveries whose losses are chosen, what became of the sagas that were under way, and floods of large messages."""

import json
import shutil
import threading
import time
from urllib.parse import quote

from ..changes import _restart
from ..client import call
from ..market import fresh_key, id_of
from .recoveries import _recover

PARCEL_BYTES = 500_000
SLEEPERS, SLEEP_S = 12, 8


def _tally(stage, teller, tag):
    return stage.client.ask("GET", f"/v1/actors/{teller}/tally?args={quote(json.dumps(tag))}")["body"]["result"]


def _pour(stage, sender, receiver, parcels):
    """One attempt at so many large one-way messages. It gives their tag, and the answer."""
    args = {"tag": fresh_key(), "to": id_of(receiver), "parcels": parcels, "bytes": PARCEL_BYTES}
    return args["tag"], stage.client.exchange(stage.traffic.awake(), "POST", f"/v1/actors/{sender}/pour", json.dumps(args))


def flood_with_large_messages(stage):
    """Every kernel sends every other megabytes at a time, beside the trades, while leaders are killed."""
    name_on, is_over, pours, parcels = stage.traffic.market.name_on, threading.Event(), [], 4
    senders, receivers = ([name_on("teller", kernel) for kernel in stage.groups] for _ in range(2))

    def flood(sender):
        while not is_over.wait(0.5):
            receiver = stage.chance.choice(receivers)
            pours.append((receiver, *_pour(stage, sender, receiver, parcels)))

    floods = [stage.traffic.spawn(lambda sender=sender: flood(sender)) for sender in senders]
    try:
        for _ in range(3):
            stage.linger(2)
            _restart(stage, stage.cast()[1][0])
            stage.recovered("large-floods")
    finally:
        is_over.set()
    for thread in floods:
        thread.join()
    for receiver, tag, seen in pours:
        is_refused = seen["body"].get("outcome") == "refused" or seen["broken"] == "unsent"
        allowed = [0] if is_refused else [parcels] if "request" in seen["body"] else [0, parcels]
        stage.wait("large-floods", "what was saved arrives", lambda: (count := _tally(stage, receiver, tag)[0]) in allowed or count > max(allowed))
        expected = {"tally": {"one of": [[count, 0] for count in allowed]}}
        stage.record.observe("large-floods", "once each, and in order", expected, {"tally": _tally(stage, receiver, tag), "answer": seen})


def _keep_only(stage, survivor, wiped, copy=None):
    cluster = stage.cluster
    cluster.kill(survivor, *wiped)
    for node in wiped + [survivor] * bool(copy):
        shutil.rmtree(cluster.disk(node))
    if copy:
        copy.rename(cluster.disk(survivor))
    stage.heal()
    cluster.start(survivor, *wiped)
    return _recover(stage, "losses")


def recover_after_a_large_loss(stage):
    """The lost batches woke sagas, and then sent every peer more than it keeps. Those that never left the kernel must go on."""
    crowd, cluster, (kernel, (survivor, *wiped)) = stage.traffic, stage.cluster, stage.cast()
    sender, at_home = (crowd.market.name_on("teller", kernel) for _ in range(2))
    receivers = [crowd.market.name_on("teller", each) for each in stage.groups if each != kernel]
    local = [crowd.plan("teller", 0, may_fail=False) for _ in range(SLEEPERS)]
    sleepers = [(at_home, plan) for plan in local]
    for saga in [crowd.saga("teller") for _ in range(4 * SLEEPERS)]:
        sleepers.append((saga["actor"], saga["args"]))
    for teller, plan in sleepers:
        # A retry after the recovery would begin it anew, so each is sent once.
        seen = crowd.submit(survivor, call(teller, "later", {"sleep_ms": SLEEP_S * 1000, "plan": plan}, fresh_key()) | {"async": True})
        if seen["status"] != 202 and plan in local:
            local.remove(plan)
    stage.wait("losses", "the survivor has the sleepers", lambda: crowd.touch(survivor, kernel)["status"] == 200)
    copy = cluster.folder / "old-copy"
    cluster.pause(survivor)
    shutil.copytree(cluster.disk(survivor), copy, ignore=shutil.ignore_patterns("reserve"))
    cluster.resume(survivor)
    stage.recovered()
    for plan in local:
        stage.wait("losses", "a sleeper wakes", lambda: _tally(stage, at_home, plan["tag"]) == [1, 0])
    for receiver in receivers:
        tag = stage.wait("losses", "megabytes are sent", lambda: (poured := _pour(stage, sender, receiver, 16))[1]["status"] == 200 and poured[0])
        stage.wait("losses", "they arrive", lambda: _tally(stage, receiver, tag) == [16, 0])
    report = _keep_only(stage, survivor, wiped, copy)
    stage.record.observe("losses", "peers hold messages of lost batches", {"has gap": True}, {"has gap": any(each["known"] > each["batch"] for each in report.get("kernels", [])), "report": report})
    for plan in local:
        stage.wait("losses", "a saga of which no peer had heard goes on", lambda: _tally(stage, at_home, plan["tag"]) != [0, 0])
        stage.record.observe("losses", "it runs once", [1, 0], _tally(stage, at_home, plan["tag"]))


def recover_from_a_deposed_leader(stage):
    """A leader is cut off from its followers alone, so that it still takes in calls and packets. They go on, and then only its disk is left."""
    crowd, (kernel, (leader, *followers)) = stage.traffic, stage.cast()
    own = [teller for teller in crowd.tellers["teller"] if crowd.market.kernel_of[teller] == kernel]
    sagas = [crowd.saga("teller", stage.chance.choice(own)) for _ in range(24)]
    stage.record.add("fault", what="cut off", nodes=[leader], of=followers)
    stage.network.cut([leader], followers)
    for saga in sagas:
        crowd.spawn(lambda saga=saga: crowd.submit(leader, saga))
        time.sleep(0.02)
    stage.wait("losses", "its followers go on", lambda: crowd.touch(stage.chance.choice(followers), kernel)["status"] == 200)
    stage.linger()
    report = _keep_only(stage, leader, followers)
    stage.record.observe("losses", "the recovery is installed", {"installed": True}, report)


def _incidents(client, kernel, list):
    query = ""
    while page := client.ask("GET", f"/v1/kernels/{kernel}/{list}{query}")["body"][list.replace("-", "_")]:
        yield from (each | {"on": kernel} for each in page)
        query = f"?after={page[-1]['number']}"


def note_what_was_under_way(stage):
    """Once no saga runs any more, records every one that was sent, with all tallies and all incidents."""
    crowd, client = stage.traffic, stage.client
    tellers = [teller for each in crowd.tellers.values() for teller in each]
    stage.wait("losses", "every saga ends", lambda: not any(client.ask("GET", f"/v1/state/{teller}?most=1")["body"].get("task_count") for teller in tellers))
    incidents = [each for kernel in stage.groups for list in ("stalled", "dead-letters") for each in _incidents(client, kernel, list)]
    tallies, kernel_of = ({teller: find(teller) for teller in tellers} for find in (crowd.tallies_of, crowd.market.kernel_of.get))
    stage.record.add("under way", sagas=crowd.sagas, tallies=tallies, kernel_of=kernel_of, incidents=incidents)
