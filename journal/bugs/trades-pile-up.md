# Trades that reached a dead kernel through a third piled up past every limit

Reproduction: `trades-pile-up`

Found by the review of `72f2b53`.

## How it showed

With a `kernel_backlog` of 200 and the sellers' kernel down, all of 10,000 trades were admitted. Each kept a task and an open hold at the buyer.

## Cause

The buyer's kernel warned the contract's only of single vats that were over `vat_backlog`, and never of a whole kernel. So the limit was 10,000 for every firm that was down.

## Fix

A kernel tells all others of each *jam*: a vat or a kernel for which its cranks go on sending, though the queue is over its limit (`kernel/src/admission/backpressure.rs`, `mail/admission.rs`).
A request that locates an actor behind the jam, and sends to the kernel that has it, is refused. That replaces the warning about a third kernel's vat.
[Requests that locate nothing](requests-pile-up-behind-dead-kernel.md) need more.

## Test

`kernel/outages::trades_for_many_firms_of_a_dead_kernel_are_refused_and_others_of_the_same_firm_are_not`. It failed without the fix.

## Cost

Streams have a new frame, `Jam`, and checkpoints four new sections. A jam costs two frames to every kernel, and each message a look at its queue's length.

## Independent check

The reports were read together with [the trails](requests-pile-up-behind-dead-kernel.md), and no fault was found. No new case was run.
