# One costly message to each of many vats makes a newcomer wait for them all

Reproduction: `kernel/fairness::a_costly_message_to_each_of_many_vats_does_not_make_a_newcomer_wait_for_them_all`

## How it showed

An actor sent twelve others a message each that spins out its fuel. A call to an idle actor then waited for eleven of those cranks.

## Cause

A vat [rests](hot-actor-starves-neighbours.md) only after a costly crank of its own, and vats that have had none take their turns in the order in which they came.

## Still open

To let newcomers go first would starve whoever came before a stream of them. A fix must charge the sender, or the request, for what its messages cost, and so needs turns above those of vats.
It was not tried for want of time. The test is expected to fail.
