# In Rust, a variant of a generic untagged enum arrived as another

Reproduction: none but its tests. It was left by [hidden-variant-misread](hidden-variant-misread.md).

Who found it is not recorded.

## How it showed

`ctx.call` sent a `Sell { qty }` of an `Order<T>`, which arrived as an earlier, narrower `Buy { qty }`. The request was confirmed. The same happened to an enum with a lifetime or with `#[serde(bound)]`, and to a result that a method returned by reference.

## Cause

Those had no decoder at hand where they were written, so they were not read back. The enums with a lifetime or bounds did not even say which variant they wrote, so they could be stored as another too.

## Fix

Every untagged `#[data]` enum now reads itself back (`sdk-macros/src/shape.rs`). To be written, its parameters must have decoders, and the build says so where they do not. A generic `#[data]` type gets that bound only for a field that
could hold such an enum, so `Page<T> { items: Vec<T> }` can still be written with a `&str`. An enum with a lifetime is read back under the lifetime of its bytes. A borrowed result is checked as the argument of `ctx.call` is.

An enum that gets serde's traits without `#[data]` cannot tell the SDK which variant it writes, any more than a hand-written `Serialize` can. The deploy still refuses one whose schema shows the mistake.
One whose earlier variant is only narrower [is now refused too](plain-enum-variant-misread.md).

## Test

`nor_does_it_if_the_enum_is_generic` was expected to fail before. `nor_if_it_is_in_a_generic_type_or_borrows_or_has_bounds_or_is_a_borrowed_result` was seen to fail in all its five ways without the fix.

## Cost

The build refuses to write an `Order<&str>`, or a generic `#[data]` type that passes such a parameter to another generic type than the usual collections. A type that derives `Serialize` by itself and holds an `Order<T>` needs a bound on `T`.

## Independent check

Some 25 unusual generic types were built. A generic untagged enum that holds itself no longer did. That is mended, and `Nested` in `quirks` is one. Three others are refused with the message above and need a `#[serde(bound)]`: those with a field
that names both such a type and an associated type or `PhantomData`, or that has a bound for reading alone.
