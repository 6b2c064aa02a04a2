# On a full disk, `crank token new > crank.token`, `crank call --json >> answers.ndjson`, `crank history export --json > report.json` and `crank incidents list > open.txt` write nothing, say nothing of it, and exit with 0

**Open.** An independent check of the manual found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/user/lost-output-exits-with-0.py) is expected to fail.

On a full disk, `crank token new > crank.token`, `crank call --json >> answers.ndjson`, `crank history export --json > report.json` and
`crank incidents list > open.txt` write nothing, say nothing of it, and exit with 0. The token, the receipt or the list is lost.

Promise: docs/operations/running.md, "The exit status is 0 for success, 1 for failure". Takes: a full disk under the standard output.
Cause: `Report::result` in crates/cli/src/report.rs drops every error of the write, where it means only a reader that has gone.
