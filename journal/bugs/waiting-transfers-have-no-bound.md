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

## Its reproduction

On a busy machine the script gives no verdict, because other calls get 429 "too much waiting". That refusal is right. The script takes fewer than 1,000 deliveries in two seconds for rest,
but its first 1,000 deliveries each send 1,000 messages, and so take that long. In a run that went on asking, it had stopped waiting after 718 of two million deliveries.
All calls got 200 once those had been made, also beside the waiting transfers.
