# A halt that was repaired comes back when the checkpoint is damaged

**Fixed.** The full check of the promises found it on `0a256747`, with seed 667785, in the cluster `spread`.

The first guess was that a repair leaves the file `halt` behind. That was wrong, and [k56-repaired-halt-comes-back](k56-repaired-halt-comes-back.md) has the cause and the fix.
