# `recover --add` runs a lost request's later steps after all other records

**Open, with no test.** An independent check of the recovery found it, after the design of format 8 was settled.

- **How it shows.** A workflow buys at a price of 1 and is answered, and then the price is set to 2. Both are lost, and both records are added. The purchase is revoked. If it has no result, or was a one-way message, it is booked at 2, and is listed only as in doubt.
- **Also.** An added workflow that sleeps is revoked. So is a payment whose fixed deadline had passed by the last surviving batch, since a record is dated as late as can be. Plain transactions with no deadline stand.
- **Cause,** from reading. `Waiting::new` frees lost steps only at times that survivors have heard of.
- **A fix to try.** After an added request's first step, run its other steps until it ends or sleeps.
