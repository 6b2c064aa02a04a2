# Calls in turn took the square of their number

**Fixed.** Reproduction: `dividend-takes-the-square-of-its-holders`. Found by an independent user.

- **It showed** in a dividend to 600 holders, which took 13 to 22 s if each passed tax on to another actor, and 0.1 s if not. A loop of 1,000 awaits took 17 s. The results were right.
- **Cause.** A handler could not be suspended inside a call. So each reply had the root run again from its start, and so did each part that was called again.
- **Fix.** After 16 round trips, a root or a part [goes on where it has stopped](../long-transactions.md). No module needs to be built again.
- **Test.** `kernel/long_transactions::calls_in_turn_cost_in_proportion_to_their_number`, for loops, joins whose callees call further, callbacks, forwards and a workflow's call. Its first case was expected to fail before.
- **Cost.** Such a root takes locks. If it has read the time, it makes all its calls twice.
