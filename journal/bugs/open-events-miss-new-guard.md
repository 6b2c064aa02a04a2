# An open stream gave the events of a successor, and of a type that had gained a guard

**Fixed.** The same check found it as [events-keep-first-verdict](events-keep-first-verdict.md), which has its cause, fix and test.
