#!/usr/bin/env python3
"""Exporting again to a place whose earlier export has a damaged file exits with 0, and the backup cannot be restored.

A file of the first export is cut to 0 bytes. The cluster still has that history, and would write the file again if it were absent.
Each later export there says `"ok": true`. Only a replay or the restore finds out.

Promises: N167 (an export that lacks something names it, and exits with 1), D91.
Cause: `Part::reuse` in crates/audit/src/export.rs goes by the file's name alone, and checks neither its size nor its hash.
Control: the same file is deleted instead. The second export puts it back, and the restore has every firm.
"""

import glob
import os

from _nodes import APP, Nodes, end, place

cluster = Nodes("live", extra=["--checkpoint-bytes", "5000"]).up(APP)
for number in range(200):
    cluster.open_firm(f"f{number}")
for name, harm in ("deleted", os.remove), ("emptied", lambda path: os.truncate(path, 0)):
    cluster.do("history", "export", place(name))
    files = sorted(glob.glob(place(f"{name}/kernels/0/history/*")))
    assert len(files) > 2, files
    harm(files[1])
cluster.open_firm("later")
codes = {
    name: cluster.crank("history", "export", place(name))[0] for name in ("deleted", "emptied")
}
cluster.stop()


def failure(name: str) -> str:
    new = Nodes(f"{name}-restored", base=18200, extra=["--restore", place(name)]).start()
    is_whole = new.serves(30) and new.has_firm("later")
    exited = [n for n, it in new.p.items() if it.poll() is not None]
    new.stop()
    return "" if is_whole else new.log(min(exited, default=1), 1)


if codes["deleted"] or failure("deleted"):
    end(2, "a deleted file is not put back either")
if codes["emptied"] == 0 and (why := failure("emptied")):
    end(1, f"the export exits with 0, and its restore fails: {why}")
end(0, "the export mends or names the file")
