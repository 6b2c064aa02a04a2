# A manifest with very many methods stopped a kernel at each deploy

Reproduction: none but the test. It is a sibling of `schema-hangs-kernel`.

Found by an independent check of [schema-hangs-kernel](schema-hangs-kernel.md).

## How it showed

An app declared 100,000 methods. Its second deploy stopped a kernel for 31 s, and its third for 38 s.

## Cause

Each method of one version is looked for in the list of another's. The same holds for types, maps, retired names, callers and grants.

## Fix

Each of those lists may have 512 entries at most. Two schemas that are the same text are no longer parsed.

## Test

`manifests::a_manifest_with_a_list_too_long_to_search_is_refused`. It failed with the fix taken out.

## Cost

A module with a longer list is refused, which is a change of results.

## What it left

See [kept-versions-slow-deploys](kept-versions-slow-deploys.md).

## Independent check

Every list of a manifest was gone through. The one that this fix leaves out, the migrations, has a bound of its own. But the bounds multiplied: each of a type's maps was
looked for among the old version's, and each step of that search went through all migrations. With 16 types of 512 maps and 255 migrations, a second deploy took 6 s on a busy machine.
The old version's maps are now indexed once, and the same deploy takes 0.3 s. No result changes. `types_with_many_maps_and_migrations_are_compared_in_one_pass` had not ended after 100 s without that.
