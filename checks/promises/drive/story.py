"""Which clusters are started, and what befalls each."""

import random
import signal
import sys
import time
import traceback
from dataclasses import dataclass, replace

from . import audit, changes, closing, contract, disks, divergence, incidents, outages
from .client import Client
from .cluster import KEY_WINDOW_MS, Cluster
from .record import Record
from .stage import Stage
from .traffic import Traffic


@dataclass(frozen=True)
class Story:
    name: str
    nodes: int
    replicas: int
    kernels: int
    faults: tuple
    afterwards: tuple = ()
    secure: bool = False
    archived: bool = False
    key_window_ms: int = KEY_WINDOW_MS
    beforehand: tuple = ()
    is_old: bool = False
    sites: int = 0


FAILURES = (
    outages.kill_minority, outages.kill_majority, outages.kill_all, outages.stop_gracefully,
    outages.wake_a_deposed_leader, outages.pause_majority, outages.partition, outages.partition_one_way,
    outages.jump_a_clock, outages.slow_a_leader, outages.storm,
    disks.wipe_minority, disks.roll_back_minority, disks.forget_by_wipe, disks.forget_by_old_disk,
    disks.damage_log, disks.damage_archive, disks.damage_everything, disks.fail_a_sync,
    divergence.diverge_leader, divergence.diverge_followers, divergence.diverge_majority, divergence.forget_a_repair,
)
CHANGES = (
    changes.move_amid_kills, changes.move_past_a_sleeper, changes.heal_amid_kills, changes.resize_amid_kills,
    changes.join_and_leave, changes.upgrade_amid_kills, audit.export_and_replay,
)
# Between the changes, so that these meet groups that have moved.
BETWEEN = (
    outages.kill_minority, outages.kill_majority, outages.partition, outages.slow_a_leader, outages.storm,
    disks.wipe_minority, disks.roll_back_minority, disks.forget_by_old_disk, divergence.diverge_leader, outages.cut_between_leaders,
)

THREE = Story("three", 3, 3, 4, FAILURES, (disks.lose_most_disks, disks.leave_a_disk_out))
FIVE = Story("five", 5, 5, 3, FAILURES, (disks.lose_most_disks, disks.leave_a_disk_out))
# Groups of three on five nodes: some kernels fail while others go on, and some nodes only forward.
SPREAD = Story("spread", 5, 3, 5, FAILURES, (contract.everything,))
# As it would be run: TLS and tokens, and history in a shared store.
SECURE = Story("secure", 5, 3, 5, (*CHANGES, *BETWEEN, changes.orders_outlast_a_crash), (audit.audit_the_store, audit.try_forgeries), secure=True, archived=True)
# Groups of five, which can be healed while other members restart.
ROOMY = Story("roomy", 6, 5, 3, (*CHANGES, *BETWEEN))

# These show open bugs, so they run only when `--fault` names them.
EXPECTED_TO_FAIL = (outages.restart_behind_slow_dials,)

FULL = (THREE, FIVE, SPREAD, SECURE, ROOMY)
QUICK = (
    replace(THREE, faults=(disks.forget_by_old_disk, divergence.diverge_majority, disks.fail_a_sync, outages.kill_all)),
    replace(FIVE, faults=(divergence.diverge_leader, outages.wake_a_deposed_leader, disks.forget_by_wipe, disks.damage_everything), afterwards=(audit.try_forgeries,)),
    replace(SPREAD, faults=(outages.kill_majority, outages.jump_a_clock)),
    replace(SECURE, faults=(changes.move_amid_kills, changes.heal_amid_kills, changes.upgrade_amid_kills, changes.orders_outlast_a_crash, outages.cut_between_leaders), afterwards=(audit.audit_the_store,)),
)


def _on_interruption(handler):
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, handler)


def ignore_interruptions():
    _on_interruption(signal.SIG_IGN)


def leave_on_interruption():
    def leave(*_):
        """A second signal must not cut short the stopping of the nodes."""
        ignore_interruptions()
        sys.exit(1)

    _on_interruption(leave)


def tell(story, programs, folder, seed):
    """Runs one cluster from start to end, and leaves `record.jsonl` in `folder`."""
    leave_on_interruption()
    folder.mkdir()
    record = Record(folder / "record.jsonl")
    record.add("begin", story=story.name, seed=seed, wall_s=time.time())
    chance = random.Random(f"{seed} {story.name}")
    cluster = Cluster(programs, folder, record)
    traffic = Traffic(Client(cluster))

    def play(scene):
        print(f"{story.name}: {scene.__name__.replace('_', ' ')}", file=sys.stderr, flush=True)
        record.add("scene", name=scene.__name__)
        scene(stage)

    try:
        cluster.found(story)
        traffic.open()
        cluster.move_behind_proxies()
        stage = Stage(traffic, chance)
        changes.hold_still(stage)
        stage.recovered()
        incidents.send_dead_letters(stage)
        traffic.start()
        for fault in chance.sample(story.faults, len(story.faults)):
            traffic.keep_load_running()
            stage.linger(0.5)
            play(fault)
            stage.wait("recovers", "every group is whole", stage.find_groups)
            stage.recovered()
        traffic.stop()
        for scene in (closing.close_books, incidents.look_for_incidents, audit.audit, *story.afterwards):
            play(scene)
        for node in cluster.ids:
            cluster.note_whether_running(node)
        record.add("end")
    except Exception:
        record.add("trouble", what=traceback.format_exc())
    finally:
        ignore_interruptions()
        traffic.abandon()
        cluster.stop()
