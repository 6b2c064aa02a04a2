# Late copies

**Problem.** A key protects a request only while it is kept. A review showed one call, answered once, being applied twice: its node had
forwarded it twice, and the copy sat in a paused vat for longer than the window. A copy can also be held up before the log, in a node that is
suspended or on the network. Tests reproduce the paused vat and the suspended node.

**In the kernel.** A queued request carries the reading of the keys' clock at its arrival, when its key was unknown. Any other attempt
ends later than that, so its key is kept for as long as the reading has not expired. After that the request is refused. The other option was to
keep a key for as long as a copy is queued. It refuses less, but needs a table of queued keys, which every request would pay for.

**Before the log.** The door dates a call when it first sends it, and the leader drops a try that is half a window away from the batch's time.

| Option | Why not |
|---|---|
| Make up a UUIDv7 | It does nothing for a client's text key, and a node with a wrong clock would have its calls refused |
| The door's own deadline | Its steady clock stops while the machine is suspended, and it cannot recall what it has sent |
| The leader's time in every message that names a leader | It adds bytes to every packet between kernels, for a rare case |

So the door starts from its wall clock, and a leader that drops a try tells it the time. It dates the call anew only if no try can have taken effect.
Half a window, because a door's clock may be ahead by the other half without being noticed.

**What remains.** A client that repeats a text key late in its window can still be applied twice, if the repeat reaches the log after the window. To close
that, keys would have to be kept for half as long again.
