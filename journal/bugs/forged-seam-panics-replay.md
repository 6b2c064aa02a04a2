# A forged index made a replay panic

**Fixed.** The fuzz target `export` found it.

**Cause.** Nothing checked the batch at which an index says that its history was upgraded. The largest number overflowed.

**Fix.** An index whose upgrade lies beyond its end is refused as it is read.

**Test.** The fuzzer's input, `findings/export.upgrade-beyond-the-end`, which panicked without the fix.

**Cost.** None.
