# A place in line outlives its request

**Open.** The oracle found it once in 24,000 seeds. `oracle FILE` plays this story, and says that a refusal is untrue:

    kernels 4
    network 598
    cell c1
    purse p0 28
    purse p1 70191
    at 0 r4 run c1 call p1 { transfer leg p0 p1 33996 wait 14 }
    at 41 r13 run p1 transfer leg p0 p1 2 wait 2

`r4` waits for more than `p0` has, and fails at its deadline. Its kernel answers the client, and tells the purse's kernel to give up its place. `r13` begins after that answer, but comes before that message. So it stands behind a request that has ended, and its own deadline passes first. It is refused as `Short`, though 28 are free.

No amount is wrong, and the deadline must end before the message comes.

**A likely fix.** `check_refusal` asks the roots of those who hold the asset. It should also ask those of the older places in line, and must not wait for one that is down.

**Test.** None but the story.
