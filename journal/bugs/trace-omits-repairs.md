# A trace left out what an operator had retried

Reproduction: none but the test.

Who found it is not recorded.

## How it showed

A request left a dead letter, and an operator's retry delivered it. The request's trace ended with the failure, and the retry's trace named no request.

## Cause

A repair's message named the operator's command as its source, and nothing led from an incident to that command.

## Fix

What a remedy sends, the end of a hold included, names the delivery that opened the incident. A trace that meets an incident reads the rest of that kernel's history for commands about it, and runs those batches.
An incident that a forced recovery opened was opened by no delivery, so its repairs are traced on their own.

## Test

`traces::a_trace_has_what_an_operator_sent_to_mend_its_dead_letters_and_stalled_tasks`. It failed with the fix taken out.

## Cost

Formats: an incident has a new field, and a repair's message has another source. A trace reads, but does not run, all later segments of a kernel for each incident that it meets.

## Independent check

A retry that stalls, and is then mended by a call, is traced whole (`a_trace_has_the_repair_of_a_retry_that_stalled`). By reading, only `Resolve` sends repairs, and the trace finds it as a command and as a directive.
The end of a hold was read, and not run. One bug was found and fixed: [the repair of an incident that a forced recovery had opened](repair-missing-from-its-trace.md) could be missing from its own trace.
