"""The loss of most of a kernel's disks under load, and its recovery by an operator."""

import shutil

from ..client import read
from ..market import CASH, SHARES, id_of


def _recover(stage, promise):
    """Recovers the cluster once every node can be heard, and gives the report."""
    said = {}

    def is_recovered():
        found = stage.survey(stage.nodes).values()
        replicas = [each for one in found for each in one["replicas"]]
        if not found or any(each["state"] == "unreachable" for each in replicas):
            return False
        if any((each.get("reason") or "").startswith(("shut", "sealed")) for each in replicas):
            said.update(stage.cluster.recover())
            stage.record.add("fault", what="recover", **said)
        return all(each["state"] == "serving" for each in replicas)

    stage.linger(6)
    stage.wait(promise, "every kernel is recovered", is_recovered)
    stage.recovered(promise)
    return said.get("report") or {}


def stalled_tasks(client, kernel):
    listed, query = [], ""
    while page := client.ask("GET", f"/v1/kernels/{kernel}/stalled{query}")["body"]["stalled"]:
        listed += page
        query = f"?after={page[-1]['number']}"
    return listed


def recover_without_a_gap(stage):
    """Two disks of a group are lost. One was down first, so the third holds every commit, and no rule may be broken."""
    cluster, (_, group) = stage.cluster, stage.cast()
    first, second = stage.chance.sample(group, 2)
    cluster.kill(first)
    stage.goes_on(stage.others([first]))
    stage.linger()
    cluster.kill(second)
    for node in (first, second):
        shutil.rmtree(cluster.disk(node))
    cluster.start(first, second)
    stage.record.observe("lost-disks", "nothing is redone", {"redone": 0, "changed": []}, _recover(stage, "lost-disks"))


def recover_across_a_gap(stage):
    """A kernel's group loses two disks, and the third goes back by some seconds."""
    cluster, (_, (survivor, *wiped)) = stage.cluster, stage.cast()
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
    stage.record.observe("recoveries", "the recovery is installed", {"installed": True}, _recover(stage, "recoveries"))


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
            stage.record.observe("recoveries", f"{contract} between old firms", {"moved": [[-cost, shares], [cost, -shares]]}, {"moved": moved, "answer": answer})


def close_incidents(stage):
    """Whatever stalled is closed as failed, which must free every hold. Each old firm's cash must then be what its shares imply."""
    legs, client = stage.traffic.market.legs, stage.client
    balances = lambda: {firm: seen for firm in legs if (seen := client.finish(read(firm))["body"].get("result"))}

    def is_free():
        for kernel in stage.groups:
            for each in client.ask("GET", f"/v1/kernels/{kernel}/stalled")["body"]["stalled"]:
                client.ask("POST", f"/v1/kernels/{kernel}/incidents/{each['number']}/resolve", '{"remedy": {"fail": "given up"}}')
        return not any(each["open_holds"] for each in balances().values())

    stage.record.wait("recoveries", "no hold is left once the incidents are closed", is_free, balances)
    for firm, balance in balances().items():
        cash = CASH
        for symbol, is_buyer, trade in legs[firm]:
            held = balance["holdings"].get(symbol, 0)
            times = (held if is_buyer else SHARES - held) // trade["qty"] % 4
            cash += times * trade["qty"] * trade["price"] * (-1 if is_buyer else 1)
        stage.record.observe("recoveries", f"{firm} has made only whole legs", {"cash": cash}, balance)
