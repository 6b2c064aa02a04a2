# A leader once stood still for 70 to 100 ms, and a saturated rate once sank (K93)

**Open.** Each was seen once on real machines, and neither has been repeated, so there is no test. Neither stopped answers, or outlasted its load.

The rate [probably followed one machine that had become slower](../after-a-surge.md#a-closed-loop-that-sinks). [The pause](../hops.md) is not explained.
