# A stranger's handshakes could delay new connections between nodes (K50)

**Fixed.** An independent check of [clients-starve-peers](clients-starve-peers.md) found it by reading.

- **The cause.** One thread and one porch served all callers on the peer port.
- **The fix.** Callers from the hosts of peers have a thread and a porch of their own. A host counts once a peer has proved to be there, or if the map gives its address in figures.
  A node that joins from a new host is still a stranger until it has been dialled, and a flood that fills the network itself is not defended against.
- **The test.** `peers_are_greeted_while_the_thread_for_strangers_is_busy`.
- **The cost.** One thread. Under a low limit on open files, each porch has half as many seats.
