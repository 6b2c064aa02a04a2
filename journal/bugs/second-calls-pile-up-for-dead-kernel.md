# Second calls piled up for a dead kernel

- **Found by** an independent check of the limits.
- **It showed** at 1,500 a second, for as long as the outage lasted.
- **Cause.** Admission saw only a request's first call to another kernel.
- **Fix.** The same trial as for [a second lock](second-lock-queue-grows-without-bound.md).
- **Test.** `later_hops::requests_whose_second_call_is_to_a_dead_kernel_do_not_pile_up`.
- **Cost.** The same.
