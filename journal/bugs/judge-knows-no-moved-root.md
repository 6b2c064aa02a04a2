# The judge of chaos runs knew of no moved root

Found by `chaos::groups_keep_every_promise_while_their_members_change`, in 1 of 2,810 verdicts on combined reads. The system was right.

## How it showed

"The wrong kernels are named": a read of a contract on kernel 2 also named a batch of kernel 1, the home of its buyer.

## Cause

The judge took a trade's root to be the kernel in its receipt. But a request may [move to a crowded firm's kernel](../../docs/internals/transactions.md#moving-to-a-crowd), and its receipt still names the contract's.
The record shows that this one had. The read was of batch 9357 of kernel 2 and showed trade 8, which that kernel answered only in batch 9360. So another kernel had decided it, and the manual says that the read names that one.

The first guess was that a round lets a read name the roots that other reads needed. It does not: `Kernel::name_roots` gives those of the parts that have voted at the read's own actor.

## Fix

A read of a whole actor may name the kernels of the three parties to its trades that had begun, and still no other. A client cannot see whether a request has moved, so the rule now also accepts a firm's kernel to which none did.

## Test

`judge::tests::splits::a_contracts_read_names_another_kernel_only_if_a_trade_may_have_moved_there`, in `crank-chaos`
