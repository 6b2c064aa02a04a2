# Where the time goes on 320 machines

**The questions,** which one machine cannot answer, since its packets cost a twentieth as much and its leaders have few peers:

1. With the trade as a transaction, what do the machines spend the peak on, and what does a request wait for?
2. What limits saturation, when no machine is full?
3. Do the designs that cut a leader's packets on the rig cut the wait at full size?
