# A removal that had succeeded was reported as failed

Reproduction: the test below. `an_order_that_is_given_up_says_so_and_a_removal_ends_with_nobody_waiting` met it once in a full run on a busy machine.

Found by a test that failed.

## How it showed

`crank nodes remove 1`, sent to node 1 itself, ended with "the order was saved, but cannot be finished". The node had been removed.

## Cause

A command that waits turns to the other nodes once the one that it asks has stopped. It knew only those that were up in the last answer. The others close their connections to a removed node a moment
before it stops, and an answer from that moment says that they are all down.

## Fix

The command remembers every node that any answer has called up (`cli/src/operate/order.rs`).

## Test

`a_removal_through_the_node_itself_ends_though_its_last_answer_says_that_all_others_are_down` gives the command just those answers. It was seen to fail with the same message.

## Cost

None.

## Independent check

It was only read. The command still ends well only on a map that is as new as its order. A node that has gone down since is asked too, which can cost one timeout in each poll once the first node has stopped.
