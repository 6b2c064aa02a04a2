# The Rust client sent `Some(NaN)` as `None`

**Fixed.** An independent check of the clients found it. A call that was to set a limit removed it, and was confirmed.

- **The cause.** `serde_json` writes a float that is not finite as `null`.
- **The fix.** `Request::args` fails for such a float, as the other clients do.
- **The test.** `an_argument_with_a_float_that_json_cannot_hold_is_refused`. Without the fix, the argument was taken.
- **The cost.** An argument whose JSON has a `null` is walked twice.
