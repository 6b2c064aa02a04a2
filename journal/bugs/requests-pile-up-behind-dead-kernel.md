# Requests that reached a dead kernel by way of another were never refused

Reproduction: `requests-pile-up-behind-dead-kernel`

Found by the review of `72f2b53`.

## How it showed

A relay went from kernel 0 through kernel 1 to one vat of kernel 2, which was down. 394,000 requests were admitted, where that vat's limit is 10,000.

## Cause

Only a request's first crank can refuse it, and that shows only the first hop, or what it has looked for with `nearest`.

## Fix

While a kernel knows of any [jam](trades-pile-up.md), the messages of its new requests carry a trail: the kernel, and short hashes of the method, principal, actor and argument
(`kernel/src/admission/backpressure.rs`). When such a message joins a jam, that kernel is told, and refuses the same request until the jam ends. If ever new requests of the method arrive all the same,
the argument ceases to count, and then the actor. This holds for any number of hops, for forwards and one-way sends, and for a paused or parked vat as for a dead kernel.
Nothing that was admitted fails.

To mark each vat on the way as busy was considered. That refuses every trade of a firm because some of its partners are down, and bounds nothing if each request passes through a new actor.

## Test

In `kernel/outages`: `a_request_like_one_that_got_stuck_later_is_refused_however_it_is_passed_on`, `requests_that_differ_in_argument_or_in_actor_do_not_pile_up_either` and
`requests_do_not_pile_up_behind_a_paused_vat_that_is_two_hops_away`. All failed without the fix.

## Cost

A message's origin has one more byte, and about 18 while its kernel knew of a jam. That changes the format of messages, tasks and incidents.
A request that is like a stuck one is refused even if it would have gone elsewhere. After 32,768 different requests of one method have got stuck, that can be every call of the method
by one principal at one kernel. The limit is passed by those, and by what was on its way.

## Independent check

By reading, a jam ends at all kernels also after a loss at either end: both forget what the other has said, and `Ended` always goes to all. No report is numbered while a kernel reconciles.
One limit was seen and not run: if the kernel that has a jam goes down itself, its reports stand until it is back. Requests that are like a stuck one are refused for as long.
By a second reading that is no bug. A kernel that is down sends nothing, so its queue stays as full as it has reported, and the requests that are refused are like those that went to that very kernel.
