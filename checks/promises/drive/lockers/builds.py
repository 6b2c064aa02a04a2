"""A cluster that an earlier build has founded is upgraded under load, as the manual says."""

import json
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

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


def _restart_on(desk: Desk, node: int, program: Path) -> None:
    desk.cluster.kill(node, how=signal.SIGTERM)
    desk.cluster.nodes[node]["command"][0] = str(program)
    desk.cluster.start(node)
    desk.await_nodes()


def change_builds_and_rules(desk: Desk) -> None:
    cluster, observe = desk.cluster, desk.record.observe
    old, new = cluster.programs.earlier, cluster.programs.crank
    first, *others, last = desk.chance.sample(cluster.ids, len(cluster.ids))
    errands, token = Errands(desk, "builds"), desk.bearer("auditor", "auditor")

    def newest_rules() -> int:
        return int(max(each["rules"] for each in desk.ask("GET", "/v1/nodes")["body"]["nodes"]))

    old_rules = newest_rules()
    with desk.meanwhile(errands.send_each):
        errands.send_each()
        for node, program in [(first, new), (first, old), *((it, new) for it in (first, *others))]:
            _restart_on(desk, node, program)
        desk.record.wait("builds", "a node knows new rules", lambda: newest_rules() > old_rules)
        early = desk.ask("POST", "/v1/rules", {"rules": old_rules + 1})
        observe("builds", "new rules are refused beside an old node", {"status": 409}, early)
        _restart_on(desk, last, new)
        with desk.meanwhile(desk.fault):
            desk.order("builds", "rules", old_rules + 1)
    errands.close(time.monotonic())
    errands.read_all("kept")
    errands.repeat_all()
    errands.read_all("repeated")

    for kernel in cluster.kernels:
        standing = desk.ask("GET", f"/v1/kernels/{kernel}/standing", Authorization=token)
        observe("builds", "an old token sees new rules", {"rules": old_rules + 1}, standing["body"])
    export, receipts = cluster.folder / "export", cluster.folder / "receipts.ndjson"
    receipts.write_text("".join(json.dumps(each) + "\n" for each in desk.receipts))
    desk.order("builds", "history", "export", export)
    replay = ["replay", export, "--from-start", "--receipts", receipts]
    whole = {"exit": 0, "report": {"receipts": len(desk.receipts)}}
    observe("builds", "a replay bears out every receipt", whole, cluster.crank(*replay))
    refused = cluster.crank(*replay, program=old)
    observe("builds", "the old program cannot replay", {"exit": {"one of": [1, 2]}}, refused)
