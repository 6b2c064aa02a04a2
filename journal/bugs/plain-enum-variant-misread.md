# In Rust, a variant of an untagged enum without `#[data]` can come back as another

Reproduction: none but its test. It was left by [generic-variant-misread](generic-variant-misread.md).

## How it showed

An `untagged` enum derives serde's traits by itself, and has a narrower variant before a wider one, as `Side(Side)` before `Text(String)`. The deploy takes it. A `Text("Buy")` is stored with no error, and comes back as `Side(Buy)`.
By reading, the same happens in a call between actors, and the request is confirmed. With `#[data]` on the enum, the crank fails instead.

## Cause

Both variants have the same bytes, so reading the value back shows no change. Only `#[data]` tells the SDK which variant was written. The deploy allows a narrower variant first, since that is how a client's values are told apart.

## Still open

No fix was tried. `#[data]` could mark the enum's schema, and the deploy could refuse an unmarked one whose variants overlap. That would also refuse such types of other crates, which an app would have to wrap.

## Test

`schema::refusals::a_variant_of_an_enum_that_derives_serde_by_itself_comes_back_as_it_was_or_is_refused` is expected to fail.
