# Returns and starts in a large cluster

**The questions for separate machines,** where packets and handshakes take a node's own two cores and hosts take time:

1. Does a third of the nodes return unnoticed, and how long after a power cut is the rate whole?
2. Does a relay wait beside a flood, just after such a return?
3. Does moving the lead off a busy host shorten the p99?
