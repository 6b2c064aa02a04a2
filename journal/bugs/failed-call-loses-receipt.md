# `crank call --json` and `crank lookup --json` print a failed call's answer without its `kernel`, `batch` and `hash`, which the node sent

**Open.** An independent check of the manual found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/user/failed-call-loses-receipt.py) is expected to fail.

`crank call --json` and `crank lookup --json` print a failed call's answer without its `kernel`, `batch` and `hash`, which the node sent.
One such true answer in a day's file makes `crank replay --receipts` fail with "missing field `kernel`", and check none of the others.
Users of the Rust client have no receipt for a failure or a stall either, which are the answers that get disputed.

Promise: D95, "every true answer passes, be it a result, a failure, a stall"; the tutorial, "--json  # the whole answer".
Takes: plain use, and one call that fails.
Cause: `Problem` in crates/client/src/api.rs has no such fields, and `Report::failure` in crates/cli/src/report.rs prints that.
