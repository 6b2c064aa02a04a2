# After an upgrade from Rust to TypeScript, a split actor could not be read

Reproduction: `kernel/wide_shops::an_actor_can_be_read_after_an_upgrade_to_typescript_whatever_its_branches_own`

Found by an independent check of [balance-out-of-fuel](balance-out-of-fuel.md).

## How it showed

A branch took in 20,000 assets, which the home then spent. The shop owned nothing. After the upgrade its view ran out of fuel.

A split or a merge of 7,000 assets that was under way during such an upgrade stopped its vat, until a rollback. The documents warned of that.

## Cause

Each language [bounded a branch](balance-out-of-fuel.md) by what its own code had the fuel to add up, and Rust's bound was 56 times TypeScript's. The same held for the messages of a split and a merge.

## Fix

The kernel reads the escrow's rows at each part and adds them up (`kernel/src/escrow/totals.rs`, `books.rs` and `sums.rs`). A view pays only for the amounts that it is given, split or not.
That replaces the two libraries' own sums, and both languages now have Rust's bound. The model check compiles the kernel's `sums.rs`.

A page of a merge has TypeScript's size in both languages. A split keeps at most 512 scarce assets at the home, and gives no room ahead of need if over 512 are nearly full.

## Test

That test, and `typescript_has_the_fuel_for_what_rust_had_sent_to_split_or_merge`. Both were seen to fail without the fix. `odd_names_are_read_and_merged_whether_they_are_owned_or_not` guards the kernel's reading of keys.

## Cost

A merge in Rust takes a crank for every 450 assets, instead of every 7,000. There are the new asks `Total` and `Totals`. A branch's result is postcard instead of CBOR.
The view `escrow_made` is gone, and `escrow_part` gives only a part's status.

## Independent check

The kernel's sums were read beside the library's old ones, for wrapping, negative sums, holds, pages and recounts. No difference in a result was found, and no way to a panic.
But a guest could have the kernel do [work that it did not pay for](false-books-are-added-up-free.md), which is fixed.
