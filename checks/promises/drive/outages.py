"""Faults of processes, links and clocks. Each begins with a healthy cluster, and undoes what it did."""

import re
import signal
import time
from datetime import datetime

from .client import call, poll
from .market import fresh_key, id_of


def kill_minority(stage):
    victims = stage.cast()[1][:stage.minority]
    stage.cluster.kill(*victims)
    stage.goes_on(stage.others(victims))
    stage.linger()
    stage.cluster.start(*victims)


def kill_majority(stage):
    """Where groups differ, the kernels that are left keep sending to the one that is not."""
    kernel, group = stage.cast()
    victims = group[-stage.majority:]
    alive = stage.others(victims)
    stage.cluster.kill(*victims)
    with stage.outage("no-majority", alive, stage.lacking(alive)):
        stage.pester(alive, [kernel])
        for sender in stage.kernels_held_by(alive) * 3:
            drill, sink = stage.traffic.drills[sender], stage.traffic.sinks[kernel]
            # It may push back, if too much already waits for that kernel.
            stage.wait("goes-on", f"{drill} floods {sink}", lambda: stage.traffic.flood(stage.chance.choice(alive), drill, sink)["status"] in (200, 429))
        stage.goes_on(alive)
        stage.stays_shut("no-majority", alive, [kernel])
    stage.cluster.start(*victims)


def kill_all(stage):
    """The second kill lands during recovery from the first."""
    for _ in range(2):
        stage.cluster.kill(*stage.nodes)
        stage.cluster.start(*stage.nodes)
        stage.linger(0.7)


def stop_gracefully(stage):
    leader = stage.cast()[1][0]
    stage.cluster.kill(leader, how=signal.SIGTERM)
    stage.goes_on(stage.others([leader]))
    stage.cluster.start(leader)


def wake_a_deposed_leader(stage):
    """It wakes alone, believing that it leads, to questions asked after the others moved on."""
    leader = stage.cast()[1][0]
    stage.cluster.pause(leader)
    stage.network.cut([leader], stage.nodes)
    with stage.outage("no-majority", [leader], list(stage.groups)):
        stage.goes_on(stage.others([leader]))
        stage.pester([leader], stage.groups)
        stage.linger(0.2)
        stage.cluster.resume(leader)
        stage.linger()
    stage.heal()


def pause_majority(stage):
    victims = stage.cast()[1][-stage.majority:]
    stage.cluster.pause(*victims)
    stage.stays_shut("no-majority", stage.others(victims), stage.lacking(stage.others(victims)))
    stage.cluster.resume(*victims)


def partition(stage):
    few = stage.cast()[1][:stage.minority]
    stage.cut_off(few)
    with stage.outage("no-majority", few, stage.lacking(few)):
        stage.pester(few, stage.groups)
        stage.goes_on(stage.others(few))
        stage.stays_shut("no-majority", few, stage.lacking(few))
    stage.heal()


def partition_one_way(stage):
    """A leader that is heard but deaf, and then one that hears but is dumb."""
    for deaf in (True, False):
        leader = stage.cast()[1][:1]
        sides = (stage.others(leader), leader)
        stage.record.add("fault", what="deaf" if deaf else "dumb", nodes=leader)
        stage.network.cut(*(sides if deaf else sides[::-1]), one_way=True)
        with stage.outage("no-majority", leader, list(stage.groups)):
            stage.pester(leader, stage.groups)
            stage.goes_on(stage.others(leader))
            stage.linger()
        stage.heal()
        stage.recovered()


def cut_between_leaders(stage):
    """Two leaders cannot reach each other, so followers must carry their packets. Then those followers are killed, and must carry them again."""

    def leaders():
        return {kernel: seen["leader"] for kernel, seen in stage.survey(stage.nodes).items() if kernel != "control"}

    def call_across(near, far, door, when):
        relay = call(stage.traffic.drills[near], "relay", {"path": [id_of(stage.traffic.drills[far])], "forward": False}, fresh_key())
        stage.wait("notices", f"kernel {near} calls kernel {far} {when}", lambda: stage.traffic.submit(door, relay)["status"] == 200)

    def cross():
        stage.heal()
        before = leaders()
        pairs = [(a, b) for a in before for b in before if before[a] and before[b] and before[a] != before[b]]
        if not pairs:
            return None
        near, far = stage.chance.choice(pairs)
        ends, breaking = [before[near], before[far]], stage.chance.random() < 0.5
        stage.record.add("fault", what="cut a link", nodes=ends, breaking=breaking)
        stage.network.cut(ends[:1], ends[1:], breaking)

        def leaders_stayed():
            """Had either lead moved, the packets could have gone directly."""
            after = leaders()
            return [after.get(near), after.get(far)] == ends

        call_across(near, far, ends[0], "across a cut link")
        followers = [node for node in stage.groups[near] if node not in ends]
        if not (followers and leaders_stayed()):
            return None
        stage.linger(2)
        stage.cluster.kill(*followers)
        stage.cluster.start(*followers)
        call_across(near, far, ends[0], "across a cut link after the followers restarted")
        return leaders_stayed()

    stage.wait("notices", "followers carry packets before and after a restart", cross)
    stage.linger()
    stage.heal()


def slow_a_leader(stage):
    """Its node runs for a fifth of the time, in slices too short for an election."""
    leader = stage.cast()[1][0]
    for _ in range(40):
        stage.cluster.pause(leader)
        stage.linger(0.12)
        stage.cluster.resume(leader)
        stage.linger(0.03)


def _hours_out(stage, node):
    """By its log, which shows that the fault really took."""
    stamps = re.findall(r"^\d{4}-\d\d-\d\dT[\d:]{8}", stage.cluster.log(node).read_text(errors="replace"), re.MULTILINE)
    return round((datetime.fromisoformat(stamps[-1] + "+00:00").timestamp() - time.time()) / 3600)


def jump_a_clock(stage):
    for hours in (5, -5):
        leader = stage.cast()[1][0]
        stage.cluster.set_machine(leader, clock_offset_s=hours * 3600)
        stage.goes_on(stage.nodes, "clocks")
        stage.linger()
        # Alone with a wrong clock, and then back among the others.
        stage.cut_off([leader])
        stage.linger(0.5)
        stage.heal()
        stage.cluster.kill(leader)
        stage.cluster.start(leader)
        stage.recovered("clocks")
        stage.wait("clocks", f"node {leader} believes the wrong time", lambda: _hours_out(stage, leader) == hours)
        stage.linger()
        stage.cluster.set_machine(leader)
        stage.linger()
    for nap in stage.traffic.long_naps:
        stage.record.observe("clocks", "a nap of hours still runs", {"status": 202}, stage.client.finish(poll(nap)))


def restart_behind_slow_dials(stage):
    """The nodes must meet while that lasts, so their redials must not keep the line too long for a handshake."""
    stage.cluster.kill(*stage.nodes)
    stage.record.add("fault", what="slow dials")
    stage.network.slow_dials(0.3)
    stage.cluster.start(*stage.nodes)
    stage.recovered()
    stage.network.slow_dials(0)


def storm(stage):
    """Kills, pauses and cuts of any nodes and links, with no time to recover between them."""
    cluster, chance = stage.cluster, stage.chance
    down, paused = set(), set()
    for _ in range(30):
        node = chance.choice(sorted(down | paused) if (down or paused) and chance.random() < 0.6 else stage.nodes)
        action = chance.choice(["kill", "pause", "cut", "cut", "heal", "heal"])
        if node in down:
            cluster.start(node)
            down.remove(node)
        elif node in paused:
            cluster.resume(node)
            paused.remove(node)
        elif action == "kill":
            cluster.kill(node)
            down.add(node)
        elif action == "pause":
            cluster.pause(node)
            paused.add(node)
        elif action == "cut":
            far, breaking, one_way = chance.sample(stage.others([node]), chance.randint(1, 2)), chance.random() < 0.5, chance.random() < 0.3
            stage.record.add("fault", what="cut", node=node, far=far, breaking=breaking, one_way=one_way)
            stage.network.cut([node], far, breaking, one_way)
        else:
            stage.heal()
        stage.linger(0.4)
    stage.heal()
    cluster.resume(*paused)
    cluster.start(*down)
