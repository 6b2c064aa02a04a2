# In Rust, a value was stored although it would be read as another of the same length

Reproduction: none but its test. An independent check found it.

## How it showed

A field that serde wrote under one name and read under another, with a default, was stored as 5 and read as 0.

## Cause

The check before a write compared only the lengths of the value and of its copy, since a hash map may list its members in another order.

## Fix

The two must have the same bytes, in any order (`sdk/src/encoding.rs`).

## Test

`a_value_that_would_be_read_as_another_of_the_same_length_is_not_stored`, which was seen to fail without the fix.

## Cost

Each write compares its bytes once more, which changes its fuel. A type that alters a value as it is read, such as to lower case, now fails the crank that would store an unaltered one.

## Independent check

The fix was read, and no attack was run.
