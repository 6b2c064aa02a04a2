"""The lockers' clusters, and what befalls each."""

import random
import sys
import time
import traceback
from pathlib import Path
from typing import Any

from ..cluster import Cluster
from ..record import Record
from ..story import Story, ignore_interruptions, leave_on_interruption
from . import builds, lives, remedies, repairs, restores, scopes, versions
from .desk import FREE, Desk

SCENES = (
    lives.destroy_and_open_anew,
    remedies.mend_incidents,
    versions.upgrade_and_roll_back,
    scopes.try_scopes_and_roles,
    restores.restore_an_export,
)
STORIES = (
    Story("tended", 3, 3, 3, SCENES, secure=True),
    Story("mended", 3, 1, 3, (repairs.lose_batches_and_repair,)),
    Story("aged", 3, 3, 3, (builds.change_formats, *SCENES[:3]), secure=True, is_old=True),
)


def tell(story: Story, programs: Any, folder: Path, seed: int) -> None:
    leave_on_interruption()
    folder.mkdir()
    record = Record(folder / "record.jsonl")
    record.add("begin", story=story.name, seed=seed, wall_s=time.time(), lockers=True)
    desk = Desk(Cluster(programs, folder, record), random.Random(f"{seed} {story.name}"))
    try:
        module = builds.build_as_of_old(programs) if story.is_old else programs.locker
        desk.cluster.found(story)
        desk.order("commands", "policy", "--balance", "false", "--heal-after-s", 3600)
        desk.order("commands", "deploy", module)
        desk.call(f"porter/{FREE}", "release")
        desk.cluster.move_behind_proxies()
        desk.await_nodes()
        for scene in story.faults:
            print(f"{story.name}: {scene.__name__.replace('_', ' ')}", file=sys.stderr, flush=True)
            record.add("scene", name=scene.__name__)
            scene(desk)
        for node in desk.cluster.ids:
            desk.cluster.note_whether_running(node)
        record.add("end")
    except Exception:
        record.add("trouble", what=traceback.format_exc())
    finally:
        ignore_interruptions()
        desk.cluster.stop()
