# Eight connections with no token stopped consensus

Reproduction: `clients-starve-peers`

Found by the review of `72f2b53`.

## How it showed

Eight connections to each node sent HTTP/2 heads that are costly to unpack. Leaders resigned, and no trade settled.

## Cause

Clients' bytes were parsed on the threads that read peers' heartbeats, and one connection kept its thread for as long as it had bytes. So were the
TLS handshakes of strangers on the peer port.

## Fix

There are three runtimes (`runtimes.rs`): for peers and the node's own work, for callers on the peer port who have yet to say who they are, and for
clients. A stranger at the door is also read 2 KiB at a turn (`http/meter.rs`), so that other clients are served beside it.

## Test

`the_threads_that_read_peers_parse_nothing_that_a_stranger_sends`, which looks at which threads spend the time, since a test may not assert that heartbeats
are punctual. Without the fix it waits in vain. `a_stranger_is_read_a_piece_at_a_turn_and_a_client_at_once` guards the turns.

## Cost

A node has `--io-threads` more threads, and one. The effect on speed was not measured.

## Independent check

By reading, nothing that a stranger sends is parsed on the peers' threads. One thread greets all callers on the peer port, so a flood of handshakes there delays new connections between nodes, but none that is open.
