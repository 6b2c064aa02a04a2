# The short manual dropped three caveats with no fix

**Fixed.** An independent check of the documents found it. The caveats were those of K26, K32 and K33. Each now has its own file here, and [the README](../../README.md#known-issues) lists every bug that is open.
