"""What befalls the scribes in one site."""

import time

from ..lockers.repairs import copy_disk, recover_on_copy, single_replica
from .work import Work

CALM_S = 5
FAULTS = 8


def stay_calm(_: Work) -> None:
    time.sleep(CALM_S)


def fail_at_random(work: Work) -> None:
    for _ in range(FAULTS):
        work.desk.fault()


def lose_batches(work: Work) -> None:
    """Among the lost requests is one on which a survivor rests, so that must be revoked."""
    desk, start = work.desk, time.monotonic()
    lost, node = single_replica(desk)
    here, there = work.homes[lost][0], work.homes[lost - 1][0]
    copy_disk(desk, node)
    work.send(work.write(here, calls=[work.write(there)]))
    work.send(work.write(there))
    time.sleep(1)
    report = recover_on_copy(desk, "redo", lost, node)
    desk.record.add("recovery", start=start, report=report)
