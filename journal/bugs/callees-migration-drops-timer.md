# A callee's failing migration made a timer a dead letter

Reproduction: `callees-migration-drops-timer`

Found by an independent check of the kernel's transactions.

## How it showed

A migration failed in a transaction's callee. Timers and messages became dead letters, and a client got 422 in place of 503.

## Cause

That failure was turned into an ordinary error.

## Fix

It keeps its kind, so the transaction's message is held back until the next deploy, or its request is refused. A request that has been admitted, as one that calls another kernel is, still fails.

## Test

`kernel/upgrades/callees`

## Cost

The vat that is paused is the one where the transaction begins.
