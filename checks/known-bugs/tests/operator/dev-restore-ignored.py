#!/usr/bin/env python3
"""The manual's rehearsal of a restore, `crank dev --restore EXPORT`, passes without reading the export if the folder has been used before.

The first rehearsal restores Monday's backup. The next names Tuesday's, whose history files are gone. It prints "The cluster serves", warns of nothing, and serves Monday's data.
The control tries the same broken backup in a fresh folder, and is refused.

Promise: D90, and "To rehearse, use `crank dev --restore EXPORT`" in docs/operations/backups.md. Only --help says that a cluster that exists takes no notice. Takes: a second rehearsal in one place.
Cause: crates/cli/src/dev/plan.rs, `Plan::check`, refuses a changed --nodes or --kernels, but does not look at --restore.
"""

from _clusters import *

c = Nodes("live", nodes=1).up(APP)
for day in "monday", "tuesday":
    c.must(f"firm/{day}/open", {"cash": 5, "holdings": {}})
    c.do("history", "export", place(day))
c.stop()
shutil.rmtree(place("tuesday/kernels"))


def rehearse(day, folder):
    """Gives what it printed, if it came to serve."""
    p = subprocess.Popen(
        [NEW, "dev", "--restore", place(day), "--dir", place(folder), "--port", "18301"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert until(
        lambda: p.poll() is not None or os.path.exists(place(folder + "/cluster.json")), 90
    )
    time.sleep(1)
    serves = p.poll() is None
    p.terminate()
    said = p.communicate()[0].replace(place(""), "")
    print(f"{day}, in {folder}: {said.splitlines()[0]}")
    return serves and said


if rehearse("tuesday", "fresh") or not rehearse("monday", "used"):
    end(2, "a first rehearsal does not tell a sound backup from a broken one")
said = rehearse("tuesday", "used")
end(
    1, "the rehearsal of a backup that has no history files passes, with no warning"
) if said and "restore" not in said else end(0, "it is refused, or warns")
