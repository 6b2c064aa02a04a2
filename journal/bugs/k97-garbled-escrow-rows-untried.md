# Nothing showed that a garbled row of an escrow halts a replica cleanly

**Fixed.** Found by a review of the checks.

## How it showed

K97. The drill for divergence had been made to spare the escrow's own rows. A garbled table of shares had once made a replica panic.

## Cause

The guard for that table looked only at the bytes that the drill alters. Damage elsewhere in it reached a library that trusts its input.

## Fix

A look-up verifies the table's checksum. No result or fuel changes for a sound table.

## Test

`a_garbled_row_of_an_escrow_is_reported_as_damage` garbles each of the escrow's rows after each batch of a story that wrote it, and every byte of the table, and runs the remaining batches. Nothing may panic, and eight kinds of row must be reported as damage. Before the fix it failed at the table's ninth byte, whose change went unnoticed.

A false row that is still well formed is left to the hashes, as any other is.

## Cost

One more checksum over the table when a part first uses an asset. A wide actor's table has 64 KiB at most.
