"""What operators and the control plane change while nodes fail: members, code, tokens and pauses."""

from .client import read
from .market import fresh_key


def _order(stage, promise, *arguments):
    """Every order may be given again, and must be taken in the end."""
    said = {}
    what = "crank " + " ".join(map(str, arguments))
    stage.record.add("fault", what=what)
    stage.record.wait(promise, what, lambda: said.update(stage.cluster.crank(*arguments)) or said["exit"] == 0, lambda: said)
    return said["report"]


def _restart(stage, *nodes):
    stage.cluster.kill(*nodes)
    stage.linger(0.2)
    stage.cluster.start(*nodes)


def _is_placed(stage, promise, what, is_right):
    """Waits for the map to want it, for the replicas to be there, and for them all to serve."""
    stage.wait(promise, what, lambda: stage.find_groups() and is_right(stage.groups))
    stage.recovered(promise)


def hold_still(stage):
    """Other faults mark who has no majority, so no replica may move behind their backs."""
    _order(stage, "moves", "policy", "--balance", "false", "--heal-after-s", 3600)
    stage.wait("moves", "no replica is on its way", stage.find_groups)


def move_amid_kills(stage):
    """The leader's replica is moved. Meanwhile the newcomer, the leaver and one that stays are killed."""
    kernel, (leaver, stayer, *_) = stage.cast()
    newcomer = stage.chance.choice(stage.others(stage.groups[kernel]))
    wanted = {*stage.groups[kernel], newcomer} - {leaver}
    _order(stage, "moves", "move", "replica", "--kernel", kernel, "--from", leaver, "--to", newcomer, "--no-wait")
    for node in stage.chance.sample([newcomer, leaver, stayer], 3):
        stage.linger(0.3)
        _restart(stage, node)
    _is_placed(stage, "moves", f"kernel {kernel} is on {sorted(wanted)}", lambda groups: set(groups[kernel]) == wanted)
    stage.wait("moves", f"node {leaver} deletes that history", lambda: not any(stage.cluster.disk(leaver).glob(f"kernels/{kernel}/history/*")))
    _order(stage, "moves", "move", "auto", "--kernel", kernel)


def move_past_a_sleeper(stage):
    """A leader sleeps while its replica is moved away. It wakes alone, still believing that it leads."""
    kernel, (sleeper, *_) = stage.cast()
    newcomer = stage.chance.choice(stage.others(stage.groups[kernel]))
    awake = stage.others([sleeper])
    stage.cluster.pause(sleeper)
    stage.network.cut([sleeper], stage.nodes)
    with stage.outage("no-majority", [sleeper], list(stage.groups)):
        stage.goes_on(awake)
        _order(stage, "moves", "move", "replica", "--kernel", kernel, "--from", sleeper, "--to", newcomer, "--no-wait", "--url", stage.cluster.nodes[awake[0]]["url"])
        stage.wait("moves", f"kernel {kernel} has left node {sleeper}", lambda: _is_without(stage, sleeper, [kernel]))
        stage.pester([sleeper], stage.groups)
        stage.cluster.resume(sleeper)
        stage.linger()
    stage.heal()
    _is_placed(stage, "moves", f"kernel {kernel} is on node {newcomer}", lambda groups: newcomer in groups[kernel])
    _order(stage, "moves", "move", "auto", "--kernel", kernel)


def _is_without(stage, node, kernels):
    found = stage.survey(stage.others([node]))
    return found and not any(node in found[kernel]["wanted"] + found[kernel]["leaving"] or found[kernel]["joining"] for kernel in kernels)


def heal_amid_kills(stage):
    """A node stays dead until it has been healed around, and then returns with a disk that is no member's.

    A group of three with one dead is documented to stop if another restarts, so those are paused instead.
    """
    dead = stage.cast()[1][0]
    alive = stage.others([dead])
    _order(stage, "heals", "policy", "--heal-after-s", 2)
    stage.cluster.kill(dead)
    stage.linger(2)
    for node in stage.chance.sample(alive, 3):
        if stage.minority > 1:
            _restart(stage, node)
            stage.wait("heals", f"node {node} is ready again", lambda: stage.client.get(node, "/readyz") is not None)
        else:
            stage.cluster.pause(node)
            stage.linger(0.5)
            stage.cluster.resume(node)
    stage.wait("heals", f"no kernel is left on node {dead}", lambda: _is_without(stage, dead, stage.groups))
    _order(stage, "heals", "policy", "--heal-after-s", 3600)
    stage.wait("heals", "every group is whole without it", lambda: stage.find_groups([dead]))
    # Only groups that are really whole can spare a minority again.
    spared = stage.chance.sample(alive, stage.minority)
    stage.cluster.kill(*spared)
    stage.goes_on(stage.others([dead, *spared]), "heals")
    stage.cluster.start(dead, *spared)
    _share_out(stage, "heals", dead)


def _share_out(stage, promise, node):
    _order(stage, promise, "policy", "--balance", "true")
    stage.wait(promise, f"node {node} serves its share", lambda: any(each["state"] == "serving" and node in stage.survey([node]).get(kernel, {}).get("wanted", []) for kernel, each in stage.client.replicas(node).items()))
    hold_still(stage)
    stage.recovered(promise)


def resize_amid_kills(stage):
    """Between three replicas and five, and back, with every node killed on the way."""
    kernel, group = stage.cast()
    for size in (8 - len(group), len(group)):
        _order(stage, "moves", "replicas", size, "--kernel", kernel, "--no-wait")
        stage.linger(0.4)
        _restart(stage, *stage.nodes)
        _is_placed(stage, "moves", f"kernel {kernel} has {size} replicas", lambda groups: len(groups[kernel]) == size)


def join_and_leave(stage):
    """A new node is given a replica, and then removed. It and the control plane's leader are killed in both."""
    cluster, (kernel, group) = stage.cluster, stage.cast()
    steward = stage.wait("moves", "the control plane has a leader", lambda: stage.survey(stage.nodes).get("control", {}).get("leader"))
    newcomer = cluster.add_node()
    stage.wait("moves", "a new node joins, with the next number", lambda: any(each["id"] == newcomer and each["up"] for each in (stage.client.get(group[0], "/v1/cluster") or {}).get("nodes", [])))
    _order(stage, "moves", "move", "replica", "--kernel", kernel, "--from", group[0], "--to", newcomer, "--no-wait")
    stage.linger(0.4)
    _restart(stage, newcomer, steward)
    stage.wait("moves", "it serves", lambda: stage.find_groups() and newcomer in stage.groups[kernel])
    for each in stage.groups:
        stage.wait("moves", "it answers for any actor", lambda: stage.traffic.touch(newcomer, each)["status"] == 200)
    _order(stage, "moves", "nodes", "drain", newcomer, "--no-wait")
    stage.linger(0.4)
    _restart(stage, newcomer, steward)
    _order(stage, "moves", "nodes", "remove", newcomer)
    process = cluster.processes[newcomer]
    stage.wait("moves", "a removed node stops", lambda: process.poll() is not None)
    stage.record.observe("moves", "its status is 2", {"exit": 2}, {"exit": cluster.processes.pop(newcomer).returncode})
    _is_placed(stage, "moves", "nothing is left on it", lambda groups: not any(newcomer in each for each in groups.values()))
    _order(stage, "moves", "move", "auto", "--kernel", kernel)


def _versions(stage, kernel):
    versions = stage.client.ask("GET", f"/v1/kernels/{kernel}/versions")["body"]["versions"]
    return {each["role"]: each["module"] for each in versions if each["name"] == "tidewater"}


def _switch(stage, *command):
    """Nodes die while the command runs, and all of them just after it has said that it is done."""
    reports = []
    ordering = stage.traffic.spawn(lambda: reports.append(_order(stage, "upgrades", *command)))
    for node in stage.chance.sample(stage.nodes, 2):
        stage.linger(0.25)
        _restart(stage, node)
    ordering.join()
    _restart(stage, *stage.nodes)
    stage.recovered("upgrades")
    return reports[0]["module"]


def upgrade_amid_kills(stage):
    """To a Tidewater whose every stored value has another shape, and back. Trading never stops."""
    def every_kernel_has(active, previous):
        for kernel in stage.groups:
            stage.record.observe("upgrades", f"kernel {kernel}'s modules", {"active": active, "previous": previous}, _versions(stage, kernel))

    old = _versions(stage, 0)["active"]
    new = _switch(stage, "deploy", stage.cluster.programs.next_app)
    stage.record.observe("upgrades", "it is another module", {"same": False}, {"same": new == old})
    every_kernel_has(new, old)
    stage.linger()
    _switch(stage, "rollback", "tidewater", "--to", old)
    every_kernel_has(old, new)


def orders_outlast_a_crash(stage):
    """A firm is paused in the middle of its trades, and a token is revoked. Then every node is killed."""
    client, observe = stage.client, stage.record.observe
    firm = stage.chance.choice([each for each in list(stage.traffic.busy_actors) if each.startswith("firm/") and each not in stage.traffic.sinks] or stage.traffic.market.actors[:1])
    revoked, kept = (_order(stage, "tokens", "token", "new", "--principal", "exchange", "--scope", "firm/*/*") for _ in range(2))

    def opens(node, token, name):
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": name}
        return client.insist(lambda _: client.exchange(node, "POST", f"/v1/actors/firm/{name}/open", '{"cash": 1, "holdings": {}}', headers))

    observe("tokens", "a new token works", {"status": 200}, opens(stage.nodes[0], revoked["token"], "early"))
    _order(stage, "tokens", "token", "revoke", revoked["id"])
    for node in stage.nodes:
        stage.wait("tokens", f"node {node} hears of it", lambda: opens(node, revoked["token"], "early")["status"] == 401)
    _order(stage, "pauses", "vat", "pause", firm, "--note", note := fresh_key())
    before = client.finish(read(firm))["body"]["result"]
    stage.linger()
    _restart(stage, *stage.nodes)
    for node in stage.nodes:
        observe("tokens", "a revoked token is still refused", {"status": 401, "body": {"code": "token_revoked"}}, opens(node, revoked["token"], "late"))
        observe("tokens", "so is a false one", {"status": 401, "body": {"code": "bad_token"}}, opens(node, revoked["token"].rsplit(".", 1)[0] + "." + kept["token"].rsplit(".", 1)[1], "late"))
    observe("tokens", "they opened nothing", {"status": 422}, client.ask("GET", "/v1/actors/firm/late/balance"))
    observe("tokens", "the principal's other token works", {"status": 200}, opens(stage.nodes[-1], kept["token"], "late"))
    stage.recovered()
    standing = client.ask("GET", f"/v1/kernels/{stage.traffic.market.kernel_of[firm]}/standing")["body"]
    observe("pauses", "it is still paused", {"paused": [{"principal": "admin", "note": note}]}, standing)
    observe("pauses", "it has had no delivery", {"result": before}, client.finish(read(firm))["body"])
    _order(stage, "pauses", "vat", "resume", firm)
