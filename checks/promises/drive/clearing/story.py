"""The clearing clusters, and what befalls each."""

import itertools
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace

from .. import changes, disks, divergence, outages
from ..hard import meddling, recoveries, tools
from ..hard import story as hard
from ..hard.faults import active_module, insist_on
from ..stage import Stage
from ..story import Story
from .members import FewMembers, Members

NEXT_POUCH = (("MARKS_PER_PAGE = 200", "MARKS_PER_PAGE = 150"),)


def leave_in_peace(stage: Stage) -> None:
    stage.traffic.outlast_the_limit()
    time.sleep(30)


def slow_every_link(stage: Stage) -> None:
    """A trade then lasts long enough for a cancel to meet it at any step."""
    for _ in range(8):
        for link in itertools.permutations(stage.nodes, 2):
            stage.network.delay(link, stage.chance.choice([0, 0, 0.005, 0.02, 0.08, 0.2]))
        stage.linger(4)
    stage.network.end_delays()


def meddle_with_purses_too(stage: Stage) -> None:
    """Purses are paused, and their app is upgraded and rolled back, beside all other meddling."""
    cluster, is_over = stage.cluster, threading.Event()
    folder = cluster.folder / "next_pouch"
    module = tools.build_typescript(cluster.programs.crank, "pouch", folder, NEXT_POUCH)

    def pause_a_purse(stage: Stage) -> None:
        purse = stage.chance.choice(stage.chance.choice(stage.traffic.purses).actors)
        insist_on(stage, "pause", purse)
        stage.linger(0.5)
        insist_on(stage, "resume", purse)
        stage.linger(2)

    def keep(meddle: Callable[[Stage], None]) -> None:
        while not is_over.is_set():
            meddle(stage)

    upgrade = meddling.upgrade_and_roll_back("pouch", module, active_module(stage, "pouch"))
    meddlers = [stage.traffic.spawn(partial(keep, each)) for each in (pause_a_purse, upgrade)]
    try:
        meddling.meddle_in_a_storm(stage)
    finally:
        is_over.set()
    for meddler in meddlers:
        meddler.join()


FAULTS = (
    *hard.ORDINARY,
    outages.stop_gracefully,
    outages.wake_a_deposed_leader,
    outages.pause_majority,
    outages.partition_one_way,
    outages.slow_a_leader,
    disks.wipe_minority,
    disks.roll_back_minority,
    divergence.diverge_leader,
    changes.move_amid_kills,
    recoveries.recover_without_a_gap,
)
SPARSE = Story("sparse", 3, 3, 4, (leave_in_peace, *hard.ORDINARY))
STORIES = (
    SPARSE,
    Story("calm", 3, 3, 4, (leave_in_peace, slow_every_link)),
    Story("shaken", 5, 3, 4, FAULTS),
    Story("stirred", 5, 3, 4, (meddle_with_purses_too,), secure=True, archived=True),
)


def tell(story: Story, programs: SimpleNamespace, folder: Path, seed: int) -> None:
    hard.tell(story, programs, folder, seed, FewMembers if story.name == SPARSE.name else Members)
