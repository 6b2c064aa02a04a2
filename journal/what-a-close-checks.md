# What a close checks, and reads beside open transactions

## The close

A close counted only work that had touched an escrow. An app with cash in fields, and a workflow of two calls, got "No trade was open" with its cash off by thousands.

The kernel cannot tell an amount in a field from a counter, so it cannot add fields up. It can tell whether a change may still be followed by another. [The manual](../docs/operations/closing.md#what-traders-see) has the classes.

| Option | Verdict |
|---|---|
| Pass a bit "follows a change" along every call, as for escrows | It misses a call that is made before the change and then abandoned, and it changes results |
| Wait for every task | One reminder that sleeps for a month would end all closes |
| Wait for every message, call and reply between actors | Built. They take milliseconds unless their receiver is paused or flooded, and no stored bit is needed. It covers a handler that has changed nothing but carries another's half, since its own call is in flight |

`every_close_adds_up_amounts_that_workflows_keep_in_fields_and_rows` takes cuts as closely as it can under six shapes of trade, and adds the fields up at each that would be a close.

## Timers and sleepers

A workflow that changes a field without an undo, sleeps, and only then makes the other half, looks like any long-lived task. So does a timer.

| Option | Verdict |
|---|---|
| Fail beside any timer, or any sleeper that has changed something | It is sound, but every app with a reminder would pass a flag at each close, and lose the check of its escrows with it |
| Fail only if the step that set the timer has changed a field | A reminder stores its own handle. And a timer that a callee or a message sets is missed |
| Fail only if that step has lowered a number | A guess, with a scan of values at each commit |
| Name the work, and claim nothing about it | Built |
| Also exit with 1 if no escrow holds anything | Built. Such a close has checked no sum at all, and the flag that accepts it gives up nothing |

An app that has escrows, and moves other amounts between fields by a timer, still gets exit status 0, with the names.

## Lists, details and streams that end

A client has its answer one batch before the parts have their `Commit`. Views lay the decided parts over the state. A list would need that for existence, the details for timers and shapes, and
an event has no place in its feed until its part commits. So these readers wait instead: for the commits that the roots have already sent, and never for a decision.

That costs one more read of the kernel, and two more round trips if a part is open. Only parts that would change what is read count, so a root that is down does not stop the lists of other types.
