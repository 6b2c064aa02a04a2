# Connections between nodes

## The problem

On small machines a packet costs about 45 us whatever its size, so the transport's job is to send few. It must also notice a
dead peer at once, since that is what makes failover faster than an election timeout, without crying wolf.

## Decisions

The alternatives here were reasoned about, not built.

**One connection for both directions.** Having each node dial for what it sends needs no tie-break, but then every message
draws a bare TCP acknowledgement where a reply could have carried it. So whoever first has something to say dials, and both
use that connection. Crossed dials are not rare: at the first start of three nodes, all three pairs crossed. Closing the loser
would drop what was already written to it, and look like a death. It is retired instead: it stops being written to and pinged, is
still read, and ends by silence a few seconds later.

**The sender makes the system call.** A writer task for each connection is the usual design, and costs a wake-up on every hop.
Here the node's thread encodes into the connection's buffer and tries one non-blocking write at the end of its round. The
connection's task is woken only when the socket is full. The price is that the node's thread pays for the writes, one for each
peer in a round, which will show when a node has sixty peers.

**Pings, not TCP keep-alive.** Keep-alive is answered by the peer's operating system, or by a proxy's, so it misses a process
that is paused and a middlebox that has lost its state. An idle connection sends one ping a second and is closed after four
silent ones. Beats are counted, not timed, so a process that wakes from a pause first reads what came meanwhile.

**A refused dial counts as a lost peer.** A door that has never connected to a dead leader would otherwise keep forwarding to it
until a timeout.

**A third step in the handshake.** The system accepts connections for a paused process. With two steps, that process would wake
and take each abandoned attempt for the peer's newest connection, displacing the live one.

## A bug

The called node first sent its greeting as soon as it had the caller's version, and only then read the rest of the caller's. The
caller could by then have sent its confirmation and first frames, which were read along with the greeting and thrown away. The node
retries, so on a real cluster this was one odd line in a log ("a frame fails its checksum") and a slow start. A test that has two
nodes dial each other at once, and demands that no frame is lost, failed on its first run.
