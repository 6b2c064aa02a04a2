# The repairs of a call and of its caller each make the same payment

**Open.** An independent check of repairs found it. `96095e44` has it too.

## How it shows

After a forced recovery, a request has an incident for a call and another for its caller. The operator consents to the exact repair of the callee's, which closes the `this stands` of its payment. The exact repair of the caller's then pays again.
One lost kernel is enough. A repair also pays again if `this stands` has been closed before it.

## Cause

Only an open `this stands` keeps a repair from repeating something. Nothing records what another repair has done, and the incidents are on kernels that know nothing of each other's repairs.

## What was tried

`ff778a29` gave each repair a number, and let an actor take a request's messages from one repair alone. It passed some 18,000 orders of repairs. But it [broke the repairs of different calls](sibling-repairs-stall-midway.md), which one ordinary loss needs, and was undone.

| Other way, not built | Why not |
|---|---|
| Keep `this stands` open | Both repairs would still make the callee's own changes |
| Deliver each lineage once | A stalled caller's repair needs a new lineage, or a server outside would drop a charge whose first try was refunded. And a handler may go another way |

A fix must tell two runs of one call from two calls of one request. Nothing shows that to be impossible.

## Test

`lost_together::nor_if_the_callee_is_mended_first` is expected to fail.
