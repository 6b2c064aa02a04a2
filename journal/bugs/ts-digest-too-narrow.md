# In TypeScript, a change with the same digest was written over

Reproduction: none but its test. It was left by [ts-stale-write-wins](ts-stale-write-wins.md).

Who found it is not recorded.

## How it showed

A handler read a number and waited, and another delivery put a second number there. The two had been chosen to have the same digest, which took a moment's search. The stale write went through, and a confirmed one was lost.

## Cause

The digest of what a handler has read was 31 bits of FNV-1a.

## Fix

It is now BLAKE2b, of which 224 bits are kept. It is written in `glue.wat`. To keep the bytes themselves would be exact, but a waiting task would then hold up to 1 MiB for each field and row that it has read.

## Test

`stale::no_change_hides_behind_its_digest` has such a pair for a field and one for a row, and was seen to fail at the first without the fix. It also compares the digest with Python's, on both sides of a block's end.

## Cost

Outside a view, a `get` takes 9% more fuel for a row of 20 bytes, 10% for 200 bytes, and 60% for a text of 10,000, so one crank can read fewer rows by as much.
A watched row takes 56 bytes more in a task, so the bound on those is now 768 KiB, for as many rows as before. No stored format changes. An app gets the fix when it is built again.

## Independent check

With a thousand objects or numbers in its fields, a handler that reads them and waits took between 7% less and 2% more fuel than before (run). The digest's memory lies below the wire, and a migration takes no digest (read).
