# A guest could have the kernel read long rows for next to no fuel

Reproduction: `kernel/false_books`

Found by an independent check of [typescript-cannot-read-rusts-split](typescript-cannot-read-rusts-split.md).

## How it showed

A guest that was written by hand stored an account of 500 KB, and asked for its total. The kernel went through all of it, and the whole view took 9,513 fuel. A view can ask several hundred thousand times.

## Cause

[The kernel's sums](typescript-cannot-read-rusts-split.md) relied on the library's rows being short and few. An account or a hold cost one ask whatever its length, a status cost nothing,
and so did a sum that then failed. A branch's result was no longer held to any size.

## Fix

A row costs as much for each byte as if the guest had read it, and a sum that fails is counted too. A status of over 512 bytes is not read, nor is such a row of what a branch has heard.
A view looks for news of a loss once. A branch's result may have 2 MiB, which is twice what the library allows itself.

## Test

The three tests of `kernel/false_books`. Each was seen to fail without its fix.

## Cost

A long hold or page takes more fuel in a read.

## Independent check

By reading, no honest actor reaches either cap. A status has 13 members of fixed size, which come to under 300 bytes. A branch's result has the names that it owns or has moved, and the library counts each
with 13 bytes for its amount against [its bound](recount-too-large.md) of 1 MiB. Nothing was run at those bounds beyond the existing tests.
