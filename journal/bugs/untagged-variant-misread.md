# In Rust, an untagged variant arrived as another

Reproduction: none but its test.

Who found it is not recorded.

## How it showed

One actor sent another a `Sell { qty }`, which arrived as a `Buy { qty }`. The request was confirmed.

## Cause

Serde reads an untagged enum as the first variant that fits. Only what was stored was read back first.

## Fix

`#[data]` refuses a variant that plainly has all the fields of an earlier one. For those that an alias or an attribute hides, the argument of a typed call
and a result for an actor are read back if they hold an untagged variant, and the crank fails if it comes back as another. A client gets JSON, which is right as it is.

## Test

`an_untagged_variant_is_not_sent_to_an_actor_that_would_read_it_as_another`, which was seen to fail without the fix, and `mistakes/read_as_another.rs`.

## Cost

A message that holds an untagged variant is decoded once and encoded twice more. An enum that is only ever written must also put its larger variants first.

## What it left

See [hidden-variant-misread](hidden-variant-misread.md).

## Independent check

Each place where the SDK encodes an app's value was read: typed and untyped calls, which timers, undos and forwards are made of, results, the root value, rows and migrations. Each reads an untagged variant back.
Only events and requests to the outside do not, and no actor decodes those. An enum without `#[data]` is not noticed there, and [an alias hid one](plain-enum-variant-misread.md#independent-check) from the deploy. That was reproduced and fixed.
