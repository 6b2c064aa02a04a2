# A transfer is refused as short, though its funds came seconds before the deadline

**Fixed.** An independent check of [the fix for late funds](transfer-settles-after-deadline.md) found it.

The caller's vat was paused until after the deadline. The coordinator dropped a side's word that it was ready if that arrived late, however early it had been sent.

**Fix.** The side says when it was woken, and that time is compared with the deadline.

**Test.** `funds_count_by_when_they_came_and_not_by_when_a_paused_caller_hears_of_them`.

A coordinator that hears of its deadline first still refuses on the side's last word, since it cannot wait for news that may not exist.
