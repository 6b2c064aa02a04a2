# An overloaded kernel ran every call too late, and answered none

Reproduction: simulator seed 1799168654000189 with `--sagas`, at `f9b989a`, and the test below.

Found by the simulator.

## How it showed

A minute after the last fault, three healthy replicas still cut 86 batches a second, and no client had been given an outcome for 50 seconds. Every attempt ended as 429 or 504.

## Cause

A leader refuses input once the first call in its queue has waited half an election timeout, because a longer queue fills with copies whose senders have given up. But it keeps a reserve for calls whose
principal, actor or method has less waiting than the others. The reserve was bounded only by a count. One or another always has less, so by turns they kept the queue at its greatest length. Each call then
reached a batch after its sender had stopped waiting, and each sender put in another copy.

## Fix

The reserve takes nothing while the first call in the queue is itself from the reserve, and has waited for over half an election timeout (`node/src/replica/serve.rs`). The kernel is then simply overloaded.

## Test

`a_kernel_that_is_overloaded_for_long_goes_on_answering` in `node/tests/node/views.rs`. Without the fix, it gives no outcome from the ninth second on. With it, 52 to 100 in each second, of the 100 that the kernel can run.

The seed passes with the same change made to `f9b989a`.

## Cost

Beside a flood that makes one of its calls wait that long for a batch, a neighbour's next calls get 429 until that one is in a batch.

## Independent check

The fix held at four times the kernel's rate, but not at ten times, where no call was answered for fourteen seconds on end. While the ordinary calls drained, the reserve still grew towards its count, which for a slow kernel is minutes of work.

Now a queue that is full by its age may grow by only a quarter of what it held when it became full, or by half for other principals. So a call waits at most about half as long again as without a reserve.
`a_kernel_that_is_overloaded_tenfold_goes_on_answering` was seen to fail without that. With it, runs at 4, 10 and 30 times the rate, with up to three principals and seven actors, answered at least 82 of 100 in every second.
`a_queue_that_one_principal_keeps_too_long_takes_every_call_of_another` checks that the reserve still serves its purpose. The cost: beside a slow flood, a burst of neighbours' calls gets 429 sooner.

That bound was read in turn, and nothing was run. It only refuses calls before they are queued, and ends as soon as the queue's first call is no longer old. No fault was found.

## Since then

A fair queue has replaced the reserve, and passes these tests. See [admission.md](../admission.md).
