"""What befalls the scribes in two or three sites: the drills of the manual, under load."""

import itertools
import shutil
from functools import partial

from ..lockers.desk import Event, side_by_side
from .work import Work


def _nodes(work: Work, sites: str) -> list[int]:
    cluster = work.desk.cluster
    return [node for node in cluster.ids if cluster.nodes[node]["site"] in sites]


def _serve(work: Work, nodes: list[int]) -> None:
    for node, kernel in itertools.product(nodes, work.desk.cluster.kernels):
        what = f"node {node} confirms a write on kernel {kernel}"
        work.desk.record.wait("sites", what, partial(work.try_at, node, kernel))


def _confirm_nothing(work: Work, nodes: list[int]) -> None:
    places = itertools.product(nodes, work.desk.cluster.kernels)
    side_by_side(lambda place: work.try_at(place[0], place[1], is_barred=True), places)


def _await_safety(work: Work) -> None:
    """Waits until any site may be lost, and records where the replicas then are."""
    desk, seen = work.desk, Event()

    def is_safe() -> bool:
        seen.update(desk.ask("GET", "/v1/cluster")["body"])
        return not any(each.get("needed") or each["moves"] for each in seen["sites"])

    desk.await_nodes()
    desk.record.wait("sites", "every site may be lost", is_safe, lambda: seen["sites"])
    site_of = {node: each["site"] for node, each in desk.cluster.nodes.items()}
    voters = [[site_of[node] for node in kernel["wanted"]] for kernel in seen["kernels"]]
    desk.record.add("placement", sites=desk.cluster.story.sites, voters=voters)


def _cut(work: Work, some: str, others: str) -> None:
    _await_safety(work)
    work.desk.record.add("fault", what="cut off", sites=some, of=others)
    is_breaking = work.desk.chance.random() < 0.5
    work.desk.cluster.network.cut(_nodes(work, some), _nodes(work, others), is_breaking)


def cut_off_each_site(work: Work) -> None:
    for site in "abc":
        others = "abc".replace(site, "")
        _cut(work, site, others)
        _confirm_nothing(work, _nodes(work, site))
        _serve(work, _nodes(work, others))
        work.desk.cluster.network.heal()


def cut_one_link(work: Work) -> None:
    _cut(work, "a", work.desk.chance.choice("bc"))
    _serve(work, _nodes(work, "abc"))
    work.desk.cluster.network.heal()


def lose_the_leaders_site(work: Work) -> None:
    desk, cluster, nodes = work.desk, work.desk.cluster, _nodes(work, "a")
    _await_safety(work)
    early = cluster.crank("sites", "lost", "a")
    desk.record.observe("sites", "a site that answers is not given up", {"exit": 1}, early)
    cluster.kill(*nodes)
    for node in nodes:
        shutil.rmtree(cluster.disk(node))
    _serve(work, _nodes(work, "bc"))
    desk.order("sites", "sites", "lost", "a")
    _serve(work, _nodes(work, "bc"))
    cluster.start(*nodes)
    desk.order("sites", "sites", "back", "a")
    _await_safety(work)


def cut_off_the_standbys(work: Work) -> None:
    work.desk.order("sites", "policy", "--standby", "b")
    _cut(work, "a", "b")
    _confirm_nothing(work, _nodes(work, "ab"))
    work.desk.cluster.network.heal()
    _serve(work, _nodes(work, "ab"))


def switch_sites(work: Work) -> None:
    _await_safety(work)
    work.desk.order("sites", "sites", "switch", "b")
    _serve(work, _nodes(work, "ab"))


def promote_the_standbys(work: Work) -> None:
    """This follows the switch, so the voters are in `b`."""
    desk, cluster, left = work.desk, work.desk.cluster, _nodes(work, "a")
    _await_safety(work)
    cluster.kill(*_nodes(work, "b"))
    cluster.ids = left
    _confirm_nothing(work, left)
    recover = ["recover", "--dead", "site:b"]
    report = desk.order("sites", *recover)
    desk.record.add("promotion", report=report)
    desk.order("sites", *recover, "--accept", report["hash"])
    _serve(work, left)
