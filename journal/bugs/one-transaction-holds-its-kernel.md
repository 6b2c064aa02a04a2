# One large transaction held its kernel

**Fixed.** Reproduction: `one-transaction-holds-its-kernel`. Found by an independent check.

- **It showed** as a wait of 2.7 to 4.4 s for another actor's call, beside a method with `#[atomic(fuel = 64)]` that made 55 costly calls.
- **Cause.** On one kernel a transaction was one crank, and a crank is never interrupted.
- **Fix.** Once it has used a crank's fuel, it takes locks and [gives up its turn between its steps](../long-transactions.md). The longest wait was then 0.3 s, on a busy machine.
- **Test.** `kernel/long_transactions::a_transaction_with_much_fuel_leaves_other_actors_their_turns`. Its first case was expected to fail before.
- **Cost.** Its first crank's work is done twice. One method can still spend four cranks' fuel at once, which is about 0.4 s.
