"""The clusters of the hard cases, and what befalls each."""

import random
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from .. import audit, changes, closing, disks, divergence, outages
from ..client import Client, read
from ..cluster import Cluster
from ..record import Record
from ..stage import Stage
from ..story import Story, ignore_interruptions, leave_on_interruption
from ..network import SlowNetwork
from . import faults, losses, meddling, sieges, tools, recoveries
from .crowd import KEY_WINDOW_S, Crowd

ORDINARY = (outages.kill_minority, outages.kill_majority, outages.kill_all, outages.partition, outages.storm)
FAULTS = (
    faults.pause_beyond_the_key_window, faults.command_over_a_slow_link, faults.return_a_replaced_machine, faults.fill_disks_and_crash,
    faults.roll_back_under_messages, faults.pause_a_split_firm, faults.flood_at_a_cost,
)
# The ordinary clusters meet these too, but with no saga, no split firm and no key that expires.
MIXED = (
    outages.wake_a_deposed_leader, outages.pause_majority, outages.partition_one_way, outages.slow_a_leader, outages.storm,
    disks.wipe_minority, disks.roll_back_minority, divergence.diverge_leader, changes.move_amid_kills, changes.resize_amid_kills,
)
STORIES = (
    Story("hard", 5, 3, 4, (*FAULTS, *ORDINARY), key_window_ms=KEY_WINDOW_S * 1000),
    Story("mixed", 5, 3, 4, (*MIXED, recoveries.recover_without_a_gap), key_window_ms=KEY_WINDOW_S * 1000),
    Story("meddled", 5, 3, 4, (meddling.meddle_in_a_storm,), key_window_ms=KEY_WINDOW_S * 1000, secure=True, archived=True),
    Story("recovered", 5, 3, 4, ORDINARY, key_window_ms=KEY_WINDOW_S * 1000, beforehand=(recoveries.recover_across_a_gap,)),
    Story("bereft", 5, 3, 4, (losses.flood_with_large_messages,), key_window_ms=KEY_WINDOW_S * 1000, beforehand=(losses.recover_after_a_large_loss,)),
    Story("forked", 5, 3, 4, (outages.kill_all,), key_window_ms=KEY_WINDOW_S * 1000, beforehand=(losses.recover_from_a_deposed_leader,) * 3),
    Story("besieged", 6, 3, 4, (*sieges.FAULTS, sieges.trade_beside_a_dead_kernel, sieges.rush_beside_a_costly_flood), key_window_ms=KEY_WINDOW_S * 1000),
    Story("beset", 6, 5, 3, sieges.FAULTS, key_window_ms=KEY_WINDOW_S * 1000, secure=True),
)


def close_books(stage):
    """Keys have expired, so doubts are not settled: the judge allows either outcome, but no mixture."""
    client, crowd = stage.client, stage.traffic
    stage.wait("at-rest", "every replica reaches the same batch, and stays there", lambda: all(closing._is_at_rest(stage) for _ in range(4)))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda actor: client.finish(read(actor) | {"closing": True}), crowd.market.actors))
    crowd.read_at_rest()
    for kernel in stage.groups:
        if not stage.has_gap:
            stage.record.observe("incidents", f"nothing is stalled on kernel {kernel}", [], recoveries.stalled_tasks(client, kernel))
            stage.record.observe("incidents", f"nothing is parked on kernel {kernel}", {"parked": []}, client.ask("GET", f"/v1/kernels/{kernel}/parked")["body"])
        stage.record.add("logbook", kernel=kernel, logbook=client.ask("GET", f"/v1/kernels/{kernel}/logbook")["body"]["logbook"])


def tell(story, programs, folder, seed, clients=Crowd):
    """Like the ordinary `tell`. What clients are told during `beforehand` may be given up, so it goes to a record that nobody judges."""
    leave_on_interruption()
    folder.mkdir()
    record = Record(folder / "record.jsonl")
    record.add("begin", story=story.name, seed=seed, wall_s=time.time(), hard=True, key_window_s=story.key_window_ms // 1000)
    chance, cluster, crowds = random.Random(f"{seed} {story.name}"), Cluster(programs, folder, record), []

    def play(scene, stage):
        print(f"{story.name}: {scene.__name__.replace('_', ' ')}", file=sys.stderr, flush=True)
        record.add("scene", name=scene.__name__)
        scene(stage)

    def act(scenes, clients_record):
        client = Client(cluster)
        client.record = clients_record
        crowds.append(crowd := clients(client, first_number=10**6 * len(crowds)))
        crowd.open()
        stage = Stage(crowd, chance, has_gap=bool(story.beforehand))
        stage.record = record
        changes.hold_still(stage)
        stage.recovered()
        crowd.start()
        for scene in scenes:
            stage.linger(3)
            play(scene, stage)
            stage.wait("recovers", "every group is whole", stage.find_groups)
            stage.recovered()
        crowd.stop()
        return stage

    try:
        cluster.programs = programs = tools.build(programs, folder)
        cluster.found(story, SlowNetwork)
        for module in (programs.teller, programs.clerk):
            record.wait("commands", f"{module.name} is deployed", lambda: cluster.crank("deploy", module)["exit"] == 0)
        cluster.move_behind_proxies()
        if story.beforehand:
            stage = act(story.beforehand, Record(folder / "beforehand.jsonl"))
            for scene in (losses.note_what_was_under_way, recoveries.close_incidents, recoveries.trade_with_old_firms):
                play(scene, stage)
        stage = act(chance.sample(story.faults, len(story.faults)), record)
        for scene in (close_books, audit.export_and_replay):
            play(scene, stage)
        record.add("end", was_recovered=bool(story.beforehand))
    except Exception:
        record.add("trouble", what=traceback.format_exc())
    finally:
        ignore_interruptions()
        for node in cluster.processes:
            cluster.note_whether_running(node)
        for crowd in crowds:
            crowd.abandon()
        cluster.stop()
