# A call overtook an earlier message of its own transaction

Reproduction: `call-overtakes-earlier-send`

Found by an independent check of suspicions from reading.

## How it showed

A method sent "first" one way and then called the same actor with "second". That actor got "second" first, every time.

## Cause

One-way messages left at the commit, after all calls.

## Fix

A call first delivers what its transaction has sent to that actor, as nested calls whose results nobody gets (`crank/txn/sends.rs`). Those wait for all that is in their lane. A savepoint takes such a delivery back, and the message then leaves at the commit.

If a message starts a workflow, or its handler fails, the call fails with that cause. To refuse every such call was simpler, but would have broken programs that the manual allowed. What an actor sends to itself still waits for the commit: a loop that goes on by such messages would otherwise become a recursion.

## Test

`kernel/send_order`, on each placement of three actors. The oracle's model has the same rule, and found that a join must check before each of its calls.

## Cost

A round trip for each such message to another kernel, and its root takes locks.
