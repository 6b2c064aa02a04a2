# A leader once stood still for 70 to 100 ms, and a saturated rate once sank (K93)

**No bug.** Each was seen once on separate machines, and neither has been repeated. Neither stopped answers or outlasted its load, so both are questions of speed.

The rate [probably followed one machine that had become slower](../after-a-surge.md#a-closed-loop-that-sinks). [The pause](../hops.md) is not explained, and is far shorter than an election timeout.
