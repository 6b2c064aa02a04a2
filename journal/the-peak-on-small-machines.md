# The peak on small machines

## The questions that one machine leaves open

[The rig](rig.md) counts a leader's packets, but its delay line pays for receiving them, its syncs are free, and a node's threads never run side by side. So it cannot say:

1. What the p99 is on real machines of two cores, at the peak's load for each and at three times that.
2. Which design for saving packets is best there, where each packet costs the machine's own CPU.

The smallest cluster that answers both is the rehearsal: 8 kernels of five replicas on 40 machines, and two generators.

The first rehearsal left a third, for a second one of the same size: do leaders now leave the machines whose hosts take their time, and does the p99 then meet its target, also through faults? No host takes time from one node of the rig.
