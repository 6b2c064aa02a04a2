# A refused request left a note for the next transaction, and replicas disagreed

Found by the simulator, in one of 120 fresh seeds.

## How it showed

A restored kernel ran a batch differently, and a replica halted. One root waited for an asset's lock on one replica, and for its open debits on another.

## Cause

A run whose [refusal was in doubt](../refusals-that-stand.md) noted in its record that it had waited, before it did. If its request was then refused for load, the record had no name and was not cleared.
That blank record belongs to the thread, not to the state. So the next transaction on that thread began with the note, on some replicas only.

## Fix

The note is made as the record is put aside to wait, like that of a flush.

## Test

None sets this up, since it takes five open roots with locks on the home's own kernel. A transaction that ends with no name now asserts in test builds that it leaves no notes, so any seed that comes there fails at once.

## Cost

None.
