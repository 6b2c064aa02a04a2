# A method with no mark kept its debit when its forward failed

An independent check of the promises found it, in both languages. A method debited 100 and forwarded the credit to a frozen account. The request stalled, and the 100 were gone. With `async` it failed whole.

A method that was neither `async` nor marked had the kind `Update`, which commits before its forward leaves. One whose result may be a forward now has the kind `Forwarder`, and is one transaction
with its callee. [Forwards with no mark](../forwards-with-no-mark.md) has the design. Deployed modules keep their recorded kinds.

`a_method_with_no_mark_that_forwards_fails_with_its_callee` and `so_does_one_with_no_mark_which_may_also_forward_to_a_workflow` show it, and the oracle's clients now draw such forwards.

It costs what a transaction costs: the forwarder stays locked until a far callee has answered. A chain of forwards that is longer than a transaction's depth needs `#[overlapping]`.
