#!/usr/bin/env python3
"""`crank snapshot DEST --history FOLDER` writes a secure cluster's whole history where every user of the machine can read it.

DEST itself is made private, and so is the folder of `crank history export`, "since a history holds all that an auditor's token guards".

Promise: security.md names only buckets and Parquet tables as the operator's to guard. The same mistake as archive-open-to-all.
Cause: `Options::write` in crates/cli/src/snapshot.rs calls `ObjectStore::create`, and not `create_privately`.
Control: `crank history export` to a new folder, under the same umask.
"""

import glob
import os

from _nodes import APP, NEW, Nodes, end, passes, place


def mode(path: str) -> int:
    return os.stat(path).st_mode & 0o777


os.umask(0o022)
passes(NEW, "authority", "new", place("keys"))
cluster = Nodes("live", keys=place("keys")).up(APP)
cluster.open_firm("ada")
cluster.do("history", "export", place("export"))
cluster.do("snapshot", place("monday"), "--close", "--history", place("history"))
if mode(place("export")) != 0o700 or mode(place("monday")) != 0o700:
    end(2, "the controls are not private")
folder, file = mode(place("history")), mode(min(glob.glob(place("history/kernels/0/history/*"))))
if folder & 0o007 and file & 0o004:
    end(
        1,
        f"the history's folder has mode {folder:o} and its files {file:o}, where an export's has 700",
    )
end(0, "the history is private")
