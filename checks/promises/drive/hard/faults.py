"""The faults behind the bugs that kills, short pauses and cuts never showed."""

import json
import os
import struct
import threading
import time

from ..changes import _order, _restart
from ..client import PASSING, call, poll, read
from ..market import fresh_key, id_of
from .crowd import KEY_WINDOW_S

COSTLY_NOTICES = 250


def _command(stage, node, order, vat):
    """One attempt at a pause or a resume. Its note names it in the logbook."""
    note = fresh_key()
    seen = stage.client.exchange(node, "POST", f"/v1/vats/{order}", json.dumps({"vat": vat, "note": note}))
    return stage.record.add("command", order=order, vat=vat, note=note, **seen)


def insist_on(stage, order, vat, nodes=None):
    attempt = lambda: _command(stage, stage.chance.choice(nodes or stage.nodes), order, vat)["status"] == 200
    stage.wait("commands-once", f"{order} {vat}", attempt)


def _is_paused(stage, vat):
    standing = stage.client.ask("GET", f"/v1/kernels/{stage.traffic.market.kernel_of[vat]}/standing")["body"]
    return {"paused": any(each["vat"] == vat for each in standing["paused"])}


def pause_beyond_the_key_window(stage):
    """Calls and a command wait in a paused node's sockets. They are sent again elsewhere, and it wakes when their keys are forgotten."""
    crowd, (kernel, (sleeper, *_)) = stage.traffic, stage.cast()
    awake, vat = stage.others([sleeper]), crowd.market.name_on("drill", kernel)
    trades = [stage.wait("late-copies", "there is a trade to make", crowd.next_trade) for _ in range(8)]
    insist_on(stage, "pause", vat)
    stage.cluster.pause(sleeper)
    stage.goes_on(awake)
    waiting = [crowd.spawn(lambda: _command(stage, sleeper, "resume", vat))]
    for operation in trades + [crowd.saga(type) for type in [*crowd.tellers] * 8]:
        operation["key"] = f"text-{operation['key']}"
        waiting += [crowd.spawn(lambda each=operation: crowd.submit(sleeper, each)), crowd.spawn(lambda each=operation: crowd.pursue(each))]
    stage.linger()
    for order in ("resume", "pause"):
        insist_on(stage, order, vat, awake)
    time.sleep(2.2 * KEY_WINDOW_S)
    stage.cluster.resume(sleeper)
    for thread in waiting:
        thread.join()
    stage.record.observe("commands-once", "a resume that waited undoes no later pause", {"paused": True}, _is_paused(stage, vat))
    insist_on(stage, "resume", vat)


def command_over_a_slow_link(stage):
    """A resume goes in at a node whose link to the leader is so slow that it is sent again. A pause then goes straight to the leader."""
    for delay_s in (1.2, 2.2, 4):
        kernel, (leader, *_) = stage.cast()
        slow, vat = stage.chance.choice(stage.others([leader])), stage.traffic.market.name_on("drill", kernel)
        insist_on(stage, "pause", vat, [leader])
        stage.record.add("fault", what="slow link", node=slow, far=leader, delay_s=delay_s)
        stage.network.delay((slow, leader), delay_s)
        _command(stage, slow, "resume", vat)
        insist_on(stage, "pause", vat, [leader])
        time.sleep(delay_s + 1)
        stage.network.end_delays()
        stage.record.observe("commands-once", "the last command stands", {"paused": True}, _is_paused(stage, vat))
        insist_on(stage, "resume", vat)


def return_a_replaced_machine(stage):
    """An empty machine takes a dead one's place. The dead one then boots at another address, while its successor is cut off."""
    cluster, (_, (node, *_)) = stage.cluster, stage.cast()
    old_disk = cluster.folder / f"old-disk-{fresh_key()}"
    cluster.kill(node)
    cluster.disk(node).rename(old_disk)
    cluster.start(node)
    stage.recovered("replaced")
    stage.cut_off([node])
    ghost = cluster.add_node(old_disk)
    process = cluster.processes[ghost]

    def has_ended():
        for kernel in stage.groups:
            stage.traffic.touch(ghost, kernel)
        return process.poll() is not None

    stage.wait("replaced", "the old machine ends", has_ended)
    stage.record.observe("replaced", "it ends with an error", {"exit": 2}, {"exit": cluster.processes.pop(ghost).returncode})
    del cluster.nodes[ghost]
    stage.heal()
    stage.recovered("replaced")


def fill_disks_and_crash(stage):
    """Every disk is full for a while. Once there is room and more has been confirmed, all nodes are killed."""
    cluster = stage.cluster

    def set_full(is_full):
        stage.record.add("fault", what="disks", full=is_full)
        for node in stage.nodes:
            with open(cluster.folder / f"machine-{node}", "r+b") as orders:
                os.pwrite(orders.fileno(), struct.pack("q", is_full), 16)

    set_full(True)
    stage.linger(2)
    stage.stays_shut("full-disks", stage.nodes, list(stage.groups), writes_only=True)
    set_full(False)
    stage.goes_on(stage.nodes, "full-disks")
    _restart(stage, *stage.nodes)
    stage.recovered("full-disks")
    set_aside = [str(path) for node in stage.nodes for path in cluster.disk(node).glob("log.damaged*")]
    stage.record.observe("full-disks", "no log is called damaged", {"set aside": []}, {"set aside": set_aside})


def active_module(stage, app):
    versions = stage.client.ask("GET", "/v1/kernels/0/versions")["body"]["versions"]
    return next(each["module"] for each in versions if (each["name"], each["role"]) == (app, "active"))


def roll_back_under_messages(stage):
    """Tidewater and the clerk are upgraded and rolled back under load. A paused clerk holds messages of the new version meanwhile."""
    crowd, programs = stage.traffic, stage.cluster.programs
    old = {app: active_module(stage, app) for app in ("tidewater", "clerk")}
    for module in (programs.next_app, programs.next_clerk):
        _order(stage, "rollbacks", "deploy", module)
    held, *senders = crowd.tellers["clerk"]
    insist_on(stage, "pause", held)
    saved = []
    for sender in senders:
        # A first crank that sends to a paused vat is refused, so the message goes by way of a clerk that has no such news.
        plan = crowd.plan("clerk", 0, may_fail=False) | {"parts": [crowd.part(sender, 0, may_fail=False)]}
        plan["parts"][0]["plan"]["parts"] = [crowd.part(held, 1, may_fail=False)]
        saved.append(crowd.pursue(call(stage.chance.choice(senders), "run", plan, fresh_key()) | {"async": True}))
    stage.linger()
    for app, module in old.items():
        _order(stage, "rollbacks", "rollback", app, "--to", module)
    stage.record.add("rolled back", keys=[each["key"] for each in saved if each["status"] == 202])
    insist_on(stage, "resume", held)
    for each in saved:
        if each["status"] == 202:
            stage.client.finish(poll(each), PASSING + (202,))


def pause_a_split_firm(stage):
    """Its trades are all alike, so that its branches have the rights for more. Those cannot be told apart, and only its balances are recorded."""
    client, market, is_over = stage.client, stage.traffic.market, threading.Event()
    buyer, seller = (market.name_on("firm", kernel) for kernel in (0, 1))
    contracts = [market.name_on("contract", kernel) for kernel in stage.groups]
    openings = {firm: {"cash": 10**9, "holdings": {"S": 10**9}} for firm in (buyer, seller)}
    for actor, args in (openings | dict.fromkeys(contracts, {"buyer": id_of(buyer), "seller": id_of(seller), "symbol": "S"})).items():
        client.ask("POST", f"/v1/actors/{actor}/open", json.dumps(args))
    balance = lambda: client.ask("GET", f"/v1/actors/{buyer}/balance")["body"]

    def trade(contract):
        while not is_over.wait(0.02):
            client.exchange(stage.traffic.awake(), "POST", f"/v1/actors/{contract}/settle", '{"qty": 1, "price": 1}', {"Prefer": "respond-async"})

    for contract in contracts:
        stage.traffic.spawn(lambda contract=contract: trade(contract))
    try:
        for _ in range(3):
            stage.wait("frozen-firms", "a firm splits by itself", lambda: "batches" in balance())
            stage.linger(2)
            insist_on(stage, "pause", buyer)
            before = balance()["result"]
            stage.linger()
            _restart(stage, stage.cast()[1][0])
            stage.recovered()
            stage.record.observe("frozen-firms", "it has spent nothing since the pause", {"result": before}, balance())
            insist_on(stage, "resume", buyer)
    finally:
        is_over.set()


def flood_at_a_cost(stage):
    """Each notice costs its firm most of a crank's fuel. Two neighbours then make more cheap calls in a row than there are notices.

    If each call had to wait for a notice, the flood would end first. Then the leader dies, and no notice is lost.
    """
    crowd, (kernel, (leader, *_)) = stage.traffic, stage.cast()
    firm, (flooder, caller, partner) = crowd.market.name_on("firm", kernel), [crowd.market.name_on("drill", kernel) for _ in range(3)]
    crowd.market.open(firm, {"cash": 0, "holdings": {}})
    balance = lambda: stage.client.finish(read(firm))["body"]["result"]
    for drill, name, args in [
        (flooder, "flood", {"firm": id_of(firm), "count": COSTLY_NOTICES, "spin": 40_000_000}),
        (caller, "rally", {"partner": id_of(partner), "calls": 2 * COSTLY_NOTICES}),
    ]:
        stage.record.observe("costly-floods", f"the {name} is answered", {"status": 200}, stage.client.finish(call(drill, name, args, fresh_key())))
    notices = balance()["notices"]
    stage.record.observe("costly-floods", "the neighbours did not wait for all of it", {"is over": False}, {"is over": notices == COSTLY_NOTICES, "notices": notices})
    _restart(stage, leader)
    stage.wait("costly-floods", "it arrives", lambda: balance()["notices"] >= COSTLY_NOTICES)
    stage.record.observe("costly-floods", "once each, and in order", {"notices": COSTLY_NOTICES, "notices_out_of_order": 0}, balance())
