# An actor saw the time go back

Reproduction: `time-goes-back-in-a-transaction`

Found by an independent check of the kernel's transactions, and an independent check of clients' records.

## How it showed

An auction took a bid that had checked `now < closes`, after its timer had named the winner: in 15 of 20 auctions, with no fault.

## Cause

An attempt's time was fixed as it began, and nothing compared it with what its actors had seen since.

## Fix

[The time is a read](../time-is-a-read.md), and must be no earlier than the transaction's last lock.

## Test

`kernel/times`. Four of its tests fail without the check, and the others guard the reruns. The oracle's step `now` then found one more way, with clocks that differ: a part that waited for an actor's fields missed the later time which that actor was shown meanwhile (seed 157).

## Cost

See there.
