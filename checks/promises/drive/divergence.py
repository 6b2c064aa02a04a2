"""Replicas that silently compute something else."""

import re
import shutil
import signal


def _diverge(stage, node, kernel):
    stage.record.add("diverge", node=node, kernel=kernel)
    done = stage.cluster.crank("fault", "diverge", "--node", node, "--kernel", kernel)
    stage.record.observe("halts", "crank fault diverge", {"exit": 0}, done)


def _halted(stage, node, kernel):
    replica = stage.replica(node, kernel)
    return replica if replica.get("state") == "halted" else None


def _repair(stage, node, kernel):
    stage.record.observe("repair", "crank repair", {"exit": 0}, stage.cluster.crank("repair", "--node", node, "--kernel", kernel))


def _serves_again(stage, node, kernel):
    stage.wait("repair", f"kernel {kernel} serves again on node {node}", lambda: stage.replica(node, kernel).get("state") == "serving")
    stage.record.add("repaired", node=node, kernel=kernel)


def _holds_others(stage, node, kernel):
    """A move can leave a node with just one replica."""
    return any(node in group for other, group in stage.groups.items() if other != kernel)


def _others_serve(stage, node, kernel):
    replicas = stage.client.replicas(node)
    states = {each["state"] for other, each in replicas.items() if other != kernel}
    return states == {"serving"} or (list(replicas) == [kernel] and not _holds_others(stage, node, kernel))


def _is_back(stage, node, kernel):
    states = {each["state"] for each in stage.client.replicas(node).values()}
    return "serving" in states or ("halted" in states and not _holds_others(stage, node, kernel))


def _is_outvoted(stage, kernel, victims):
    observe = stage.record.observe
    for node in victims:
        sound = stage.wait("halts", "a replica gives its batch", lambda: stage.replica(node, kernel))["batch"]
        _diverge(stage, node, kernel)
        halt = stage.wait("halts", f"kernel {kernel} halts on node {node}", lambda: _halted(stage, node, kernel))
        first = halt["diverged_at"]
        observe("halts", "the batch that differs is after the fault", {"after": True}, halt | {"after": (first or 0) > sound})
        in_log = re.compile(rf"kernel {kernel}\b.*halted.*batch {first}\b")
        stage.wait("halts", "the log names that batch", lambda: in_log.search(stage.cluster.log(node).read_text(errors="replace")))
        stage.wait("halts", "crank status names that batch", lambda: re.search(rf"batch {first}\b", str(stage.cluster.crank("status")["report"])))
        observe("halts", "a node with a halted replica is not ready", {"status": 503}, stage.client.exchange(node, "GET", "/readyz"))
        stage.wait("halts", "the node's other replicas serve", lambda: _others_serve(stage, node, kernel))
    stage.goes_on(victims[:1] + stage.others(victims[:1]), "halts")
    stage.linger()
    node = victims[0]
    stage.cluster.kill(node)
    stage.cluster.start(node)
    stage.wait("halts", "the node is back", lambda: _is_back(stage, node, kernel))
    stage.linger()
    observe("halts", "it stays halted across a restart", {"state": "halted"}, stage.wait("halts", "it answers", lambda: stage.replica(node, kernel)))
    for node in victims:
        _repair(stage, node, kernel)
        _serves_again(stage, node, kernel)


def diverge_leader(stage):
    kernel, group = stage.cast()
    _is_outvoted(stage, kernel, group[:1])


def diverge_followers(stage):
    kernel, group = stage.cast()
    _is_outvoted(stage, kernel, group[-stage.minority:])


def forget_a_repair(stage):
    """The log is put back to when it held a halt. The disk's later checkpoint shows that it is over."""
    kernel, (leader, *_, node) = stage.cast()
    log, copy = stage.cluster.disk(node) / "log", stage.cluster.folder / "halted-log"
    _diverge(stage, node, kernel)
    stage.wait("halts", f"kernel {kernel} halts on node {node}", lambda: _halted(stage, node, kernel))
    stage.cluster.kill(node, how=signal.SIGTERM)
    shutil.copytree(log, copy)
    stage.cluster.start(node)
    stage.wait("halts", "that log holds the halt", lambda: _halted(stage, node, kernel))
    _repair(stage, node, kernel)
    stage.recovered("repair")
    end = stage.wait("repair", "a replica gives its batch", lambda: stage.replica(leader, kernel))["committed"]
    stage.wait("repair", "a checkpoint beyond that log", lambda: (stage.replica(node, kernel).get("checkpoint") or 0) > end)
    stage.cluster.kill(node)
    stage.record.add("fault", what="old log", node=node)
    shutil.rmtree(log)
    copy.rename(log)
    stage.cluster.start(node)
    _serves_again(stage, node, kernel)


def diverge_majority(stage):
    """No hash has a majority. What went wrong is only in memory, so a restart or a repair cures it."""
    kernel, group = stage.cast()
    victims = group[:stage.majority]
    for node in victims:
        _diverge(stage, node, kernel)
    stage.stays_shut("no-agreement", stage.nodes, [kernel], writes_only=True)

    restarted = set()

    def all_serve():
        for node in victims:
            if _halted(stage, node, kernel):
                _repair(stage, node, kernel)
                restarted.add(node)
            elif node not in restarted:
                stage.cluster.kill(node)
                stage.cluster.start(node)
                restarted.add(node)
        is_open = stage.traffic.touch(group[-1], kernel)["status"] == 200
        return is_open and all(stage.replica(node, kernel).get("state") == "serving" for node in victims)

    stage.wait("no-agreement", f"kernel {kernel} goes on after restarts and repairs", all_serve)
    for node in victims:
        _serves_again(stage, node, kernel)
