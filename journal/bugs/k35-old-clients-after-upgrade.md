# An upgrade changed what quoted keys and a 202 meant to old clients (K35)

**Fixed.** It was shown by an independent check of the clients. A quoted key settled again, and the old `crank call` reported success for a running call.

- **The cause.** Format 5 stored a key with its quotes, and never sent such a 202.
- **The fix.** `EarlierUse` asks the kernel for the quoted spelling first. `OldClient` knows that client by the headers that it lacks, also behind a proxy, and gives it 504.
- **The test.** `the_rust_client_of_format_5_gets_no_202_that_it_would_take_for_a_result` and `a_key_that_was_stored_with_its_quotes_does_not_run_again`.
- **The cost.** Another program that streams lines with no `User-Agent`, `Accept`, `Prefer` or `Crank-` header gets 504 `unknown` too.
