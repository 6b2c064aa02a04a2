# A dead letter is dropped because others came by way of the same actor

Reproduction: `kernel/quotas::a_letter_is_kept_though_other_requests_have_left_many_by_way_of_the_same_sender`

## How it showed

Thirteen requests each had one relay leave a dead letter of 1 MB. A payer's small letter from that relay was then dropped, though the kernel had room for 500 MiB more. It was counted, and a replay finds it, but it cannot be retried.

## Cause

A kernel keeps 12 MiB of letters for each sending actor of a principal, and in an open cluster everybody is one principal. There are such bounds for one request too, and [for all admitted work](late-letter-dropped-with-flood.md).

## Still open

Without the sender's bound, one actor's flood of failures would have its method refused for everybody. The other way is to hold back the vat whose delivery would leave one letter too many, until an operator has closed some.
That loses nothing, but lets a flood stop its receiver. Neither was built. The test is expected to fail.
