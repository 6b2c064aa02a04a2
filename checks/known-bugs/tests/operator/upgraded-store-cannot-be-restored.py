#!/usr/bin/env python3
"""After `crank upgrade`, the continuous backup cannot be restored until every kernel has taken a new checkpoint.

A cluster with a shared store is upgraded as the manual says, serves, and then loses its disks. `crank history export --from STORE` and
`crank replay` both pass. But `crank node --restore` exits with "running it gives another hash". All that was confirmed since the upgrade is
in the store, and no command brings it back. Checkpoints go by bytes, fuel and clean stops, so one quiet kernel keeps this so for as long as it is quiet.

Promises: D90, D117, N168 and N183 (a restore from the shared store; the upgrade works with a shared store).
Takes: an upgrade with --archive, and the manual's restore. Default settings.
Cause: crates/audit/src/restore.rs, `restore_into`. For the upgrade it deposits segments in the new store, but not the converted checkpoint, and no
uploader sends that later. For a restore it begins at `checkpoints(id).last().unwrap_or_default()`, so at batch 0, and runs format 5's batches.
A replay does not notice, since it converts again at the seam.
"""

from _clusters import *


def restored(name, is_upgraded):
    """Gives the cash of the firm that was opened last, in the restored cluster, or else why that does not serve."""
    store, export = place(name + "-store"), place(name + "-export")
    if is_upgraded:
        old = Nodes(name + "-5", OLD, kernels=2, extra=["--archive", store + "-5"]).up(OLD_APP)
        old.must("firm/before/open", {"cash": 5, "holdings": {}})
        time.sleep(3)
        old.stop(sig=signal.SIGTERM)
        c = old.upgraded(
            name,
            "--app",
            APP,
            "--old-archive",
            store + "-5",
            "--archive",
            store,
            extra=["--archive", store],
        ).up()
    else:
        c = Nodes(name, kernels=2, extra=["--archive", store]).up(APP)
    answer = c.call("firm/after/open", {"cash": 700, "holdings": {}})
    assert answer[0] == 200, answer
    json.dump(answer[1], open(export + ".json", "w"))
    time.sleep(15)
    c.stop()
    shutil.rmtree(c.dir)
    passes(NEW, "history", "export", export, "--from", store)
    passes(NEW, "replay", export, "--receipts", export + ".json")
    print(
        f"{name}: the export and its replay pass, with the receipt of the last answer", flush=True
    )
    new = Nodes(
        name + "-restored",
        base=18200,
        kernels=2,
        extra=["--restore", export, "--archive", store + "-2"],
    ).start()
    seen = (
        new.read("firm/after/balance")["cash"]
        if new.serves(40)
        else f"the nodes' exit statuses are {[p.poll() for p in new.p.values()]}: {new.log(lines=1)}"
    )
    new.stop()
    print(f"{name}: after the restore: {seen}", flush=True)
    return seen


if restored("control", False) != 700:
    end(2, "a cluster that was never upgraded is not restored either")
seen = restored("upgraded", True)
end(0, "the upgraded cluster was restored from its store") if seen == 700 else end(
    1, f"the backup passes its replay, and cannot be restored: {seen}"
)
