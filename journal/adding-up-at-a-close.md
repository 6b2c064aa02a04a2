# Adding up at a close

**The problem.** [One bit](closing-the-day.md) said which work was a trade. It was missing from a destroy and from a credit that came first, so closes were off by 100 to 1,000 of 2,000. It was also on every reminder, so
other closes never succeeded. No bit can be right, since a withdrawal with a reminder looks exactly like a debit whose timer will credit.

Only the last option was built, so the others are arguments.

| Option | |
|---|---|
| Set the bit on all that a crank sends, before its change too | It misses a debit in a later crank or in a callee, and leaves no way to set a reminder |
| Keep each request's sum | Exact. But the legs lie on two kernels, and neither knows when it may forget its own |
| Carry the sum in messages and replies | Every trade pays for it, and a callee that sets a reminder after its own leg still blocks |
| Read all accounts at the cut | Traders wait for that, and the first close has nothing to compare with |
| **Keep a checksum of all changes on each kernel** | Eight bytes a kernel. It begins at zero, and each close notes it in the cluster map for the next |

That last was rejected before, because one withdrawal spoils it for ever. Three things mend that. A request of one crank is no leg and is left out. So was an opening balance, until [that hid a half trade](bugs/close-takes-first-credit-for-opening.md). A difference matters only while work is unfinished.
And each close becomes the measure of the next, with an operator's consent if need be.

The bit stays for tasks, calls, holds and incidents. Under load many trades are half made at once, and their errors could cancel.

**Wrong guess.** I first meant to leave every `deposit` out, as money from outside. But an app may credit a trade's second leg with one.

**What is left.** Differences that cancel exactly are not seen. A checksum cannot name the asset, so the operator compares tables. `--check` does not know the previous close, and so checks only that no trade was open.
The cost for each crank, one more pass over its writes, was not measured.
