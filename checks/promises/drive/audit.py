"""Exports, and what an auditor does with them: replays, with the nodes' keys and the clients' receipts."""

import json
import shutil
import time

# A sound Ed25519 key that is no node's: the first test vector of RFC 8032.
STRANGER = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"


def _write(path, objects):
    path.write_text("".join(json.dumps(each) + "\n" for each in objects))
    return path


def _export(stage):
    """Each export adds to the last."""
    cluster = stage.cluster
    export, keys = cluster.folder / "export", cluster.folder / "keys.json"
    stage.wait("signed", "crank history keys", lambda: cluster.crank("history", "keys", keys)["exit"] == 0)
    stage.record.observe("replay", "crank history export", {"exit": 0}, cluster.crank("history", "export", export))
    return export, keys


def export_and_replay(stage):
    """It must bear out every receipt that any client had when it began."""
    cluster, record = stage.cluster, stage.record
    since, receipts = time.monotonic(), list(stage.client.receipts)
    export, keys = _export(stage)
    proof = cluster.crank("replay", export, "--keys", keys, "--receipts", _write(cluster.folder / "receipts.ndjson", receipts))
    record.add("replay", until=None, since=since, **proof)
    signed = [{"kernel": kernel} for kernel in stage.groups]
    record.observe("signed", "keys and receipts bear it out", {"exit": 0, "report": {"receipts": len(receipts), "signed": signed}}, proof)
    return export


def try_forgeries(stage):
    folder, observe, receipts = stage.cluster.folder, stage.record.observe, stage.client.receipts
    export, keys = _export(stage)
    receipt = stage.chance.choice([each for each in receipts if each.get("result") == {"status": "settled"}])
    for what, exit, change in [("a true receipt", 0, {}), ("another result", 1, {"result": {"status": "rejected"}}), ("another hash", 1, {"hash": "0" * 64})]:
        said = stage.cluster.crank("history", "verify", export, "--receipts", _write(folder / "forged.ndjson", [receipt | change]))
        observe("signed", what, {"exit": exit, "report": {"ok": not exit}}, said)
    trusted = json.loads(keys.read_text())
    trusted["keys"] = [each | {"key": STRANGER} if each["node"] != stage.groups[0][0] else each for each in trusted["keys"]]
    said = stage.cluster.crank("history", "verify", export, "--keys", _write(folder / "forged.json", [trusted]))
    observe("signed", "one trusted signer is too few", {"exit": 1, "report": {"ok": False}}, said)


def audit(stage):
    cluster, record = stage.cluster, stage.record
    for kernel, group in stage.groups.items():
        last = stage.traffic.batch_seen[kernel]
        for batch in {1, last, *stage.chance.sample(range(1, last), min(25, last - 1))}:
            for node in group:
                stage.wait("own-hashes", f"node {node} has batch {batch} of kernel {kernel}", lambda: stage.traffic.ask_hash(node, kernel, batch))
        beyond = stage.client.exchange(group[0], "GET", f"/v1/node/kernels/{kernel}/batches/{last + 10**6}")
        record.observe("own-hashes", "a batch that is not reached", {"status": 404}, beyond)

    export = export_and_replay(stage)
    record.add("replay", until=None, **cluster.crank("replay", export, "--quick"))
    for kernel in stage.chance.sample(list(stage.groups), 2):
        until = stage.chance.randint(1, stage.traffic.batch_seen[kernel])
        stage.wait("own-hashes", f"batch {until} is known", lambda: stage.traffic.ask_hash(stage.groups[kernel][0], kernel, until))
        record.add("replay", until=until, **cluster.crank("replay", export, "--kernel", kernel, "--until", until))

    segment = stage.chance.choice(sorted(export.glob("kernels/0/history/*")))
    data = bytearray(segment.read_bytes())
    data[stage.chance.randrange(len(data))] ^= 1
    segment.write_bytes(data)
    record.observe("replay", "one flipped bit fails a replay", {"exit": 1, "report": {"ok": False}}, cluster.crank("replay", export, "--kernel", 0))
    shutil.rmtree(export)


def audit_the_store(stage):
    """With no help from the cluster, its shared store comes to bear out every receipt."""
    cluster, export, said = stage.cluster, stage.cluster.folder / "from-store", {}
    receipts = _write(cluster.folder / "receipts.ndjson", stage.client.receipts)

    def holds_them_all():
        shutil.rmtree(export, ignore_errors=True)
        said.update(cluster.crank("history", "export", export, "--from", cluster.store))
        return said["exit"] == 0 and all(each["batch"] >= stage.traffic.batch_seen[each["kernel"]] for each in said["report"]["kernels"])

    stage.record.wait("store", "the store has every batch that was named", holds_them_all, lambda: said)
    stage.record.observe("store", "it replays, and bears out every receipt", {"exit": 0, "report": {"receipts": len(stage.client.receipts)}}, cluster.crank("replay", export, "--receipts", receipts))
    first = min(cluster.store.glob("kernels/0/history/*")).relative_to(cluster.store)
    stage.wait("store", "nodes prune what it holds", lambda: not any((cluster.disk(node) / first).exists() for node in stage.groups[0]))
