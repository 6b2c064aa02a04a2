# Two forwarders in a row drew the same random values

Found by an independent check of [the fix for forwarders' draws](forwarder-draws-twice-and-keeps-its-debit.md), which had caused it.

## How it showed

A method with no mark forwarded to another on its kernel, which forwarded to a workflow. Both drew the same value in 148 of 300 requests.

## Cause

A transaction's draws follow from the batch's seed and the handler's lineage. Since that fix, so do those of a forwarder that runs again as a workflow's first step. A forward that is only passed on keeps its lineage, and the second forwarder began in the same batch.

## Fix

A forwarder that has drawn by its lineage gives its callee a new one, as does one that has sent a message.

## Test

`kernel/forwards::no_two_of_a_chain_draw_the_same_value`

## Cost

A workflow behind such a forwarder has other keys for its calls to the outside than format 7 gave it. That matters only if a restore has one request run under both formats.
