# A late transfer is refused as short

A transfer waits for funds, and the kernel of the actor that asks for it goes down. The payer gets the funds well before the deadline, and that kernel returns only after it.
The manual says that the transfer is refused as `Late`. It is refused as `Short`, in both languages, for transactions and workflows alike. Nothing moves, so only the reason is untrue.

The first batch after the return runs the deadline's alarm, before the payer's `Wake` can arrive. `check` in `crank/txn/inbox.rs` then keeps what the last attempt had lacked.

A kernel cannot tell from its own clock that it was down, since an idle one has no batches either. An exact fix asks the payer once more at the deadline, and says `Short` only if it still is. That is not built.
