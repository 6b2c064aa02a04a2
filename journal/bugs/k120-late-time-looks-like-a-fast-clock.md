# `now` is late, and then jumps

**No fix exists, so this is among [the assumptions](../../docs/guide/guarantees.md#what-is-assumed).** This is K120, which an independent check of [an earlier fix](no-time-for-good.md) found. No fix keeps both promises that bear on it.

One replica of three is dead. Another slept for a minute, and neither of its clocks shows that. The third restarted meanwhile, and so has only its wall clock.

The two then have the very clocks and messages that they would have if nobody had slept, and the third's clock were a minute fast. In that case the kernel must go on (D64), and must not follow the wrong clock (D25).
To refuse input would break the first promise for a clock that is wrong after a reboot, which is far more common. To take the later time would break the second.

If the sleeper's wall clock has run on, [no batch is late](k33-sleeper-commits-late-batches.md).

`a_sleeper_whose_clocks_both_stood_still_does_not_set_the_time_of_one_that_has_restarted` is expected to fail.
