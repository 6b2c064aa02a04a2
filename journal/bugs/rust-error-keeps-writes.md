# A Rust method that returned `Err` through an alias kept its writes

Reproduction: `rust-error-keeps-writes`

Found by the review of `72f2b53`.

## How it showed

A method that returned `BankResult<()>` was answered 200 with `{"Err": ..}`, and its writes and messages stayed.

## Cause

The macro looked for the word `Result`. It knew an `Answer` and a constructor by spelling too, so a constructor that returned
`BankResult<Self>` answered 200 and stored nothing.

## Fix

The macro asks the compiler (`returned.rs` in both crates). An inherent constant takes precedence over a trait's, which turns a type into
constants, and those choose the implementation. An error type that cannot become an `Error` is refused by the build, with what to write
instead, as the reproduction's is. TypeScript fails by throwing, and its compiler already decides by type.

## Test

`an_error_behind_an_alias_leaves_no_effect` in `sdk/tests/quirks`, and `mistakes/hidden_by_an_alias.rs`. The app of the first does not
compile without the fix.

## Cost

A method can no longer answer with a `Result` as its plain value by giving it another name.

## Independent check

A `Result` inside an `Option`, a `Box` or an `Answer` still built, and is a plain value whose `Err` keeps the writes. So did a constructor that returns
`Option<Self>`, which stores nothing. The build now refuses these (`mistakes/hidden_in_a_wrapper.rs`, seen to fail before). A `Result` in a tuple,
a list or a struct is still a value.
