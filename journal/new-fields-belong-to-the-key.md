# New fields belong to the key

**The problem.** Old code sees a newer row without its new fields. The kernel tried to follow such rows through the guest, by fingerprints of what each handler had read or been sent, and held back any delivery that stored a look-alike elsewhere.
It missed every copy that was changed on the way, paused actors whose values merely happened to be equal, and added notes to replies, which made a large view pause its actor. A root value that `down` showed ambiguously needed an encoding of its own.

**The rule.** A value's identity is its key, as in a database with a new column. An overwrite goes through `merge` or must survive the round trip, a removal needs `ALLOW_REMOVAL`, a new key gets `up(written)`, and unchanged bytes are no write.
Each of these is decided from one place's bytes before and after a crank, so nothing is remembered between cranks.

**What was given up.** A copy lacks the new fields, and swapped rows leave theirs behind. An app for which that is wrong makes `down` fail while the field is set, which stops old code from reading the row at all.
That is exact, where following copies never could be: the kernel cannot see a value move through a guest's memory.
