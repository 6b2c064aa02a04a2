"""`crank snapshot DEST --id ID --history PLACE` fails with "no majority of kernel 0 has signed it; run this again". Run again as
told, it exits with 0 and says nothing of signatures, though the history is as unsigned as before. The auditor's
`crank snapshot DEST --check --keys` then fails for a day that the operator was told is written.

Promise: a snapshot is written "with the signed history" (docs/operations/closing.md), N178, N179 and D112.
It takes: `--history`, and a first run that too few replicas sign. Here two of the kernel's three machines were replaced since the close.
Cause: `Options::write` in crates/cli/src/snapshot.rs looks at signatures only when it exports. The failed run has left its export
in PLACE, so `reaches_it` is true the second time, and both the export and the check are skipped.
"""

from kit import *

c = Live("rerun-accepts-unsigned-close", APP, nodes=3, kernels=1)
keys = c.dir + "/keys.json"
c.must("firm/ada/open", {"cash": 100})
assert c.crank("history", "keys", keys)[0] == 0
id = until(lambda: (r := c.req("POST", "/v1/snapshots", {"close": True}))[0] == 200 and r[1], 30)[
    "id"
]


def replace(old, new):
    c.start(new)
    assert c.ready()
    number = next(
        it["id"] for it in c.req("GET", "/v1/cluster")[1]["nodes"] if it["url"] == c.url(old)
    )
    r = c.crank("nodes", "remove", str(number))
    assert r[0] == 0, r
    c.stop(old)
    assert c.ready() and until(
        lambda: [it["state"] for it in c.kernel()["replicas"]] == ["serving"] * 3, 60
    )
    assert c.crank("history", "keys", keys)[0] == 0


def attempt(name):
    """Whether the command has succeeded, at once or when run again, and whether an auditor accepts what it wrote."""
    places = [f"{c.dir}/{name}", "--history", f"{c.dir}/{name}-history"]
    for _ in range(2):
        r = c.crank("snapshot", *places, "--id", id)
        print(name, r, flush=True)
        if r[0] == 0:
            break
    check = subprocess.run(
        [BIN, "snapshot", *places, "--check", "--keys", keys], capture_output=True, text=True
    )
    print("  the auditor:", check.returncode, (check.stdout + check.stderr).strip())
    return r[0] == 0 and "signed" not in r[1].replace(c.dir, ""), check.returncode == 0


if attempt("control") != (True, True):
    end(2, "the control failed")
replace(3, 4)
replace(2, 5)
end(1, "the second run reported success for a close that no majority has signed") if attempt(
    "moved"
) == (True, False) else end(0, "the command and the auditor agree")
