# One large transaction holds its kernel

**Open.** Reproduction: `one-transaction-holds-its-kernel`. Found by an independent check. Another actor's call waited 2.7 to 4.4 s for a method with `#[atomic(fuel = 64)]` that made 55 costly calls.

## Cause

On one kernel a transaction is one crank, and a crank is never interrupted. To pause between two calls, it would have to go on later without running the earlier ones again, which [it cannot](dividend-takes-the-square-of-its-holders.md).
Only a method that asks for more fuel can do this, and its vat rests afterwards.

## Test

`kernel/run_sizes::a_transaction_with_much_fuel_leaves_other_actors_their_turns` is expected to fail.
