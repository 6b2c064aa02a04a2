# An upgrade could narrow a map's keys

Reproduction: `upgrade-narrows-map-keys`

Found by the review of `72f2b53`.

## How it showed

A field went from `BTreeMap<u64, _>` to `BTreeMap<u16, _>` with no migration, and an actor with a larger key could no longer be read.

## Cause

`schemars` describes all unsigned keys by one pattern, so the two schemas were equal.

## Fix

The SDKs add the keyword `x-keys`, with the keys' own schema, and the check compares it. The Rust SDK learns it from the type's decoder, which it gives a fraction in
the place of each key (`sdk/src/schema.rs`). Reading the type's name in a macro was rejected, since that misses aliases and wrappers.

## Test

`in_flight::a_module_that_would_misread_what_was_written_before_it_is_refused`, and `schema::tests` in the SDK. The first failed without the fix, at an earlier case.

## Cost

Manifests have a new keyword.

## Independent check

Keys and strings inside an `untagged` enum were not seen, since such an enum drops its variants' complaints. The SDK now overhears them as they are made
(`schema::tests::keys_and_strings_are_seen_inside_an_untagged_enum`, which failed first). If two variants have maps in the same place, any change to either's keys is refused.
