# After a large loss, half trades were not listed one by one

**Fixed in part.** A review listed it as K30.

## Cause

A kernel keeps 4 MiB of messages. What was older got only [one incident for each stream](lost-trade-has-no-incident.md), which names the messages by number.

## Fix

[The census](k16-fast-clock-runs-twice.md) already read the peer's history for the messages of the lost batches. It now brings back the calls among them, as many as fit into a packet, and the reopened kernel lists each as `this may stand`.
The rule is `lists_forgotten_calls`. The incident of the stream stays, and no close passes while it is open.

## What is left

- **Calls that the peer had sent to the lost batches.** A history holds inputs, so these are in no file. Only a replay of the peer from its last landmark would make them again, which the reopening would have to wait for. That was not built.
- **More than 16 MiB of incidents,** or about 30,000. No bounded state can list a loss of any size.
- **A lost request that touched no other kernel** leaves no byte from which to list it.

## Test

`kernel/lost_in_bulk`. `a_call_that_is_too_old_to_be_kept_is_listed_by_itself` was expected to fail, and now passes with three calls. `so_is_one_that_lost_batches_took_in` is expected to fail.

## Cost

A reopening takes one more round trip for each 256 KiB of such calls, and the operator has an incident to close for each. They do not say whether the call had an effect.
