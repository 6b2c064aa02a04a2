# An app with a type named `Option` no longer built

Found by an independent check of [the plain codecs](../plain-codecs.md). It is fixed, and was never released.

## How it showed

`#[data] enum Option { Call { .. }, Put { .. } }` failed with "missing generics for enum `std::option::Option`", and so did each type that held one.

## Cause

The derived code imported the standard `Option` into the scope in which it spelled out the app's types.

## Fix

It names `Option`, `Some` and `None` by their paths.

## Test

`plain::tests::a_type_may_be_named_option`, which did not build without the fix.
