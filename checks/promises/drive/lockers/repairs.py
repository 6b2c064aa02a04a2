"""A kernel loses batches that others have heard from, and the cluster is recovered as the manual says."""

import shutil

from .desk import Desk, Event
from .remedies import meet_a_jam
from .restores import decide_on_payment


def single_replica(desk: Desk) -> tuple[int, int]:
    """A kernel and its node. Each has one replica here, so an old disk takes back no other."""
    seen = desk.ask("GET", "/v1/cluster")["body"]
    loser = next(each for each in seen["kernels"] if each["wanted"] != seen["control"]["wanted"])
    (node,) = loser["wanted"]
    return loser["id"], node


def copy_disk(desk: Desk, node: int) -> None:
    desk.cluster.kill(node)
    shutil.copytree(desk.cluster.disk(node), desk.cluster.folder / "old-disk")
    desk.cluster.start(node)
    desk.await_nodes()


def recover_on_copy(desk: Desk, promise: str, kernel: int, node: int) -> Event:
    """Gives the recovery's report."""
    cluster = desk.cluster
    cluster.kill(node)
    shutil.rmtree(cluster.disk(node))
    shutil.move(cluster.folder / "old-disk", cluster.disk(node))
    cluster.start(node)
    desk.record.wait(
        promise,
        "a kernel on an old disk is shut, since its peers know of later batches",
        lambda: str(desk.client.replicas(node).get(kernel, {}).get("reason")).startswith("shut"),
        lambda: desk.client.replicas(node),
    )
    report: Event = desk.order(promise, "recover")
    desk.order(promise, "recover", "--accept", report["hash"])
    desk.await_nodes()
    return report


def lose_batches_and_repair(desk: Desk) -> None:
    cluster, observe = desk.cluster, desk.record.observe
    lost, node = single_replica(desk)
    sound = (lost + 1) % len(cluster.kernels)
    here, there = (desk.open(desk.name_on("locker", kernel)) for kernel in (lost, sound))
    near, far = (f"porter/{desk.name_on('porter', kernel)}" for kernel in (lost, sound))
    stalled = meet_a_jam(desk, near, "deliver")["args"]

    copy_disk(desk, node)
    gone, stands = desk.parcel(here), desk.parcel(there)
    desk.call(far, "post", gone)
    sent = desk.call(near, "post", stands)
    for parcel in (gone, stands):
        desk.await_count("repairs", parcel)
    payment = desk.call(near, "pay", [desk.name("w"), cluster.witness], "payment")
    recover_on_copy(desk, "repairs", lost, node)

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
