"""Disks that come back empty, old or damaged, or that fail."""

import contextlib
import ctypes
import json
import shutil

from . import closing, incidents
from .market import fresh_key
from .record import Stuck


def _copy(stage, node):
    """A copy from the same boot, as a snapshot of a running machine's disk would be."""
    copy = stage.cluster.folder / f"old-{node}"
    stage.cluster.pause(node)
    shutil.copytree(stage.cluster.disk(node), copy)
    stage.cluster.resume(node)
    _await_return(stage, node)
    return copy


def _await_return(stage, node):
    """A long pause is a fault too, and gets a node demoted. The next may begin once it has heard of that, and says that it serves."""
    stage.goes_on(stage.nodes)
    seen = dict(stage.traffic.batch_seen)
    is_back = lambda replicas: replicas and all(each["state"] == "serving" and each["batch"] >= seen.get(kernel, 0) for kernel, each in replicas.items())
    stage.wait("recovers", f"node {node} serves again after its pause", lambda: is_back(stage.client.replicas(node)))


def _replace(stage, node, copy=None):
    stage.record.add("fault", what="old disk" if copy else "wipe", node=node)
    shutil.rmtree(stage.cluster.disk(node))
    if copy:
        copy.rename(stage.cluster.disk(node))


def wipe_minority(stage):
    """The first is killed again while it is being rebuilt."""
    victims = stage.cast()[1][:stage.minority]
    stage.cluster.kill(*victims)
    for node in victims:
        _replace(stage, node)
    stage.cluster.start(*victims)
    stage.linger(0.6)
    stage.cluster.kill(victims[0])
    stage.cluster.start(victims[0])
    stage.recovered("bad-disks")


def _forget(stage, old):
    """The way in which plain Raft loses data.

    A bare majority commits. All of it dies, and one member returns without those batches. With the
    laggards it makes a majority that has never heard of them, and that must not answer.
    """
    kernel, group = stage.cast()
    holders, laggards = group[:stage.majority], group[stage.majority:]
    forgetful = stage.chance.choice(holders)
    copy = _copy(stage, forgetful) if old else None
    stage.cut_off(laggards)
    stage.goes_on(stage.others(laggards))
    stage.linger()
    stage.cluster.kill(*holders)
    _replace(stage, forgetful, copy)
    # Bytes that the proxies still hold would tell the laggards what they missed.
    stage.network.cut(laggards, holders, breaking=True)
    stage.heal()
    stage.cluster.start(forgetful)
    with stage.outage("bad-disks", stage.nodes, [kernel]):
        stage.wait("bad-disks", f"node {forgetful} says why it waits", lambda: stage.replica(forgetful, kernel).get("reason"))
        stage.stays_shut("bad-disks", [forgetful, *laggards], [kernel])
        stage.linger(1.5)
    stage.cluster.start(*(node for node in holders if node != forgetful))
    stage.recovered("bad-disks")


def forget_by_wipe(stage):
    _forget(stage, old=False)


def forget_by_old_disk(stage):
    _forget(stage, old=True)


def roll_back_minority(stage):
    victims = stage.cast()[1][:stage.minority]
    copies = {node: _copy(stage, node) for node in victims}
    stage.linger(2)
    stage.cluster.kill(*victims)
    for node in victims:
        _replace(stage, node, copies[node])
    stage.cluster.start(*victims)
    stage.recovered("bad-disks")


def _spoil(chance, file, how):
    data = bytearray(file.read_bytes())
    # A log file is longer than what has been written to it.
    used = len(data.rstrip(b"\0"))
    if how == "delete":
        file.unlink()
    elif how == "truncate":
        file.write_bytes(data[:chance.randrange(used + 1)])
    elif used:
        data[chance.randrange(used)] ^= 1 << chance.randrange(8)
        file.write_bytes(data)


def _is_sealed(file):
    """It ends with the XXH3-128 of the rest, as the system's own libxxhash computes it."""
    class Hash(ctypes.Structure):
        _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]

    digest = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
    digest.argtypes, digest.restype = [ctypes.c_char_p, ctypes.c_size_t], Hash
    found = digest(file[:-16], len(file[:-16]))
    return int.from_bytes(file[-16:], "little") == found.high << 64 | found.low


def _readings(file):
    """A segment's body, with its root and signatures if it may end with those: see docs/internals/storage.md."""
    content = file[:-16]
    readings = {content[:-1]: (None, [])} if content[-1:] == b"\0" else {}
    # A flag, the root, a count, and 97 bytes for each signature. Then comes the checksum.
    for count in range(11):
        end = len(content) - 34 - 97 * count
        if end > 0 and (content[end], content[end + 33]) == (1, count):
            signatures = [content[at:at + 97] for at in range(end + 34, len(content), 97)]
            readings[content[:end]] = (content[end + 1:end + 33], signatures)
    return readings


def _is_restored(stage, node, file, whole, spoilt):
    """It is as it was, or is a peer's copy of the same batches, or was made anew from the log."""
    name = file.relative_to(stage.cluster.disk(node))
    copies = [copy.read_bytes() for peer in stage.others([node]) if (copy := stage.cluster.disk(peer) / name).exists()]
    now, known = file.read_bytes() if file.exists() else b"", [whole, *copies]

    def is_known(root, signatures):
        """Nothing in its end is new, but for this node's own signature."""
        parts = [each for each in signatures if each[0] != node] + ([root] if root else [])
        return all(any(part in copy for copy in known) for part in parts)

    ends = [end for body, end in _readings(now).items() if body in _readings(whole)]
    return now == whole or (now != spoilt and _is_sealed(now) and any(now in copies or is_known(*end) for end in ends))


def _damage(stage, patterns):
    """Spoils files of a node that is down, and sees that spoilt history is put right."""
    node = stage.cast()[1][0]
    stage.cluster.kill(node)
    disk, segments = stage.cluster.disk(node), {}
    for pattern in patterns:
        files = sorted(file for file in disk.glob(pattern) if file.is_file())
        for file in stage.chance.sample(files, min(3, len(files))):
            how = stage.chance.choice(["flip", "flip", "flip", "truncate", "delete"])
            whole = file.read_bytes()
            stage.record.add("fault", what=how, node=node, file=str(file.relative_to(disk)))
            _spoil(stage.chance, file, how)
            if file.parent.name == "history" and file.name.replace("-", "").isdigit():
                segments[file] = (whole, file.read_bytes() if file.exists() else None)
    stage.cluster.start(node)
    stage.recovered("damage")
    # A segment that stays spoilt is in the record as a failure, but need not end the story.
    with contextlib.suppress(Stuck):
        for file, (whole, spoilt) in segments.items():
            stage.wait("damage", f"node {node} restores {file.relative_to(disk)}", lambda: _is_restored(stage, node, file, whole, spoilt))


def damage_log(stage):
    _damage(stage, ["log/*.raftlog"])


def damage_archive(stage):
    _damage(stage, ["kernels/*/pieces/*", "kernels/*/history/*"])


def damage_everything(stage):
    _damage(stage, ["log/*.raftlog", "identity.json", "kernels/*/checkpoint", "kernels/*/pieces/*", "kernels/*/history/*"])


def fail_a_sync(stage):
    node = stage.cast()[1][0]
    process = stage.cluster.processes[node]
    stage.cluster.set_machine(node, syncs_fail=True)
    stage.wait("failed-sync", f"node {node} stops", lambda: process.poll() is not None)
    stage.record.observe("failed-sync", "its status is not 0", {"clean": False}, {"clean": process.returncode == 0})
    del stage.cluster.processes[node]
    stage.cluster.set_machine(node)
    stage.cluster.start(node)


def lose_most_disks(stage):
    """For a cluster at rest whose nodes all hold every kernel: the disks that are left lack nothing."""
    victims = stage.cast()[1][:stage.majority]
    stage.cluster.kill(*stage.nodes)
    for node in victims:
        _replace(stage, node)
    stage.cluster.start(*stage.nodes)
    with stage.outage("lost-disks", stage.nodes, list(stage.groups)):
        for kernel in stage.groups:
            for node in stage.nodes:
                stage.wait("lost-disks", f"node {node} says that kernel {kernel} is shut", lambda: "shut" in (stage.replica(node, kernel).get("reason") or ""))
        said = stage.cluster.crank("recover", "--plan")
        stage.record.observe("lost-disks", "a plan says what may be lost", {"exit": 0, "report": {"installed": False}}, said)
        stage.stays_shut("lost-disks", stage.nodes, list(stage.groups))
    stage.record.observe("lost-disks", "a recovery redoes nothing", {"exit": 0, "report": {"redone": 0, "changed": []}}, stage.cluster.recover())
    stage.recovered("lost-disks")
    for node in stage.nodes * 4:
        stage.traffic.trade(node)
    stage.traffic.stop()
    closing.close_books(stage)
    incidents.look_for_incidents(stage)


def leave_a_disk_out(stage):
    """A kernel is recovered without the only disk that has its last batches, and then that disk returns.

    Batch numbers are now used twice, so this comes last, and only its observations are recorded.
    """
    cluster, client, observe = stage.cluster, stage.client, stage.record.observe
    left_out, *others = stage.cast()[1]
    wiped, laggards = others[:stage.minority], others[stage.minority:]

    def replica(node):
        replicas = [each for kernel in (client.get(node, "/v1/cluster") or {}).get("kernels", []) if kernel["id"] == 0 for each in kernel["replicas"]]
        return next((each for each in replicas if each["node"] == node), {})

    def open_firm():
        firm = stage.traffic.market.name_on("firm", 0)
        opening = json.dumps({"cash": 1, "holdings": {f"S{number}": 1 for number in range(200)}})
        observe("lost-disks", "a firm opens", {"status": 200}, client.ask("POST", f"/v1/actors/{firm}/open", opening, {"Idempotency-Key": fresh_key()}))
        return firm

    cluster.kill(*laggards)
    forgotten = open_firm()
    since = client.ask("GET", f"/v1/actors/{forgotten}/balance")["body"]["batch"]
    stage.wait("lost-disks", "a checkpoint that the laggards lack", lambda: open_firm() and (replica(left_out).get("checkpoint") or 0) > since)
    cluster.kill(left_out, *wiped)
    for node in wiped:
        _replace(stage, node)
    cluster.start(*others)
    stage.wait("lost-disks", "the rest see each other", lambda: all(sum(each["up"] for each in (client.get(node, "/v1/cluster") or {}).get("nodes", [])) == len(others) for node in others))
    observe("lost-disks", "a recovery without one node", {"exit": 0}, cluster.recover("--dead", left_out))
    kept = open_firm()
    cluster.start(left_out)
    process = cluster.processes[left_out]
    answers = []

    def has_stopped():
        """Its disk has the firm that was given up, so it must show that neither as current nor as of its own batch."""
        reads = [f"/v1/actors/{forgotten}/balance{query}" for query in (f"?min_batch={since}", "")]
        answers.extend(client.exchange(left_out, "GET", read)["status"] for read in reads)
        call = json.dumps({"cash": 1, "holdings": {}})
        answers.append(client.exchange(left_out, "POST", f"/v1/actors/{kept}/open", call, {"Idempotency-Key": fresh_key()})["status"])
        return process.poll() is not None

    stage.wait("lost-disks", "the node that was named as dead stops", has_stopped)
    observe("lost-disks", "until then it shows and confirms nothing of the old past", {"confirmed": 0}, {"confirmed": answers.count(200)})
    del cluster.processes[left_out]
    cluster.ids.remove(left_out)
    for node in others:
        for firm, status in [(forgotten, 422), (kept, 200)]:
            seen = client.insist(lambda _: client.exchange(node, "GET", f"/v1/actors/{firm}/balance"))
            observe("lost-disks", "every node shows only the new past", {"status": status}, seen)
