# A payment to a firm that was never opened, or was closed, gets 200

**Fixed.** An independent check of the rules for money found it.

A payment to a firm that was never opened, or was closed, gets 200. The payer is debited, the payee "does not exist", and whoever opens that name later has the money.

`pay` and `receive` are those of `Purse` in docs/guide/splitting.md, on a type that has a constructor. A transfer to the same name is refused.

Promise: N20. docs/guide/sdk.md: "With a constructor, other calls fail until it has run."
Takes: plain use. A method with no `self` that uses only the escrow, as every method that a branch runs must, and a mistyped or closed id.
Some examples have `ensure!(ctx.exists())`, but the guides do not say that it is needed.
Cause: crates/sdk/src/root.rs. Only `load` looks whether the actor exists, so a method that never borrows the state runs on no actor.
`Part::change` in crates/kernel/src/crank/parts/asks.rs does not call `Part::exists`, as a transfer's side does.

**Fix.** Under rules 3 the kernel fails any run that leaves amounts, holds or branches at an actor whose constructor has not run. A change with a deadline is refused there too. This holds for modules that are already deployed.

**Test.** `an_actor_whose_constructor_has_not_run_takes_no_amounts`.
