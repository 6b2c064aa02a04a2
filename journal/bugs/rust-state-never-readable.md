# A Rust actor could store a state that it could never read

Reproduction: `rust-state-never-readable`

Found by the review of `72f2b53`.

## How it showed

After a confirmed call had stored an `i128` inside a tagged enum, every call and view of the actor failed.

## Cause

Serde reads `tag`, `untagged` and `flatten` through a buffer that has no 128-bit integers, but writes them. Nothing checked that what was
stored could be read.

## Fix

A root, a row or a migrated value is decoded before it is stored, and the copy must encode to the same length. If not, the crank fails, and
says what to change. That also catches an untagged variant that would be read as a smaller one, and attributes that write and read differently.

The buffer is serde's, so such a type cannot be made to work. The build cannot refuse every one either: a schema does not show `flatten`.

## Test

`encoding::tests` sends generated values of every kind of type through the check and back. `a_value_is_stored_as_it_is_or_its_call_fails` in
`sdk/tests/quirks` does so on a kernel. The second was seen to fail without the fix.

## Cost

Each changed root and each inserted row is decoded and encoded once more, and a row twice. That changes the fuel of a crank.
With the new fuel, the estimate of a kernel's hottest vats missed its test's limit of a tenth, so `heat.rs` now takes four times the samples.

## Independent check

An untagged variant with the same shape as an earlier one passed the check, so a stored `Sell` came back as a `Buy` (run). `#[data]` now has such
an enum say which variant it writes, and the copy must have the same ones. `an_untagged_variant_is_not_stored_if_it_would_be_read_as_another` was seen to fail
before. An enum that derives serde's traits by itself [is refused if its variants overlap](plain-enum-variant-misread.md). For arguments and results, see [untagged-variant-misread](untagged-variant-misread.md).

The build now refuses a 128-bit integer that is written out inside `tag` or `untagged` (`mistakes/never_readable.rs`). Behind an alias, in another
type or under `flatten` a macro cannot see it, and the crank fails instead. For the samples, see [replaced-tests.md](../replaced-tests-first-fixes.md#the-samples-of-the-hottest-vats).

## What it left

See [hidden-i128-builds](hidden-i128-builds.md).
