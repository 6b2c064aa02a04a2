# A key window of 15 minutes becomes 24 hours at the upgrade from format 5

**No bug.** A review listed it as K83.

Format 5 did not record whether its default was chosen, and the changelog and the manual give the step. A longer window breaks no promise: a key has one effect, and a repeat gets the first answer for longer.

The harm that the review named was to a client that uses a text key anew after 15 minutes. Such a key is [no longer a new request under any window](k113-late-repeat-runs-again.md), so to keep the short one would not help it.
