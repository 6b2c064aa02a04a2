# In Rust, a tagged enum with an untagged fallback was refused

Reproduction: none but its test. It came with [hidden-variant-misread](hidden-variant-misread.md).

Found by an independent check of [hidden-variant-misread](hidden-variant-misread.md).

## How it showed

`#[serde(tag = "kind")] enum Order { Buy(Qty), Sell(Qty), #[serde(untagged)] Plain(Qty) }` counted as misread, though serde reads each variant as it was written.
And a later variant that flattens the enum of an earlier one was not refused, though serde reads it as that one.

## Cause

Such a variant's schema is a reference with its tag beside it. The search followed the reference and dropped the tag. It also left out the members that a flattened enum adds.

## Fix

Both count as members (`sdk/src/schema/shadowed.rs`).

## Test

The cases with `Legacy` and `Cancel` in `schema::refusals`. The earlier search was seen to judge five of them wrongly.

## Cost

None.

## Independent check

Nineteen more types were judged, most of them with tagged, flattened or nested enums, and no verdict was wrong. By reading, a list that serde takes for a struct was found to be missed. That was reproduced and [fixed](list-read-as-struct.md).
