"""The scribes' clusters, and what befalls each."""

import contextlib
import random
import sys
import time
import traceback
from pathlib import Path
from typing import Any

from ..cluster import Cluster
from ..hard.tools import build_typescript
from ..lockers.desk import Desk
from ..record import Record
from ..story import Story, ignore_interruptions, leave_on_interruption
from . import scenes, sites
from .sinks import Sinks
from .work import Work

IN_THREE_SITES = (sites.cut_off_each_site, sites.cut_one_link, sites.lose_the_leaders_site)
IN_TWO_SITES = (sites.cut_off_the_standbys, sites.switch_sites, sites.promote_the_standbys)
STORIES = (
    Story("serial", 3, 3, 3, (scenes.stay_calm, scenes.fail_at_random)),
    Story("redone", 3, 1, 3, (scenes.stay_calm, scenes.lose_batches, scenes.stay_calm)),
    Story("sited", 6, 3, 2, IN_THREE_SITES, sites=3),
    Story("paired", 6, 3, 2, IN_TWO_SITES, sites=2),
)
#: Few, so that transactions keep meeting.
SCRIBES_A_KERNEL = 3


def _play(story: Story, work: Work, sinks: Sinks) -> None:
    desk = work.desk
    work.send(work.write(work.homes[0][0]))
    sinks.start()
    with work.going_on(), desk.meanwhile(sinks.disturb):
        for scene in story.faults:
            print(f"{story.name}: {scene.__name__.replace('_', ' ')}", file=sys.stderr, flush=True)
            desk.record.add("scene", name=scene.__name__)
            scene(work)
            time.sleep(desk.chance.uniform(0, 3))
    work.close()
    sinks.close()
    for node in desk.cluster.ids:
        desk.cluster.note_whether_running(node)


def tell(story: Story, programs: Any, folder: Path, seed: int) -> None:
    leave_on_interruption()
    folder.mkdir()
    record = Record(folder / "record.jsonl")
    record.add("begin", story=story.name, seed=seed, wall_s=time.time(), scribes=True)
    desk = Desk(Cluster(programs, folder, record), random.Random(f"{seed} {story.name}"))
    with contextlib.ExitStack() as endings:
        endings.callback(desk.cluster.stop)
        try:
            module = build_typescript(programs.crank, "scribe", folder / "scribe")
            desk.cluster.found(story)
            desk.order("commands", "policy", "--heal-after-s", 3600)
            desk.order("commands", "deploy", module)
            desk.cluster.move_behind_proxies()
            desk.await_nodes()
            endings.callback((sinks := Sinks(desk)).stop)
            _play(story, Work(desk, SCRIBES_A_KERNEL), sinks)
            record.add("end")
        except Exception:
            record.add("trouble", what=traceback.format_exc())
        finally:
            ignore_interruptions()
