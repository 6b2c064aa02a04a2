# When a node may say `refused`

## The problem

`refused` promises that an attempt has had no effect and never will, and a kernel that has lost its majority must
say it within two seconds. Any node answers for any actor, so the node that says it is usually not the one that
knows. Working through a forward on paper gave three ways to lie:

1. The door forwards to a leader that has just died or been cut off. It can never learn what became of that
   forward, so every request would be `unknown` for as long as the door believed in that leader.
2. The network repeats a forward. The first copy is refused for backlog; the second, a moment later, is admitted.
3. The first copy is admitted, the leader restarts, and the second copy gets an honest "I do not lead".

An idempotency key stops a second effect. It does nothing about a first effect after `refused`.

## Options

These were reasoned about; only the last was built.

- **Never say `refused` once anything was forwarded.** Safe, and useless: it breaks the two-second rule on every node
  but the leader's, and turns each 429 into a 504.
- **Record refusals in the kernel**, so that a repeat is refused too. It needs a majority, which is exactly what is
  missing in the case that matters, and makes overload cost more, not less.
- **Rely on TCP not repeating.** True of one connection. It would make the node's safety depend on a property of its
  driver that the simulator deliberately breaks, and that a relay would break in production.
- **Forward only to a leader heard lately, name its term, and number the forwards.** A term has one leader and one
  boot of it, so the memory of which numbers were seen need only last as long as that process does. A replica that is
  asked about any other term says that it has lost track, which the door treats as "may be saved".

## What it costs

A door that has had no traffic with a kernel for 400 ms, and holds no replica of it, pays one more round trip. A
forward that is overtaken by a later one is dropped and retried after an election timeout; over one TCP connection
that happens only across a reconnect.

## A wrong guess

The first sketch matched answers to requests by key. Two attempts with one key can have different fates (one refused,
one admitted), so the kernel's notices name the attempt instead, by batch and position, which costs no byte in the log.
