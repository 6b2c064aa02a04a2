# A leader that alone was cut off from its standbys stayed leader

**Fixed.** The simulator's first runs with standbys found it. The kernel refused requests for as long as the cut lasted, though the other voters reached them.

- **The cause.** A blocked leader handed over only if it missed a voter.
- **The fix.** A standby that hears no leader asks for one, by way of other nodes. A leader that waits for it, and gets that question, hands over. If their whole site is down nobody asks, so the lead stays where it is.
- **The tests.** The story `a_leader_that_alone_is_cut_off_from_its_standbys_hands_over`. Seeds 1072 and 1109 of `--with switch,drill` showed it.
