"""Everything at once: operators and slow links at work while a storm kills, pauses and cuts."""

import threading
import time

from .. import outages
from ..changes import _order
from ..client import call, read
from ..market import fresh_key
from .faults import active_module, insist_on

STORMS = 3


def _split_or_merge(stage):
    stage.traffic.pursue(call(stage.traffic.busy_firm(), stage.chance.choice(["split", "merge"]), None, fresh_key()))


def _freeze(stage):
    firm = stage.traffic.busy_firm()
    insist_on(stage, "pause", firm)
    start = time.monotonic()
    for _ in range(4):
        stage.traffic.submit(stage.traffic.awake(), read(firm))
        stage.linger(0.1)
    stage.record.add("frozen", actor=firm, start=start)
    insist_on(stage, "resume", firm)
    stage.linger(2)


def upgrade_and_roll_back(app, module, old):
    def meddle(stage):
        _order(stage, "rollbacks", "deploy", module)
        stage.linger(3)
        _order(stage, "rollbacks", "rollback", app, "--to", old)
        stage.linger(3)

    return meddle


def _slow_a_link(stage):
    link, delay_s = tuple(stage.chance.sample(stage.nodes, 2)), stage.chance.choice([0.02, 0.1, 0.4, 1.5])
    stage.record.add("fault", what="slow link", node=link[0], far=link[1], delay_s=delay_s)
    stage.network.delay(link, delay_s)
    stage.linger(2)
    stage.network.delay(link, 0)


def meddle_in_a_storm(stage):
    """Firms are split, merged and paused by hand, and both apps are upgraded and rolled back, again and again."""
    programs, is_over = stage.cluster.programs, threading.Event()
    upgrades = [upgrade_and_roll_back(app, module, active_module(stage, app)) for app, module in [("tidewater", programs.next_app), ("clerk", programs.next_clerk)]]

    def keep(meddle):
        while not is_over.wait(0.2):
            meddle(stage)

    meddlers = [stage.traffic.spawn(lambda each=each: keep(each)) for each in (_split_or_merge, _split_or_merge, _freeze, _slow_a_link, *upgrades)]
    try:
        for _ in range(STORMS):
            stage.linger(6)
            outages.storm(stage)
            stage.recovered()
    finally:
        is_over.set()
    for meddler in meddlers:
        meddler.join()
