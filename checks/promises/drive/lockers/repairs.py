"""A kernel loses batches that others have heard from, and the cluster is recovered as the manual says."""

import shutil

from .desk import Desk
from .remedies import meet_a_jam
from .restores import decide_on_payment


def _name_on(desk: Desk, actor_type: str, kernel: int) -> str:
    while True:
        name = desk.name(actor_type[0])
        if desk.ask("GET", f"/v1/route/{actor_type}/{name}")["body"]["kernel"] == kernel:
            return name


def lose_batches_and_repair(desk: Desk) -> None:
    """Each kernel has one replica here, so one old disk takes back one kernel and no other."""
    cluster, observe = desk.cluster, desk.record.observe
    seen = desk.ask("GET", "/v1/cluster")["body"]
    loser = next(each for each in seen["kernels"] if each["wanted"] != seen["control"]["wanted"])
    lost, (node,) = loser["id"], loser["wanted"]
    sound = (lost + 1) % len(cluster.kernels)
    here, there = (desk.open(_name_on(desk, "locker", kernel)) for kernel in (lost, sound))
    near, far = (f"porter/{_name_on(desk, 'porter', kernel)}" for kernel in (lost, sound))
    stalled = meet_a_jam(desk, near, "deliver")["args"]

    cluster.kill(node)
    shutil.copytree(cluster.disk(node), cluster.folder / "old-disk")
    cluster.start(node)
    desk.await_nodes()
    gone, stands = desk.parcel(here), desk.parcel(there)
    desk.call(far, "post", gone)
    sent = desk.call(near, "post", stands)
    for parcel in (gone, stands):
        desk.await_count("repairs", parcel)
    payment = desk.call(near, "pay", [desk.name("w"), cluster.witness], "payment")
    cluster.kill(node)
    shutil.rmtree(cluster.disk(node))
    shutil.move(cluster.folder / "old-disk", cluster.disk(node))
    cluster.start(node)
    desk.record.wait(
        "repairs",
        "a kernel on an old disk is shut, since its peers know of later batches",
        lambda: str(desk.client.replicas(node).get(lost, {}).get("reason")).startswith("shut"),
        lambda: desk.client.replicas(node),
    )
    desk.order("repairs", "recover", "--accept", desk.order("repairs", "recover")["hash"])
    desk.await_nodes()

    desk.await_count("repairs", gone)
    is_left = stands["word"] in desk.counts(stands["locker"])
    observe("repairs", "a lost request leaves nothing", {"left": False}, {"left": is_left})
    desk.repeat(sent)
    desk.await_count("repairs", stands)
    decide_on_payment(desk, "repairs", payment)
    word = stalled["word"]
    listed = desk.incidents(word)
    observe("repairs", f"{word} is listed", {"times": 1}, {"times": len(listed)})
    refused = desk.resolve(listed[0], {"remedy": "retry"})
    observe("repairs", "it needs consent", {"body": {"code": "may_repeat"}}, refused)
    for _ in range(2):
        desk.resolve(listed[0], {"remedy": "retry", "key": word, "accept_repeat": True})
        desk.await_count("repairs", stalled, 0)
    for parcel, porter, count in [(gone, far, 1), (stalled, near, 0), (stands, near, 1)]:
        behind = parcel | {"word": desk.name("w")}
        desk.call(porter, "post", behind)
        desk.await_count("repairs", behind)
        counts = desk.counts(parcel["locker"])
        observe("repairs", "nothing has run twice", {parcel["word"]: count}, counts)
