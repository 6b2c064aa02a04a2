# A wait kept its place after its deadline

Reproduction: `expired-wait-keeps-its-place`

Found by an independent check of the kernel's transactions.

## How it showed

A funded payment was refused behind a wait that had long ended. That transaction had gone on to wait for another payer, or its actor was paused.

## Cause

A root left its lines only at the transaction's end.

## Fix

A root knows when each of its places ends. It gives up their claims whenever it goes to sleep, and wakes at the earliest such time. They stay in the line with a need of nothing. To leave outright made a paused asker `Late` where it had been `Short`.

## Test

`kernel/places`

## Cost

One more run for each such wait. A place stays while its root's kernel is down.
