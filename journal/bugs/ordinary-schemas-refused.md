# An app with a map of structs under number keys, or with a tagged struct, could not be upgraded

Reproduction: none but its test. An independent check found it.

## How it showed

State or an argument held a `BTreeMap<u64, Order>`, a `#[serde(tag = "kind")] enum { Buy(Order) }`, or a flattened enum. Any change to the text of its schema, even of a type's name or a comment, was refused:
"its `patternProperties` cannot be shown to agree", or "the schemas are too intricate to compare". A migration did not help, since it takes a copy of the old type under another name.

## Cause

The comparison did not follow a reference under a pattern, and gave up at a reference or a union with other keywords beside it. Its tests had only schemas that were written by hand.

## Fix

It compares what lies under patterns and in `propertyNames`. Before it begins, keywords beside a reference or a union are spread over its alternatives (`kernel/src/apps/schema/spread.rs`), with work in proportion to the schema's length.

## Test

`rust_types::a_type_fits_its_copy_and_a_wider_argument_wherever_it_is` gives it the SDK's own schemas of 23 kinds of type, and demands both that safe changes pass and that unsafe ones do not. It was seen to fail without the fix.
`the_work_on_keywords_beside_unions_is_bounded` has schemas that would grow without end.

## Cost

Some deploys that were refused are taken, which is a change of results.

## Independent check

A hostile schema [took gigabytes](schema-takes-gigabytes.md). Ten unsafe changes were tried in twelve kinds of place, and [some passed](nested-keys-narrowed.md), for want of words in the SDK's schemas.
