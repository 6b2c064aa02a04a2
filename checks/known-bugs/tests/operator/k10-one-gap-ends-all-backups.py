#!/usr/bin/env python3
"""K10. One early segment is lost from the shared store after the nodes have pruned it. The cluster serves on, and later history and checkpoints reach the store.
But no backup has anything after the gap: a live export fails, and the export from the store restores only what came before. The control loses no file.
Promise: D90 and D117. Takes: the loss of one pruned file, at any time in the cluster's life.
Cause: crates/audit/src/export.rs and `end_before_gap` in crates/audit/src/source.rs: an export cannot begin at a checkpoint."""

from _clusters import *


def restored(name, has_gap):
    store = place(name + "-store")
    c = Nodes(
        name, extra=["--archive", store, "--checkpoint-bytes", "2000", "--local-batches", "1"]
    ).up(PROBE)

    def add(times):
        for _ in range(times):
            c.must("puppet/a/perform", [{"Add": 1}])
            time.sleep(0.02)

    add(150)
    folder = f"{store}/kernels/0/history"
    assert until(lambda: len(os.listdir(folder)) > 3, 20)
    lost = sorted(os.listdir(folder))[2]
    assert until(
        lambda: not any(os.path.exists(f"{c.dir}/n{n}/kernels/0/history/{lost}") for n in c.p), 40
    ) and os.path.isdir(f"{c.dir}/n1/kernels/0/history")
    if has_gap:
        os.remove(f"{folder}/{lost}")
    add(150)
    time.sleep(10)
    export = place(name + "-live")
    code, said = c.crank("history", "export", export)
    c.stop()
    print(f"{name}: a live export ends with {code}: {said[-150:]}")
    if code:
        export = place(name + "-stored")
        code, said = run(NEW, "history", "export", export, "--from", store)
        print(f"{name}: one from the store ends with {code}: {said[-150:]}")
    new = Nodes(name + "-new", base=18200, extra=["--restore", export]).up()
    count = int(new.read("puppet/a/peek?args=%5B%22Count%22%5D")[0])
    new.stop()
    return count


if restored("control", False) != 300:
    end(2, "the control was not restored")
count = restored("gap", True)
end(0, "all 300 additions were restored") if count == 300 else end(
    1, f"the best backup that can be made restores {count} of 300 confirmed additions"
)
