# A place in line outlives its request

**Fixed.** The oracle found it once in 24,000 seeds, as an untrue refusal in this story:

    kernels 4
    network 598
    cell c1
    purse p0 28
    purse p1 70191
    at 0 r4 run c1 call p1 { transfer leg p0 p1 33996 wait 14 }
    at 41 r13 run p1 transfer leg p0 p1 2 wait 2

`r4` waits for more than `p0` has, and fails at its deadline. Its kernel answers the client, and tells the purse's kernel to give up its place. `r13` begins after that answer, but comes before that message. So it stands behind a request that has ended, and its own deadline passes first. It is refused as `Short`, though 28 are free.

No amount is wrong, and the deadline must end before the message comes.

**Fix.** [The last try](stale-shortage.md) flushes the roots of the places that keep it from funds which are there. Earlier tries need not, since a place that goes wakes the next.
If such a root is down, a transfer is `Late` after a second. A change to one's own escrow waits for it, as it does for a root with a hold there: to refuse could be untrue, and to pass could rob the older one.

**Test.** `cases/place-of-a-cancelled-request`, and the story above.
