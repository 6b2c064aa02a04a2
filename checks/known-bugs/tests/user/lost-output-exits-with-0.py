"""On a full disk, `crank token new > crank.token`, `crank call --json >> answers.ndjson`, `crank history export --json > report.json` and
`crank incidents list > open.txt` write nothing, say nothing of it, and exit with 0. The token, the receipt or the list is lost.

Promise: docs/operations/running.md, "The exit status is 0 for success, 1 for failure". Takes: a full disk under the standard output.
Cause: `Report::result` in crates/cli/src/report.rs drops every error of the write, where it means only a reader that has gone."""

from kit import *

c = Live("lost-output", APP, nodes=3, kernels=1)
subprocess.run([BIN, "authority", "new", f"{c.dir}/keys"], check=True, capture_output=True)


def run(file, firm):
    commands = [
        [
            "token",
            "new",
            "--authority",
            f"{c.dir}/keys",
            "--principal",
            "prometheus",
            "--role",
            "operator",
        ],
        ["call", f"firm/{firm}", "open", '{"cash": 1}', "--json"],
        ["history", "export", f"{c.dir}/history", "--json"],
        ["incidents", "list"],
        ["actors", "firm"],
    ]
    return {
        " ".join(it[:2]): subprocess.run(
            [BIN, *it, "--url", c.url()], stdout=open(file, "a"), stderr=subprocess.DEVNULL
        ).returncode
        for it in commands
    }


if any(run(f"{c.dir}/out", "ada").values()) or len(open(f"{c.dir}/out").readlines()) < 5:
    end(2, "the control failed")
seen = run("/dev/full", "bob")
print(seen)
silent = [name for name, status in seen.items() if status == 0]
end(
    1, f"{len(silent)} of {len(seen)} commands lost their output and exited with 0"
) if silent else end(0, "lost output is a failure")
