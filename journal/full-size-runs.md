# The peak, the hard loads and the faults at full size

**The questions,** which one machine cannot answer, since its packets cost a twentieth as much and its nodes have few peers:

1. What have the fixes since `627c58c1` done to the peak, the hard loads and saturation, and which functions fill a leader's machine?
2. Why does a node's return cost more than its death, and where do the 28 s after a power cut go?
3. Does a recovery of one kernel end?
4. After the work on speed: what is left of each gap, with `627c58c1` on the same machines?
