# One request's waiting transfers took four times its room

**Fixed.** An independent check of escrows and transfers found it.

## How it showed

1,000 transfers with 1,000 parties each held 340 MiB on each kernel, where a request may have 85. Other calls got 429.

## Cause

Room was judged only after a guest's run. Coordinators and sides have no guest.

## Fix

Each is judged as it begins, like a handler that waits. One without room fails its transfer, which has then changed nothing. What ends or undoes a transfer is never refused.

## Test

`kernel/memory::the_waiting_transfers_of_one_request_count_against_its_room`.

## Cost

None while a kernel holds little.
