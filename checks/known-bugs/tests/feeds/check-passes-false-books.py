"""`crank snapshot tuesday --check --keys keys.json` says "the tables follow from the history, which a majority has signed" of folders
whose books are false. Nobody needs a key for it: copying files is enough.

1. One more file, `balances/.parquet`. The manual's query, `'tuesday/balances/*.parquet'`, reads it, and finds 2,700 cash where there is 2,000.
2. Monday's tables, with Monday's `kernels` in Tuesday's `snapshot.json`. The check vouches for them under Tuesday's id, though the
   signed history in that very folder ends later, and a receipt for Tuesday's transfer passes beside them.

Promises: N178 (`--check` recomputes every row), N193 and D94.
Takes: whoever can write to the folder between the close and the auditor.
Causes: 1. crates/audit/src/snapshot/tables.rs, `check_snapshot`, drops names whose `extension()` is not `parquet`, and `.parquet` has none.
2. crates/cli/src/snapshot.rs, `check`, trusts `snapshot.json`, which nobody has signed. Its `id` and `time_ms` are not compared with the batches' times.
Control: the true folder passes, and one with a file `extra.parquet`, or with Monday's tables alone, fails."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *
import duckdb

c = Live("check", app(), nodes=3, kernels=2, extra=FEW_THREADS)
D = c.dir
ada, bob = c.on("acct", 0, "ada"), c.on("acct", 1, "bob")
for id in ada, bob:
    assert run(c, id, [O("deposit", n=1000), O("add", n=1)])[0] == 200
assert c.crank("history", "keys", f"{D}/keys.json")[0] == 0 and closed(c, "monday")[1] == 2000
time.sleep(5)
r = run(c, "deal", [O("transfer", ids=[ada, bob], n=300)])
assert r[0] == 200
json.dump(r[1], open(f"{D}/answers.ndjson", "w"))
assert closed(c, "tuesday")[1] == 2000
c.stop()


def books(folder):
    return sorted(
        duckdb.sql(f"select actor_id, amount from '{folder}/balances/*.parquet'").fetchall()
    )


def passes(name, *changes):
    folder = f"{D}/{name}"
    shutil.copytree(f"{D}/tuesday", folder)
    for change in changes:
        change(folder)
    r = subprocess.run(
        [
            BIN,
            "snapshot",
            folder,
            "--check",
            "--keys",
            f"{D}/keys.json",
            "--receipts",
            f"{D}/answers.ndjson",
        ],
        capture_output=True,
        text=True,
    )
    print(f"{name}: {books(folder)}: {(r.stdout + r.stderr).strip()}")
    return r.returncode == 0


def extra(name):
    return lambda folder: shutil.copy(
        f"{folder}/balances/0000.parquet", f"{folder}/balances/{name}"
    )


def mondays_tables(folder):
    for table in "balances", "actors", "rows", "in_flight":
        shutil.copytree(f"{D}/monday/{table}", f"{folder}/{table}", dirs_exist_ok=True)


def mondays_batches(folder):
    described = {
        **json.load(open(f"{folder}/snapshot.json")),
        "kernels": json.load(open(f"{D}/monday/snapshot.json"))["kernels"],
    }
    with open(f"{folder}/snapshot.json", "w") as file:
        json.dump(described, file)


if (
    not passes("true")
    or passes("control-extra", extra("extra.parquet"))
    or passes("control-monday", mondays_tables)
):
    end(2, "the control failed")
passed = [
    name
    for name, *changes in (
        ("dot-file", extra(".parquet")),
        ("monday-as-tuesday", mondays_tables, mondays_batches),
    )
    if passes(name, *changes) and books(f"{D}/{name}") != books(f"{D}/tuesday")
]
end(1, f"--check --keys --receipts passed false books: {passed}") if passed else end(
    0, "false books were refused"
)
