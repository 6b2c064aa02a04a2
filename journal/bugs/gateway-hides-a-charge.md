# A 503 hid a charge whose answer a gateway had lost

**Fixed.** It was shown by an independent check of the clients. After a 502 and then 503s, an actor saw a plain 503 and paid again.

- **The cause.** Only silence counted as a lost answer.
- **The fix.** Each attempt leaves a `Doubt`. A passing status, a 401 or a 407 becomes `timeout` if an answer was lost or another attempt left more doubt.
- **The test.** `no_status_hides_what_a_gateway_or_a_failing_server_has_left_open`.
- **The cost.** Actors no longer see a 502 or 504 to a write. A gateway that says only 503 for a lost answer cannot be told from a busy server.
