# A node that had been suspended ran a text key a second time

**Fixed.** An independent check of [the fix for K113](k113-late-repeat-runs-again.md) found it.

- **How it showed.** A node slept from its kernel's first half window until a key was forgotten. The other nodes refused the repeat as `key_expired`, and it ran it.
- **The cause.** It kept the word that the kernel had forgotten nothing by its steady clock, which stands still in a suspension. So it did not look the key up.
- **The fix.** That word ages by whichever clock says more.
- **The test.** `a_kernels_word_does_not_outlast_a_suspension`. It came with the fix. Before that, the check's script showed two effects on real nodes.
- **The cost.** One more reading of the clock for a call with a text key.
