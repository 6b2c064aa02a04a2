# A field that was set to its first value took the next version's

Reproduction: `first-value-forgotten`

Found by the review of `72f2b53`.

## How it showed

A call set a new account's limit to 100, which was also its first value. After an upgrade whose accounts begin with 1,000, the limit was 1,000.

## Cause

To save room, both SDKs stored a new actor only once it differed from its first values. No comparison can tell a value that was set from one that was left alone.

## Fix

Any method that is given the state, other than a view, stores a new actor. That includes `&self` and `ctx.read`, behind which a `Cell` can be set.

A plain write would be an effect, so a handler that changed nothing, waited and failed would be `stalled` where it used to be `failed`. First
values that are unchanged are therefore stored as bookkeeping.

## Test

`first_values` in the kernel's tests, for both SDKs and both halves. They were seen to fail without the fix.

## Cost

An actor that a method has only read now takes room. A Rust task that uses `ctx.read` after its actor's end stores it anew. Fuel and hashes change.

## Independent check

Both SDKs were read for views, branches, constructors, an actor that is destroyed while its task waits, and the marks of bookkeeping. Nothing was found.
