# An upgrade changed what quoted keys and a 202 meant to old clients (K35)

**Fixed.** It was shown by an independent check of the clients. A quoted key settled again, and the old `crank call` reported success for a running call.

- **The cause.** Format 5 stored a key with its quotes, and never sent such a 202.
- **The fix.** `EarlierUse` asks the kernel for the quoted spelling first. `OldClient` knows that client by its exact headers, and gives it 504.
- **The test.** `the_rust_client_of_format_5_gets_no_202_that_it_would_take_for_a_result`. No test has a key that was stored with its quotes.
- **The cost.** Another program with just those headers gets 504 `unknown` too.
