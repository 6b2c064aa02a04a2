# A leader that drained handed over to another site

**Fixed.** It was found by reading. Every trade with that kernel then crossed the link until the node was back.

- **The cause.** It chose among all voters at random.
- **The fix.** The placement names each member's site, and a ready voter in the leader's own comes first. Round trips cannot tell close sites apart. A leader that is cut off from its followers still chooses among all.
- **The tests.** The story `a_leader_that_drains_hands_over_within_its_site`.
