"""An export is taken under load and faults. The cluster goes on, dies, and is restored from it."""

import dataclasses
import shutil
import time

from ..cluster import Cluster
from .desk import Desk, Event
from .errands import Errands


def _found_anew(desk: Desk) -> None:
    """With the same authority, so that only the restore can have voided a token."""
    old = desk.cluster
    old.stop()
    new = Cluster(old.programs, old.folder / "restored", desk.record)
    new.witness = old.witness
    shutil.copytree(old.folder / "dev/authority", new.folder / "dev/authority")
    desk.turn_to(new)
    new.found(
        dataclasses.replace(old.story, nodes=old.story.nodes + 1), restore=old.folder / "export"
    )
    new.move_behind_proxies()
    desk.await_nodes()


def restore_an_export(desk: Desk) -> None:
    errands, token = Errands(desk, "restores"), desk.bearer("auditor", "auditor")
    with desk.meanwhile(desk.fault, errands.send_each, errands.send_each):
        for _ in range(8):
            errands.send_each()
        start = time.monotonic()
        desk.order("restores", "history", "export", desk.cluster.folder / "export")
    errands.send_each()
    errands.close(start)
    payment = desk.call(f"porter/{desk.name('p')}", "pay", [desk.name("w"), desk.cluster.witness])
    _found_anew(desk)

    seen = desk.ask("GET", "/v1/cluster", Authorization=token)
    desk.record.observe("restores", "an earlier token", {"body": {"code": "token_revoked"}}, seen)
    errands.read_all("kept")
    with desk.meanwhile(desk.fault):
        errands.repeat_all()
        decide_on_payment(desk, "restores", payment)
    errands.read_all("repeated")


def decide_on_payment(desk: Desk, promise: str, payment: Event) -> None:
    """Sends a lost request again whose call the server has had, and gives that call its response."""
    word = payment["args"][0]
    desk.record.add("lost payment", promise=promise, word=word)
    desk.begin(payment["actor"], "pay", payment["args"], payment["key"])
    withheld = desk.record.wait(promise, "a lost call is withheld", lambda: desk.incidents(word))
    desk.resolve(withheld[0], {"remedy": {"succeed": {"status": 200, "headers": [], "body": ""}}})
    desk.record.observe(promise, "its request then ends", {"status": 200}, desk.repeat(payment))
