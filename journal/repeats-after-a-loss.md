# Repeats after a loss

**The problem.** After a forced recovery or a restore, seven reproductions paid twice or made money. Each kind of effect had its own way of being recognised, and each new kind was forgotten: a transfer's sides,
an escrow's undo, an undo that a caller sends, a failure in other words, a text key.

**The rule.** What lost batches may have touched is known by its *request*. `kernel/src/recovery/repeats.rs` has the four ways in which one can come back, and what stops each.

Only the options in bold were built, so the others are arguments.

| Question | Option | |
|---|---|---|
| A message comes again | Match more kinds | It has failed for each new kind |
| | Stall every message of the request | Every unacknowledged call would need an operator, and so would each step of the manual's repair |
| | **Answer an exact repeat, and stall the rest** | An exact repeat is safe unless it was undone. Only the reopened kernel hears from all peers, so it marks such requests |
| A key comes again | Refuse every UUIDv7 within 15 minutes of the loss | The kernel would be shut for that long, and text keys would still pass |
| | **Refuse the requests that peers have named** | They name them already, to decide what is written off |
| A call to the outside comes again | Give a text key a lineage that is the same within a window | A key that is rightly used again could get the same one, and the server would drop a real payment. It does nothing for a call that holds the time |
| | **Withhold it** | Innocent calls wait too |
| A repair | Ask only if it will not be recognised | That cannot be known: the peer's incident may be closed, or the handler may go another way |
| | **Always ask, and let the consent travel** | It goes in the mark that every message has. The mark depends on the eras, so a later loss ends it |

**Wrong guesses.** I took the repeated cancel for one more kind to match. But a peer matches only while its incident is open, and without a second cancel the request would have succeeded though it was refunded.
So the task must be given up where it lies. I also thought that a peer could see for itself that a call was undone. The undo may go to a third kernel.

**What is left.** Consent can pay twice. Peers name what they still keep, and their histories up to 2,000,000 more. Nothing stops an old cluster that lives on.
