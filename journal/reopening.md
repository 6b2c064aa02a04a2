# Reopening a kernel that has lost batches

Vouching first did no more than let the surviving log lead. That is enough for a kernel that is alone. Reading the stream code
with a peer in mind gave five ways to go wrong without a word:

1. The peer holds messages up to 170 and the kernel has sent 100, so its next 70 are dropped as repeats.
2. The peer has dropped what the kernel acknowledged and forgot, so the kernel asks for it for ever.
3. What was queued at the surviving batch runs again, and sends again what the peer already has.
4. Task numbers are used again, so a reply to a lost task resumes a new one with the wrong value.
5. Whoever waits for a lost call or reply waits for ever.

Only the design below was built. The others were reasoned about.

**Who drives it.** The command could have read every kernel's positions and logged a restart on each, like a deploy. But it can
die midway, and a second run would read numbers that the first had moved. And a crash between the election and the command would
leave a kernel serving with nobody aware of a loss. So vouching raises the Raft term into a new era, which is durable before anyone
votes, and any leader whose kernel is of an earlier era logs `Reopen` first. The kernels do the rest among themselves.

**Fencing.** Jumping both streams to a huge number would have fenced old packets with no new field. But both ends must then change,
and two kernels that are reopened together (the usual case, as they share disks) must agree on who goes first. With an era in each
packet, one byte until the first disaster, only the reopened kernel moves its numbers. The era comes from the clock, since a count could
be lost with the disks that held it.

**Twice or never.** Nothing tells which queued work the lost batches carried out. What was queued on the reopened kernel was next in
line, so it very probably ran: it is written off. What peers still hold was not acknowledged, and an ack follows within milliseconds,
so it very probably did not: it is delivered, and counted as in doubt. Writing that off too would drop everything sent during the
outage. Neither is needed if no peer took in a message from a lost batch, which is why the kernel waits for all of them first. When the
survivor had everything, as it often has, the books stay whole under load.

**Who waits.** A task does not record where its calls went, and a forward would defeat it if it did. So every open call in the cluster
gets a deadline, as an ordinary alarm that carries a `stalled` reply. It needs no new state, and a true reply that comes first wins.

**Counts are not enough.** The survivor may be a deposed leader whose log ends in batches that were never committed. It has then sent
other messages under numbers that the peer holds, and the counts may agree. The peer names the checksums of its last frames for this.

**A node that was left out.** raft-rs answers "I have it" for anything below its commit index without looking, so such a node would have
been counted as holding the new log. It could rebuild itself, but its disk may be the only copy of what was given up, so it halts instead.
