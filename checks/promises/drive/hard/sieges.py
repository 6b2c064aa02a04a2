"""Faults that last, and that leave a majority. Each stays in place until the work that it must not stop has been done."""

import collections
import itertools
import json
import re
import threading
import time

from ..changes import _order, _restart
from ..client import call, lines_of, read
from ..disks import _copy, _replace
from ..market import fresh_key, id_of

# The documents promise a demotion within a few seconds.
LONGEST_DEMOTION_S = 30
KERNEL_BACKLOG, STREAM_WINDOW = 200, 4096
IN_A_ROW = 20
COSTLY_NOTICES, BURST = 400, 20_000


def _kill_for_long(stage, *nodes):
    """Returns once the logs say that each group has demoted one of them, or that is long overdue. What follows is judged either way."""
    cluster, groups = stage.cluster, stage.wait("recovers", "a node tells who holds what", lambda: stage.survey(stage.nodes))
    due = sum(bool(set(nodes) & set(each["wanted"])) for each in groups.values())
    read_so_far = {node: cluster.log(node).stat().st_size for node in stage.nodes}
    cluster.kill(*nodes)
    deadline, demoted = time.monotonic() + LONGEST_DEMOTION_S, set()
    while len(demoted) < due and time.monotonic() < deadline:
        time.sleep(0.5)
        lines = b"".join(cluster.log(node).read_bytes()[start:] for node, start in read_so_far.items()).decode(errors="replace").splitlines()
        demoted = {re.search(r"kernel\W(\w+)", line)[1] for line in lines if re.search(f"ends the change.*demoted ({'|'.join(map(str, nodes))})\\b", line)}
    stage.record.add("fault", what="long death", nodes=nodes, groups=due, demoted=sorted(demoted))
    stage.goes_on(stage.others(nodes))
    stage.linger(2)


def _serve(stage, promise, nodes):
    for node in nodes:
        stage.wait(promise, f"node {node} is ready", lambda: stage.client.get(node, "/readyz") is not None)
    stage.goes_on(nodes, promise)


def restart_beside_a_dead_machine(stage):
    """Others restart as they are, on an old disk and on an empty one. The dead one returns in each of those ways, and must then stand in for another."""
    cluster, disks = stage.cluster, ["own", "old", "empty"]

    def start_on(disk, node, copy):
        if disk != "own":
            _replace(stage, node, copy if disk == "old" else None)
        cluster.start(node)

    for survivors_disk, dead_ones_disk in zip(disks, stage.chance.sample(disks, 3)):
        dead, *rest = stage.chance.sample(group := stage.cast()[1], len(group))
        alive, restarted = stage.others([dead]), rest[:stage.minority]
        copies = {node: _copy(stage, node) for node, disk in [(restarted[0], survivors_disk), (dead, dead_ones_disk)] if disk == "old"}
        _kill_for_long(stage, dead)
        cluster.kill(*restarted)
        start_on(survivors_disk, restarted[0], copies.get(restarted[0]))
        cluster.start(*restarted[1:])
        _serve(stage, "dead-machines", alive)
        _restart(stage, *rest[-stage.minority:])
        _serve(stage, "dead-machines", alive)
        start_on(dead_ones_disk, dead, copies.get(dead))
        stage.recovered("dead-machines")
        cluster.kill(*restarted)
        stage.goes_on(stage.others(restarted), "dead-machines")
        cluster.start(*restarted)
        stage.recovered("dead-machines")


def forget_a_demotion(stage):
    """Those that were away return beside a disk from before they left. They make a majority that knows nothing of what came since, and must not answer."""
    cluster, (kernel, group) = stage.cluster, stage.cast()
    holders, away = group[:stage.majority], group[stage.majority:]
    forgetful = stage.chance.choice(holders)
    copy = _copy(stage, forgetful)
    _kill_for_long(stage, *away)
    cluster.kill(*holders)
    _replace(stage, forgetful, copy)
    cluster.start(forgetful, *away)
    with stage.outage("dead-machines", stage.nodes, [kernel]):
        stage.wait("dead-machines", f"node {forgetful} says why it waits", lambda: stage.replica(forgetful, kernel).get("reason"))
        stage.stays_shut("dead-machines", [forgetful, *away], [kernel])
        stage.linger(4)
    cluster.start(*(node for node in holders if node != forgetful))
    stage.recovered("dead-machines")


def _all_work_goes_on(stage, doors):
    """Each door has each kernel take a call, and each kernel calls each other and is answered."""
    crowd = stage.traffic
    for door, kernel in itertools.product(doors, stage.groups):
        stage.wait("detours", f"node {door} reaches kernel {kernel}", lambda: crowd.touch(door, kernel)["status"] == 200)
    for near, far in itertools.permutations(stage.groups, 2):
        relay = lambda: call(crowd.drills[near], "relay", {"path": [id_of(crowd.drills[far])], "forward": False}, fresh_key())
        stage.wait("detours", f"kernel {near} calls kernel {far}", lambda: crowd.submit(stage.chance.choice(doors), relay())["status"] == 200)


def _cut(stage, these, those, breaking):
    stage.record.add("fault", what="cut", nodes=these, far=those, breaking=breaking)
    stage.network.cut(these, those, breaking)


def hide_a_leader(stage):
    """Only its followers reach it."""
    for breaking in (False, True):
        group = stage.cast()[1]
        _cut(stage, group[:1], stage.others(group), breaking)
        stage.linger(3)
        _all_work_goes_on(stage, stage.others(group[:1]))
        stage.heal()
        stage.recovered("detours")


def lead_from_behind_a_cut(stage):
    """The link between followers of two kernels is cut, and both are then told to lead. Neither has heard the other say so."""
    for breaking in (False, True):
        found = stage.wait("detours", "a node tells who leads", lambda: stage.survey(stage.nodes))
        followers = [(kernel, node) for kernel, group in stage.groups.items() for node in group if node != found[kernel]["leader"]]
        pairs = [(a, b) for a, b in itertools.combinations(followers, 2) if a[0] != b[0] and a[1] != b[1]]
        # A leader hands over only to a follower that it hears, so the cut must not part an heir from its own leader.
        heirs = dict(stage.chance.choice([(a, b) for a, b in pairs if found[a[0]]["leader"] != b[1] and found[b[0]]["leader"] != a[1]]))
        ends = list(heirs.values())
        doors = stage.others(ends)
        _cut(stage, ends[:1], ends[1:], breaking)
        stage.linger(3)
        for kernel, heir in heirs.items():
            order = lambda: stage.client.exchange(doors[0], "POST", f"/v1/kernels/{kernel}/leader", json.dumps({"node": heir}))["status"] == 200
            stage.wait("detours", f"node {heir} leads kernel {kernel}", lambda: order() and stage.survey(doors).get(kernel, {}).get("leader") == heir)
        stage.linger(2)
        _all_work_goes_on(stage, doors)
        stage.heal()
        for kernel in heirs:
            _order(stage, "detours", "move", "auto", "--kernel", kernel)
        stage.recovered("detours")


def flap_a_leaders_links(stage):
    """All of them come and go, too fast for an election."""
    leader, is_over = stage.cast()[1][:1], threading.Event()

    def flap():
        while not is_over.wait(0.3):
            stage.network.cut(leader, stage.nodes, breaking=True)
            time.sleep(0.3)
            stage.network.heal()

    stage.record.add("fault", what="flap", nodes=leader)
    flapping = stage.traffic.spawn(flap)
    try:
        stage.linger(3)
        _all_work_goes_on(stage, stage.others(leader))
    finally:
        is_over.set()
        flapping.join()


def strand_a_follower(stage):
    """It hears nobody of its group, and must stop saying that it keeps up."""
    kernel, (*others, follower) = stage.cast()
    _cut(stage, [follower], others, stage.chance.random() < 0.5)
    stage.goes_on(stage.others([follower]))

    def admits_it():
        replica = stage.replica(follower, kernel)
        return replica.get("state", "serving") != "serving" and replica.get("reason")

    stage.wait("true-status", f"node {follower} says that it is behind on kernel {kernel}, and why", admits_it)
    stage.record.observe("true-status", "it is not ready", {"status": 503}, stage.client.exchange(follower, "GET", "/readyz"))
    stage.heal()


def _open_trade(stage, contract_on, buyer_on, seller_on):
    """A contract whose trades are all alike. They cannot be told apart, so only their count is judged."""
    market = stage.traffic.market
    contract, buyer, seller = market.name_on("contract", contract_on), market.name_on("firm", buyer_on), market.name_on("firm", seller_on)
    openings = {buyer: {"cash": 10**9, "holdings": {}}, seller: {"cash": 0, "holdings": {"S": 10**9}}, contract: {"buyer": id_of(buyer), "seller": id_of(seller), "symbol": "S"}}
    for actor, args in openings.items():
        stage.client.ask("POST", f"/v1/actors/{actor}/open", json.dumps(args))
    return contract, buyer, seller


def _send_many(stage, door, actors, method, args, **more):
    """How many lines of one batch got each status."""
    lines = (dict(zip(("type", "id"), actor.split("/")), method=method, args=args, **more) for actor in actors)
    statuses = [line.get("status") for line in lines_of(stage.client.exchange(door, "POST", "/v1/batch", "".join(json.dumps(line) + "\n" for line in lines)))]
    return collections.Counter(statuses + [None] * (len(actors) - len(statuses)))


def trade_beside_a_dead_kernel(stage):
    """Trades reach it through a third kernel until they are refused. Others, which do not need it, must go on, and all that were saved must settle in the end."""
    client, cluster = stage.client, stage.cluster
    choices = [(dead, victims) for dead, group in stage.groups.items() for victims in itertools.combinations(group, stage.majority) if len(stage.kernels_held_by(stage.others(victims))) > 1]
    dead, victims = stage.chance.choice(choices)
    alive = stage.others(victims)
    near, third = stage.chance.sample(stage.kernels_held_by(alive), 2)
    doomed = [_open_trade(stage, near, third, dead) for _ in range(10)]
    unrelated, terms = _open_trade(stage, near, near, third)[0], {"qty": 1, "price": 1}
    usual = client.ask("GET", f"/v1/kernels/{near}/standing")["body"]["quotas"]["kernel_backlog"]
    _order(stage, "outages", "quotas", "--kernel-backlog", KERNEL_BACKLOG)
    cluster.kill(*victims)
    stage.goes_on(alive)
    answers, bound = collections.Counter(), STREAM_WINDOW + 5 * KERNEL_BACKLOG
    for _ in range(2 * bound // 50):
        answers += _send_many(stage, stage.chance.choice(alive), [each[0] for each in doomed] * 5, "settle", terms, **{"async": True})
        time.sleep(0.05)
    stage.record.observe("outages", f"no more than {bound} trades pile up", {"is bounded": True}, {"is bounded": answers[202] <= bound, "answers": list(answers.items())})

    def settles():
        time.sleep(0.1)  # Too slowly to split a firm.
        return client.exchange(stage.chance.choice(alive), "POST", f"/v1/actors/{unrelated}/settle", json.dumps(terms))["body"].get("result") == {"status": "settled"}

    stage.wait("outages", f"{IN_A_ROW} unrelated trades in a row settle", lambda: all(settles() for _ in range(IN_A_ROW)))
    cluster.start(*victims)
    stage.recovered("outages")
    _order(stage, "outages", "quotas", "--kernel-backlog", usual)
    books = {}

    def are_whole():
        view = lambda actor: client.ask("GET", f"/v1/actors/{actor}/{read(actor)['name']}")["body"]["result"]
        contracts, buyers, sellers = ([view(actor) for actor in each] for each in zip(*doomed))
        books["sides"] = [sum(each["settled_qty"] for each in contracts), sum(each["holdings"].get("S", 0) for each in buyers), sum(each["cash"] for each in sellers)]
        books["holds"] = sum(each["open_holds"] for each in buyers + sellers)
        return len(set(books["sides"])) == 1 and not books["holds"] and answers[202] <= books["sides"][0] <= answers[202] + answers[504] + answers[None]

    stage.record.wait("outages", f"just the {answers[202]} saved trades settle, and any that were in doubt", are_whole, lambda: books)


def rush_beside_a_costly_flood(stage):
    """Many cheap calls come at once while each notice of a flood costs most of a crank's fuel. They must be done long before it is."""
    crowd, (kernel, (leader, *_)) = stage.traffic, stage.cast()
    firm, flooder, *neighbours = crowd.market.name_on("firm", kernel), *(crowd.market.name_on("drill", kernel) for _ in range(21))
    crowd.market.open(firm, {"cash": 0, "holdings": {}})
    balance = lambda: stage.client.finish(read(firm))["body"]["result"]
    flood = call(flooder, "flood", {"firm": id_of(firm), "count": COSTLY_NOTICES, "spin": 40_000_000}, fresh_key())
    stage.record.observe("costly-floods", "the flood is answered", {"status": 200}, stage.client.finish(flood))
    answers = collections.Counter()
    rush = lambda: answers.update(_send_many(stage, leader, neighbours * 100, "relay", {"path": [], "forward": False})) or answers[200] >= BURST
    stage.wait("costly-floods", f"{BURST} calls of its neighbours are answered", rush)
    notices = balance()["notices"]
    stage.record.observe("costly-floods", "they came in beside the flood", {"is over": False}, {"is over": notices == COSTLY_NOTICES, "notices": notices, "answers": list(answers.items())})
    stage.wait("costly-floods", "it arrives", lambda: balance()["notices"] >= COSTLY_NOTICES)
    stage.record.observe("costly-floods", "once each, and in order", {"notices": COSTLY_NOTICES, "notices_out_of_order": 0}, balance())


FAULTS = (restart_beside_a_dead_machine, forget_a_demotion, hide_a_leader, lead_from_behind_a_cut, flap_a_leaders_links, strand_a_follower)
