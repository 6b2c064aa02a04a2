# A method with no mark drops the fuel of the method that it forwards to

**Open.** An independent check of [the fix for forwards](../forwards-with-no-mark.md) found it. After a rebuild, an `#[atomic(fuel = 64)]` method behind such a forward has the usual fuel, and fails whole.

The two are now one transaction, whose fuel is that of its first method. The fix stays, since the old bug kept a debit without its credit. The changelog has the step: give the first method the mark.
