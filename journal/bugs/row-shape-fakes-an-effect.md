# A row that was written back unchanged after an upgrade counted as an effect, so its undo made money

Reproductions: `row-shape-fakes-an-effect` and `migrated-row-fakes-an-effect`, with real nodes.

Found by an independent tester of the fix of [hash-map-fakes-an-effect](hash-map-fakes-an-effect.md).

## How it showed

A charge read an invoice, found it paid and wrote it back. After an upgrade that migrated the rows, or only reordered their members, the saga's failure sent the refund for that charge.

## Cause

An effect is a change of the stored bytes, and only the root value was compared with what this code would have written.

## Fix

When a write replaces a row, the kernel compares the two (`rewrite.rs`), after it has migrated the old one and sorted the members of structs. If they are equal, the write is bookkeeping. An upgrade that adds or drops a member needs a migration.
A map keeps its order unless the schema names all of its keys as members, since a handler can see that order.
If the migration fails, or the crank's comparisons have used as much fuel as its conversions may, the write is an effect, as it was. So is a new order more than 16 levels deep.

## Test

`rewrites::a_row_that_is_only_migrated_or_has_its_members_reordered_is_no_effect`. `rewrites::to_reorder_the_keys_of_a_record_is_an_effect` guards the other side.

## Cost

A write over a row of an earlier shape runs its migrations once more, which changes the fuel and the hashes of such batches. A write over a row of the same length adds up the bytes of both, and pays fuel to sort them if the sums are equal. Format 5 was not yet released.

## The rest

[An exact rule](../undo.md) has replaced this fix, and closed the cases that it left open.
Rows are no longer compared. Such a write can make a failure stall, but never has an undo sent. `undo_cases::a_flattened_hash_map_that_is_written_back_gets_nothing_refunded` shows it.
## A cost that was removed

At first the escrow's own rows were sorted too, which could double a trade's fuel. `settlement::a_large_busy_firm_costs_what_an_empty_one_does` found that, and is unchanged.
