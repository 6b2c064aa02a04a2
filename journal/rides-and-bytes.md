# What a batch costs a leader, in time and in bytes

**The questions,** which one machine cannot answer, since its packets and bytes cost a twentieth as much:

1. Which way for streams, and which beat, give a trade that crosses kernels the shortest wait on machines of two cores?
2. What are a saturated leader's packets?
3. Is it better to compress a batch once, or to have followers pass it on?

The smallest cluster that answers them has 16 kernels of five replicas. A batch's six messages then go to about as many peers as among 64.
