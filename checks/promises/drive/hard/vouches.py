"""The loss of most of a kernel's disks under load, and its reopening by an operator."""

import shutil

from ..client import read
from ..market import CASH, SHARES, id_of


def _reopen(stage, promise):
    """Vouches for whatever is shut, once every node can be heard."""

    def is_reopened():
        found = stage.survey(stage.nodes).values()
        if not found or any(each["state"] == "unreachable" for one in found for each in one["replicas"]):
            return False
        if shut := [str(one["id"]) for one in found if any("shut" in (each.get("reason") or "") for each in one["replicas"])]:
            stage.record.add("fault", what="vouch", kernels=shut, **stage.cluster.crank("vouch", "--kernel", ",".join(shut), "--accept-loss"))
        return all(each["state"] == "serving" for one in found for each in one["replicas"])

    stage.linger(6)
    stage.wait(promise, "every kernel is reopened", is_reopened)
    stage.recovered(promise)


def _last_reopening(stage, kernel):
    recoveries = stage.client.ask("GET", f"/v1/kernels/{kernel}/recoveries")["body"]["recoveries"]
    return {"reported": bool(recoveries)} | (recoveries[-1] if recoveries else {})


def stalled_tasks(client, kernel):
    """All that a kernel lists as stalled, but for the requests that it says go on, if it was reopened."""
    listed, query = [], ""
    while page := client.ask("GET", f"/v1/kernels/{kernel}/stalled{query}")["body"]["stalled"]:
        listed += page
        query = f"?after={page[-1]['number']}"
    reopenings = client.ask("GET", f"/v1/kernels/{kernel}/recoveries")["body"]["recoveries"]

    def goes_on(each):
        is_bare = not any(each[name] for name in ("request", "holds", "undos", "failed_undos", "repairs"))
        follows_a_reopening = any(each["time_ms"] >= one["time"] for one in reopenings)
        return each["detail"].startswith("this goes on") and each["invocation"] and is_bare and follows_a_reopening

    return [each for each in listed if not goes_on(each)]


def vouch_without_a_gap(stage):
    """Two disks of a group are lost. One was down first, so the third holds every commit, and no rule may be broken."""
    cluster, (kernel, group) = stage.cluster, stage.cast()
    first, second = stage.chance.sample(group, 2)
    cluster.kill(first)
    stage.goes_on(stage.others([first]))
    stage.linger()
    cluster.kill(second)
    for node in (first, second):
        shutil.rmtree(cluster.disk(node))
    cluster.start(first, second)
    _reopen(stage, "lost-disks")
    stage.record.observe("lost-disks", "the reopening found no gap", {"reported": True, "gaps": [], "written_off": 0}, _last_reopening(stage, kernel))


def vouch_across_a_gap(stage):
    """A kernel's group loses two disks, and the third goes back by some seconds."""
    cluster, (kernel, (survivor, *wiped)) = stage.cluster, stage.cast()
    copy = cluster.folder / "old-copy"
    stage.linger(4)
    cluster.pause(survivor)
    shutil.copytree(cluster.disk(survivor), copy, ignore=shutil.ignore_patterns("reserve"))
    cluster.resume(survivor)
    stage.recovered()
    stage.linger(2)
    cluster.kill(survivor, *wiped)
    for node in (survivor, *wiped):
        shutil.rmtree(cluster.disk(node))
    copy.rename(cluster.disk(survivor))
    cluster.start(survivor, *wiped)
    _reopen(stage, "vouches")
    stage.record.observe("vouches", "the reopening is reported", {"reported": True}, _last_reopening(stage, kernel))


def trade_with_old_firms(stage):
    """The firms that lived through a gap may have lost trades, but each new one moves just what it says."""
    crowd, client = stage.traffic, stage.client
    balance = lambda firm: client.finish(read(firm))["body"].get("result")
    for _ in range(min(50, len(crowd.market.trades))):
        contract, _, firms = crowd.market.trades[0]
        trade, before = crowd.next_trade(), [balance(firm) for firm in firms]
        answer = client.finish(trade)
        # Whoever opened in the lost batches is gone with them.
        if None not in before and "result" in answer["body"]:
            shares = trade["args"]["qty"] * (answer["body"]["result"] == {"status": "settled"})
            cost = shares * trade["args"]["price"]
            moved = [[now["cash"] - was["cash"], now["holdings"].get(id_of(contract), 0) - was["holdings"].get(id_of(contract), 0)] for was, now in zip(before, map(balance, firms))]
            stage.record.observe("vouches", f"{contract} between old firms", {"moved": [[-cost, shares], [cost, -shares]]}, {"moved": moved, "answer": answer})


def close_incidents(stage):
    """Whatever stalled is discarded, which must free every hold. Each old firm's cash must then be what its shares imply."""
    legs, client = stage.traffic.market.legs, stage.client
    balances = lambda: {firm: seen for firm in legs if (seen := client.finish(read(firm))["body"].get("result"))}

    def is_free():
        for kernel in stage.groups:
            for each in client.ask("GET", f"/v1/kernels/{kernel}/stalled")["body"]["stalled"]:
                client.ask("POST", f"/v1/kernels/{kernel}/incidents/{each['number']}/resolve", '{"remedy": "discard"}')
        return not any(each["open_holds"] for each in balances().values())

    stage.record.wait("vouches", "no hold is left once the incidents are closed", is_free, balances)
    for firm, balance in balances().items():
        cash = CASH
        for symbol, is_buyer, trade in legs[firm]:
            held = balance["holdings"].get(symbol, 0)
            times = (held if is_buyer else SHARES - held) // trade["qty"] % 4
            cash += times * trade["qty"] * trade["price"] * (-1 if is_buyer else 1)
        stage.record.observe("vouches", f"{firm} has made only whole legs", {"cash": cash}, balance)
