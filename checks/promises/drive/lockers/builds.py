"""A cluster that the program of the last format has founded is upgraded, as the manual says."""

import dataclasses
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from ..cluster import Cluster
from .desk import Desk
from .errands import Errands


def build_as_of_old(programs: Any) -> Path:
    """The first version of the lockers, with the earlier build's own SDK."""
    folder: Path = programs.locker.parents[1] / "promises/lockers"
    if not folder.exists():
        folder.parent.mkdir(exist_ok=True)
        subprocess.check_output([programs.earlier, "new", folder.name], cwd=folder.parent)
    shutil.copytree(Path(__file__).parents[2] / "locker/src", folder / "src", dirs_exist_ok=True)
    subprocess.check_output([programs.earlier, "build"], cwd=folder)
    return folder / "target/apps/lockers.wasm"


def _upgrade(desk: Desk) -> None:
    old = desk.cluster
    old.kill(*old.ids, how=signal.SIGTERM)
    old.stop()
    new = Cluster(old.programs, old.folder / "upgraded", desk.record)
    new.folder.mkdir()
    upgrade = ["upgrade", "--old", old.program, old.folder / "dev", new.folder / "dev"]
    said = old.crank(*upgrade, program=old.programs.crank)
    desk.record.observe("builds", "the upgrade", {"exit": 0}, said)
    desk.turn_to(new)
    new.found(dataclasses.replace(old.story, is_old=False), is_resumed=True)
    new.move_behind_proxies()
    desk.await_nodes()


def change_formats(desk: Desk) -> None:
    errands, token = Errands(desk, "builds"), desk.bearer("auditor", "auditor")
    with desk.meanwhile(errands.send_each):
        desk.fault()
    errands.send_each()
    _upgrade(desk)
    cluster, observe = desk.cluster, desk.record.observe
    # Within a format, nodes restart one at a time.
    with desk.meanwhile(errands.send_each):
        for node in cluster.ids:
            cluster.kill(node, how=signal.SIGTERM)
            cluster.start(node)
            desk.await_nodes()
    errands.close(time.monotonic())
    errands.read_all("kept")
    errands.repeat_all()
    errands.read_all("repeated")

    listed = desk.ask("GET", "/v1/nodes", Authorization=token)
    observe("builds", "an old token works", {"status": 200}, listed)
    unknown = {"rules": max(each["rules"] for each in listed["body"]["nodes"]) + 1}
    early = desk.ask("POST", "/v1/rules", unknown)
    conflict = {"status": 409, "body": {"outcome": "refused"}}
    observe("builds", "rules that no node knows", conflict, early)
    export, receipts = cluster.folder / "export", cluster.folder / "receipts.ndjson"
    receipts.write_text("".join(json.dumps(each) + "\n" for each in desk.receipts))
    desk.order("builds", "history", "export", export)
    replay = ["replay", export, "--from-start", "--receipts", receipts]
    whole = {"exit": 0, "report": {"receipts": len(desk.receipts)}}
    said = cluster.crank(*replay, "--old", cluster.programs.earlier)
    observe("builds", "a replay bears out every receipt", whole, said)
    refused = cluster.crank(*replay, program=cluster.programs.earlier)
    observe("builds", "the old program cannot replay", {"exit": {"one of": [1, 2]}}, refused)
