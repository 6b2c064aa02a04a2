# Leads of the guards that were no bug, or had been fixed

**No bug.** An independent check of the guards left these. Two others were bugs: [event-names-cost-no-fuel](event-names-cost-no-fuel.md) and [event-data-reaches-the-terminal](event-data-reaches-the-terminal.md).

| Lead | Verdict, by reading |
|---|---|
| Under a tight `ulimit -d`, kernels halt with "no stack for guests" and little in use | That limit counts the 264 MiB of addresses that each thread reserves. A replica that cannot have them must stop, and says why. The manual now names that limit |
| Polls, look-ups and lists share one flow | Each principal has had its own since [listing-tasks-stops-a-kernel](listing-tasks-stops-a-kernel.md) |
| History files, tasks and logs escape the bound on unread answers | Every route's answer has passed that bound since [unread-lists-fill-memory](unread-lists-fill-memory.md) |
| A feed waits for its round with no deadline | Principals now take turns at rounds, and each round ends |
| `emit_to` reaches another app's feeds | It is [refused](other-app-writes-into-feed.md) |
| `crank call` prints the line breaks of a failure | A failure may have several lines. It goes to the standard error, with every other control character escaped |
| The scope `contract/*/settle` lists every contract's id | A token lists the actors that its scopes take in, as documented. A scope with a prefix lists fewer |
