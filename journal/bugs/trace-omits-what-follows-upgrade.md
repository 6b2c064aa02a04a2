# The trace of a request from before `crank upgrade` leaves out the repairs and the cancel that came after it, and exits with 0

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/trace-omits-what-follows-upgrade.py) is expected to fail.

The trace of a request from before `crank upgrade` leaves out the repairs and the cancel that came after it, and exits with 0.

One request leaves a dead letter, which is to add 5. Another sleeps. After the upgrade the operator retries the letter, which adds the 5, and the sleeper is cancelled.
The first trace shows only the failed delivery, so an auditor concludes that the 5 never arrived. The second says that the request "has no outcome here", and that its sleep is still pending.
The control does the same with no upgrade, and both traces are whole. The manual has operators make old tasks' undos by hand after an upgrade, so such repairs are to be expected.

Promises: D96, D142 and N61. docs/operations/auditing.md: a trace "follows calls, timers and operators' repairs". Takes: an incident or a task that is open at the upgrade.
Cause: crates/cli/src/audit/earlier_trace.rs, `JoinedTrace::extend`, follows only the old trace's pending messages across the seam, and not its incidents or waiting tasks.
