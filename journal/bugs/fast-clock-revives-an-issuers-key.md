# One fast clock brought a withdrawn key back on every node

**Fixed.** An independent check of the guards found it. A node whose clock was ahead missed a change of the issuer's key, and returned while the issuer was down. All nodes then took its old keys for the latest.

- **The cause.** Sets of keys were ordered by the clocks of the nodes that had fetched them.
- **The fix.** They are ordered by the `Date` of the issuer's response. Only an issuer that sends none is still dated by the node. Ages were weighed, but a clock that is put right across a restart spoils those.
- **The test.** `a_fast_clock_does_not_make_an_old_set_the_latest`.
