# One deploy hung a kernel for good

Reproduction: `schema-hangs-kernel`

Found by the review of `72f2b53`.

## How it showed

A module of 44 KB stopped a kernel on every replica, and again after every restart.

## Cause

The comparison of two schemas counted the alternatives that it listed, but not the pairs of them that it compared, nor the work for each pair. Each of a manifest's many schemas also had that whole allowance.

## Fix

Every step is charged by the size of what it goes through: properties, required names, constants, unknown keywords and the path. The allowance is 64 steps for each byte of the two schemas, so a whole deploy's work is
bounded by the size of the manifests. A comparison that runs out ends at once, and the deploy is refused as too intricate. Required names are looked up in a set, and the search for a matching alternative ends at the first that fits.

## Test

`kernel`, `apps::schema::tests::the_work_on_pairs_of_alternatives_is_bounded`, which does not end without the fix. `an_enum_of_many_variants_may_gain_one` shows that large, ordinary schemas still pass.

The reproduction needs the new [mark of the guest ABI](old-format-not-refused.md), or it is refused for that alone. With the mark, it is refused as too intricate, and every kernel goes on.

## Cost

Which schemas are too intricate has changed, and that refusal no longer names a place within the schema.

## Independent check

The reproduction, which differs from the original by the mark alone, no longer shows it. The work outside the schemas was not bounded: see [long-manifest-stops-kernel](long-manifest-stops-kernel.md).
