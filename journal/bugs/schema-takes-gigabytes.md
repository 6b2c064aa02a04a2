# The check of one deploy could take gigabytes

Reproduction: none but its test. It came with the fix of [ordinary-schemas-refused](ordinary-schemas-refused.md).

Found by an independent check of [ordinary-schemas-refused](ordinary-schemas-refused.md).

## How it showed

Two schemas of 0.8 MB, each with 30,000 references to a deeply nested definition, took 2 GB to compare.

## Cause

What is copied in the place of a reference was bounded by four parts for each byte of the schema, and a part can take 600 bytes.

## Fix

There is also a bound on the whole (`kernel/src/apps/schema/spread.rs`). The same schemas now take 150 MB.

## Test

`schema::tests::so_is_the_memory_that_it_takes`. It was not run without the fix, but the two sizes above were measured.

## Cost

A schema that needs over 131,072 parts copied is too intricate to compare, which is a change of results.

## Independent check

Seven pairs of schemas were compared in one process, each with 20,000 references that have a keyword beside them. They referred to 50 nested lists, to 200 kB as a constant, as a description and as a name at two depths,
to 3,000 required names, and to an enum of 40,000 lists. Each pair was refused within 1.3 seconds by an unoptimized build, and the process never had more than 140 MiB.
