# In Rust, a 128-bit integer that serde cannot read was deployed

Reproduction: none but its test. It was left by [rust-state-never-readable](rust-state-never-readable.md).

Who found it is not recorded.

## How it showed

An `i128` behind an alias inside a tagged enum built and deployed, and each call that would store it failed.

## Cause

A macro cannot see through an alias or into another type, and no schema shows `flatten`.

## Fix

As a module describes itself, the SDK makes a sample for each way to a 128-bit integer in a type's schema, and gives it to the type's own decoder (`sdk/src/schema/unreadable.rs`). If serde says that it cannot read one,
the deploy and `crank test` refuse the module, and show the sample.

The search is bounded, and a sample may not pass a type's own checks. What it misses still fails the crank that would store it, whole.

## Test

`schema::refusals::a_wide_integer_that_cannot_be_read_is_refused_wherever_it_hides`, and `in_flight::a_module_with_a_type_that_would_not_come_back_as_it_went_is_refused`, which deploys the type of the test that was expected to fail.

## Cost

Modules are larger. Such a type is refused even as a result that only clients get.

## Independent check

The code was read. A refusal needs serde's own complaint about a sample, so no way to a false one was found. `rust-state-never-readable` and `stored-values-change` were run unchanged, and show no bug.

A second check judged eighteen more types, and four were missed: two with a 128-bit key, and two in which the way to the integer led past a key or an address that the sample did not fit. Their cranks would have failed whole.
Samples now have keys and addresses of the right kind, and leave other maps empty. The test has those cases.
